#include "tests/compiler/support/reference_comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "common/reference/defined_aggregates.h"
#include "plan/plan_formatter.h"
#include "plan/sql_printer.h"

namespace tercet {
namespace {

std::optional<RowSet> QueryUnlessDataError(const SqlDataSet& data_set, const std::string& sql) {
  try {
    return DuckDbConnection(data_set.reference).QueryRows(sql);
  } catch (const DuckDbError& error) {
    if (error.GetKind() != DuckDbErrorKind::kData) throw;
    return std::nullopt;
  }
}

std::string GetReferenceSql(const SqlTestCase& test) {
  if (!test.expects_defined_sums) return test.sql;
  DuckDbConnection connection(GetSqlDataSet(test.data_set).reference);
  return reference::SubstituteDefinedAggregates(connection, test.sql);
}

bool AreValuesClose(const SqlValue& left, const SqlValue& right) {
  const auto* first = std::get_if<double>(&left);
  const auto* second = std::get_if<double>(&right);
  if (first == nullptr || second == nullptr || *first == *second) return left == right;
  if (std::isnan(*first) && std::isnan(*second)) return true;
  return std::isfinite(*second) && std::abs(*first - *second) <= 1e-9 * std::abs(*second);
}

bool AreRowsClose(const SqlRow& left, const SqlRow& right) {
  return std::ranges::equal(left, right, AreValuesClose);
}

// The first rows of `rows`, from `begin` on.
std::string FormatRows(const RowSet& rows, size_t begin) {
  constexpr size_t kMaxFormattedRows = 8;
  std::string text = fmt::format("{} rows; from index {}:\n", rows.rows.size(), begin);
  for (size_t index = begin; index < std::min(rows.rows.size(), begin + kMaxFormattedRows); ++index) {
    for (size_t column = 0; column < rows.column_types.size(); ++column) {
      text += "  " + FormatExpression(MakeConstant(rows.rows[index].at(column), rows.column_types[column]));
    }
    text += "\n";
  }
  return text;
}

// Moves the rows of `actual` into the order of their counterparts in `expected`. Sorting would not do,
// because close values may sort differently.
void AlignRows(std::vector<SqlRow>& actual, const std::vector<SqlRow>& expected) {
  auto next = actual.begin();
  for (const SqlRow& row : expected) {
    const auto match =
        std::find_if(next, actual.end(), [&row](const SqlRow& other) { return AreRowsClose(other, row); });
    if (match == actual.end()) return;
    std::iter_swap(next++, match);
  }
}

}  // namespace

std::optional<RowSet> EvaluateOnReference(const SqlDataSet& data_set, const PlanPtr& plan) {
  return QueryUnlessDataError(data_set, PrintPlan(plan));
}

RowSet FormatDoubles(RowSet rows) {
  for (SqlRow& row : rows.rows) {
    for (SqlValue& value : row) {
      if (const auto* real = std::get_if<double>(&value)) value = FormatShortest(*real);
    }
  }
  return rows;
}

bool HasOrderBy(const SqlDataSet& data_set, const std::string& sql) {
  const RowSet result =
      DuckDbConnection(data_set.reference)
          .QueryRows(fmt::format(
              "SELECT list_contains(json_serialize_sql({})->>'$.statements[0].node.modifiers[*].type', "
              "'ORDER_MODIFIER')",
              QuoteString(sql)));
  return result.rows.at(0).at(0) == SqlValue(BigInt(1));
}

::testing::AssertionResult CompareRows(RowSet actual, const RowSet& expected, bool is_ordered) {
  if (actual.column_types != expected.column_types) {
    ::testing::AssertionResult failure = ::testing::AssertionFailure() << "expected the column types";
    for (const SqlType& type : expected.column_types) failure << " " << type.name;
    failure << ", not";
    for (const SqlType& type : actual.column_types) failure << " " << type.name;
    return failure;
  }
  if (!is_ordered) AlignRows(actual.rows, expected.rows);
  const auto [actual_row, expected_row] = std::ranges::mismatch(actual.rows, expected.rows, AreRowsClose);
  if (actual_row == actual.rows.end() && expected_row == expected.rows.end())
    return ::testing::AssertionSuccess();
  const size_t index = actual_row - actual.rows.begin();
  return ::testing::AssertionFailure()
         << "expected " << FormatRows(expected, index) << "actual " << FormatRows(actual, index);
}

::testing::AssertionResult CompareWithReference(const SqlTestCase& test,
                                                const std::optional<RowSet>& actual) {
  const SqlDataSet& data_set = GetSqlDataSet(test.data_set);
  const std::optional<RowSet> expected = QueryUnlessDataError(data_set, GetReferenceSql(test));
  const auto fail = [&test] { return ::testing::AssertionFailure() << test.name << ":\n" << test.sql; };
  if (expected.has_value() == test.expects_error)
    return fail() << "DuckDB contradicts the test's '-- expect error' line";
  if (!expected)
    return actual ? fail() << "expected a data error, not " << FormatRows(*actual, 0)
                  : ::testing::AssertionSuccess();
  if (!actual) return fail() << "unexpected data error";
  const bool is_ordered = HasOrderBy(data_set, test.sql);
  ::testing::AssertionResult comparison =
      test.expects_defined_sums ? CompareRows(FormatDoubles(*actual), FormatDoubles(*expected), is_ordered)
                                : CompareRows(*actual, *expected, is_ordered);
  return comparison ? comparison : fail() << comparison.message();
}

}  // namespace tercet
