#include "tests/leakage/support/two_sample_tests.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <ranges>
#include <unordered_map>

#include "common/error.h"

namespace tercet {
namespace {

using RunBits = BitSample::RunBits;
constexpr size_t kRunCount = BitSample::kRunCount;

struct ComparedBit {
  const std::string* field = nullptr;
  size_t index = 0;
  RunBits first;
  RunBits second;

  std::string FormatName() const { return fmt::format("bit {} of {}", index, *field); }
};

std::vector<ComparedBit> PairBits(const BitSample& first, const BitSample& second) {
  std::map<std::string_view, std::vector<ComparedBit>> bits_by_field;
  for (const auto& [sample, member] :
       {std::pair(&first, &ComparedBit::first), std::pair(&second, &ComparedBit::second)}) {
    for (const auto& [field, values] : sample->GetFields()) {
      std::vector<ComparedBit>& bits = bits_by_field[field];
      while (bits.size() < values.size()) bits.push_back({&field, bits.size()});
      for (size_t index = 0; index < values.size(); ++index) bits[index].*member = values[index];
    }
  }
  std::vector<ComparedBit> bits;
  std::ranges::copy(bits_by_field | std::views::values | std::views::join, std::back_inserter(bits));
  return bits;
}

// Element k is the natural logarithm of the binomial coefficient (n, k).
std::vector<double> ComputeLogBinomials(size_t n) {
  std::vector<double> logarithms = {0};
  for (size_t k = 1; k <= n; ++k)
    logarithms.push_back(logarithms.back() +
                         std::log(static_cast<double>(n - k + 1) / static_cast<double>(k)));
  return logarithms;
}

// Given their sum, the two counts have at most kRunCount + 1 outcomes, with hypergeometric probabilities.
std::optional<std::string> FindFrequencyDifference(const std::vector<ComparedBit>& bits) {
  const std::vector<double> one_sample = ComputeLogBinomials(kRunCount);
  const std::vector<double> both_samples = ComputeLogBinomials(2 * kRunCount);
  const double threshold = std::log(kFalseAlarmRate / 2 / static_cast<double>(bits.size() * (kRunCount + 1)));
  for (const ComparedBit& bit : bits) {
    const size_t first_count = bit.first.count();
    const size_t second_count = bit.second.count();
    if (one_sample[first_count] + one_sample[second_count] - both_samples[first_count + second_count] <
        threshold) {
      return fmt::format("{} is set in {} and in {} of {} runs", bit.FormatName(), first_count, second_count,
                         kRunCount);
    }
  }
  return std::nullopt;
}

// A pair of bits gives a false alarm with a probability of at most 2 * 4^-kRunCount.
std::optional<std::string> FindCorrelationDifference(const std::vector<ComparedBit>& bits) {
  const auto normalize = [](const RunBits& values) { return values[0] ? ~values : values; };
  std::unordered_map<RunBits, const ComparedBit*> representatives;
  for (const ComparedBit& bit : bits) {
    const ComparedBit& other = *representatives.try_emplace(normalize(bit.first), &bit).first->second;
    if ((bit.first ^ other.first) == ~(bit.second ^ other.second)) {
      return fmt::format("the XOR of {} and {} is constant in each sample, and differs between them",
                         other.FormatName(), bit.FormatName());
    }
  }
  return std::nullopt;
}

// The largest difference between the numbers of values up to a threshold.
size_t ComputeCumulativeDistance(const std::vector<uint64_t>& first, const std::vector<uint64_t>& second) {
  size_t distance = 0;
  for (const uint64_t threshold : std::array{first, second} | std::views::join) {
    const auto is_counted = [&](uint64_t value) { return value <= threshold; };
    distance = std::max<size_t>(distance, std::abs(std::ranges::count_if(first, is_counted) -
                                                   std::ranges::count_if(second, is_counted)));
  }
  return distance;
}

}  // namespace

void BitSample::RecordField(size_t run, const std::string& name, std::span<const uint8_t> bytes) {
  std::vector<RunBits>& bits = fields_[name];
  bits.resize(std::max(bits.size(), 8 * bytes.size()));
  for (size_t index = 0; index < bytes.size(); ++index) {
    for (unsigned byte = bytes[index]; byte != 0; byte &= byte - 1)
      bits[8 * index + std::countr_zero(byte)][run] = true;
  }
}

std::optional<std::string> FindBitDifference(const BitSample& first, const BitSample& second) {
  const std::vector<ComparedBit> bits = PairBits(first, second);
  Check(!bits.empty(), "the samples have no bits");
  const std::optional<std::string> difference = FindFrequencyDifference(bits);
  return difference ? difference : FindCorrelationDifference(bits);
}

// For two samples of n runs, the distance reaches d with a probability of at most e * exp(-d^2 / n): the
// two-sample Dvoretzky-Kiefer-Wolfowitz inequality.
std::optional<std::string> FindDistributionDifference(const ValueSample& first, const ValueSample& second) {
  Check(!first.empty() && first.size() == second.size(), "the samples have different measurements");
  for (const auto& [name, values] : first) {
    const auto run_count = static_cast<double>(values.size());
    const double threshold =
        std::sqrt(run_count * (1 + std::log(static_cast<double>(first.size()) / kFalseAlarmRate)));
    Check(threshold < run_count, "the samples have too few runs");
    const size_t distance = ComputeCumulativeDistance(values, second.at(name));
    if (static_cast<double>(distance) > threshold)
      return fmt::format("the distributions of {} differ by {} of {} runs", name, distance, values.size());
  }
  return std::nullopt;
}

}  // namespace tercet
