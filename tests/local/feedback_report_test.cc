// Each owner's part of a feedback report is exactly its rows of DuckDB's answer, or the report is refused.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "compiler/compiler.h"
#include "plan/answer.h"
#include "tests/compiler/support/reference_comparison.h"
#include "tests/local/support/bank_federation.h"
#include "tests/local/support/batch_inputs.h"
#include "tests/local/support/feedback_parts.h"

namespace tercet {
namespace {

using testing::HasSubstr;
using testing::Optional;

constexpr int kBankCount = 4;

// The totals per borrower, `t`, joined with each bank's debts, `d`.
std::string FormatJoin(const std::string& outputs, const std::string& totals_suffix,
                       const std::string& join_type = "") {
  return fmt::format(
      "SELECT d.bank AS feedback_recipient, {} FROM debts d {} JOIN (SELECT borrower, sum(amount) AS total, "
      "count(DISTINCT bank) AS lenders, max(stage) AS worst FROM loans {}) t ON t.borrower = d.borrower",
      outputs, join_type, totals_suffix);
}

const std::string kTotalsQuery = FormatJoin("d.borrower, total", "GROUP BY 1 HAVING lenders >= 3");

BatchPlan CompileReport(const std::string& sql, const CompileOptions& options = {.recipient = "c"},
                        bool is_hybrid = true) {
  return CompileBatch(AllowAllRecipients(GetBankData(kBankCount).GetCatalog(is_hybrid)),
                      {{"report", AddDebts(sql)}}, options);
}

void ExpectExactParts(const BatchPlan& plan, const std::vector<std::string>& texts) {
  BankData& data = GetBankData(kBankCount);
  for (const QueryPlan& query : plan.queries) ASSERT_EQ(query.refusal, std::nullopt);
  const BatchInputs inputs(data.GetFederation(), plan);
  const HarnessResult result =
      RunProgram(plan.program, [&](size_t input_id, size_t partition, const Operation& input) {
        return inputs.GetInput(input_id, partition, input.bit_width);
      });
  // The traffic of an oblivious index depends on its shuffle.
  if (!plan.hybrid_indexes.empty()) {
    EXPECT_EQ(result.cost.total_bytes, plan.cost.bytes);
  }
  for (size_t index = 0; index < texts.size(); ++index) {
    const QueryPlan& query = plan.queries[index];
    const Answer answer = DecodeAnswer(query.columns, result.outputs[query.output]);
    EXPECT_EQ(answer.error, std::nullopt);
    if (!query.feedback) {
      EXPECT_TRUE(CompareRows(answer.rows, data.QueryReference(texts[index]), /*is_ordered=*/false));
      continue;
    }
    EXPECT_THAT(answer.rows.rows, testing::IsEmpty());
    for (int bank = 1; bank <= kBankCount; ++bank) {
      const auto part = std::ranges::find(query.feedback->parts, GetBankName(bank), &FeedbackPart::owner);
      ASSERT_NE(part, query.feedback->parts.end());
      const RowSet expected = data.QueryReference(
          fmt::format("SELECT * FROM ({}) WHERE feedback_recipient = {}", AddDebts(texts[index]), bank));
      EXPECT_TRUE(
          CompareRows(DecodeFeedback(query.columns, SelectPartFields(*query.feedback, *part, result)).rows,
                      expected, /*is_ordered=*/false))
          << part->owner;
    }
  }
}

class FeedbackShapeTest : public testing::TestWithParam<std::string> {};

TEST_P(FeedbackShapeTest, GivesEachOwnerItsOwnRows) {
  ExpectExactParts(CompileReport(GetParam(), {.recipient = "c", .partition_rows = 600}), {GetParam()});
}

INSTANTIATE_TEST_SUITE_P(
    Phrasings, FeedbackShapeTest,
    testing::Values(
        kTotalsQuery, FormatJoin("d.borrower, debt, total - debt, lenders, worst", "GROUP BY 1"),
        FormatJoin("d.borrower, total, lenders", "WHERE amount > 0 GROUP BY 1 HAVING lenders > 1", "LEFT"),
        FormatJoin("d.borrower, total, debt / total", "GROUP BY 1") + " WHERE d.bank <> 2 AND debt > 0",
        FormatJoin("d.borrower", "GROUP BY 1 HAVING worst = 2 AND lenders > 1", "SEMI"),
        FormatJoin("d.borrower, name, total", "GROUP BY 1") + " JOIN banks b ON b.bank = d.bank",
        "SELECT bank AS feedback_recipient, borrower, total FROM debts JOIN (SELECT borrower, sum(debt) AS "
        "total "
        "FROM debts GROUP BY 1 HAVING count(*) FILTER (debt <> 0) >= 3) USING (borrower)",
        "SELECT borrower, sum(debt) OVER w, bank AS Feedback_Recipient FROM debts "
        "WINDOW w AS (PARTITION BY borrower) QUALIFY count(*) OVER w >= 2",
        "SELECT bank AS feedback_recipient, borrower, stage, total FROM staged JOIN "
        "(SELECT borrower, stage, sum(debt) AS total FROM staged GROUP BY ALL) USING (borrower, stage)",
        "SELECT bank AS feedback_recipient, t.borrower, total FROM (SELECT borrower, sum(debt) AS total FROM "
        "debts "
        "GROUP BY 1) t, (SELECT DISTINCT bank, borrower FROM loans WHERE stage = 1) o WHERE o.borrower = "
        "t.borrower"));

TEST(FeedbackReportTest, RunsOnAnObliviousIndex) {
  ExpectExactParts(CompileReport(kTotalsQuery, {.recipient = "c"}, /*is_hybrid=*/false), {kTotalsQuery});
}

TEST(FeedbackReportTest, RunsBesideOtherReports) {
  const std::vector<std::string> texts = {kTotalsQuery, "SELECT sum(amount) FROM loans",
                                          FormatJoin("d.borrower, lenders", "GROUP BY 1")};
  ExpectExactParts(CompileBatch(AllowAllRecipients(GetBankData(kBankCount).GetCatalog(true)),
                                {{"a", AddDebts(texts[0])}, {"b", texts[1]}, {"c", AddDebts(texts[2])}},
                                {.recipient = "c", .partition_rows = 600}),
                   texts);
}

TEST(FeedbackReportTest, AppliesDisclosureRulesToTheTotalsOnly) {
  Catalog catalog = AllowAllRecipients(GetBankData(kBankCount).GetCatalog(true));
  catalog.federation.tables.at("loans").disclosure_rules = {{.column = 0, .min_count = 2, .max_percent = 70}};
  const auto compile_report = [&](const std::string& sql) {
    return CompileBatch(catalog, {{"report", AddDebts(sql)}}, {.recipient = "c"});
  };
  const std::string sql =
      "SELECT bank AS feedback_recipient, d.borrower, debt, total FROM debts d LEFT JOIN (SELECT borrower, "
      "sum(amount) AS total FROM loans WHERE amount > 0 GROUP BY 1) t ON t.borrower = d.borrower";
  ExpectExactParts(
      compile_report(sql),
      {"SELECT bank AS feedback_recipient, borrower, debt, total FROM debts LEFT JOIN (SELECT borrower, "
       "sum(part) AS total FROM (SELECT bank, borrower, sum(amount) AS part FROM loans WHERE amount > 0 "
       "GROUP BY ALL) GROUP BY 1 HAVING max(part) <= 0.7 * total) USING (borrower)"});
  EXPECT_THAT(compile_report(sql + " JOIN (SELECT borrower, sum(amount) AS other FROM loans GROUP BY 1) u "
                                   "ON u.borrower = d.borrower AND other > 0")
                  .queries.front()
                  .refusal,
              Optional(HasSubstr("more than one of its subqueries")));
  EXPECT_THAT(
      compile_report("SELECT bank AS feedback_recipient, borrower, sum(debt) OVER (PARTITION BY borrower) "
                     "FROM debts")
          .queries.front()
          .refusal,
      Optional(HasSubstr("disclosure")));
}

TEST(FeedbackReportTest, EveryAlternativePlanIsExactOrRefused) {
  size_t accepted_count = 0;
  for (uint64_t seed = 0; seed < 6; ++seed) {
    const BatchPlan plan = CompileReport(kTotalsQuery, {.recipient = "c", .decision_seed = seed});
    if (plan.queries.front().refusal) {
      EXPECT_THAT(plan.queries.front().refusal, Optional(HasSubstr("not aligned")));
      continue;
    }
    ExpectExactParts(plan, {kTotalsQuery});
    ++accepted_count;
  }
  EXPECT_GT(accepted_count, 0U);
}

std::optional<std::string> CompileFewOwnersCause(const std::string& sql) {
  const QueryPlan query =
      CompileReport(sql, {.recipient = "c", .defers_plan_refusals = true}).queries.front();
  EXPECT_EQ(query.refusal, std::nullopt) << sql;
  EXPECT_THAT(query.disclosures, testing::Contains(HasSubstr("invent a borrower")));
  return query.feedback.value().few_owners_cause;
}

// A report with the outputs `calls` of the groups of `input` that satisfy `condition`.
std::string FormatTotals(const std::string& calls, const std::string& input, const std::string& condition) {
  return fmt::format(
      "SELECT bank AS feedback_recipient, t.* FROM debts JOIN (SELECT borrower, {} FROM {} GROUP BY 1 "
      "HAVING {}) t USING (borrower)",
      calls, input, condition);
}

TEST(FeedbackReportTest, CountsOnlyOwnersWithNonzeroSubtotals) {
  const std::string lenders = "count(DISTINCT bank) >= 3";
  const std::string nonzero = "count(*) FILTER (debt <> 0) >= 3";
  const std::string both = nonzero + " AND count(*) FILTER (late > 0) >= 3";
  const std::string difference = both + " AND count(*) FILTER (debt <> coalesce(late, 0)) >= 3";
  const std::string subtotals =
      "(SELECT bank, borrower, sum(amount) AS debt, sum(amount) FILTER (stage = 2) AS late, "
      "sum(amount) FILTER (amount > 9) AS large FROM loans GROUP BY ALL)";
  for (const std::string& sql :
       {FormatTotals("sum(debt), count(*) FILTER (debt <> 0)", "debts", nonzero),
        FormatTotals("sum(coalesce(debt, 0)) / 1000, count(*)", "debts", "count_if(0 < debt) > 2"),
        FormatTotals("sum(amount), count(*)", "loans WHERE amount > 0", lenders),
        FormatTotals("sum(amount) FILTER (amount < 0)", "loans",
                     "count(DISTINCT bank) FILTER (amount < 0) >= 3"),
        FormatTotals("sum(debt), sum(late), count(*)", subtotals, difference)})
    EXPECT_EQ(CompileFewOwnersCause(sql), std::nullopt) << sql;
  const std::vector<std::pair<std::string, std::string>> cases = {
      {FormatTotals("sum(debt)", "debts", lenders),
       "`count(DISTINCT loans.bank) FILTER (sum(loans.amount) <> 0) >= 3`"},
      {FormatTotals("sum(debt)", "debts", "count(*) FILTER (debt >= 0) >= 3"), "<> 0) >= 3`"},
      {FormatTotals("sum(debt)", "debts", "count(*) FILTER (debt <> 1) >= 3"), "<> 0) >= 3`"},
      {kTotalsQuery, "`count(*) FILTER (subtotal <> 0) >= 3`"},
      {FormatTotals("sum(amount)", "loans", "count(DISTINCT bank) FILTER (amount <> 0) >= 3"),
       "`WHERE loans.amount > 0`"},
      {FormatTotals("sum(debt), sum(late)", subtotals, nonzero), "(loans.stage = 2) <> 0) >= 3"},
      {FormatTotals("sum(debt), sum(late)", subtotals, both),
       "(sum(loans.amount) <> sum(loans.amount) FILTER"},
      {FormatTotals("sum(debt)", subtotals, both + " AND sum(late) >= 100"), "<> sum(loans.amount)"},
      {FormatTotals("sum(debt), sum(late), sum(large)", subtotals, difference), "at most two sums"},
      {FormatTotals("count(*), count(*) FILTER (debt <> 0)", "debts", nonzero), "one count"},
      {FormatTotals("count(*)", "debts", "count(*) FILTER (debt > 9) = 3"), "one count"},
      {FormatTotals("sum(amount), sum(amount) FILTER (stage = 2)", "loans WHERE amount > 0",
                    "count(DISTINCT bank) FILTER (stage = 2) >= 3"),
       "two sums can be subtracted"},
      {FormatTotals("sum(debt + 1)", "debts", "count(*) FILTER (debt + 1 <> 0) >= 3"),
       "apply constants outside"},
      {FormatTotals("sum(debt + 1000000 * late)", subtotals,
                    "count(*) FILTER (debt + 1000000 * late <> 0) >= 3"),
       "apply constants outside"},
      {FormatTotals("count(*), 9 - count(*) FILTER (debt <> 0) AS rest", "debts", nonzero) +
           " WHERE rest >= 6",
       "one count"},
      {FormatTotals("sum(DISTINCT debt)", "debts", nonzero), "neither a count nor a sum"},
      {FormatTotals("count(*)", "(FROM loans UNION ALL FROM loans WHERE stage = 2)", lenders),
       "several totals"},
      {FormatTotals("count(*)", "loans JOIN (VALUES (1), (2)) v(threshold) ON stage >= threshold", lenders),
       "several totals"},
      {FormatTotals("sum(debt) AS total", "debts", nonzero) +
           " JOIN (SELECT borrower, sum(amount) AS other FROM loans WHERE amount > 0 AND stage = 2 GROUP BY "
           "1 "
           "HAVING count(DISTINCT bank) >= 3) u USING (borrower) WHERE total - other > 9",
       "in one GROUP BY"}};
  for (const auto& [sql, cause] : cases)
    EXPECT_THAT(CompileFewOwnersCause(sql), Optional(HasSubstr(cause))) << sql;
}

TEST(FeedbackReportTest, FindsTheMinimumOfOtherOwners) {
  const std::string outputs = "d.borrower, total";
  const std::string stage_minimum = "AND count(DISTINCT bank) FILTER (stage = 2) >= 3";
  const auto format_total = [](const std::string& call, const std::string& conjunct = "",
                               const std::string& input = "loans WHERE amount > 0") {
    return FormatTotals(call, input, "count(DISTINCT bank) >= 3 " + conjunct);
  };
  const std::vector<std::pair<std::string, bool>> cases = {
      {FormatJoin(outputs, "WHERE amount > 0 GROUP BY 1 HAVING lenders >= 3"), false},
      {FormatJoin(outputs, "WHERE amount > 0 GROUP BY 1") + " WHERE 2 < lenders", false},
      {FormatJoin(outputs, "WHERE amount > 0 GROUP BY 1", "LEFT") + " AND lenders >= 3", false},
      {"SELECT bank AS feedback_recipient, borrower, sum(debt) OVER w FROM debts "
       "WINDOW w AS (PARTITION BY borrower) QUALIFY count(*) FILTER (debt <> 0) OVER w >= 3",
       false},
      {format_total("avg(coalesce(amount, 0) - stage)", "", "loans WHERE coalesce(amount, 0) - stage > 0"),
       true},
      {format_total("avg(coalesce(amount, 0))"), false},
      {format_total("sum(amount) FILTER (stage = 2)", stage_minimum), false},
      {format_total("sum(CASE WHEN stage = 2 THEN amount ELSE 0 END)", stage_minimum), false},
      {format_total("count_if(stage = 2)", stage_minimum), false},
      {format_total("avg(2 * coalesce(amount, 0) - stage)"), true},
      {format_total("sum(amount) FILTER (stage = 1)", stage_minimum), true},
      {format_total("sum(amount) FILTER (stage = 2)"), true},
      {format_total("sum(CASE WHEN stage = 2 THEN amount END)"), true},
      {format_total("sum(amount * (stage = 2)::INTEGER)"), true},
      {format_total("sum(amount * stage)"), true},
      {format_total("bool_or(amount > 100)"), true},
      {format_total("max(amount)"), true},
      {format_total("min(amount)"), true},
      {format_total(
           "sum(part)", "",
           "(SELECT bank, borrower, sum(amount) FILTER (stage = 2) AS part FROM loans GROUP BY ALL)"),
       true},
      {format_total("sum(part)", "", "(SELECT bank, borrower, if(stage = 2, amount, 0) AS part FROM loans)"),
       true},
      {FormatJoin(outputs, "WHERE amount > 0 GROUP BY 1"), true},
      {FormatJoin(outputs, "WHERE amount > 0 GROUP BY 1 HAVING lenders >= 2"), true},
      {FormatJoin(outputs, "WHERE amount > 0 GROUP BY 1 HAVING count(*) >= 3"), true},
      {FormatJoin(outputs, "WHERE amount > 0 GROUP BY 1 HAVING lenders >= 0.3"), true},
      {FormatJoin(outputs, "WHERE amount > 0 GROUP BY 1 HAVING lenders >= 3 OR total > 0"), true},
      {FormatJoin(outputs, "WHERE amount > 0 AND (bank = 3 OR amount < 1) GROUP BY 1 HAVING lenders >= 3"),
       true},
      {FormatJoin(outputs + ", other", "WHERE amount > 0 GROUP BY 1 HAVING lenders >= 3") +
           " JOIN (SELECT borrower, sum(amount) AS other FROM loans GROUP BY 1) u ON u.borrower = d.borrower",
       true}};
  for (const auto& [sql, has_few_owners] : cases)
    EXPECT_EQ(CompileFewOwnersCause(sql).has_value(), has_few_owners) << sql;
}

TEST(FeedbackReportTest, ASubtotalIsOneColumnThatIsNoKey) {
  const auto format_report = [](const std::string& subtotal) {
    return FormatTotals("sum(x)", "(SELECT bank, borrower, " + subtotal + " AS x FROM loans GROUP BY 1, 2)",
                        "count(*) FILTER (x <> 0) >= 3");
  };
  EXPECT_EQ(CompileFewOwnersCause(format_report("sum(if(stage = 2, amount, 0))")), std::nullopt);
  for (const char* subtotal : {"sum(amount) + borrower", "sum(amount + borrower)", "sum(borrower)",
                               "sum(amount) - sum(stage)", "sum(amount) * 2", "sum(coalesce(amount, 1))"})
    EXPECT_THAT(CompileFewOwnersCause(format_report(subtotal)), Optional(HasSubstr("one column")))
        << subtotal;

  const CompileOptions options{.recipient = "c", .defers_plan_refusals = true, .earlier_queries = {"report"}};
  const QueryPlan accepted =
      CompileReport(format_report("sum(amount) - sum(stage)"), options).queries.front();
  EXPECT_EQ(accepted.feedback.value().few_owners_cause, std::nullopt);
  EXPECT_THAT(CompileReport(format_report("sum(amount) + borrower"), options).queries.front().refusal,
              Optional(HasSubstr("--allow-few-owners")));
}

TEST(FeedbackReportTest, RefusesOtherShapes) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {kTotalsQuery + " ORDER BY total", "remove ORDER BY and LIMIT"},
      {FormatJoin("total", "GROUP BY 1"), "does not output the key"},
      {"SELECT * REPLACE (5 - feedback_recipient AS feedback_recipient) FROM (" + kTotalsQuery + ")",
       "not the unchanged owner_column"},
      {FormatJoin("d.borrower, total", "GROUP BY 1", "FULL"), "not the unchanged owner_column"},
      {"SELECT bank AS feedback_recipient, borrower FROM debts", "no total over several owners"},
      {"SELECT d.bank AS feedback_recipient, borrower, e.debt FROM debts d JOIN debts e USING (borrower)",
       "not totals over all owners"},
      {"SELECT bank AS feedback_recipient, borrower, median(debt) OVER (PARTITION BY borrower) FROM debts",
       "a total is not count"},
      {"SELECT bank AS feedback_recipient, borrower, sum(debt) OVER (PARTITION BY borrower ORDER BY bank) "
       "FROM debts",
       "an order or a frame"},
      {"SELECT bank AS feedback_recipient, borrower, total FROM debts JOIN "
       "(SELECT borrower, sum(debt) AS total FROM staged GROUP BY borrower, stage) USING (borrower)",
       "several rows per key"}};
  for (const auto& [sql, message] : cases)
    EXPECT_THAT(CompileReport(sql).queries.front().refusal, Optional(HasSubstr(message))) << sql;
}

TEST(FeedbackReportTest, FollowsThePolicyAndTheTerms) {
  const Catalog catalog = GetBankData(kBankCount).GetCatalog(true);
  EXPECT_THAT(
      CompileBatch(catalog, {{"report", AddDebts(kTotalsQuery)}}, {.recipient = "c"}).queries.front().refusal,
      Optional(HasSubstr("may not receive answers")));
  EXPECT_THAT(CompileReport(kTotalsQuery, {.recipient = "a"}).queries.front().refusal,
              Optional(HasSubstr("must own none of its inputs")));
  EXPECT_THAT(
      CompileReport(kTotalsQuery, {.recipient = "c", .guarded_queries = {"report"}}).queries.front().refusal,
      Optional(HasSubstr("--allow-detail")));
}

}  // namespace
}  // namespace tercet
