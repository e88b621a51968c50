// Imports DuckDB's bound aggregate and window calls. The imports throw UserError outside the allow-list.
#pragma once

#include <optional>

#include "compiler/import/expression_importer.h"
#include "compiler/import/plan_builder.h"
#include "compiler/import/range_frames.h"

namespace tercet::importer {

// True for count(DISTINCT (a, b, ...)).
bool IsDistinctRowCount(const Json& json);

// count_if becomes sum, any_value becomes min, and median becomes a quantile. If IsDistinctRowCount holds,
// the arguments are the row's fields, and the caller must apply RewriteDistinctRowCount.
TypedCall ImportAggregateCall(const Json& json, const ExpressionImporter& importer);

// A Window with one call. lag and lead always get three arguments: value, offset and default.
Window ImportWindowCall(const Json& json, const ExpressionImporter& importer);

// The bounds of a RANGE frame with an offset, which replace the frame that ImportWindowCall returns.
// std::nullopt for any other frame.
std::optional<RangeBounds> ImportRangeBounds(const Json& json, const ExpressionImporter& importer);

}  // namespace tercet::importer
