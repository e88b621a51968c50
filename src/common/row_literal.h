// Embeds rows in SQL text.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/sql_type.h"

namespace tercet {

// A SELECT statement that outputs exactly `rows`, in order, with exactly `types`, which must not be empty.
// Each column is one JSON string literal, because DuckDB binds a VALUES list one expression at a time.
std::string FormatRowsLiteral(const std::vector<SqlType>& types, std::span<const SqlRow> rows);

// SQL of type DECIMAL(38, scale + added_scale) with the same unscaled integer as `operand`, which is SQL of
// type DECIMAL(38, scale).
std::string ShiftDecimalPoint(const std::string& operand, int added_scale);

}  // namespace tercet
