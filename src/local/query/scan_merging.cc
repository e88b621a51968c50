#include "local/query/scan_merging.h"

#include <algorithm>

#include "local/query/scan_branch.h"
#include "plan/canonical_plan.h"

namespace tercet {
namespace {

// Limits the product of the estimated value counts of a scan's small groups and conditions. Past it, the
// narrow aggregation would hardly reduce the rows.
constexpr double kMaxSmallGroupCount = 1 << 20;

struct Candidate {
  PlanPtr aggregate;
  std::set<size_t> relations;
  std::vector<PlanPtr> branch_results;
};

// The members of one scan.
struct Family {
  PlanPtr source;
  std::string source_fingerprint;
  std::set<std::string> large_groups;          // fingerprints; equal for all members
  std::map<std::string, double> small_groups;  // value counts, by fingerprint; conditions included
  std::vector<ScanMember> members;
  std::vector<size_t> candidates;  // parallel to members
};

std::vector<Candidate> FindCandidates(const std::map<size_t, PlanPtr>& relations) {
  std::vector<Candidate> candidates;
  std::map<PlanPtr, size_t> indexes;
  for (const auto& [relation, plan] : relations) {
    for (const PlanPtr& node : ListNodes(plan)) {
      const auto* aggregate = node->GetIf<Aggregate>();
      if (!aggregate || !IsDecomposable(*aggregate) || node->columns.empty()) continue;
      const auto [entry, is_new] = indexes.emplace(node, candidates.size());
      if (is_new) candidates.push_back({node});
      candidates[entry->second].relations.insert(relation);
    }
  }
  return candidates;
}

ScanMember MakeMember(const Candidate& candidate, const ScanBranch& branch, ColumnAllocator& allocator) {
  const Substitution outputs = GetBranchOutputs(candidate.aggregate->inputs[0], branch);
  const auto substitute = [&](const ExpressionPtr& expression) { return Substitute(expression, outputs); };
  ScanMember member{.predicate = MakeConjunction(branch.conjuncts),
                    .aggregate = std::get<Aggregate>(MapExpressions(candidate.aggregate->op, substitute)),
                    .relations = candidate.relations};
  for (const PlanColumn& column : candidate.aggregate->columns)
    member.columns.push_back(allocator.AllocateColumn(column.type));
  return member;
}

// A family without members, whose groups are those of `member`.
Family DescribeGroups(const PlanPtr& source, const ScanMember& member, SizeEstimator& estimator) {
  Family family{.source = source, .source_fingerprint = GetFingerprint(source)};
  std::vector<ExpressionPtr> groups = member.aggregate.groups;
  groups.push_back(member.predicate);
  for (const AggregateCall& call : member.aggregate.calls) groups.push_back(GetCallCondition(member, call));
  for (const ExpressionPtr& group : groups) {
    const double value_count = estimator.EstimateValues(source, group);
    if (value_count > kFewValuesBound) {
      family.large_groups.insert(GetFingerprint(group));
    } else {
      family.small_groups[GetFingerprint(group)] = value_count;
    }
  }
  return family;
}

// The first family that can take a member with the groups of `addition`, or a new one.
Family& ChooseFamily(std::vector<Family>& families, Family addition) {
  for (Family& family : families) {
    if (family.source_fingerprint != addition.source_fingerprint ||
        family.large_groups != addition.large_groups)
      continue;
    std::map<std::string, double> small_groups = family.small_groups;
    small_groups.insert(addition.small_groups.begin(), addition.small_groups.end());
    double group_count = 1;
    for (const auto& [fingerprint, value_count] : small_groups) group_count *= value_count;
    if (group_count > kMaxSmallGroupCount && small_groups.size() > family.small_groups.size()) continue;
    family.small_groups = std::move(small_groups);
    return family;
  }
  return families.emplace_back(std::move(addition));
}

// The rows and columns of the candidate's aggregation.
PlanPtr CombineBranches(const Candidate& candidate, ColumnAllocator& allocator) {
  const PlanPtr& first = candidate.branch_results[0];
  if (candidate.branch_results.size() > 1) {
    const PlanPtr partials = MakeNode(Union{}, candidate.branch_results, candidate.aggregate->columns);
    return CombinePartials(candidate.aggregate, partials, allocator);
  }
  Project renaming;
  for (const PlanColumn& column : first->columns) renaming.expressions.push_back(MakeColumn(column));
  return MakeNode(std::move(renaming), {first}, candidate.aggregate->columns);
}

}  // namespace

std::vector<SharedScan> MergeScans(std::map<size_t, PlanPtr>& relations, const Federation& federation,
                                   SizeEstimator& estimator, ColumnAllocator& allocator) {
  std::vector<Candidate> candidates = FindCandidates(relations);
  std::vector<Family> families;
  for (size_t i = 0; i < candidates.size(); ++i) {
    const auto branches = FlattenScans(federation, candidates[i].aggregate->inputs[0]);
    if (!branches) continue;
    for (const ScanBranch& branch : *branches) {
      ScanMember member = MakeMember(candidates[i], branch, allocator);
      Family& family = ChooseFamily(families, DescribeGroups(branch.source, member, estimator));
      family.members.push_back(std::move(member));
      family.candidates.push_back(i);
    }
  }

  std::vector<SharedScan> scans;
  for (const Family& family : families) {
    if (family.members.size() == 1) {
      const ScanMember& member = family.members[0];
      candidates[family.candidates[0]].branch_results.push_back(
          MakeNode(member.aggregate, {MakeFilter(family.source, member.predicate)}, member.columns));
      continue;
    }
    const SharedScan& scan = scans.emplace_back(family.source, family.members, allocator);
    for (size_t i = 0; i < family.members.size(); ++i) {
      candidates[family.candidates[i]].branch_results.push_back(scan.GetMemberPlan(i));
    }
  }

  std::map<PlanPtr, PlanPtr> replacements;
  for (const Candidate& candidate : candidates) {
    if (!candidate.branch_results.empty())
      replacements[candidate.aggregate] = CombineBranches(candidate, allocator);
  }
  for (auto& [relation, plan] : relations) {
    plan = TransformBottomUp(plan, [&](const PlanPtr& node) {
      const auto found = replacements.find(node);
      return found == replacements.end() ? node : found->second;
    });
  }
  return scans;
}

}  // namespace tercet
