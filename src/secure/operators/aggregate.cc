#include "secure/operators/aggregate.h"

#include "secure/aggregates/aggregate_method.h"
#include "secure/method_choice.h"

namespace tercet {

SecretTable AggregateTable(SecureContext& context, const PlanPtr& node, const SecretTable& input,
                           const AggregateOptions& options, const ColumnSet& saturating_columns) {
  // What later operators are assumed to send per row, with the key index and without it.
  constexpr uint64_t kIndexedRowBytes = 64;
  constexpr uint64_t kUnindexedRowBytes = 1024;
  AggregateRequest request(context, node, input, options);
  for (Measure& measure : request.measures)
    measure.may_saturate = measure.kind == MeasureKind::kSum && saturating_columns.contains(measure.column.id);
  MethodChoice<std::function<SecretTable()>> choice(context, /*max_error_percent=*/50);
  for (const auto& [name, plan_method] : kAggregateMethods) {
    std::optional<AggregateMethod> method = plan_method(request);
    if (!method) continue;
    const Cost row_cost{.bytes = method->keeps_index ? kIndexedRowBytes : kUnindexedRowBytes};
    choice.AddOption(name, method->cost + method->output_row_count * row_cost, std::move(method->emit));
  }
  return choice.TakeBest()();
}

}  // namespace tercet
