// Aggregates over the pairs of a borrower's banks, as matrix products: their answers and their cost.
#include <gmock/gmock.h>

#include "tests/compiler/support/reference_comparison.h"
#include "tests/local/support/bank_federation.h"
#include "tests/local/support/batch_inputs.h"
#include "tests/local/support/sql_batch.h"

namespace tercet {
namespace {

struct MatrixCase {
  std::string name;
  std::string sql;
  bool is_product = true;
  int bank_count = 5;
};

void PrintTo(const MatrixCase& test, std::ostream* stream) { *stream << test.name; }

std::string SelectFromPairs(const std::string& outputs, const std::string& rest = "AND a.bank <> b.bank",
                            const std::string& table = "debts") {
  return AddDebts("SELECT " + outputs + " FROM " + table + " a JOIN " + table +
                  " b ON a.borrower = b.borrower " + rest + " GROUP BY ALL");
}

const std::string kMatrix =
    SelectFromPairs("a.bank, b.bank, count(*), sum(a.debt), sum(b.debt)", "AND a.bank < b.bank");
const std::string kLookup = "AND a.bank < b.bank JOIN borrowers r ON r.borrower = b.borrower AND parent < 20";

// Bank 11 is empty, and all other banks have the borrowers 0 and NULL. Debts may be negative, equal or NULL.
const std::vector<MatrixCase> kCases = {
    {"triangle", kMatrix, true, 35},
    {"filtered_sides",
     SelectFromPairs("a.bank, b.bank, count(*), count(b.debt), sum(a.debt)",
                     "AND a.bank <> b.bank WHERE a.stage = 1 AND b.stage = 2"),
     true, 12},
    {"other_banks_on_each_side",
     SelectFromPairs("a.bank, b.bank, sum(b.debt)", "AND a.bank < 4 AND b.bank > 2")},
    {"diagonal_and_null_keys",
     AddDebts("SELECT a.bank, b.bank, count(*), sum(a.debt * b.debt) FROM debts a JOIN debts b ON a.borrower "
              "IS NOT DISTINCT FROM b.borrower GROUP BY ALL")},
    {"arithmetic", SelectFromPairs("a.bank, b.bank, sum(a.debt - b.debt), count(a.debt - b.debt), "
                                   "sum(-(a.debt + b.stage) * (a.stage - b.debt + 0.5))")},
    {"conditions",
     SelectFromPairs("a.bank, b.bank, sum(b.debt) FILTER (a.debt < 5 AND b.stage = 2), sum(CASE WHEN "
                     "a.debt > 9 THEN b.debt WHEN b.debt < 9 OR a.stage = 1 THEN 3 END)",
                     "AND a.bank > b.bank AND (a.debt > 0 OR b.debt > 12)")},
    {"wide_ring", SelectFromPairs("a.bank, b.bank, sum(a.debt * b.debt * a.debt * b.debt)")},
    {"pivots", SelectFromPairs("a.bank, a.stage, b.bank, count(*), sum(a.debt * b.debt)",
                               "AND a.bank <> b.bank AND a.stage <= b.stage", "staged")},
    {"secret_groups", SelectFromPairs("a.bank, b.bank, a.stage - b.stage, sum(a.debt)",
                                      "AND a.bank < b.bank AND a.stage <> b.stage")},
    {"no_groups", SelectFromPairs("count(*), sum(a.debt * b.debt)", "AND a.bank < b.bank")},
    {"no_groups_and_no_pairs",
     SelectFromPairs("count(*), sum(a.debt * b.debt)", "AND a.bank < b.bank AND a.debt > 9999")},
    {"lookup", SelectFromPairs("a.bank, b.bank, count(*), sum(parent * b.debt)", kLookup)},
    {"outer_lookup", SelectFromPairs("a.bank, b.bank, count(*), count(parent)",
                                     "AND a.bank < b.bank LEFT JOIN borrowers r ON r.borrower = b.borrower")},
    {"negated_lookup",
     SelectFromPairs("a.bank, b.bank, sum(a.debt)",
                     "AND a.bank < b.bank ANTI JOIN borrowers r ON r.borrower = a.borrower AND parent < 20")},
    {"least_is_no_product", SelectFromPairs("a.bank, b.bank, sum(least(a.debt, b.debt))", kLookup), false},
    {"comparison_is_no_product", SelectFromPairs("a.bank, b.bank, count(*)", "AND a.debt < b.debt"), false},
    {"extreme_is_no_sum", SelectFromPairs("a.bank, b.bank, max(a.debt)"), false},
    // Only bank 5 overflows, and no pair has it on the left.
    {"overflow_in_bank_without_pairs",
     SelectFromPairs("a.bank, b.bank, sum(abs(a.bank * 500000000) * b.debt)", kLookup), false},
    {"overflow_in_unselected_branch",
     SelectFromPairs("a.bank, b.bank, sum(CASE WHEN b.debt = 0.01 THEN abs(a.bank * 1000000000) ELSE 1 END)"),
     false},
    {"overflow_in_empty_group",
     SelectFromPairs("abs(a.bank * 200000000 * b.bank), sum(a.debt * b.debt)",
                     "AND a.bank < b.bank AND (a.bank < 3 OR b.debt = 0.01)"),
     false},
};

bool HasMatrixProduct(const BatchPlan& plan) {
  return testing::Value(plan.queries.front().steps, testing::Contains(testing::HasSubstr("matrix product")));
}

void CheckAnswer(const MatrixCase& test, const Catalog& catalog) {
  BankData& data = GetBankData(test.bank_count);
  const BatchPlan plan = CompileBatch(
      catalog, {{test.name, test.sql}},
      {.recipient = "c", .partition_rows = 100UL * test.bank_count, .forced_method = "matrix_aggregate"});
  const QueryPlan& query = plan.queries.front();
  ASSERT_EQ(query.refusal, std::nullopt);
  EXPECT_EQ(HasMatrixProduct(plan), test.is_product) << testing::PrintToString(query.steps);
  const HarnessResult run = RunProgram(plan.program, BatchInputs(data.GetFederation(), plan).GetProvider());
  const Answer answer = DecodeAnswer(query.columns, run.outputs.at(query.output));
  ASSERT_EQ(answer.error, std::nullopt);
  EXPECT_TRUE(CompareRows(answer.rows, data.QueryReference(test.sql), /*is_ordered=*/false));
}

class MatrixAggregateTest : public testing::TestWithParam<MatrixCase> {};

TEST_P(MatrixAggregateTest, AnswerEqualsReference) {
  CheckAnswer(GetParam(), GetBankData(GetParam().bank_count).GetCatalog(/*is_hybrid=*/true));
}

TEST_P(MatrixAggregateTest, ReplacedPartySuppliesTheRouting) {
  Catalog catalog = GetBankData(GetParam().bank_count).GetCatalog(/*is_hybrid=*/true);
  Federation& federation = catalog.federation;
  federation.organizations["standby"].name = "standby";
  federation.replacement = {.replaced_party = "c", .successor = "standby"};
  federation.computing_parties = federation.replacement->ApplyTo(federation.computing_parties);
  CheckAnswer(GetParam(), catalog);
}

INSTANTIATE_TEST_SUITE_P(Queries, MatrixAggregateTest, testing::ValuesIn(kCases),
                         [](const auto& info) { return info.param.name; });

TEST(MatrixPlanTest, ObliviousIndexFormsPairs) {
  const BatchPlan plan = CompileBatch(GetBankData(5).GetCatalog(/*is_hybrid=*/false), {{"matrix", kMatrix}},
                                      {.recipient = "c", .forced_method = "matrix_aggregate"});
  ASSERT_EQ(plan.queries.front().refusal, std::nullopt);
  EXPECT_FALSE(HasMatrixProduct(plan));
}

// The outer sum avoids a comparison sort, whose bytes depend on its shuffle.
TEST(MatrixPlanTest, PlannedBytesEqualMeasuredBytes) {
  const BankData& data = GetBankData(5);
  const BatchPlan plan =
      CompileBatch(data.GetCatalog(/*is_hybrid=*/true),
                   {{"matrix", "SELECT sum(abs(x - y) * n) FROM (" + kMatrix + ") t(a, b, n, x, y)"}},
                   {.recipient = "c", .partition_rows = 500, .forced_method = "matrix_aggregate"});
  ASSERT_TRUE(HasMatrixProduct(plan));
  EXPECT_EQ(RunProgram(plan.program, BatchInputs(data.GetFederation(), plan).GetProvider()).cost.total_bytes,
            plan.cost.bytes);
}

uint64_t PlanLargeQueryBytes(const std::string& sql, CompileOptions options = {}) {
  Catalog catalog = GetBankData(35).GetCatalog(/*is_hybrid=*/true);
  for (auto& [owner, manifest] : catalog.manifests.at("loans")) {
    manifest.row_bound = 80'000'000;
    manifest.key_bounds = {4'000'000};
    manifest.columns.at(1).has_few_values = false;
  }
  catalog.manifests.at("borrowers").at("c").row_bound = 50'000'000;
  options.recipient = "c";
  return CompileBatch(catalog, {{"matrix", sql}}, options).cost.bytes;
}

TEST(MatrixPlanTest, ProductIsChosenAndHalvesTheBytes) {
  EXPECT_LT(2 * PlanLargeQueryBytes(kMatrix), PlanLargeQueryBytes(kMatrix, {.forced_method = "pair_join"}));
}

TEST(MatrixPlanTest, LookupAddsFewBytes) {
  const std::string sql = SelectFromPairs("a.bank, b.bank, count(*), sum(a.debt), sum(b.debt)", kLookup);
  EXPECT_LT(PlanLargeQueryBytes(sql), PlanLargeQueryBytes(kMatrix) / 100 * 130);
}

}  // namespace
}  // namespace tercet
