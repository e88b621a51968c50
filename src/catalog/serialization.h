// The JSON form of public metadata, as log entries hold it.
#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/json_adapters.h"

namespace tercet {

// These two omit their optional members, which NLOHMANN_DEFINE_TYPE cannot do. Reading a malformed document
// throws nlohmann::json::exception.
void to_json(nlohmann::json& json, const ColumnBounds& bounds);
void from_json(const nlohmann::json& json, ColumnBounds& bounds);
void to_json(nlohmann::json& json, const PublicColumnStatistics& column);
void from_json(const nlohmann::json& json, PublicColumnStatistics& column);

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Manifest, row_bound, key_bounds, columns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PublicTableStatistics, row_count, columns)

}  // namespace tercet
