// Compares answers with those of plain DuckDB.
#pragma once

#include <gtest/gtest.h>

#include <optional>

#include "plan/plan.h"
#include "tests/compiler/support/sql_corpus.h"

namespace tercet {

// The answer of `plan` on the data set's reference database, or std::nullopt for a data error.
std::optional<RowSet> EvaluateOnReference(const SqlDataSet& data_set, const PlanPtr& plan);

// True if the outermost query of `sql` has ORDER BY.
bool HasOrderBy(const SqlDataSet& data_set, const std::string& sql);
// Replaces each DOUBLE by its text, which CompareRows compares without a tolerance.
RowSet FormatDoubles(RowSet rows);
// Succeeds if the types and rows are equal. A DOUBLE may differ by 1e-9 relative (I9).
::testing::AssertionResult CompareRows(RowSet actual, const RowSet& expected, bool is_ordered);

// Succeeds if `actual` has the types and rows of DuckDB's answer to `test`, or if `actual` is std::nullopt,
// DuckDB fails too and `test` expects that. Row order counts if the query ends in ORDER BY. A DOUBLE may
// differ by 1e-9 relative (I9).
::testing::AssertionResult CompareWithReference(const SqlTestCase& test, const std::optional<RowSet>& actual);

}  // namespace tercet
