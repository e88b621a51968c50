// Aggregates into few possible groups with one indicator per row and group. Each sum is then a dot product,
// whose cost does not depend on the number of rows.

#include <fmt/format.h>

#include <algorithm>

#include "secure/aggregates/aggregate_method.h"

namespace tercet {
namespace {

// Each group adds operations to the program for each block. The blocks of a small input are concatenated.
constexpr size_t kMaxGroupCount = 32;
constexpr size_t kMaxGroupCountOfSmallInput = 128;
constexpr size_t kSmallInputRows = 4096;

SecretTable AggregateByIndicators(const AggregateRequest& request) {
  const std::vector<Block>& input = request.table.blocks;
  std::vector<Block> results = request.ReduceEachClass(input, [&](std::vector<Block> blocks) {
    if (CountRows(blocks) <= kSmallInputRows)
      blocks = {ConcatenateBlocks(request.context.GetBuilder(), blocks)};
    return request.Reduce(blocks, *MakeDenseReducer(request.context, blocks, request.secret_columns),
                          !request.group_columns.empty());
  });
  request.context.AddStep(fmt::format("secret: aggregate {} rows into {} possible groups by dot products",
                                      CountRows(input), CountRows(results)));
  // One block lets later circuits run on all groups at once.
  return {.blocks = {ConcatenateBlocks(request.context.GetBuilder(), results)}};
}

}  // namespace

std::optional<AggregateMethod> PlanIndicatorAggregate(const AggregateRequest& request) {
  const std::vector<Block>& blocks = request.table.blocks;
  const size_t group_count = CountDenseGroups(blocks, request.secret_columns);
  Cost cost;
  if (!request.secret_columns.empty()) {
    if (std::ranges::count(request.measures, MeasureKind::kCombining, &Measure::kind) > 0 ||
        group_count > (CountRows(blocks) <= kSmallInputRows ? kMaxGroupCountOfSmallInput : kMaxGroupCount))
      return std::nullopt;
    const uint64_t words_per_indicator = request.FindKnowingParty() ? 1 : 3;
    cost = request.EstimateMasks() +
           group_count * EstimateTransfer(words_per_indicator * request.CountDistinctKeyRows(false),
                                          request.GetMaxMeasureBitWidth());
  }
  return AggregateMethod{.cost = cost,
                         .output_row_count = group_count * request.CountClasses(),
                         .emit = [&request] { return AggregateByIndicators(request); }};
}

}  // namespace tercet
