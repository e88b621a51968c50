#include "server/api/row_encoding.h"

#include "server/api/api_json.h"

namespace tercet {
namespace {

constexpr const char* kRowsKey = "packed_rows_v1";

}  // namespace

void to_json(nlohmann::json& json, const PackedRows& rows) {
  json = {{"column_names", rows.column_names}, {"column_types", rows.column_types}};
  json[kRowsKey] = nlohmann::json::binary(rows.bytes);
}

void from_json(const nlohmann::json& json, PackedRows& rows) {
  if (json.contains("rows")) {
    rows = RowSet{.rows = json.at("rows").get<std::vector<SqlRow>>()};
  } else {
    rows.bytes = json.at(kRowsKey).get_binary();
  }
  json.at("column_names").get_to(rows.column_names);
  json.at("column_types").get_to(rows.column_types);
}

void to_json(nlohmann::json& json, const RowSet& rows) { to_json(json, PackedRows(rows)); }

void from_json(const nlohmann::json& json, RowSet& rows) { rows = json.get<PackedRows>().UnpackRows(); }

}  // namespace tercet
