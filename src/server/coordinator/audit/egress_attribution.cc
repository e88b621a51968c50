#include "server/coordinator/audit/egress_attribution.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <set>

#include "catalog/publisher_copy.h"
#include "compiler/explain.h"
#include "plan/plan_rewriting.h"
#include "runtime/execution/loaded_batch.h"
#include "server/coordinator/outputs/release_protocol.h"
#include "server/coordinator/snapshots/logged_catalog.h"

namespace tercet {
namespace {

// The hybrid indexes on which the query's output depends.
std::set<size_t> ListQueryIndexes(const BatchPlan& plan, const QueryPlan& query) {
  const std::vector<Operation>& operations = plan.program.operations;
  const std::vector<bool> is_needed = MarkNeededOperations(plan, query);
  std::set<size_t> indexes;
  for (size_t value = operations.size(); value-- > 0;) {
    if (!is_needed[value]) continue;
    const auto* input = std::get_if<operation::Input>(&operations[value].parameters);
    if (input == nullptr) continue;
    if (const auto* source = std::get_if<IndexInput>(&plan.inputs[input->input_id]))
      indexes.insert(source->index);
  }
  return indexes;
}

// The annotated columns from which `owner` derives the keys of `index`.
std::set<std::string> ListIndexColumns(const Federation& federation, const BatchPlan& plan,
                                       const HybridIndex& index, const std::string& owner) {
  std::set<std::string> columns;
  for (const HybridIndex::Part& part : index.parts) {
    const RowLayout& layout = plan.layouts[part.layout];
    if (layout.owner != owner) continue;
    for (const PlanPtr& node : ListNodes(plan.relations[layout.keys].plan)) {
      const auto* scan = std::get_if<Scan>(&node->op);
      if (scan == nullptr) continue;
      for (const size_t column_index : scan->column_indexes) {
        const ColumnDefinition& column =
            federation.tables.at(GetSchemaTableName(scan->table)).columns[column_index];
        if (column.visible_to.contains(index.organization)) columns.insert(scan->table + "." + column.name);
      }
    }
  }
  return columns;
}

// Of the batch's planned queries; empty if the log lacks it.
std::vector<std::string> ListQueryNames(const CoordinatorContext& context, const std::string& batch_id) {
  std::vector<std::string> names;
  if (const std::optional<LoggedBatch> batch = context.FindBatch(batch_id)) {
    for (const size_t query : ListPlannedQueries(*batch->record))
      names.push_back(batch->record->queries[query].name);
  }
  return names;
}

}  // namespace

EgressAttribution::EgressAttribution(const CoordinatorContext& context, LedgerMarks& marks)
    : context_(context),
      marks_(marks),
      store_(context.state_directory / "egress_labels", context.file_system) {}

EgressAttribution::Purposes EgressAttribution::DescribeLabels(const BatchRecord& batch,
                                                              const BatchPlan& plan) const {
  const std::shared_ptr<const Federation> policy = LoadBatchPolicy(context_, batch);
  Purposes purposes;
  const std::vector<std::vector<std::string>> stage_queries = ListStageQueries(plan);
  for (size_t stage = 0; stage < stage_queries.size(); ++stage) {
    purposes[GetStageLabel(stage)] = {stage_queries[stage], "computing party"};
  }
  for (const QueryPlan& query : plan.queries) {
    if (query.refusal) continue;
    purposes[GetRepairLabel(query.name)] = {{query.name}, "computing party"};
    purposes[GetOverflowLabel(query.name)] = {{query.name}, "computing party"};
    for (const size_t index : ListQueryIndexes(plan, query))
      purposes[GetIndexLabel(index)].queries.push_back(query.name);
  }
  for (size_t index = 0; index < plan.hybrid_indexes.size(); ++index) {
    const auto columns = ListIndexColumns(*policy, plan, plan.hybrid_indexes[index], context_.organization);
    purposes[GetIndexLabel(index)].rule = fmt::format("visible_to of {}", fmt::join(columns, ", "));
  }
  return purposes;
}

void EgressAttribution::RecordPlan(const LoggedBatch& batch, const BatchPlan& plan) {
  context_.transport.GetEgressLedger().RecordBatchStart(batch.log_index);
  context_.transport.GetEgressLedger().RecordBatchSeed(batch.record->batch_id,
                                                       batch.record->fingerprint_seed);
  if (context_.FindParty(context_.organization) ||
      std::ranges::count(plan.layouts, context_.organization, &RowLayout::owner) > 0 ||
      std::ranges::count(plan.hybrid_indexes, context_.organization, &HybridIndex::organization) > 0)
    marks_.TrackBatch(batch.record->batch_id);
  StoreLabels(batch, plan);
}

void EgressAttribution::StoreLabels(const LoggedBatch& batch, const BatchPlan& plan) {
  // After an upgrade, the ledger may have rows of two plans, in which one label has different purposes.
  const Purposes purposes =
      plan.hash == batch.record->plan_hash ? DescribeLabels(*batch.record, plan) : Purposes();
  try {
    store_.WriteValue(batch.storage_key, nlohmann::json(purposes).dump());
  } catch (const EnvironmentError& error) {
    spdlog::warn("event=egress_labels_not_stored batch={} cause={:?}", batch.record->batch_id, error.what());
  }
}

EgressAttribution::Purposes EgressAttribution::LoadPurposes(const std::string& batch_id) {
  const std::optional<LoggedBatch> batch = context_.FindBatch(batch_id);
  if (!batch) return {};
  if (const auto text = store_.ReadRestorableValue(batch->storage_key)) return nlohmann::json::parse(*text);
  const auto plan = RecompileBatch(context_, *batch->record);
  if (plan == nullptr) return {};
  StoreLabels(*batch, *plan);
  return DescribeLabels(*batch->record, *plan);
}

void EgressAttribution::AttributeRows(std::vector<EgressRow>& rows) {
  std::map<std::string, Purposes> purposes_by_batch;
  for (EgressRow& row : rows) {
    if (row.egress_class == GetEgressClassName(EgressClass::kControl)) {
      row.rule = "public metadata";
    } else if (row.egress_class == GetEgressClassName(EgressClass::kOutputShares)) {
      row.queries = {row.label};
      row.rule = "approved recipient";
    } else {
      if (!purposes_by_batch.contains(row.batch_id))
        purposes_by_batch[row.batch_id] = LoadPurposes(row.batch_id);
      // Without the batch's plan, the class still determines the kind of rule, and any query may have needed
      // the row.
      const bool has_shares = row.egress_class == GetEgressClassName(EgressClass::kShares);
      const Purposes& purposes = purposes_by_batch[row.batch_id];
      const Purpose purpose =
          purposes.contains(row.label)
              ? purposes.at(row.label)
              : Purpose{ListQueryNames(context_, row.batch_id),
                        has_shares ? "computing party" : "visible_to of the batch's policy"};
      row.queries = purpose.queries;
      row.rule = purpose.rule;
    }
  }
}

}  // namespace tercet
