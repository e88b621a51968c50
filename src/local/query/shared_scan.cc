#include "local/query/shared_scan.h"

#include <algorithm>
#include <map>

namespace tercet {
namespace {

bool IsAlwaysTrue(const ExpressionPtr& condition) { return SplitConjunction(condition).empty(); }

ExpressionPtr MakeNull(const SqlType& type) { return MakeConstant({}, type); }

ExpressionPtr MakeConditional(const ExpressionPtr& condition, const ExpressionPtr& value) {
  return IsAlwaysTrue(condition) ? value : MakeCase({condition, value, MakeNull(value->type)});
}

bool AreCallsEqual(const AggregateCall& left, const AggregateCall& right) {
  return left.function == right.function && std::ranges::equal(left.arguments, right.arguments, AreEqual);
}

// No number of rows makes a sum of 64-bit integers overflow its 128 bits.
bool CanOverflow(const AggregateCall& call) {
  if (call.function != "sum") return false;
  const SqlType& type = call.arguments[0]->type;
  return !IsExactType(type) || GetTypeRange(type).GetBitWidth() > 64;
}

// `value`, on those rows only that one of `members` needs it for.
ExpressionPtr GuardValue(const ExpressionPtr& value,
                         const std::vector<std::pair<size_t, ExpressionPtr>>& uses,
                         const std::set<size_t>& members) {
  std::vector<ExpressionPtr> cases;
  bool is_condition = false;
  for (const auto& [member, condition] : uses) {
    if (!members.contains(member)) continue;
    is_condition |= condition == nullptr;
    if (condition) cases.insert(cases.end(), {condition, value});
  }
  // A WHEN clause, like a WHERE clause, skips the operands of AND and OR that cannot change its result.
  if (is_condition) cases.insert(cases.end(), {value, MakeBoolean(true)});
  cases.push_back(MakeNull(value->type));
  return cases.size() == 1 ? cases[0] : MakeCase(std::move(cases));
}

}  // namespace

ExpressionPtr GetCallCondition(const ScanMember& member, const AggregateCall& call) {
  std::vector<ExpressionPtr> conjuncts = SplitConjunction(member.predicate);
  if (call.filter) std::ranges::move(SplitConjunction(call.filter), std::back_inserter(conjuncts));
  return MakeConjunction(std::move(conjuncts));
}

struct SharedScan::WideAggregation {
  Aggregate aggregate;
  std::vector<PlanColumn> columns;

  PlanColumn AddCall(AggregateCall call, const SqlType& type, ColumnAllocator& allocator) {
    for (size_t i = 0; i < aggregate.calls.size(); ++i) {
      if (AreCallsEqual(aggregate.calls[i], call)) return columns[aggregate.groups.size() + i];
    }
    aggregate.calls.push_back(std::move(call));
    return columns.emplace_back(allocator.AllocateColumn(type));
  }
};

SharedScan::SharedScan(PlanPtr source, std::vector<ScanMember> members, ColumnAllocator& allocator)
    : source_(std::move(source)), members_(std::move(members)) {
  // By groups. A member whose sum can overflow gets its own, so that the error fails no other member.
  using WideKey = std::pair<ColumnSet, std::optional<size_t>>;
  struct MemberResult {
    WideKey wide_key;
    ExpressionPtr is_present = MakeBoolean(true);
    Project outputs;
  };
  std::map<WideKey, WideAggregation> wides;
  std::vector<MemberResult> results(members_.size());
  for (size_t index = 0; index < members_.size(); ++index) {
    const ScanMember& member = members_[index];
    MemberResult& result = results[index];
    std::map<ColumnId, PlanColumn> groups;
    for (const ExpressionPtr& group : member.aggregate.groups) {
      const PlanColumn column =
          AddSlot({.arguments = {group}}, group->type, index, member.predicate, allocator);
      groups[column.id] = column;
      result.wide_key.first.insert(column.id);
      result.outputs.expressions.push_back(MakeColumn(column));
    }
    if (std::ranges::any_of(member.aggregate.calls, CanOverflow)) result.wide_key.second = index;
    const auto [entry, is_new] = wides.try_emplace(result.wide_key);
    WideAggregation& wide = entry->second;
    for (const auto& [id, column] : groups) {
      if (!is_new) break;
      wide.aggregate.groups.push_back(MakeColumn(column));
      wide.columns.push_back(column);
    }
    for (const AggregateCall& call : member.aggregate.calls) {
      const SqlType& type = member.columns[result.outputs.expressions.size()].type;
      const ExpressionPtr condition = GetCallCondition(member, call);
      const PlanColumn partial = AddSlot({call.function, call.arguments}, type, index, condition, allocator);
      const ExpressionPtr argument =
          MakeConditional(AddCondition(condition, index, allocator), MakeColumn(partial));
      const PlanColumn combined =
          wide.AddCall(MakeCombiningCall(call, argument), GetCombinedType(call, type), allocator);
      result.outputs.expressions.push_back(FinishCombinedResult(call, combined, type));
    }
    if (!groups.empty() && !IsAlwaysTrue(member.predicate)) {
      const ExpressionPtr flag = AddCondition(member.predicate, index, allocator);
      result.is_present = MakeColumn(wide.AddCall({"bool_or", {flag}}, kBooleanType, allocator));
    }
  }
  narrow_ = BuildNarrowPlan(nullptr);
  std::map<WideKey, PlanPtr> wide_plans;
  for (const auto& [key, wide] : wides) wide_plans[key] = MakeNode(wide.aggregate, {narrow_}, wide.columns);
  for (size_t index = 0; index < members_.size(); ++index) {
    const MemberResult& result = results[index];
    member_plans_.push_back(MakeNode(result.outputs,
                                     {MakeFilter(wide_plans.at(result.wide_key), result.is_present)},
                                     members_[index].columns));
  }
}

PlanColumn SharedScan::AddSlot(AggregateCall call, const SqlType& type, size_t member,
                               ExpressionPtr condition, ColumnAllocator& allocator) {
  auto slot =
      std::ranges::find_if(slots_, [&](const Slot& other) { return AreCallsEqual(other.call, call); });
  if (slot == slots_.end())
    slot = slots_.insert(slots_.end(), {std::move(call), allocator.AllocateColumn(type)});
  slot->uses.emplace_back(member, std::move(condition));
  return slot->column;
}

// Returns `condition` in terms of the narrow plan's columns.
ExpressionPtr SharedScan::AddCondition(const ExpressionPtr& condition, size_t member,
                                       ColumnAllocator& allocator) {
  if (IsAlwaysTrue(condition)) return condition;
  return MakeColumn(AddSlot({.arguments = {condition}}, kBooleanType, member, nullptr, allocator));
}

PlanPtr SharedScan::BuildGuardedPlan(const std::set<size_t>& members) const {
  return BuildNarrowPlan(&members);
}

PlanPtr SharedScan::BuildNarrowPlan(const std::set<size_t>* guarded_members) const {
  Aggregate aggregate;
  std::vector<PlanColumn> columns;
  std::vector<PlanColumn> call_columns;
  for (const Slot& slot : slots_) {
    AggregateCall call = slot.call;
    for (ExpressionPtr& argument : call.arguments) {
      if (guarded_members) argument = GuardValue(argument, slot.uses, *guarded_members);
    }
    if (call.function.empty()) {
      aggregate.groups.push_back(call.arguments[0]);
      columns.push_back(slot.column);
    } else {
      aggregate.calls.push_back(std::move(call));
      call_columns.push_back(slot.column);
    }
  }
  columns.insert(columns.end(), call_columns.begin(), call_columns.end());
  return MakeNode(std::move(aggregate), {source_}, std::move(columns));
}

}  // namespace tercet
