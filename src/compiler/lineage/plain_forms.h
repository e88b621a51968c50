// The allow-list of a guarded aggregate's filters, groups and join keys. Each depends on one hidden column at
// most, so none can select a row by one column and show another.
//
//   category     a time, or few values       a label, a key, and any comparisons with constants
//   quantity     another number, or summed   one comparison by order, or with 0; a key unless it is summed
//   identifier   a declared key, or a name   a key; if it is declared, the argument of a distinct count
//
// Any column may be tested for NULL. A column that a join looks up in a table without hidden columns depends
// on the join's key. The recipient could have stored any expression of such columns, so all are permitted.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "compiler/lineage/summed_rows.h"

namespace tercet {

// Each check throws DetailError. The arguments must outlive the object.
class PlainFormChecker {
 public:
  PlainFormChecker(const SummedRows& rows, const ColumnSet& summed_columns, const Catalog& catalog,
                   const std::string& recipient);

  // Checks the joins and the filters. It must precede the other checks.
  void CheckRows();
  // Checks a hidden column that a call sums or averages.
  void CheckSummedColumn(ColumnId column) const;
  // Checks a column whose distinct values a call counts. `is_plain_minimum` if that call has no condition,
  // and is only tested for a minimum. It must follow CheckLabel.
  void CheckDistinctColumn(ColumnId column, bool is_plain_minimum) const;
  void CheckLabel(const ExpressionPtr& label);
  // Returns the hidden column on which `test` depends.
  std::optional<ColumnId> CheckTest(const ExpressionPtr& test);

  // Whether `column`, a summed one, has few values.
  bool IsFlag(ColumnId column, const ValueBounds& bounds) const;
  // The ends of the declared domain or range of `column`, other than 0.
  std::vector<ExpressionPtr> ListDeclaredExtremes(const ExpressionPtr& column,
                                                  const ValueBounds& bounds) const;

  // The columns that the checked forms use as they would a customer's ID, whether or not it is one.
  const ColumnSet& GetUndeclaredKeys() const { return undeclared_keys_; }

 private:
  enum class ColumnKind { kCategory, kQuantity, kIdentifier };
  struct Operands {
    ColumnSet hidden;
    ColumnSet looked_up;
    ColumnSet determinants;  // `hidden`, and the hidden keys of `looked_up`
  };

  Operands TraceOperands(const ExpressionPtr& expression) const;
  // Like TraceOperands. Refuses several determinants.
  Operands TraceSingleOperand(const ExpressionPtr& expression) const;
  bool IsHidden(ColumnId column) const;
  const TableDefinition& GetTable(ColumnId column) const;
  bool HasDeclaredCustomers(ColumnId column) const;
  bool IsDeclaredIdentifier(ColumnId column) const;
  ColumnKind GetKind(ColumnId column) const;
  [[noreturn]] void RefuseColumn(ColumnId column, std::string_view use) const;
  // The hidden column that `value` is, apart from widening casts and the period of a time.
  ColumnId GetPlainColumn(const ExpressionPtr& value) const;
  void CheckLookups(const ColumnSet& columns, std::string_view use) const;
  void CheckJoin(const KeyMatch& match);
  // Counts `key` as a customer's ID if `other_key` is the declared one of a table without hidden columns.
  void CountMatchedCustomers(const ExpressionPtr& key, const ExpressionPtr& other_key);
  // Adds to `comparisons` those in `test` that read a hidden column.
  void CollectComparisons(const ExpressionPtr& test, std::set<ExpressionPtr>& visited,
                          std::set<ExpressionPtr>& comparisons) const;
  void CheckComparison(const ExpressionPtr& comparison);

  const SummedRows& rows_;
  const ColumnSet& summed_columns_;
  const Catalog& catalog_;
  const std::string& recipient_;
  std::map<ColumnId, ColumnReference> origins_;  // of the scanned columns and their copies
  std::map<ColumnId, ColumnSet> lookup_keys_;    // the determinants of each column that a join looks up
  std::map<ColumnId, ColumnId> key_copies_;      // the looked up columns that equal a hidden one
  ColumnSet undeclared_keys_;
  ColumnSet grouping_columns_;  // the hidden columns that decide whether a row is in a group
};

}  // namespace tercet
