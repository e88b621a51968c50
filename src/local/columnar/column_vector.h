// A column in memory in which every value is a 64-bit integer, so that moving rows does not depend on types.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result_batch.h"

namespace tercet {

// Numbers byte strings. Its index has a fixed size, so a string that recurs rarely may get several codes.
class StringPool {
 public:
  int64_t AddString(std::string_view bytes);
  // Gives `bytes` a new code without a lookup.
  int64_t AddUnindexedString(std::string_view bytes);
  std::string_view GetString(int64_t code) const {
    return {bytes_.data() + offsets_[code], offsets_[code + 1] - offsets_[code]};
  }
  uint64_t GetHash(int64_t code) const { return hashes_[code]; }
  size_t GetStringCount() const { return hashes_.size(); }
  size_t GetByteCount() const { return bytes_.size() + 2 * sizeof(uint64_t) * hashes_.size(); }

 private:
  struct IndexEntry {
    uint32_t tag = 0;  // bits of the hash; zero if the entry is unused
    uint32_t code = 0;
  };

  int64_t StoreString(std::string_view bytes, uint64_t hash);

  std::string bytes_;
  std::vector<uint64_t> offsets_ = {0};
  std::vector<uint64_t> hashes_;
  std::vector<IndexEntry> index_;
};

// The type in which a value of `type` is stored: VARCHAR or `type` itself (IsStoredAsText).
SqlType GetStoredType(const SqlType& type);

struct ColumnVector {
  explicit ColumnVector(const SqlType& column_type) : type(GetStoredType(column_type)) {}

  // True for VARCHAR, and for a DECIMAL beyond 64 bits, which is big-endian two's complement.
  bool HasStrings() const;
  // The values of `column` must fit `type`, at its scale. Those of a HUGEINT may also become text.
  void AppendValues(const ResultColumn& column, size_t row_count);
  // For a VARCHAR vector. std::nullopt is NULL.
  void AppendString(std::optional<std::string_view> text);
  // Keeps `strings`.
  void ClearRows();

  SqlType type;
  // The integer, the bits of a DOUBLE, or a code of `strings`. Zero for NULL.
  std::vector<int64_t> values;
  std::vector<uint8_t> validity;  // parallel to `values`; zero for NULL
  bool has_nulls = false;
  StringPool strings;
};

// Some rows of a column, as both file formats store them.
struct ColumnSlice {
  // Reuses this object's memory.
  void GatherRows(const ColumnVector& column, std::span<const uint32_t> rows);

  std::vector<int64_t> validity;  // one per row
  std::vector<int64_t> values;    // without NULLs
};

// From 0 to `row_count` - 1.
std::vector<uint32_t> ListRowIndexes(size_t row_count);

// The indexes of `keys` in ascending order of the key, and then of the index.
struct RowPartition {
  // Each key must be less than `key_count`.
  RowPartition(std::span<const uint32_t> keys, size_t key_count);

  std::span<const uint32_t> GetRows(size_t key) const {
    return std::span(rows).subspan(offsets[key], offsets[key + 1] - offsets[key]);
  }

  std::vector<uint32_t> rows;
  std::vector<uint32_t> offsets;
};

}  // namespace tercet
