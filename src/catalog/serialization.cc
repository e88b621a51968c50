#include "catalog/serialization.h"

#include <algorithm>
#include <charconv>
#include <format>
#include <nlohmann/json.hpp>

#include "common/error.h"

namespace tercet {

void to_json(nlohmann::json& json, const ColumnBounds& bounds) {
  json = {{"max_length", bounds.max_length}, {"has_few_values", bounds.has_few_values}};
  if (bounds.has_small_total) json["has_small_total"] = true;
  if (!bounds.values) return;
  json["values"] = nlohmann::json::array();
  for (const SqlValue& value : *bounds.values) json["values"].push_back(SerializeValue(value));
}

void from_json(const nlohmann::json& json, ColumnBounds& bounds) {
  json.at("max_length").get_to(bounds.max_length);
  json.at("has_few_values").get_to(bounds.has_few_values);
  bounds.has_small_total = json.value("has_small_total", false);
  if (json.contains("values"))
    std::ranges::transform(json.at("values"), std::back_inserter(bounds.values.emplace()), DeserializeValue);
}

void to_json(nlohmann::json& json, const Manifest& manifest) {
  json = {
      {"row_bound", manifest.row_bound}, {"key_bounds", manifest.key_bounds}, {"columns", manifest.columns}};
}

void from_json(const nlohmann::json& json, Manifest& manifest) {
  json.at("row_bound").get_to(manifest.row_bound);
  json.at("key_bounds").get_to(manifest.key_bounds);
  json.at("columns").get_to(manifest.columns);
}

void to_json(nlohmann::json& json, const PublicTableStatistics& statistics) {
  json = {{"row_count", statistics.row_count}, {"columns", nlohmann::json::array()}};
  for (const PublicColumnStatistics& column : statistics.columns) {
    json["columns"].push_back({{"has_nulls", column.has_nulls},
                               {"distinct_count", column.distinct_count},
                               {"minimum", SerializeValue(column.minimum)},
                               {"maximum", SerializeValue(column.maximum)},
                               {"max_length", column.max_length}});
    if (column.values) json["columns"].back()["values"] = SerializeRows({*column.values}).front();
  }
}

void from_json(const nlohmann::json& json, PublicTableStatistics& statistics) {
  statistics = {.row_count = json.at("row_count")};
  for (const nlohmann::json& entry : json.at("columns")) {
    PublicColumnStatistics column{entry.at("has_nulls"), entry.at("distinct_count"),
                                  DeserializeValue(entry.at("minimum")),
                                  DeserializeValue(entry.at("maximum")), entry.at("max_length")};
    if (entry.contains("values"))
      column.values = DeserializeRows(nlohmann::json::array({entry.at("values")})).front();
    statistics.columns.push_back(std::move(column));
  }
}

nlohmann::json SerializeValue(const SqlValue& value) {
  if (const auto* exact = std::get_if<BigInt>(&value)) return {{"integer", exact->get_str()}};
  if (const auto* real = std::get_if<double>(&value)) return {{"double", std::format("{}", *real)}};
  if (const auto* text = std::get_if<std::string>(&value)) return *text;
  return nullptr;
}

nlohmann::json SerializeRows(const std::vector<SqlRow>& rows) {
  nlohmann::json result = nlohmann::json::array();
  for (const SqlRow& row : rows) {
    nlohmann::json& values = result.emplace_back(nlohmann::json::array());
    for (const SqlValue& value : row) values.push_back(SerializeValue(value));
  }
  return result;
}

SqlValue DeserializeValue(const nlohmann::json& json) {
  if (json.is_null()) return {};
  if (json.is_string()) return json.get<std::string>();
  if (json.is_object() && json.size() == 1 && json.front().is_string()) {
    const auto text = json.front().get<std::string>();
    if (BigInt exact; json.contains("integer") && exact.set_str(text, 10) == 0) return exact;
    double real = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), real);
    if (json.contains("double") && error == std::errc() && end == text.data() + text.size()) return real;
  }
  throw UserError(std::format("malformed SQL value {:.80}", json.dump()));
}

std::vector<SqlRow> DeserializeRows(const nlohmann::json& json) {
  if (!json.is_array()) throw UserError("malformed rows: expected a JSON array");
  std::vector<SqlRow> rows;
  rows.reserve(json.size());
  for (const nlohmann::json& values : json) {
    if (!values.is_array()) throw UserError("malformed row: expected a JSON array");
    SqlRow& row = rows.emplace_back();
    for (const nlohmann::json& value : values) row.push_back(DeserializeValue(value));
  }
  return rows;
}

}  // namespace tercet
