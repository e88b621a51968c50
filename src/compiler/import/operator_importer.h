// Imports the operators of DuckDB's bound, unoptimized plan.
#pragma once

#include <map>
#include <vector>

#include "compiler/import/correlation.h"
#include "compiler/import/expression_importer.h"
#include "compiler/import/import_options.h"
#include "compiler/import/shared_orders.h"

namespace tercet::importer {

// Imports one query. operator_importer.cc defines the methods, except for those on joins, which
// join_importer.cc defines.
class OperatorImporter {
 public:
  OperatorImporter(PublicDatabase& database, const Federation& federation, PlanAnalyzer& analyzer,
                   const ImportOptions& options)
      : database_(database), federation_(federation), options_(options), builder_(analyzer) {}

  // Throws UserError for a construct outside the allow-list.
  PlanPtr ImportPlan(const Json& json);

 private:
  // What a filter above an operator requires of its rows.
  struct Requirements {
    std::map<size_t, bool> marks;  // the values of Boolean columns, by index
    std::vector<const Json*> conjuncts;
  };

  Relation ImportOperator(const Json& json, const Requirements& required = {});
  // A child of `json`, without an ORDER BY that has no effect.
  Relation ImportUnorderedChild(const Json& json, size_t index, const Requirements& required = {});
  PlanPtr ProjectColumns(const Relation& relation);
  Relation ProjectColumnsAndOrder(const Relation& relation);
  ExpressionImporter MakeImporter(const Relation& input) const { return {database_, input.columns}; }
  // `order`, and then the keys by which `input` breaks its ties.
  std::vector<SortKey> AppendTieOrder(std::vector<SortKey> order, const Relation& input) const;

  Relation ImportScan(const Json& json);
  Relation ImportDummyScan(const Json& json);
  Relation ImportValues(const Json& json);
  Relation ImportUnnest(const Json& json);
  Relation ImportProjection(const Json& json);
  Relation ImportFilter(const Json& json);
  Relation ImportAggregate(const Json& json);
  Relation ImportDistinct(const Json& json);
  Relation ImportWindow(const Json& json);
  Relation ImportOrder(const Json& json);
  Relation ImportLimit(const Json& json);
  Relation ImportSetOperation(const Json& json);
  Relation ImportCte(const Json& json);
  Relation ImportRecursiveCte(const Json& json);
  Relation ImportCteReference(const Json& json);

  Relation ImportJoin(const Json& json, const Requirements& required);
  Relation ImportAsofJoin(const Json& json);
  Relation ImportSubqueryJoin(const Json& json, Relation outer, const Requirements& required);
  Relation ImportDomainReference(const Json& json);
  std::vector<ExpressionPtr> ImportComparisons(const Json& json, const Relation& left,
                                               const Relation& right) const;

  PublicDatabase& database_;
  const Federation& federation_;
  const ImportOptions& options_;
  PlanBuilder builder_;
  std::map<uint64_t, Relation> ctes_;       // by DuckDB's table index
  std::vector<CorrelationDomain> domains_;  // of the enclosing correlated subqueries, innermost last
  std::set<const Json*> unread_calls_;
  std::map<const Json*, SharedOrder> shared_orders_;
  size_t domain_count_ = 0;
};

// True if the operators of the correlated subquery `json` show that it has at most one row for each outer
// row.
bool HasOneRowPerOuterRow(const Json& json);

}  // namespace tercet::importer
