// The JSON form of public metadata, as log entries hold it.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "catalog/catalog.h"

namespace tercet {

// Conversions for nlohmann::json. Reading a malformed document throws nlohmann::json::exception.
void to_json(nlohmann::json& json, const ColumnBounds& bounds);
void from_json(const nlohmann::json& json, ColumnBounds& bounds);
void to_json(nlohmann::json& json, const Manifest& manifest);
void from_json(const nlohmann::json& json, Manifest& manifest);
void to_json(nlohmann::json& json, const PublicTableStatistics& statistics);
void from_json(const nlohmann::json& json, PublicTableStatistics& statistics);

// Lossless: null, a string, {"integer": "-12"}, or {"double": "0.1"} (which covers infinities and NaN).
nlohmann::json SerializeValue(const SqlValue& value);
nlohmann::json SerializeRows(const std::vector<SqlRow>& rows);
// Both throw UserError if `json` is malformed.
SqlValue DeserializeValue(const nlohmann::json& json);
std::vector<SqlRow> DeserializeRows(const nlohmann::json& json);

}  // namespace tercet
