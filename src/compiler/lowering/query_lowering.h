// Turns the plan of one query into operations of the batch's program.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "compiler/lineage/feedback_shape.h"
#include "compiler/lowering/local_tables.h"
#include "compiler/lowering/result_plan.h"
#include "plan/plan_formatter.h"
#include "secure/inputs/owner_groupings.h"
#include "secure/operators/output.h"
#include "secure/row_uses.h"

namespace tercet {

// The arguments must outlive the object.
class QueryLowering {
 public:
  QueryLowering(SecureContext& context, LocalTables& local_tables, bool forces_compaction)
      : context_(context),
        local_tables_(local_tables),
        forces_compaction_(forces_compaction),
        owner_groupings_(local_tables.GetOwnerGroupings()) {}

  // Throws UserError if an operator has no affordable form on shares.
  SecretOutput LowerResult(ResultPlan result, const std::vector<std::string>& column_names);
  SecretOutput LowerFeedback(const ResultPlan& result, const std::vector<std::string>& column_names,
                             const FeedbackShape& shape);

 private:
  // Opens the operator of the result, and lowers its input.
  const SecretTable& LowerRoot(const PlanPtr& rows);
  // Lowers each node once. The result has at least one block.
  const SecretTable& Lower(const PlanPtr& plan);
  // Closes the open operator, and stores `table` as the result of `plan`.
  const SecretTable& FinishOperator(const PlanPtr& plan, SecretTable table);
  bool IsSecret(const PlanPtr& plan) const;
  SecretTable LowerSecret(const PlanPtr& plan);
  SecretTable LowerAggregate(const PlanPtr& plan);
  SecretTable LowerProject(const PlanPtr& plan);
  SecretTable LowerJoin(const PlanPtr& plan);
  std::optional<SecondaryKey> LowerSecondaryKey(const PlanPtr& plan);
  SecretTable LowerWindow(const PlanPtr& plan, const PlanPtr& consumer);
  SecretTable LowerFilter(const PlanPtr& plan);
  SecretTable LowerPublic(const PlanPtr& plan);
  SecretTable LowerUnion(const PlanPtr& plan);
  SecretTable LowerBarrier(const PlanPtr& plan);
  SecretTable LowerSort(const PlanPtr& plan);
  Block ApplySort(const std::vector<Block>& blocks, const Sort& sort);
  void MaterializeSortKeys(ResultPlan& result, const std::vector<std::string>& column_names,
                           std::vector<Block>& blocks);

  SecureContext& context_;
  LocalTables& local_tables_;
  bool forces_compaction_;
  bool is_feedback_ = false;  // its rows must stay in their owners' layouts
  ColumnNames column_names_;
  OwnerGroupings& owner_groupings_;
  std::map<PlanPtr, SecretTable> tables_;
  std::map<PlanPtr, RowUses> row_uses_;
  ColumnSet saturating_columns_;
  std::map<size_t, PlanPtr> evaluated_barriers_;  // by ID
};

}  // namespace tercet
