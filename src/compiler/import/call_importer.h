// Imports DuckDB's bound aggregate and window calls. Both functions throw UserError outside the allow-list.
#pragma once

#include "compiler/import/expression_importer.h"
#include "compiler/import/plan_builder.h"

namespace tercet::importer {

// count_if becomes sum, any_value becomes min, and median becomes a quantile.
TypedCall ImportAggregateCall(const Json& json, const ExpressionImporter& importer);

// A Window with one call. lag and lead always get three arguments: value, offset and default.
Window ImportWindowCall(const Json& json, const ExpressionImporter& importer);

}  // namespace tercet::importer
