#include "common/row_literal.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "common/wide_integers.h"

namespace tercet {
namespace {

nlohmann::json EncodeValue(const SqlValue& value, const SqlType& type) {
  if (const auto* exact = std::get_if<BigInt>(&value))
    return type == kWideIntegerType ? FormatWideInteger(*exact) : exact->get_str();
  if (const auto* real = std::get_if<double>(&value)) return FormatShortest(*real);
  if (const auto* text = std::get_if<std::string>(&value)) return *text;
  return nullptr;
}

// SQL that converts the VARCHAR column `text`, which holds results of EncodeValue, to `type`.
std::string PrintDecoder(const std::string& text, const SqlType& type) {
  std::string value = text;
  if (type.kind == TypeKind::kDecimal) {
    // DuckDB parses a HUGEINT 40 times as fast as a wide DECIMAL.
    value = ShiftDecimalPoint(fmt::format("CAST(CAST({} AS HUGEINT) AS DECIMAL(38,0))", text), type.scale);
  } else if (IsTemporal(type)) {
    const std::string finite = type.kind == TypeKind::kDate
                                   ? fmt::format("DATE '1970-01-01' + CAST({} AS INTEGER)", text)
                                   : fmt::format("make_timestamp(CAST({} AS BIGINT))", text);
    value = fmt::format("CASE {0} WHEN '{1}' THEN 'infinity' WHEN '-{1}' THEN '-infinity' ELSE {2} END", text,
                        GetTypeRange(type).maximum.get_str(), finite);
  }
  return fmt::format("CAST({} AS {})", value, type.name);
}

}  // namespace

std::string FormatRowsLiteral(const std::vector<SqlType>& types, std::span<const SqlRow> rows) {
  std::vector<std::string> encoded_columns;
  std::vector<std::string> decoders;
  for (size_t column = 0; column < types.size(); ++column) {
    nlohmann::json values = nlohmann::json::array();
    for (const SqlRow& row : rows) values.push_back(EncodeValue(row.at(column), types[column]));
    const std::string name = fmt::format("v{}", column);
    encoded_columns.push_back(
        fmt::format("unnest(from_json({}, '[\"VARCHAR\"]')) AS {}", QuoteString(values.dump()), name));
    decoders.push_back(fmt::format("{} AS d{}", PrintDecoder(name, types[column]), column));
  }
  return fmt::format("SELECT {} FROM (SELECT {})", fmt::join(decoders, ", "),
                     fmt::join(encoded_columns, ", "));
}

std::string ShiftDecimalPoint(const std::string& operand, int added_scale) {
  if (added_scale == 0) return operand;
  return fmt::format("({} * {})", operand, FormatLiteral(BigInt(1), MakeDecimalType(38, added_scale)));
}

}  // namespace tercet
