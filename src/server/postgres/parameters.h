// Parameters become literals in the SQL text, because owners approve a query with its constants (I7).
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "server/postgres/types.h"

namespace tercet::postgres {

// The literal for a value of a Bind message; std::nullopt is NULL. Equal for the text and the binary format
// that clients produce. Throws PostgresError if the value is malformed or its type is unsupported.
std::string FormatParameter(TypeOid type, bool is_binary, std::optional<std::string_view> value);
// Whether `value` is a date or a timestamp with a time zone's offset. JDBC sends both without a type.
bool IsZonedDate(std::string_view value);
bool IsZonedTimestamp(std::string_view value);
// The DATE of a TIMESTAMP literal without a time of day; otherwise `literal`.
std::string ConvertMidnightToDate(const std::string& literal);
bool IsStringType(TypeOid type);
// A literal of `type`, with which a statement is described before it has values.
std::string FormatPlaceholder(TypeOid type);

// The largest N of any $N in `sql`. Throws PostgresError if one is outside 1 to 65,535.
size_t CountParameters(std::string_view sql);
// Replaces each $N by literals[N - 1]. Throws PostgresError if the result exceeds kMaxMessageBytes.
std::string BindParameters(std::string_view sql, const std::vector<std::string>& literals);

}  // namespace tercet::postgres
