// Imports DuckDB's bound scalar expressions, and folds their constant subexpressions.
#pragma once

#include <string>
#include <vector>

#include "compiler/import/bound_json.h"
#include "plan/plan.h"
#include "plan/public_database.h"

namespace tercet::importer {

// The name in plan/expression.h of one of DuckDB's COMPARE_* operators.
Function ImportComparison(const std::string& name);

// Every method throws UserError for a construct outside the allow-list. A constant subexpression that raises
// an error is kept, because the query fails only if a row evaluates it.
class ExpressionImporter {
 public:
  // A BOUND_REF with index i stands for `inputs[i]`.
  ExpressionImporter(PublicDatabase& database, std::vector<ExpressionPtr> inputs)
      : database_(database), inputs_(std::move(inputs)) {}

  ExpressionPtr ImportExpression(const Json& json) const;
  std::vector<ExpressionPtr> ImportExpressions(const Json& array) const;
  // Likewise, but a column that holds the text of a list() stays a VARCHAR, which can be shared.
  std::vector<ExpressionPtr> ImportOutputs(const Json& array) const;
  // Omits constant keys.
  std::vector<SortKey> ImportOrder(const Json& array) const;
  // The fields of an expression for which IsRowValue holds.
  std::vector<ExpressionPtr> ImportRowFields(const Json& json) const;
  // An object with the members "left" and "right", of which `right_importer` imports the second.
  ExpressionPtr ImportOperands(Function comparison, const Json& json,
                               const ExpressionImporter& right_importer) const;

 private:
  ExpressionPtr ImportOutput(const Json& json) const;
  ExpressionPtr ImportRowMembership(const Json& operands) const;
  // Casts each pair of fields to its common type, which the binder omits under ANY and ALL.
  void UnifyFieldTypes(std::vector<ExpressionPtr>& left, std::vector<ExpressionPtr>& right) const;
  ExpressionPtr ImportReference(const Json& json) const;
  ExpressionPtr ImportCast(const Json& json) const;
  ExpressionPtr ImportCase(const Json& json) const;
  ExpressionPtr ImportBetween(const Json& json) const;
  ExpressionPtr ImportOperator(const Json& json) const;
  ExpressionPtr ImportFunction(const Json& json) const;
  ExpressionPtr FoldConstants(ExpressionPtr expression) const;

  PublicDatabase& database_;
  std::vector<ExpressionPtr> inputs_;
};

}  // namespace tercet::importer
