// Creates the nodes and ColumnIds of one imported query, up to a size limit.
#pragma once

#include <cstddef>
#include <vector>

#include "plan/plan.h"
#include "plan/plan_rewriting.h"

namespace tercet {
class PlanAnalyzer;
}  // namespace tercet

namespace tercet::importer {

// Inlined CTEs and decorrelated subqueries count once per copy.
inline constexpr size_t kMaxOperatorCount = 4'000;

enum class OrderSource {
  kOrderBy,  // the only one that a join with several rows keeps
  kListing,  // the order in which the query lists the rows
  kUnion,    // the orders of the inputs of a UNION ALL, one after the other
};

// One operator of DuckDB's plan, which refers to its input's columns by index.
struct Relation {
  PlanPtr plan;
  std::vector<ExpressionPtr> columns;  // over plan->columns; null for a table's rowid
  // Over plan->columns: the ORDER BY of a subquery, if DuckDB's rows still arrive in it (ordering.h).
  std::vector<SortKey> order;
  OrderSource order_source = OrderSource::kOrderBy;
};

struct TypedCall {
  AggregateCall call;
  SqlType type;
};

// A Relation of all columns of `plan`.
Relation MakeRelation(PlanPtr plan);
// True if the operators alone show that `plan` has exactly one row, or at most one.
bool HasExactlyOneRow(const PlanPtr& plan);
bool HasAtMostOneRow(const PlanPtr& plan);

// Every method throws UserError once the query has more than kMaxOperatorCount operators. An expression or
// group that is a column keeps its ColumnId where it first occurs.
class PlanBuilder {
 public:
  // `analyzer` must outlive the builder.
  explicit PlanBuilder(PlanAnalyzer& analyzer) : analyzer_(analyzer) {}

  PlanAnalyzer& GetAnalyzer() const { return analyzer_; }
  // A Scan or Values.
  PlanPtr AddLeaf(Operator op, const std::vector<SqlType>& types);
  PlanPtr AddProject(PlanPtr input, std::vector<ExpressionPtr> expressions);
  PlanPtr AddJoin(JoinType type, PlanPtr left, PlanPtr right, ExpressionPtr condition);
  PlanPtr AddAggregate(PlanPtr input, std::vector<ExpressionPtr> groups, const std::vector<TypedCall>& calls);
  PlanPtr AddWindow(PlanPtr input, Window window, const std::vector<SqlType>& call_types);
  // Appends row_number() within `partitions`.
  PlanPtr AddRowNumber(PlanPtr input, std::vector<ExpressionPtr> partitions, std::vector<SortKey> order);
  PlanPtr AddUnion(std::vector<PlanPtr> inputs);
  // A copy in which every ColumnId is new.
  PlanPtr CopyPlan(const PlanPtr& plan);
  // The same relation, with only plain columns in Relation::columns, so that an outer join can make them
  // NULL.
  Relation Materialize(Relation relation);
  PlanColumn CreateColumn(SqlType type);

 private:
  PlanPtr AddNode(Operator op, std::vector<PlanPtr> inputs, std::vector<PlanColumn> columns);
  std::vector<PlanColumn> CreateOutputs(const std::vector<ExpressionPtr>& expressions);

  PlanAnalyzer& analyzer_;
  ColumnId next_column_ = 0;
  size_t operator_count_ = 0;
};

}  // namespace tercet::importer
