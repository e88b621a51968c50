#include "local/query/key_encoding.h"

#include <bit>
#include <cmath>
#include <limits>

#include "common/encoding.h"
#include "common/error.h"

namespace tercet {
namespace {

constexpr uint64_t kSignBit = uint64_t{1} << 63;

void AppendDouble(std::string& key, double value) {
  if (value == 0) value = 0;  // -0
  if (std::isnan(value)) value = std::numeric_limits<double>::quiet_NaN();
  const auto bits = std::bit_cast<uint64_t>(value);
  AppendBigEndian<uint64_t>(key, (bits & kSignBit) != 0 ? ~bits : bits | kSignBit);
}

// UTF-8 has no byte 0xFF, so adding one to each byte frees 0 as the terminator.
void AppendText(std::string& key, std::string_view text) {
  const size_t start = key.size();
  key.resize(start + text.size() + 1);
  for (size_t i = 0; i < text.size(); ++i) key[start + i] = static_cast<char>(text[i] + 1);
}

}  // namespace

void AppendKeyValue(std::string& key, const ResultColumn& column, size_t row) {
  key += static_cast<char>(!column.IsNull(row));
  if (column.IsNull(row)) return;
  const SqlType& type = column.GetType();
  if (type.kind == TypeKind::kVarchar) {
    AppendText(key, column.GetString(row));
  } else if (type.kind == TypeKind::kDouble) {
    AppendDouble(key, column.GetDouble(row));
  } else {
    Check(type.kind != TypeKind::kOther, "a key column has a type that cannot be read");
    const __int128 value = column.GetInteger(row);
    AppendBigEndian<uint64_t>(key,
                              static_cast<uint64_t>(value >> 64) ^ (type.name == "UHUGEINT" ? 0 : kSignBit));
    AppendBigEndian<uint64_t>(key, static_cast<uint64_t>(value));
  }
}

}  // namespace tercet
