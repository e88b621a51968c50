// Typed access to the Arrow record batches that DuckDB produces.
#pragma once

#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "common/sql_type.h"

struct ArrowArray;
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

// A view of one column, valid while its ResultBatch lives. The typed getters check neither the type nor
// `row`, and return an unspecified value for NULL.
class ResultColumn {
 public:
  ResultColumn(ColumnLayout layout, const ArrowArray& array);

  const SqlType& GetType() const { return layout_.type; }

  bool IsNull(size_t row) const {
    const size_t bit = row + offset_;
    return validity_ != nullptr && ((validity_[bit / 8] >> (bit % 8)) & 1) == 0;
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
    return {characters_ + Load<int64_t>(row), characters_ + Load<int64_t>(row + 1)};
  }

  // Any type but TypeKind::kOther. Allocates, so bulk readers prefer the typed getters.
  SqlValue GetValue(size_t row) const;

 private:
  template <typename Value>
  Value Load(size_t row) const {
    Value value;
    std::memcpy(&value, values_ + (row + offset_) * sizeof(Value), sizeof(Value));
    return value;
  }

  ColumnLayout layout_;
  size_t offset_ = 0;
  const uint8_t* validity_ = nullptr;  // null if no value is NULL
  const char* values_ = nullptr;       // for kVarchar, offsets into characters_
  const char* characters_ = nullptr;
};

// Owns its memory, so it may outlive its stream. Copies share that memory.
class ResultBatch {
 public:
  // Takes ownership of `array`, a struct array with one child per layout.
  ResultBatch(const ArrowArray& array, std::span<const ColumnLayout> layouts);

  size_t GetRowCount() const;
  const ResultColumn& GetColumn(size_t index) const { return columns_.at(index); }

 private:
  std::shared_ptr<ArrowArray> array_;
  std::vector<ResultColumn> columns_;
};

}  // namespace tercet
