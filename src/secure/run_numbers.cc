#include "secure/run_numbers.h"

#include <fmt/format.h>

#include "secure/equality_grouping.h"
#include "secure/vectors.h"

namespace tercet {

std::vector<ValueId> NumberRunKeys(SecureContext& context, const std::vector<Grouping>& runs,
                                   const std::vector<RowSegment>& run_keys) {
  ProgramBuilder& builder = context.GetBuilder();
  const Grouping keys = GroupByEquality(builder, builder.AddRows(run_keys), {context.GetHashSeed()});
  context.AddStep(fmt::format("secret: number the keys of {} runs", keys.GetShape().GetTotalRowCount()));
  const ValueId run_numbers = keys.NumberGroups(0);
  std::vector<ValueId> numbers;
  for (size_t index = 0, start = 0; index < runs.size(); start += run_keys[index++].count) {
    const size_t run_count = run_keys[index].count;
    const ValueId is_run = SliceRows(builder, *runs[index].IsGroup().terms.begin(), 0, run_count);
    const ValueId masked = builder.AddMask(is_run, SliceRows(builder, run_numbers, start, run_count));
    numbers.push_back(runs[index].SpreadGroups(PadRows(builder, masked, runs[index].GetShape().row_count)));
  }
  return numbers;
}

}  // namespace tercet
