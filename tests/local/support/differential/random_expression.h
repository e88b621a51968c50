// Generates typed scalar expressions and calls. DuckDB's result for each is determined by its input rows.
#pragma once

#include <string>
#include <vector>

#include "tests/local/support/differential/random_data_set.h"

namespace tercet {

struct TypedSql {
  std::string sql;
  ValueKind kind = ValueKind::kInteger;
  bool is_key = false;
};

// Reads `columns`, which must not be empty.
class ExpressionGenerator {
 public:
  ExpressionGenerator(RandomSource& random, std::vector<RandomColumn> columns)
      : random_(random), columns_(std::move(columns)) {}

  // Prefers a key column with probability `key_percent`.
  TypedSql DrawColumn(size_t key_percent = 0);
  // `depth` bounds the nesting of operators.
  std::string GenerateExpression(ValueKind kind, size_t depth);
  // A column or an expression of any kind but kInexact.
  TypedSql GenerateValue();
  TypedSql GenerateAggregate(bool allows_inexact);
  // `partition` may be empty. `total_order` is an ORDER BY list under which only identical rows tie.
  TypedSql GenerateWindowCall(const std::string& partition, std::string order,
                              const std::string& total_order);

 private:
  // Replaces each "<letter>" of `pattern` by an expression of that ValueKind. 'n' is 'i' or 'd'. 'a' is the
  // kind of a random column, the same throughout the pattern, which `result_kind` may refer to as well.
  TypedSql ExpandPattern(const std::string& pattern, char result_kind, size_t depth);
  std::string GenerateLeaf(ValueKind kind);

  RandomSource& random_;
  std::vector<RandomColumn> columns_;
};

}  // namespace tercet
