// Imports DuckDB's bound aggregate and window calls. The imports throw UserError outside the allow-list.
#pragma once

#include <optional>

#include "compiler/import/expression_importer.h"
#include "compiler/import/plan_builder.h"
#include "compiler/import/range_frames.h"

namespace tercet::importer {

// The function and arguments, which a window aggregate has in common with a grouped one. count_if becomes
// sum, any_value becomes min, and median becomes a quantile. A quantile has one more argument per fraction.
AggregateCall ImportAggregateFunction(const Json& json, const ExpressionImporter& importer);

// A Window with one call. lag and lead always get three arguments: value, offset and default.
Window ImportWindowCall(const Json& json, const ExpressionImporter& importer);

// True for a GROUPS frame with an offset. ImportWindowCall returns such offsets in a RANGE frame, which only
// BuildGroupsWindow accepts.
bool HasGroupsOffset(const Json& json);

// The bounds of a RANGE frame with an offset, which replace the frame that ImportWindowCall returns.
// std::nullopt for any other frame.
std::optional<RangeBounds> ImportRangeBounds(const Json& json, const ExpressionImporter& importer);

}  // namespace tercet::importer
