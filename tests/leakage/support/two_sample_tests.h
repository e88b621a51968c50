// Tests of whether two samples, each of independent runs, come from one distribution. If they do, a call
// reports a difference with a probability below kFalseAlarmRate, whatever the distribution is.
#pragma once

#include <bitset>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace tercet {

inline constexpr double kFalseAlarmRate = 1e-9;

// The bits of named fields in kRunCount runs. A bit that a run lacks counts as zero.
class BitSample {
 public:
  // A bit that is constant in one sample and uniform in the other is detected among 10^9 others.
  static constexpr size_t kRunCount = 128;
  using RunBits = std::bitset<kRunCount>;  // one bit's value in each run

  void RecordField(size_t run, const std::string& name, std::span<const uint8_t> bytes);
  const std::map<std::string, std::vector<RunBits>>& GetFields() const { return fields_; }

 private:
  std::map<std::string, std::vector<RunBits>> fields_;
};

// Describes a bit whose frequency differs (Fisher's exact test with the Bonferroni correction), or two bits
// that are equal in all runs of one sample and unequal in all runs of the other, as under a reused mask.
std::optional<std::string> FindBitDifference(const BitSample& first, const BitSample& second);

// Named measurements, with one value per run. All have the same number of runs.
using ValueSample = std::map<std::string, std::vector<uint64_t>>;

// Describes a measurement whose distribution differs (the Kolmogorov-Smirnov test with the Bonferroni
// correction). Throws if the runs are too few to detect even disjoint distributions.
std::optional<std::string> FindDistributionDifference(const ValueSample& first, const ValueSample& second);

}  // namespace tercet
