#include "catalog/encoded_column.h"

#include <zstd.h>
#include <zstd_errors.h>

#include <nlohmann/json.hpp>

#include "common/crypto.h"
#include "common/error.h"

namespace tercet {

std::string EncodeColumn(const std::vector<SqlValue>& values) {
  constexpr size_t kMaxIntegerBits = 62;
  nlohmann::json array = nlohmann::json::array();
  int64_t previous = 0;
  for (const SqlValue& value : values) {
    const auto* integer = std::get_if<BigInt>(&value);
    if (integer != nullptr && mpz_sizeinbase(integer->get_mpz_t(), 2) <= kMaxIntegerBits) {
      array.push_back(integer->get_si() - previous);
      previous = integer->get_si();
    } else if (const auto* text = std::get_if<std::string>(&value)) {
      array.push_back(*text);
    } else if (IsNull(value)) {
      array.push_back(nullptr);
    } else {
      return "";
    }
  }
  const std::string json = array.dump();
  std::string frame(ZSTD_compressBound(json.size()), '\0');
  const size_t size =
      ZSTD_compress(frame.data(), frame.size(), json.data(), json.size(), ZSTD_CLEVEL_DEFAULT);
  if (ZSTD_isError(size) != 0) throw EnvironmentError(std::string("zstd failed: ") + ZSTD_getErrorName(size));
  frame.resize(size);
  return EncodeHex(frame);
}

std::vector<SqlValue> DecodeColumn(const std::string& text, uint64_t row_count) {
  // JSON escapes a control character by six bytes.
  constexpr uint64_t kMaxJsonSize = kMaxEncodedRowCount * (kMaxEncodedStringLength + 1) * 6;
  const auto check_format = [](bool is_valid) {
    if (!is_valid)
      throw UserError("the logged rows of a public table are malformed; its publisher must add it again");
  };
  const std::string frame = DecodeHex(text);
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  check_format(size <= kMaxJsonSize);
  std::string json(size, '\0');
  const size_t result = ZSTD_decompress(json.data(), json.size(), frame.data(), frame.size());
  if (ZSTD_getErrorCode(result) == ZSTD_error_memory_allocation)
    throw EnvironmentError("zstd is out of memory");
  check_format(result == size);
  const nlohmann::json array = nlohmann::json::parse(json, nullptr, /*allow_exceptions=*/false);
  check_format(array.is_array() && array.size() == row_count);
  std::vector<SqlValue> values(row_count);
  BigInt previous = 0;
  for (size_t index = 0; index < row_count; ++index) {
    if (array[index].is_string()) {
      values[index] = array[index].get<std::string>();
    } else if (!array[index].is_null()) {
      check_format(array[index].is_number_integer());
      previous += array[index].get<int64_t>();
      values[index] = previous;
    }
  }
  return values;
}

}  // namespace tercet
