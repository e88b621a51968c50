// Computes several aggregations of one source in one pass.
//
//   member:  Aggregate(groups; calls)(Filter(predicate)(source))
//   becomes: Project(Filter(is present)(wide(narrow(source))))
//
// `narrow` groups by every member's groups and predicates, and computes each distinct call once, without a
// condition. It is a partial aggregation of one task's rows. Members with equal groups share a `wide`
// aggregation, which combines the far fewer narrow rows under each member's predicate.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "local/query/two_phase_aggregation.h"
#include "plan/plan.h"

namespace tercet {

struct ScanMember {
  ExpressionPtr predicate;          // over the source's columns, as are the expressions of `aggregate`
  Aggregate aggregate;              // decomposable
  std::vector<PlanColumn> columns;  // of the result
  std::set<size_t> relations;       // that an error of this member fails
};

class SharedScan {
 public:
  SharedScan(PlanPtr source, std::vector<ScanMember> members, ColumnAllocator& allocator);

  const std::vector<ScanMember>& GetMembers() const { return members_; }
  const PlanPtr& GetMemberPlan(size_t member) const { return member_plans_[member]; }

  // Evaluates every expression on every row, so it may raise an error that no member raises alone.
  const PlanPtr& GetNarrowPlan() const { return narrow_; }
  // A slower substitute for the narrow plan that serves only `members`, and raises only their errors.
  PlanPtr BuildGuardedPlan(const std::set<size_t>& members) const;

 private:
  // A group or a call of the narrow plan.
  struct SharedCall {
    AggregateCall call;  // for a group, the function is empty and the one argument is its expression
    PlanColumn column;
    // The members that use it, and the condition under which each does. Null marks a use as a condition.
    std::vector<std::pair<size_t, ExpressionPtr>> uses;
  };
  struct WideAggregation;
  struct MemberResult;
  // By groups. A member whose sum can overflow has its own, so that the error fails no other member.
  using WideAggregations = std::map<std::pair<ColumnSet, std::optional<size_t>>, WideAggregation>;

  MemberResult AddGroups(size_t member, WideAggregations& wides, ColumnAllocator& allocator);
  void AddCalls(size_t member, MemberResult& result, ColumnAllocator& allocator);
  PlanColumn AddSharedCall(AggregateCall call, const SqlType& type, size_t member, ExpressionPtr condition,
                           ColumnAllocator& allocator);
  ExpressionPtr AddCondition(const ExpressionPtr& condition, size_t member, ColumnAllocator& allocator);
  PlanPtr BuildNarrowPlan(const std::set<size_t>* guarded_members) const;

  PlanPtr source_;
  std::vector<ScanMember> members_;
  std::vector<SharedCall> shared_calls_;
  PlanPtr narrow_;
  std::vector<PlanPtr> member_plans_;
};

// The condition under which `call` of `member` reads a row.
ExpressionPtr GetCallCondition(const ScanMember& member, const AggregateCall& call);

}  // namespace tercet
