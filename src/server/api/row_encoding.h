// Serializes an answer's rows (format: docs/log.md).
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "server/answers/packed_rows.h"

namespace tercet {

// For MessagePack: the rows are one binary value, since a JSON node per value costs ten times more.
void to_json(nlohmann::json& json, const PackedRows& rows);
void to_json(nlohmann::json& json, const RowSet& rows);
// Also reads the earlier form, an array of rows. Throws EnvironmentError or nlohmann::json::exception if
// `json` is malformed.
void from_json(const nlohmann::json& json, PackedRows& rows);
void from_json(const nlohmann::json& json, RowSet& rows);

}  // namespace tercet
