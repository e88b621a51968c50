#include "plan/ordered_call.h"

namespace tercet {
namespace {

constexpr int kDescendingFlag = 1;
constexpr int kNullsFirstFlag = 2;

}  // namespace

AggregateCall AttachOrder(AggregateCall call, const std::vector<SortKey>& order) {
  for (const SortKey& key : order) {
    const int flags = (key.is_descending ? kDescendingFlag : 0) | (key.are_nulls_first ? kNullsFirstFlag : 0);
    call.arguments.push_back(key.expression);
    call.arguments.push_back(MakeConstant(BigInt(flags), kBigintType));
  }
  return call;
}

std::vector<SortKey> DetachOrder(AggregateCall& call) {
  const bool is_nth_value = call.function == Function::kNthValue;
  if (!is_nth_value && !HasProperty(call.function, FunctionProperty::kDependsOnRowOrder)) return {};
  const size_t argument_count = is_nth_value || call.function == Function::kStringAgg ? 2 : 1;
  std::vector<SortKey> order;
  for (size_t index = argument_count; index + 1 < call.arguments.size(); index += 2) {
    const int64_t flags = std::get<BigInt>(call.arguments[index + 1]->value).get_si();
    order.push_back({call.arguments[index], (flags & kDescendingFlag) != 0, (flags & kNullsFirstFlag) != 0});
  }
  call.arguments.resize(argument_count);
  return order;
}

}  // namespace tercet
