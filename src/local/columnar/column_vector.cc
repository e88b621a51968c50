#include "local/columnar/column_vector.h"

#define XXH_INLINE_ALL
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "local/parquet_sql.h"

namespace tercet {
namespace {

constexpr size_t kMinIndexSize = 1 << 10;
constexpr size_t kMaxIndexSize = 1 << 18;
constexpr size_t kProbeCount = 4;

int64_t AddWideDecimal(StringPool& strings, __int128 value) {
  auto bytes = std::bit_cast<std::array<char, sizeof(value)>>(value);
  std::ranges::reverse(bytes);
  size_t byte_count = 1;
  for (__int128 rest = (value < 0 ? ~value : value) >> 7; rest != 0; rest >>= 8) ++byte_count;
  return strings.AddString({bytes.data() + bytes.size() - byte_count, byte_count});
}

}  // namespace

int64_t StringPool::AddString(std::string_view bytes) {
  // Growth discards the entries, which costs each earlier string one more code.
  if (index_.size() < kMaxIndexSize && index_.size() <= 4 * hashes_.size())
    index_.assign(std::max(kMinIndexSize, 16 * index_.size()), {});
  const uint64_t hash = XXH3_64bits(bytes.data(), bytes.size());
  const uint32_t tag = static_cast<uint32_t>(hash >> 32) | 1;
  IndexEntry* entry = nullptr;
  for (size_t probe = 0; probe < kProbeCount; ++probe) {
    entry = &index_[(hash ^ probe) & (index_.size() - 1)];
    if (entry->tag == tag && GetString(entry->code) == bytes) return entry->code;
    if (entry->tag == 0) break;
  }
  *entry = {tag, static_cast<uint32_t>(hashes_.size())};
  return StoreString(bytes, hash);
}

int64_t StringPool::AddUnindexedString(std::string_view bytes) {
  return StoreString(bytes, XXH3_64bits(bytes.data(), bytes.size()));
}

int64_t StringPool::StoreString(std::string_view bytes, uint64_t hash) {
  hashes_.push_back(hash);
  bytes_.append(bytes);
  offsets_.push_back(bytes_.size());
  return std::ssize(hashes_) - 1;
}

SqlType GetStoredType(const SqlType& type) { return IsStoredAsText(type) ? kVarcharType : type; }

bool ColumnVector::HasStrings() const {
  return type.kind == TypeKind::kVarchar ||
         (type.kind == TypeKind::kDecimal && type.precision > kMaxInt64Precision);
}

void ColumnVector::AppendValues(const ResultColumn& column, size_t row_count) {
  const size_t first_row = values.size();
  values.resize(first_row + row_count);
  validity.resize(first_row + row_count, 1);
  const auto convert_values = [&, target = values.data() + first_row](const auto& convert_value) {
    for (size_t row = 0; row < row_count; ++row) {
      if (column.IsNull(row)) {
        validity[first_row + row] = 0;
        has_nulls = true;
      } else {
        target[row] = convert_value(row);
      }
    }
  };
  if (type.kind == TypeKind::kVarchar && column.GetType() == kHugeintType) {
    convert_values([&](size_t row) { return strings.AddString(fmt::format("{}", column.GetInteger(row))); });
  } else if (type.kind == TypeKind::kVarchar) {
    convert_values([&](size_t row) { return strings.AddString(column.GetString(row)); });
  } else if (HasStrings()) {
    convert_values([&](size_t row) { return AddWideDecimal(strings, column.GetInteger(row)); });
  } else if (type.kind == TypeKind::kDouble) {
    convert_values([&](size_t row) { return std::bit_cast<int64_t>(column.GetDouble(row)); });
  } else {
    convert_values([&](size_t row) { return static_cast<int64_t>(column.GetInteger(row)); });
  }
}

void ColumnVector::AppendString(std::optional<std::string_view> text) {
  // Callers fill several vectors row by row, so larger indexes would evict each other from the cache.
  constexpr size_t kMaxIndexedCount = 4000;
  if (!text) {
    values.push_back(0);
  } else {
    values.push_back(strings.GetStringCount() < kMaxIndexedCount ? strings.AddString(*text)
                                                                 : strings.AddUnindexedString(*text));
  }
  validity.push_back(text ? 1 : 0);
  has_nulls |= !text;
}

void ColumnVector::ClearRows() {
  values.clear();
  validity.clear();
  has_nulls = false;
}

void ColumnSlice::GatherRows(const ColumnVector& column, std::span<const uint32_t> rows) {
  validity.assign(rows.size(), 1);
  values.resize(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) values[index] = column.values[rows[index]];
  if (!column.has_nulls) return;
  for (size_t index = 0; index < rows.size(); ++index) validity[index] = column.validity[rows[index]];
  size_t value_count = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    values[value_count] = values[index];
    value_count += validity[index];
  }
  values.resize(value_count);
}

std::vector<uint32_t> ListRowIndexes(size_t row_count) {
  std::vector<uint32_t> rows(row_count);
  std::iota(rows.begin(), rows.end(), 0);
  return rows;
}

RowPartition::RowPartition(std::span<const uint32_t> keys, size_t key_count)
    : rows(keys.size()), offsets(key_count + 1) {
  for (const uint32_t key : keys) ++offsets[key + 1];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  std::vector<uint32_t> next_offsets = offsets;
  for (size_t row = 0; row < keys.size(); ++row) rows[next_offsets[keys[row]]++] = row;
}

}  // namespace tercet
