// GROUP BY on a secret table. Opens nothing; the output has one row per possible group (I2).
#pragma once

#include "secure/aggregates/aggregate_request.h"

namespace tercet {

// Evaluates the Aggregate `node` on `input` by the cheapest method. Blocks that differ in a constant grouping
// column are aggregated apart. Throws UserError for an unsupported function.
// `saturating_columns` are those of FindSaturatingColumns.
SecretTable AggregateTable(SecureContext& context, const PlanPtr& node, const SecretTable& input,
                           const AggregateOptions& options, const ColumnSet& saturating_columns);

}  // namespace tercet
