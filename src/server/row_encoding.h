// The form in which an answer's rows are stored and sent (format: docs/log.md).
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "common/sql_type.h"

namespace tercet {

// For MessagePack: the rows are one binary value, since a JSON node per value costs ten times more.
void to_json(nlohmann::json& json, const RowSet& rows);
// Also reads the earlier form, an array of rows. Throws EnvironmentError or nlohmann::json::exception if
// `json` is malformed.
void from_json(const nlohmann::json& json, RowSet& rows);

}  // namespace tercet
