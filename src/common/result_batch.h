// Typed access to the chunks of rows that DuckDB produces.
//
// The values are copied here, because DuckDB's export to Arrow does not check its allocations, and crashes if
// one is refused.
#pragma once

#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/sql_type.h"

struct ArrowSchema;

namespace tercet {

// How one column's values are laid out in memory.
struct ColumnLayout {
  SqlType type;
  size_t byte_width = 0;  // of one value; 0 for kVarchar and kOther
  bool is_unsigned = false;
};

// Expects the schema that DuckDB exports with arrow_lossless_conversion and arrow_large_buffer_size.
ColumnLayout GetColumnLayout(const ArrowSchema& schema);

// The typed getters check neither the type nor `row`, and return an unspecified value for NULL.
class ResultColumn {
 public:
  // Copies the first `row_count` values of `vector`, a duckdb_vector.
  ResultColumn(ColumnLayout layout, void* vector, size_t row_count);

  const SqlType& GetType() const { return layout_.type; }

  bool IsNull(size_t row) const {
    return !validity_.empty() && ((validity_[row / 64] >> (row % 64)) & 1) == 0;
  }

  // Any exact type; a DECIMAL is unscaled. A UHUGEINT above 2^127 - 1 wraps around.
  __int128 GetInteger(size_t row) const {
    switch (layout_.byte_width) {
      case 1:
        return layout_.is_unsigned ? __int128{Load<uint8_t>(row)} : __int128{Load<int8_t>(row)};
      case 2:
        return layout_.is_unsigned ? __int128{Load<uint16_t>(row)} : __int128{Load<int16_t>(row)};
      case 4:
        return layout_.is_unsigned ? __int128{Load<uint32_t>(row)} : __int128{Load<int32_t>(row)};
      case 8:
        return layout_.is_unsigned ? __int128{Load<uint64_t>(row)} : __int128{Load<int64_t>(row)};
      default:
        return Load<__int128>(row);
    }
  }

  double GetDouble(size_t row) const { return Load<double>(row); }

  std::string_view GetString(size_t row) const {
    return {values_.data() + offsets_[row], values_.data() + offsets_[row + 1]};
  }

  // Any type but TypeKind::kOther. Allocates, so bulk readers prefer the typed getters.
  SqlValue GetValue(size_t row) const;

 private:
  template <typename Value>
  Value Load(size_t row) const {
    Value value;
    std::memcpy(&value, values_.data() + row * sizeof(Value), sizeof(Value));
    return value;
  }

  ColumnLayout layout_;
  std::vector<uint64_t> validity_;  // empty if no value is NULL
  std::string values_;
  std::vector<size_t> offsets_;  // for kVarchar: the start of each value in values_, then the end of the last
};

// Owns its memory, so it may outlive its stream. Copies share that memory.
class ResultBatch {
 public:
  // Copies `chunk`, a duckdb_data_chunk with one vector per layout.
  ResultBatch(void* chunk, std::span<const ColumnLayout> layouts);

  size_t GetRowCount() const { return row_count_; }
  const ResultColumn& GetColumn(size_t index) const { return columns_->at(index); }

 private:
  size_t row_count_;
  std::shared_ptr<const std::vector<ResultColumn>> columns_;
};

}  // namespace tercet
