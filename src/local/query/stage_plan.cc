#include "local/query/stage_plan.h"

#include <algorithm>

#include "common/error.h"
#include "local/query/aggregate_decomposition.h"
#include "local/query/constant_keys.h"
#include "local/query/distributor.h"
#include "local/query/key_partitioning.h"
#include "local/query/scan_merging.h"
#include "local/query/scan_slices.h"
#include "local/query/streaming.h"
#include "local/snapshot/row_validation.h"
#include "plan/domain_check.h"
#include "plan/plan_rewriting.h"
#include "plan/reproducible_calls.h"

namespace tercet {
namespace {

// The padded rows, over all layouts, that one assembly task holds in memory.
constexpr size_t kAssemblyRows = 128 << 10;

// Level and task count. In this order, senders come before their receivers.
using StageKey = std::pair<size_t, size_t>;

StageKey GetStageKey(const Fragment& fragment) { return {fragment.level, fragment.task_count}; }

bool IsBlocking(const PlanPtr& node) {
  return node->GetIf<Aggregate>() || node->GetIf<Window>() || node->GetIf<Sort>();
}

// Assigns fragments to SQL stages. A stage evaluates each of its fragments down to the scans and receivers.
class SqlStageBuilder {
 public:
  SqlStageBuilder(StagePlan& plan, const Distributor& distributor)
      : plan_(plan), exchanges_(distributor.GetExchanges()), narrow_plans_(distributor.GetNarrowPlans()) {}

  void AddRelation(size_t relation, const Fragments& fragments) {
    for (const Fragment& fragment : fragments) {
      MarkUses(fragment, relation);
      emissions_.emplace_back(GetStageKey(fragment),
                              Emission{fragment.plan, relation, IsHashedByFirstColumn(fragment)});
    }
  }

  void BuildStages(LocalPriority priority) {
    const size_t first_stage = plan_.stages.size();
    for (auto& [key, index] : stage_indexes_) {
      index = plan_.stages.size();
      plan_.stages.push_back({.task_count = key.second, .priority = priority});
    }
    for (const auto& [key, emission] : emissions_)
      plan_.stages[stage_indexes_.at(key)].emissions.push_back(emission);
    // A stage's sends are known once all later stages are complete.
    for (size_t stage = plan_.stages.size(); stage-- > first_stage;) CompleteStage(stage);
  }

 private:
  void MarkUses(const Fragment& fragment, size_t relation) {
    stage_indexes_.try_emplace(GetStageKey(fragment));
    for (const PlanPtr& node : ListNodes(fragment.plan)) {
      const auto exchange = exchanges_.find(node);
      if (!relations_[node].insert(relation).second || exchange == exchanges_.end()) continue;
      for (const Fragment& sender : exchange->second.senders) MarkUses(sender, relation);
    }
  }

  void CompleteStage(size_t index) {
    LocalStage& stage = plan_.stages[index];
    std::vector<PlanPtr> roots;
    roots.reserve(stage.sends.size() + stage.emissions.size());
    for (const Send& send : stage.sends) roots.push_back(send.plan);
    for (const Emission& emission : stage.emissions) roots.push_back(emission.plan);
    std::vector<PlanPtr> nodes;
    std::map<PlanPtr, size_t> reader_counts;
    for (const PlanPtr& root : roots) {
      for (const PlanPtr& node : ListNodes(root)) {
        if (!reader_counts.emplace(node, 0).second) continue;
        nodes.push_back(node);
        for (const PlanPtr& input : node->inputs) ++reader_counts[input];
      }
      ++reader_counts[root];
    }
    for (const PlanPtr& node : nodes) {
      if (const auto* scan = node->GetIf<Scan>()) AddTable(stage, scan->table);
      if (exchanges_.contains(node)) AddSends(node, index);
      const auto shared_scan = FindSharedScan(node);
      if (shared_scan || (reader_counts[node] > 1 && std::ranges::any_of(ListNodes(node), IsBlocking))) {
        stage.materializations.push_back(
            {node, shared_scan, relations_.at(node), shared_scan ? FindSliceableScan(plan_, node) : nullptr});
      }
    }
  }

  void AddTable(LocalStage& stage, const std::string& table) const {
    if (plan_.data.catalog.federation.tables.at(table).is_public) {
      stage.public_tables.insert(table);
    } else if (plan_.data.snapshots.contains(table) && std::ranges::count(stage.segment_tables, table) == 0) {
      Check(plan_.data.snapshots.at(table).buckets.size() == stage.task_count,
            "a stage needs one task per bucket");
      stage.segment_tables.push_back(table);
    }
  }

  void AddSends(const PlanPtr& receiver, size_t receiving_stage) {
    const Exchange& exchange = exchanges_.at(receiver);
    const size_t id = plan_.receivers.try_emplace(receiver, plan_.receivers.size()).first->second;
    for (const Fragment& sender : exchange.senders) {
      const size_t sending_stage = stage_indexes_.at(GetStageKey(sender));
      plan_.stages[sending_stage].sends.push_back(
          {sender.plan, id, exchange.keys, receiving_stage, relations_.at(receiver)});
      LocalStage& stage = plan_.stages[receiving_stage];
      if (stage.sending_stages.insert(sending_stage).second) stage.clustered_senders.insert(sending_stage);
      if (!IsHashedBy(sender, exchange.keys)) stage.clustered_senders.erase(sending_stage);
    }
  }

  std::optional<size_t> FindSharedScan(const PlanPtr& node) const {
    const auto found = narrow_plans_.find(node);
    return found == narrow_plans_.end() ? std::nullopt : std::optional(found->second);
  }

  StagePlan& plan_;
  const std::map<PlanPtr, Exchange>& exchanges_;
  const std::map<PlanPtr, size_t>& narrow_plans_;
  std::map<StageKey, size_t> stage_indexes_;
  std::vector<std::pair<StageKey, Emission>> emissions_;
  std::map<PlanPtr, std::set<size_t>> relations_;  // by node: those that depend on it
};

void AddSqlStages(StagePlan& plan, std::map<size_t, PlanPtr> relations, LocalPriority priority,
                  SizeEstimator& estimator, ColumnAllocator& allocator) {
  const QueryJobOptions& options = plan.options;
  // Hidden columns can make a shared scan exceed its limits, which must not empty a list that is sent in
  // cleartext (I3).
  std::map<size_t, PlanPtr> visible_key_lists;
  for (const HybridIndex& index : plan.batch.hybrid_indexes) {
    for (const HybridIndex::Part& part : index.parts)
      visible_key_lists.insert(relations.extract(plan.batch.layouts[part.layout].keys));
  }
  if (options.share_scans)
    std::ranges::move(MergeScans(relations, plan.data, estimator, allocator),
                      std::back_inserter(plan.shared_scans));
  relations.merge(visible_key_lists);
  std::map<PlanPtr, size_t> narrow_plans;
  for (size_t i = 0; i < plan.shared_scans.size(); ++i)
    narrow_plans[plan.shared_scans[i].GetNarrowPlan()] = i;
  Distributor distributor(plan.data, options.worker_count, options.use_clustering, std::move(narrow_plans),
                          estimator, allocator);
  SqlStageBuilder builder(plan, distributor);
  for (const auto& [relation, root] : relations)
    builder.AddRelation(relation, distributor.DistributePlan(root));
  builder.BuildStages(priority);
}

void AddPriorityStages(StagePlan& plan, std::map<size_t, PlanPtr> relations, LocalPriority priority) {
  ColumnId first_unused = 0;
  for (const auto& [relation, root] : relations)
    first_unused = std::max(first_unused, GetUnusedColumnId(root));
  // The sources of shared scans number their columns from zero.
  ColumnAllocator allocator(std::max<ColumnId>(first_unused, 1 << 20));
  SizeEstimator estimator(plan.data);
  for (auto& [relation, root] : relations)
    root = DecomposeAggregates(RemoveConstantKeys(root, plan.data), estimator, allocator);
  if (priority != LocalPriority::kPerKey || CountOwnerRows(plan.data) < plan.options.min_prioritized_rows) {
    AddSqlStages(plan, std::move(relations), priority, estimator, allocator);
    return;
  }
  StreamingGroups groups = GroupByStreaming(plan, relations, estimator, allocator);
  plan.leading_layouts = std::move(groups.leading_layouts);
  for (auto* group : {&groups.prerequisites, &groups.streamed, &groups.others})
    AddSqlStages(plan, std::move(*group), priority, estimator, allocator);
}

// By the stages that emit rows for `layout`: whether each task has the keys of one range of partitions only.
using Senders = std::map<size_t, bool>;

Senders FindSenders(const StagePlan& plan, size_t layout) {
  const RowLayout& definition = plan.batch.layouts[layout];
  const std::set<size_t> relations = GetLayoutRelations(definition, plan.layout_columns.at(layout));
  const bool has_ranges = definition.shape.partition_count > 1 && UsesClusteringHash(plan.batch, layout);
  Senders senders;
  for (size_t stage = 0; stage < plan.stages.size(); ++stage) {
    for (const Emission& emission : plan.stages[stage].emissions) {
      if (!relations.contains(emission.relation)) continue;
      senders.try_emplace(stage, has_ranges).first->second &= emission.is_clustered;
    }
  }
  return senders;
}

// Layouts share a stage only if they have the same senders, so that none waits for a scan that it does not
// read.
void AddAssemblyStages(StagePlan& plan) {
  std::map<std::tuple<size_t, Senders, LocalPriority>, std::vector<size_t>> layout_groups;
  for (const auto& [layout, columns] : plan.layout_columns) {
    layout_groups[{plan.batch.layouts[layout].shape.partition_count, FindSenders(plan, layout),
                   plan.priorities.at(layout)}]
        .push_back(layout);
  }
  for (const auto& [key, layouts] : layout_groups) {
    const auto& [partition_count, senders, priority] = key;
    LocalStage stage{.priority = priority, .layouts = layouts, .partition_count = partition_count};
    size_t row_count = 0;
    for (const size_t layout : layouts) {
      plan.assembly_stages[layout] = plan.stages.size();
      stage.is_leading |= plan.leading_layouts.contains(layout);
      row_count += plan.batch.layouts[layout].shape.GetTotalRowCount();
    }
    stage.task_count =
        std::min(stage.partition_count, std::max(row_count / kAssemblyRows + 1, plan.options.worker_count));
    for (const auto& [sender, is_clustered] : senders) {
      stage.sending_stages.insert(sender);
      if (is_clustered) stage.clustered_senders.insert(sender);
    }
    plan.stages.push_back(std::move(stage));
  }
}

void MarkStreamedStages(std::vector<LocalStage>& stages) {
  for (LocalStage& stage : stages) {
    stage.is_streamed = std::ranges::all_of(stage.sending_stages, [&](size_t sender) {
      return stages[sender].is_streamed &&
             (stages[sender].task_count == 1 || stage.clustered_senders.contains(sender));
    });
  }
}

// The columns whose domain table a query of `batch` relies on.
std::set<ColumnReference> ListCheckedColumns(const BatchPlan& batch) {
  std::set<ColumnReference> columns;
  for (const auto& [root, key_count] : batch.relations) {
    if (SkipDomainCheck(root) == root) continue;
    const auto& scan = std::get<Scan>(root->inputs.front()->op);
    for (const size_t column : scan.column_indexes) columns.insert({scan.table, column});
  }
  return columns;
}

std::vector<ChangedDomain> FindChangedDomains(const BatchPlan& batch, const OwnerData& data,
                                              const std::map<size_t, PlanPtr>& relations) {
  std::map<ColumnReference, std::set<size_t>> readers;
  for (const auto& [relation, root] : relations) {
    for (const PlanPtr& node : ListNodes(root)) {
      const auto* scan = node->GetIf<Scan>();
      if (!scan || !data.snapshots.contains(scan->table)) continue;
      for (const size_t column : scan->column_indexes) readers[{scan->table, column}].insert(relation);
    }
  }
  std::vector<ChangedDomain> changed_domains;
  const std::set<ColumnReference> checked_columns = ListCheckedColumns(batch);
  for (const auto& [column, column_readers] : readers) {
    if (data.catalog.federation.tables.at(column.table).columns.at(column.column).domain_source &&
        !checked_columns.contains(column))
      continue;
    auto domain = data.catalog.GetDomain(column);
    if (!domain || IsValidatedDomain(data.snapshots.at(column.table), column.column, *domain)) continue;
    changed_domains.push_back({column, std::move(*domain), column_readers});
  }
  return changed_domains;
}

}  // namespace

StagePlan PlanStages(const BatchPlan& batch, OwnerData data, LayoutColumns layout_columns,
                     const QueryJobOptions& options) {
  StagePlan plan{.batch = batch,
                 .data = std::move(data),
                 .options = options,
                 .layout_columns = std::move(layout_columns)};
  plan.priorities = ChoosePriorities(batch, plan.layout_columns, plan.data, options.min_prioritized_rows);
  std::map<size_t, PlanPtr> relations;
  std::map<LocalPriority, std::set<size_t>> relations_by_priority;
  for (const auto& [layout, columns] : plan.layout_columns) {
    for (const size_t relation : GetLayoutRelations(batch.layouts[layout], columns)) {
      const auto& [root, key_count] = batch.relations.at(relation);
      // Each relation of a layout is a statement of its own, and all must agree on the keys (I9).
      if (!relations.contains(relation)) relations[relation] = MakeKeysReproducible(root, key_count);
      relations_by_priority[plan.priorities.at(layout)].insert(relation);
    }
  }
  plan.changed_domains = FindChangedDomains(batch, plan.data, relations);
  for (auto& [relation, root] : relations) {
    const auto is_read = [&](const ChangedDomain& domain) { return domain.relations.contains(relation); };
    if (std::ranges::none_of(plan.changed_domains, is_read)) root = SkipDomainCheck(root);
  }
  for (const auto& [priority, required_relations] : relations_by_priority) {
    std::map<size_t, PlanPtr> new_relations;
    for (const size_t relation : required_relations) new_relations.insert(relations.extract(relation));
    AddPriorityStages(plan, std::move(new_relations), priority);
  }
  AddAssemblyStages(plan);
  MarkStreamedStages(plan.stages);
  return plan;
}

}  // namespace tercet
