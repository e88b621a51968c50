#include "local/query/shared_scan.h"

#include <algorithm>

#include "local/query/scan_branch.h"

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
  if (call.function != Function::kSum) return false;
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
  if (call.filter) AppendConjuncts(conjuncts, SplitConjunction(call.filter));
  return MakeConjunction(std::move(conjuncts));
}

struct SharedScan::WideAggregation {
  Aggregate aggregate;
  std::vector<PlanColumn> columns;
  PlanPtr plan;  // once all calls are known

  PlanColumn AddCall(AggregateCall call, const SqlType& type, ColumnAllocator& allocator) {
    for (size_t i = 0; i < aggregate.calls.size(); ++i) {
      if (AreCallsEqual(aggregate.calls[i], call)) return columns[aggregate.groups.size() + i];
    }
    aggregate.calls.push_back(std::move(call));
    return columns.emplace_back(allocator.AllocateColumn(type));
  }
};

// Over the columns of `wide`.
struct SharedScan::MemberResult {
  WideAggregation* wide = nullptr;
  ExpressionPtr is_present = MakeBoolean(true);
  Project outputs;
};

SharedScan::SharedScan(PlanPtr source, std::vector<ScanMember> members, ColumnAllocator& allocator)
    : source_(std::move(source)), members_(std::move(members)) {
  WideAggregations wides;
  std::vector<MemberResult> results;
  results.reserve(members_.size());
  for (size_t i = 0; i < members_.size(); ++i) {
    results.push_back(AddGroups(i, wides, allocator));
    AddCalls(i, results.back(), allocator);
  }
  narrow_ = BuildNarrowPlan(nullptr);
  for (auto& [key, wide] : wides) wide.plan = MakeNode(wide.aggregate, {narrow_}, wide.columns);
  for (size_t i = 0; i < members_.size(); ++i) {
    const PlanPtr present_groups = MakeFilter(results[i].wide->plan, results[i].is_present);
    member_plans_.push_back(MakeNode(results[i].outputs, {present_groups}, members_[i].columns));
  }
}

SharedScan::MemberResult SharedScan::AddGroups(size_t member, WideAggregations& wides,
                                               ColumnAllocator& allocator) {
  const Aggregate& aggregate = members_[member].aggregate;
  MemberResult result;
  WideAggregation new_wide;
  ColumnSet groups;
  for (const ExpressionPtr& group : aggregate.groups) {
    const PlanColumn column =
        AddSharedCall({.arguments = {group}}, group->type, member, members_[member].predicate, allocator);
    result.outputs.expressions.push_back(MakeColumn(column));
    if (!groups.insert(column.id).second) continue;
    new_wide.aggregate.groups.push_back(MakeColumn(column));
    new_wide.columns.push_back(column);
  }
  const auto sole_member =
      std::ranges::any_of(aggregate.calls, CanOverflow) ? std::optional(member) : std::nullopt;
  result.wide = &wides.try_emplace({groups, sole_member}, std::move(new_wide)).first->second;
  return result;
}

void SharedScan::AddCalls(size_t member, MemberResult& result, ColumnAllocator& allocator) {
  const ScanMember& definition = members_[member];
  for (const AggregateCall& call : definition.aggregate.calls) {
    const SqlType& type = definition.columns[result.outputs.expressions.size()].type;
    const ExpressionPtr condition = GetCallCondition(definition, call);
    const PlanColumn partial =
        AddSharedCall({call.function, call.arguments}, type, member, condition, allocator);
    const ExpressionPtr argument =
        MakeConditional(AddCondition(condition, member, allocator), MakeColumn(partial));
    const PlanColumn combined =
        result.wide->AddCall(MakeCombiningCall(call, argument), GetCombinedType(call, type), allocator);
    result.outputs.expressions.push_back(FinishCombinedResult(call, combined, type));
  }
  if (definition.aggregate.groups.empty() || IsAlwaysTrue(definition.predicate)) return;
  const ExpressionPtr flag = AddCondition(definition.predicate, member, allocator);
  result.is_present = MakeColumn(result.wide->AddCall({Function::kBoolOr, {flag}}, kBooleanType, allocator));
}

PlanColumn SharedScan::AddSharedCall(AggregateCall call, const SqlType& type, size_t member,
                                     ExpressionPtr condition, ColumnAllocator& allocator) {
  auto shared_call = std::ranges::find_if(
      shared_calls_, [&](const SharedCall& other) { return AreCallsEqual(other.call, call); });
  if (shared_call == shared_calls_.end())
    shared_call =
        shared_calls_.insert(shared_calls_.end(), {std::move(call), allocator.AllocateColumn(type)});
  shared_call->uses.emplace_back(member, std::move(condition));
  return shared_call->column;
}

// Returns `condition` in terms of the narrow plan's columns.
ExpressionPtr SharedScan::AddCondition(const ExpressionPtr& condition, size_t member,
                                       ColumnAllocator& allocator) {
  if (IsAlwaysTrue(condition)) return condition;
  return MakeColumn(AddSharedCall({.arguments = {condition}}, kBooleanType, member, nullptr, allocator));
}

PlanPtr SharedScan::BuildGuardedPlan(const std::set<size_t>& members) const {
  return BuildNarrowPlan(&members);
}

PlanPtr SharedScan::BuildNarrowPlan(const std::set<size_t>* guarded_members) const {
  Aggregate aggregate;
  std::vector<PlanColumn> columns;
  std::vector<PlanColumn> call_columns;
  for (const SharedCall& shared_call : shared_calls_) {
    AggregateCall call = shared_call.call;
    for (ExpressionPtr& argument : call.arguments) {
      if (guarded_members) argument = GuardValue(argument, shared_call.uses, *guarded_members);
    }
    if (call.function == Function::kNone) {
      aggregate.groups.push_back(call.arguments[0]);
      columns.push_back(shared_call.column);
    } else {
      aggregate.calls.push_back(std::move(call));
      call_columns.push_back(shared_call.column);
    }
  }
  columns.insert(columns.end(), call_columns.begin(), call_columns.end());
  return MakeNode(std::move(aggregate), {source_}, std::move(columns));
}

}  // namespace tercet
