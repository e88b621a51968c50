#include "local/columnar/key_fingerprints.h"

#include <cmath>
#include <limits>
#include <utility>

#include "common/security_parameters.h"
#include "local/columnar/bit_packing.h"

namespace tercet {
namespace {

// The hash table of this many fingerprints fits into the second-level cache.
constexpr size_t kCachedFingerprintCount = 32 << 10;
constexpr int kRadixBits = 12;
constexpr int64_t kPrefixMask = 0x5E3779B97F4A7C15;  // makes the hashes of (a, b) and (b, a) differ

// Partitions by bits 32 to 63 of the mixed fingerprint, after a left shift that drops those of an outer
// partition.
std::vector<Fingerprints> PartitionFingerprints(const Fingerprints& fingerprints, size_t partition_count,
                                                int shift) {
  std::vector<Fingerprints> partitions(partition_count);
  for (Fingerprints& partition : partitions)
    partition.reserve(fingerprints.size() / partition_count * 17 / 16);
  for (const int64_t fingerprint : fingerprints)
    partitions[((MixBits(fingerprint) << shift >> 32) * partition_count) >> 32].push_back(fingerprint);
  return partitions;
}

// Removes most repetitions of recent and of frequent values, without a cache miss.
Fingerprints RemoveCachedDuplicates(const Fingerprints& fingerprints) {
  Fingerprints cache(kCachedFingerprintCount);
  cache[MixBits(0) % kCachedFingerprintCount] = 1;  // which belongs to another entry
  Fingerprints remaining;
  for (const int64_t fingerprint : fingerprints) {
    if (std::exchange(cache[MixBits(fingerprint) % kCachedFingerprintCount], fingerprint) != fingerprint)
      remaining.push_back(fingerprint);
  }
  return remaining;
}

}  // namespace

int64_t GetValueFingerprint(const ColumnVector& column, size_t row) {
  if (column.validity[row] == 0) return kNullFingerprint;
  if (column.strings.GetStringCount() > 0)
    return static_cast<int64_t>(column.strings.GetHash(column.values[row]));
  if (column.type.kind != TypeKind::kDouble) return column.values[row];
  // In SQL, the two zeros are equal, and so are all NaNs.
  const auto value = std::bit_cast<double>(column.values[row]);
  return std::bit_cast<int64_t>(std::isnan(value) ? std::numeric_limits<double>::quiet_NaN() : value + 0.0);
}

void AddKeyColumn(Fingerprints& fingerprints, const ColumnVector& column) {
  const bool is_first = fingerprints.empty();
  fingerprints.resize(column.values.size());
  for (size_t row = 0; row < fingerprints.size(); ++row) {
    const int64_t value = GetValueFingerprint(column, row);
    fingerprints[row] =
        is_first ? value : static_cast<int64_t>(MixBits(fingerprints[row] ^ kPrefixMask) + MixBits(value));
  }
}

Fingerprints RemoveDuplicates(Fingerprints& fingerprints, size_t max_duplicate_count) {
  constexpr int kOuterPartitionBits = 20;
  const std::vector<Fingerprints> partitions = PartitionFingerprints(
      fingerprints, fingerprints.size() / kCachedFingerprintCount + 1, kOuterPartitionBits);
  fingerprints.clear();
  Fingerprints duplicates;
  std::vector<uint32_t> table;  // one more than an index in `fingerprints`, or zero
  for (const Fingerprints& partition : partitions) {
    table.assign(std::bit_ceil(3 * partition.size()), 0);
    const size_t mask = table.size() - 1;
    for (const int64_t fingerprint : partition) {
      size_t index = MixBits(fingerprint) & mask;
      while (table[index] != 0 && fingerprints[table[index] - 1] != fingerprint) index = (index + 1) & mask;
      if (table[index] == 0) {
        fingerprints.push_back(fingerprint);
        table[index] = fingerprints.size();
      } else if (duplicates.size() < max_duplicate_count) {
        duplicates.push_back(fingerprint);
      }
    }
  }
  return duplicates;
}

std::vector<uint32_t> GroupEqualFingerprints(const Fingerprints& fingerprints) {
  constexpr size_t kDigitCount = size_t{1} << kRadixBits;
  std::vector<uint32_t> digits(fingerprints.size());
  for (size_t row = 0; row < digits.size(); ++row) digits[row] = MixBits(fingerprints[row]) % kDigitCount;
  const RowPartition partition(digits, kDigitCount);
  std::vector<uint32_t> order;
  order.reserve(fingerprints.size());
  for (size_t digit = 0; digit < kDigitCount; ++digit) {
    const std::span<const uint32_t> rows = partition.GetRows(digit);
    const size_t inner_count = std::min(kDigitCount, std::bit_ceil(8 * rows.size()));
    digits.resize(rows.size());
    for (size_t index = 0; index < rows.size(); ++index)
      digits[index] = (MixBits(fingerprints[rows[index]]) >> kRadixBits) & (inner_count - 1);
    const RowPartition inner_partition(digits, inner_count);
    for (const uint32_t index : inner_partition.rows) order.push_back(rows[index]);
  }
  return order;
}

void SendFingerprints(const Fingerprints& fingerprints, bool removes_duplicates, const std::string& name,
                      std::span<Bundle> bundles) {
  std::vector<Fingerprints> partitions =
      removes_duplicates ? PartitionFingerprints(RemoveCachedDuplicates(fingerprints), bundles.size(), 0)
                         : PartitionFingerprints(fingerprints, bundles.size(), 0);
  for (size_t index = 0; index < bundles.size(); ++index) {
    if (partitions[index].empty()) continue;
    if (removes_duplicates) RemoveDuplicates(partitions[index]);
    std::string& section = bundles[index].emplace(name, "")->second;
    AppendInteger(section, partitions[index].size());
    AppendPackedIntegers(section, partitions[index]);
  }
}

Fingerprints ReceiveFingerprints(const std::string& name, std::span<const Bundle> bundles) {
  std::vector<std::pair<BinaryReader, size_t>> sections;
  size_t total_count = 0;
  for (const Bundle& bundle : bundles) {
    for (auto [section, end] = bundle.equal_range(name); section != end; ++section) {
      BinaryReader reader(section->second);
      const size_t count = reader.ReadInteger();
      total_count += sections.emplace_back(reader, count).second;
    }
  }
  Fingerprints fingerprints(total_count);
  std::span<int64_t> rest = fingerprints;
  for (auto& [reader, count] : sections) {
    ReadPackedIntegers(reader, rest.first(count));
    rest = rest.subspan(count);
  }
  return fingerprints;
}

// The number of colliding pairs is nearly Poisson-distributed, and exceeds k with less than mean^(k+1) /
// (k+1)!.
uint64_t BoundHashCollisions(uint64_t hash_count) {
  const double log_mean = 2 * std::log2(static_cast<double>(hash_count + 1)) - 65;
  uint64_t collision_count = 0;
  double log_probability = log_mean;
  while (log_probability > -kStatisticalSecurityBits)
    log_probability += log_mean - std::log2(static_cast<double>(++collision_count + 1));
  return collision_count;
}

}  // namespace tercet
