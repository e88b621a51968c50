// The methods by which a secret aggregate reduces its rows. None opens a value that depends on the data.
//
// A method is one file of this directory with a Plan function, and one entry of kAggregateMethods.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string_view>

#include "secure/aggregates/aggregate_request.h"

namespace tercet {

struct AggregateMethod {
  Cost cost;
  uint64_t output_row_count = 0;  // with padding; later operators pay for each row
  bool keeps_index = false;
  std::function<SecretTable()> emit;
};

// Each returns std::nullopt if its method does not apply, and emits no operation. `request` must outlive the
// result.
std::optional<AggregateMethod> PlanIndexAggregate(const AggregateRequest& request);
std::optional<AggregateMethod> PlanInPlaceAggregate(const AggregateRequest& request);
std::optional<AggregateMethod> PlanPairwiseAggregate(const AggregateRequest& request);
std::optional<AggregateMethod> PlanRunAggregate(const AggregateRequest& request);
std::optional<AggregateMethod> PlanIndicatorAggregate(const AggregateRequest& request);
std::optional<AggregateMethod> PlanCountAggregate(const AggregateRequest& request);
std::optional<AggregateMethod> PlanBucketAggregate(const AggregateRequest& request);
std::optional<AggregateMethod> PlanSecondaryKeyAggregate(const AggregateRequest& request);
std::optional<AggregateMethod> PlanAdjacentAggregate(const AggregateRequest& request);
std::optional<AggregateMethod> PlanSortAggregate(const AggregateRequest& request);

struct AggregateMethodEntry {
  std::string_view name;  // for CompileOptions::forced_method
  std::optional<AggregateMethod> (*plan)(const AggregateRequest& request);
};

// The cheapest method wins, and of equally cheap ones the first.
inline constexpr std::array kAggregateMethods = {
    AggregateMethodEntry{"index_aggregate", PlanIndexAggregate},
    AggregateMethodEntry{"in_place_aggregate", PlanInPlaceAggregate},
    AggregateMethodEntry{"pairwise_aggregate", PlanPairwiseAggregate},
    AggregateMethodEntry{"run_aggregate", PlanRunAggregate},
    AggregateMethodEntry{"indicator_aggregate", PlanIndicatorAggregate},
    AggregateMethodEntry{"count_aggregate", PlanCountAggregate},
    AggregateMethodEntry{"bucket_aggregate", PlanBucketAggregate},
    AggregateMethodEntry{"secondary_key_aggregate", PlanSecondaryKeyAggregate},
    AggregateMethodEntry{"adjacent_aggregate", PlanAdjacentAggregate},
    AggregateMethodEntry{"sort_aggregate", PlanSortAggregate},
};

}  // namespace tercet
