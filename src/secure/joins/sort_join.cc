// Joins by an oblivious sort of both inputs, if few subsets hold the build rows of each key.

#include <fmt/format.h>

#include "secure/joins/index_lookup.h"

namespace tercet {
namespace {

// A block of a local relation holds rows of one owner only.
bool IsBuildUniquePerOwner(const JoinRequest& request) {
  PlanAnalyzer& analyzer = request.context.GetAnalyzer();
  return analyzer.GetPlacement(request.build_plan).placement == Placement::kLocal &&
         analyzer.IsUniquePerOwner(request.build_plan, GetBuildColumns(request.equalities));
}

class SortJoin final : public JoinMethod {
 public:
  SortJoin(const JoinRequest& request, SubsetPlan subsets)
      : request_(request), subsets_(std::move(subsets)) {}

  JoinEstimate EstimateCost() const override { return EstimateLookupBySort(request_, subsets_.subset_count); }

  JoinCandidates FindCandidates() const override {
    JoinCandidates result = request_.MakeCandidates(
        request_.equalities, fmt::format("by an oblivious sort of {} and {} rows",
                                         CountRows(request_.probe.blocks), CountRows(request_.build.blocks)));
    result.blocks = LookUpBySort(request_, request_.build.blocks, [&](const std::vector<Block>& blocks) {
      return subsets_.FormSubsets(request_.context, blocks);
    });
    return result;
  }

 private:
  const JoinRequest& request_;
  SubsetPlan subsets_;
};

}  // namespace

std::unique_ptr<JoinMethod> PlanSortJoin(const JoinRequest& request) {
  if (request.equalities.empty()) return nullptr;
  std::optional<SubsetPlan> subsets =
      PlanSubsets(request, request.equalities, IsBuildUniquePerOwner(request));
  return subsets ? std::make_unique<SortJoin>(request, std::move(*subsets)) : nullptr;
}

}  // namespace tercet
