// The numbers that an expression can have, if they follow from literals, constant rows and public tables.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "plan/plan.h"

namespace tercet::lineage {

// Without NULL. std::nullopt if the values are unknown, too many, or no finite numbers.
using KnownValues = std::optional<std::set<double>>;

KnownValues ListColumnValues(const std::vector<SqlRow>& rows, size_t column_index, const SqlType& type);

// Works on a tree in which each column is defined once. The values of an undefined column are unknown.
class KnownValueTracer {
 public:
  void DefineColumn(ColumnId column, KnownValues values) { columns_[column] = std::move(values); }
  // Defines the outputs of `plan`, unless it is a scan, after those of its inputs.
  void DefineColumns(const PlanPtr& plan);
  KnownValues TraceValue(const ExpressionPtr& expression);
  // Of a sum or a difference: the values of an operand that has several known ones.
  KnownValues TraceSummand(const ExpressionPtr& expression);

 private:
  KnownValues TraceFunction(const ExpressionPtr& call);

  std::map<ColumnId, KnownValues> columns_;
  std::map<ExpressionPtr, KnownValues> expressions_;  // expressions share their arguments
};

}  // namespace tercet::lineage
