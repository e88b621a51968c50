// The guard of compiler/lineage/aggregate_guard.h, from SQL text to decoded answer.
#include <gmock/gmock.h>

#include "catalog/earlier_policy.h"
#include "compiler/lineage/release_policy.h"
#include "tests/compiler/support/reference_comparison.h"
#include "tests/compiler/support/release_verdict.h"
#include "tests/local/support/example_federation.h"
#include "tests/local/support/sql_batch.h"

namespace tercet {
namespace {

using enum ReleaseVerdict;
using testing::HasSubstr;
using Cases = std::vector<std::pair<ReleaseVerdict, std::string>>;

std::vector<SqlResult> RunGuardedBatch(const TestFederation& federation,
                                       const std::vector<std::string>& queries, bool was_accepted = false) {
  CompileOptions options;
  for (size_t index = 0; index < queries.size(); ++index)
    options.guarded_queries.insert("q" + std::to_string(index));
  if (was_accepted) options.earlier_queries = options.guarded_queries;
  return RunSqlBatch(federation, federation.GetCatalog(), queries, options);
}

ReleaseVerdict GetVerdict(const SqlResult& result) {
  if (result.refusal) return result.refusal->find("--allow-detail") == std::string::npos ? kRefused : kDetail;
  if (!result.answer.error.value_or("").starts_with("the answer is withheld")) return kReleased;
  EXPECT_THAT(*result.answer.error, HasSubstr("--allow-detail"));
  EXPECT_THAT(result.answer.rows.rows, testing::IsEmpty());
  return kWithheld;
}

// The recipient is c. `owners` share 60 loans, of which each customer has 3 and each currency 20. Loan 7, of
// customer 7, alone has a loss and no fee. `serial` and `holder` repeat the ID and the customer, but have few
// values and are in no key, so a query may test them. The register has 4 customers per sector.
void CheckCases(const std::vector<std::string>& owners, const std::string& loan_policy, const Cases& cases,
                bool was_accepted = false) {
  SCOPED_TRACE(loan_policy);
  TestFederation federation(MakeFederation(
      R"(CREATE TABLE loans (bank INTEGER NOT NULL, id INTEGER NOT NULL, customer INTEGER NOT NULL,
                             currency INTEGER NOT NULL, amount DECIMAL(12,2) NOT NULL, fee INTEGER,
                             loss INTEGER NOT NULL, serial INTEGER NOT NULL, holder VARCHAR NOT NULL,
                             paid BIGINT, rest INTEGER NOT NULL, opened DATE NOT NULL, guarantor VARCHAR);
         CREATE TABLE register (customer INTEGER NOT NULL, sector INTEGER NOT NULL, weight INTEGER NOT NULL);
         CREATE TABLE ratings (customer INTEGER NOT NULL, rating INTEGER NOT NULL);)",
      "[tables.register]\nowners = ['c']\nunique = [['customer']]\n"
      "[tables.ratings]\nowners = ['a']\nunique = [['customer']]\n"
      "[tables.loans]\n" +
          loan_policy + (loan_policy.find("keys") == std::string::npos ? "keys = [['customer']]\n" : "")));
  for (size_t index = 0; index < owners.size(); ++index) {
    // `paid` is less than `amount` in all loans of currency 1, and NULL in loan 9, of currency 0. `rest` is
    // the difference, but for loan 9.
    federation.AddQuery("loans", owners[index],
                        "SELECT range % " + std::to_string(owners.size()) +
                            " AS bank, range, range % 20, range % 3, 100 + range, "
                            "nullif(range, 7) + 1, if(range = 7, 5, 0), range, 'H' || range % 20, "
                            "100 + nullif(range, 9) - if(range % 3 = 1, 50, 0), if(range % 3 = 1, 50, 0), "
                            "DATE '2026-01-01' + range::INTEGER, if(range < 3, 'G', NULL) "
                            "FROM range(60) WHERE bank = " +
                            std::to_string(index));
  }
  federation.AddQuery("register", "c", "SELECT range, range % 5, range FROM range(20)");
  federation.AddQuery("ratings", "a", "SELECT range, if(range = 7, 9, range % 2) FROM range(20)");
  std::vector<std::string> queries;
  std::vector<std::string> released_queries;
  for (const auto& [verdict, sql] : cases) {
    queries.push_back(sql);
    released_queries.push_back(verdict == kReleased ? sql : "");
  }
  const std::vector<SqlResult> results = RunGuardedBatch(federation, queries, was_accepted);
  const std::vector<SqlResult> unguarded =
      RunSqlBatch(federation, federation.GetCatalog(), released_queries, {});
  for (size_t index = 0; index < cases.size(); ++index) {
    const auto& [refusal, answer] = results[index];
    SCOPED_TRACE(queries[index] + ": " + refusal.value_or(answer.error.value_or("")));
    EXPECT_EQ(GetVerdict(results[index]), cases[index].first);
    if (cases[index].first != kReleased) continue;
    EXPECT_THAT(answer.rows.rows, testing::Not(testing::IsEmpty()));
    EXPECT_TRUE(CompareRows(answer.rows, unguarded[index].answer.rows, /*is_ordered=*/true));
  }
}

void CheckAtOneOwnerAndOnShares(const Cases& cases, const std::string& policy = "") {
  CheckCases({"b"}, "owners = ['b']\n" + policy, cases);
  CheckCases({"b", "a"}, "owners = ['b', 'a']\n" + policy, cases);
}

TEST(AggregateGuardTest, PlainReportsAreReleased) {
  CheckAtOneOwnerAndOnShares({
      {kReleased,
       "SELECT currency, count(*), sum(fee), avg(amount), count(DISTINCT customer) FROM loans GROUP BY 1"},
      {kReleased, "SELECT currency, sum(amount), avg(fee) FROM loans GROUP BY 1"},
      {kReleased, "SELECT currency, count(*), avg(fee) FROM loans WHERE fee IS NOT NULL GROUP BY 1"},
      {kReleased, "SELECT month(opened), currency, avg(amount) FROM loans WHERE serial < 59 GROUP BY ALL"},
      {kReleased, "SELECT sum(amount), sum(fee), avg(rest), avg(currency) FROM loans"},
      {kReleased, "SELECT sum(amount / 1000), avg(coalesce(fee, 0)), sum(-rest) FROM loans"},
      {kReleased, "SELECT sum(amount) FROM loans WHERE amount BETWEEN 110 AND 150 AND currency IN (0, 1)"},
      {kReleased, "SELECT sum(amount) FROM loans WHERE (fee IS NULL OR fee > 9) AND opened > '2026-01-09'"},
      {kReleased, "SELECT sum(amount), sum(amount) FILTER (serial < 30), count_if(amount > 135) FROM loans"},
      {kReleased,
       "SELECT sum(late) / sum(amount) FROM (SELECT amount, if(fee > 40, amount, 0) AS late FROM loans)"},
      {kReleased, "SELECT avg(if(currency = 1, 1, 0)), count(amount) FROM loans"},
      {kReleased, "SELECT count(*), count(guarantor) FROM loans"},
      {kReleased, "SELECT count(fee) FROM loans"},
      {kReleased, "SELECT sum(amount) FROM loans GROUP BY amount > 130"},
      {kReleased, "SELECT sum(amount) FROM loans WHERE serial < 0"},
  });
}

TEST(AggregateGuardTest, AGroupNeedsTwoRows) {
  const Cases cases = {
      {kReleased, "SELECT sum(amount) FROM loans WHERE serial IN (7, 8)"},
      {kReleased, "SELECT count(*) FROM loans WHERE serial = 7"},
      {kWithheld, "SELECT sum(amount) FROM loans WHERE serial = 7"},
      {kWithheld, "SELECT serial = 7, sum(amount) FROM loans GROUP BY 1"},
      {kWithheld, "SELECT serial = 7 FROM loans GROUP BY 1 HAVING sum(amount) = 107"},
      {kWithheld, "SELECT DISTINCT amount FROM loans"},
      {kWithheld, "SELECT sum(loss) FROM loans"},
      {kDetail, "SELECT max(amount) FROM loans"},
      {kDetail, "SELECT median(amount) FROM loans"},
      {kDetail, "SELECT stddev(amount) FROM loans WHERE serial < 2"},
      {kDetail, "SELECT DISTINCT sum(amount) OVER (PARTITION BY id) FROM loans"},
      {kDetail, "SELECT sum(amount) FROM (FROM loans ORDER BY id LIMIT 1)"},
      {kRefused, "SELECT amount FROM loans"},
  };
  CheckAtOneOwnerAndOnShares(cases);
  CheckAtOneOwnerAndOnShares(cases, "keys = []\n");
}

TEST(AggregateGuardTest, AGroupNeedsTwoCustomers) {
  CheckAtOneOwnerAndOnShares({
      {kReleased, "SELECT sum(amount) FROM loans WHERE holder IN ('H7', 'H8')"},
      {kWithheld, "SELECT sum(amount) FROM loans WHERE holder IN ('H7', 'none')"},
      {kWithheld, "SELECT count(*) FROM loans WHERE holder = 'H7'"},
      {kWithheld, "SELECT holder, sum(amount) FROM loans GROUP BY 1 HAVING count(*) >= 2"},
      {kWithheld, "SELECT sum(amount), sum(amount) FILTER (holder <> 'H7') FROM loans"},
      {kWithheld, "SELECT sum(rest) FROM loans WHERE serial IN (0, 1, 2, 3)"},
      {kWithheld, "SELECT weight, sum(amount) FROM loans JOIN register USING (customer) GROUP BY 1"},
      {kWithheld, "SELECT count(*) FROM loans JOIN register USING (customer) WHERE weight = 7"},
      {kDetail, "SELECT customer, sum(amount) FROM loans GROUP BY 1"},
      {kDetail, "SELECT r.customer, sum(amount) FROM loans l JOIN register r USING (customer) GROUP BY 1"},
      {kDetail, "SELECT sum(amount) FROM loans WHERE customer IN (7, -1)"},
      {kDetail, "SELECT sum(amount) FROM loans WHERE customer IN (FROM range(7, 8))"},
  });
  // The join shows that `customer` names the rows of another private table.
  CheckAtOneOwnerAndOnShares(
      {{kReleased, "SELECT sector, sum(amount) FROM loans JOIN register USING (customer) GROUP BY 1"},
       {kWithheld, "SELECT weight, sum(amount) FROM loans JOIN register USING (customer) GROUP BY 1"}},
      "keys = []\n");
}

TEST(AggregateGuardTest, AStringNamesCustomersAcrossAJoin) {
  const std::string joined = " FROM loans JOIN register USING (customer)";
  CheckAtOneOwnerAndOnShares(
      {{kReleased, "SELECT sector, sum(amount), sum(amount) FILTER (weight < 10)" + joined + " GROUP BY 1"},
       {kReleased, "SELECT rating > 0, avg(amount) FROM loans JOIN ratings USING (customer) GROUP BY 1"},
       {kWithheld, "SELECT sum(amount), sum(amount) FILTER (weight <> 7)" + joined},
       {kWithheld, "SELECT sum(amount) FROM loans WHERE serial IN (7, 27)"}},
      "keys = [['holder']]\n");
}

TEST(AggregateGuardTest, RowsWithoutAKeyBelongToOtherCustomers) {
  CheckAtOneOwnerAndOnShares({{kReleased, "SELECT sum(amount) FROM loans WHERE guarantor IS NULL"},
                              {kReleased, "SELECT sum(amount) FROM loans"},
                              {kWithheld, "SELECT sum(amount) FROM loans WHERE guarantor IS NOT NULL"},
                              {kWithheld, "SELECT sum(amount) FROM loans WHERE serial = 7"}},
                             "keys = [['guarantor']]\n");
}

TEST(AggregateGuardTest, NoConditionTestsAKey) {
  CheckAtOneOwnerAndOnShares(
      {{kDetail, "SELECT count(*) FROM loans WHERE id IN (7, -1) AND amount > 100"},
       {kDetail, "SELECT count(*) FROM loans WHERE id BETWEEN 7 AND 9 AND amount > 100"},
       {kDetail, "SELECT count(*) FROM loans JOIN (SELECT 7 AS k) ON id = k WHERE amount > 100"},
       {kDetail, "SELECT count_if(id = 7 AND amount > 100) FROM loans"},
       {kDetail, "SELECT sum(amount), sum(amount) FILTER (id <> 7) FROM loans"},
       {kReleased,
        "SELECT sum(amount) FROM loans LEFT JOIN register r ON r.customer = id WHERE r.customer IS NULL"},
       {kReleased,
        "SELECT sum(amount) FROM loans LEFT JOIN register r ON r.customer = id GROUP BY r.customer IS NULL"}},
      "unique = [['id']]\n");
}

TEST(AggregateGuardTest, ARemovedGroupWithholdsNothing) {
  const std::string totals = "(SELECT loss, sum(amount) AS total, count(*) AS n FROM loans GROUP BY 1) t";
  Cases cases = {
      {kReleased, "FROM " + totals + " WHERE 1 < n"},
      {kReleased, "FROM " + totals + " JOIN register ON loss = weight WHERE n >= 3"},
      {kReleased, "FROM register JOIN " + totals + " ON loss = weight AND n >= 3"},
      {kReleased, "FROM " + totals + " LEFT JOIN register ON loss = weight WHERE loss = 0"},
      {kReleased, "FROM " + totals + " WHERE loss IN (SELECT sector FROM register)"},
      {kReleased, "FROM " + totals + " WHERE loss NOT IN (FROM range(5, 9))"},
      {kWithheld, "FROM " + totals + " WHERE loss IN (SELECT weight FROM register)"},
      {kWithheld, "FROM " + totals + " WHERE total IN (SELECT weight FROM register)"},
      {kWithheld, "FROM register LEFT JOIN " + totals + " ON loss = weight WHERE n IS NULL"},
      {kWithheld, "FROM " + totals + " LEFT JOIN register ON loss = weight AND n >= 3"},
      {kWithheld, "SELECT currency FROM loans GROUP BY 1 HAVING count(*) FILTER (serial = 7) = 0"},
      // No group is small, but loan 7 is a cell of the two counts.
      {kWithheld,
       "SELECT currency, count(*) FROM loans GROUP BY 1 HAVING count(*) FILTER (serial <> 7) >= 1000"},
      {kWithheld,
       "SELECT currency, count(*) FROM loans GROUP BY 1 HAVING count(if(serial <> 7, 1, NULL)) >= 1000"},
      {kWithheld, "SELECT loss FROM loans GROUP BY 1 HAVING count(*) FILTER (serial <> 7) >= 1000"},
      {kWithheld, "SELECT loss FROM loans GROUP BY 1 HAVING count(if(serial <> 7, 1, NULL)) >= 1000"},
      {kWithheld,
       R"(SELECT currency FROM (SELECT currency, count(*) FILTER (serial = 7) AS n FROM loans GROUP BY 1)
          JOIN range(3) ON currency = range WHERE n = 0)"},
  };
  for (const std::string count : {"count(*)", "count(1)", "count(amount)", "count(DISTINCT customer)"})
    cases.emplace_back(kReleased, "SELECT loss, sum(amount) FROM loans GROUP BY 1 HAVING " + count + " >= 3");
  CheckAtOneOwnerAndOnShares(cases);
}

TEST(AggregateGuardTest, NoDifferenceIsolatesARow) {
  CheckAtOneOwnerAndOnShares({
      {kWithheld, "SELECT sum(amount), sum(amount) FILTER (serial <> 7) FROM loans"},
      {kWithheld, "SELECT sum(amount) FILTER (serial < 30), sum(amount) FILTER (serial <= 30) FROM loans"},
      {kWithheld, "SELECT sum(amount), sum(x) FROM (SELECT *, if(serial <> 7, amount, 0) AS x FROM loans)"},
      {kWithheld, "SELECT count_if(serial = 7 AND amount > 100) FROM loans"},
      {kWithheld, "SELECT sum(amount), count(*) FILTER (amount < 159) FROM loans"},
      {kWithheld, "SELECT sum(amount), sum(amount) FILTER (amount > 101 AND amount < 159) FROM loans"},
      {kWithheld, "SELECT currency, sum(loss) FILTER (serial = 8) FROM loans WHERE loss = 0 GROUP BY 1"},
      {kDetail, "SELECT sum(id), sum(customer) FROM loans WHERE serial <= 20"},
      {kWithheld, "SELECT count(*), count(fee) FROM loans"},
      {kWithheld, "SELECT sum(amount), sum(paid) FILTER (serial <> 7) FROM loans"},
      {kReleased, "SELECT sum(amount), sum(fee) FILTER (currency = 1) FROM loans"},
      {kReleased, "SELECT sum(amount), sum(paid) FROM loans"},
      {kReleased, "SELECT sum(amount) FILTER (currency = 1), sum(paid) FILTER (currency = 1) FROM loans"},
      {kWithheld, "SELECT sum(amount), sum(paid) FROM loans WHERE currency = 0"},
      {kWithheld, "SELECT sum(amount) FILTER (currency = 0), sum(paid) FILTER (currency = 0) FROM loans"},
      {kWithheld, "SELECT sum(amount), avg(paid), sum(paid) FILTER (currency = 1) FROM loans"},
      {kWithheld, "SELECT sum(amount), sum(paid), sum(rest) FROM loans"},
      {kDetail, "SELECT sum(amount), sum(paid), sum(rest), sum(fee), sum(serial) FROM loans"},
      {kDetail, "SELECT (SELECT sum(amount) FROM loans) - (SELECT sum(amount) FROM loans WHERE serial <> 7)"},
      {kDetail, "SELECT serial = 7 AS k, sum(amount) FROM loans GROUP BY ROLLUP (k) HAVING count(*) > 1"},
  });
}

// Loan 7 alone has no fee.
TEST(AggregateGuardTest, NoNullMarksAGroup) {
  CheckAtOneOwnerAndOnShares({
      {kWithheld, "SELECT currency, count(*), avg(fee) FROM loans GROUP BY 1"},
      {kWithheld, "SELECT currency, avg(amount), avg(fee) FROM loans GROUP BY 1"},
      // Every other fee is `serial` + 1, so the sums and the divisor give the serial of loan 7.
      {kWithheld, "SELECT sum(amount), sum(fee), avg(rest), avg(serial) FROM loans"},
      {kWithheld, "SELECT count(*), avg(if(currency = 1, fee, 0)) FROM loans"},
      {kWithheld, "SELECT count(*), avg((fee > 30)::INTEGER) FROM loans"},
      {kReleased, "SELECT currency, count(*), avg(coalesce(fee, 0)) FROM loans GROUP BY 1"},
      // Of the 3 loans with a guarantor, each currency has one.
      {kWithheld, "SELECT currency, sum((guarantor = 'X')::INTEGER) FROM loans GROUP BY 1"},
      {kReleased, "SELECT sum((guarantor = 'X')::INTEGER) FROM loans"},
      // Only loan 0 keeps these sums from being NULL.
      {kWithheld, "SELECT sum(if(serial > 0, if(currency = 9, amount, NULL), 0)) FROM loans"},
      {kWithheld, "SELECT count(*), avg(if(serial > 0, if(currency = 9, amount, NULL), 0)) FROM loans"},
  });
}

// Customer c has the loans c, c + 20 and c + 40.
TEST(AggregateGuardTest, NoDistinctCountMarksACustomer) {
  const std::string distinct = "count(DISTINCT customer)";
  Cases cases = {
      {kReleased, "SELECT " + distinct + " FROM loans WHERE serial <= 20"},
      {kReleased, "SELECT count(*) FROM loans WHERE serial <= 20 HAVING " + distinct + " >= 3"},
      {kWithheld, "SELECT " + distinct + " FROM loans WHERE serial <= 20 HAVING count(*) >= 21"},
      {kWithheld, "SELECT count(*), " + distinct + " >= 21 FROM loans WHERE serial <= 20"},
      {kWithheld, "SELECT count(*), " + distinct + " FROM loans WHERE serial < 20 OR serial IN (27, 47)"},
      // Only customer 0 has loans on both sides.
      {kWithheld, "SELECT " + distinct + ", " + distinct + " FILTER (serial < 10), " + distinct +
                      " FILTER (serial >= 10) FROM loans WHERE serial <= 20"},
      {kWithheld, "SELECT " + distinct + ", count(*), count(fee), count(paid), count(guarantor) FROM loans"},
      {kWithheld, "SELECT " + distinct +
                      ", count(*), count(fee), count(paid), count(guarantor), "
                      "count_if(serial < 9) FROM loans"},
  };
  for (const std::string count : {"count(*)", "avg(amount)", "sum(2)", "count(DISTINCT id)"}) {
    const std::string sql =
        "SELECT bank < 9, " + count + ", count(DISTINCT customer) FROM loans WHERE serial <= ";
    cases.emplace_back(kWithheld, sql + "20 GROUP BY 1");
    cases.emplace_back(kReleased, sql + "21 GROUP BY 1");
  }
  CheckAtOneOwnerAndOnShares(cases, "unique = [['id']]\n");
  // The rows without a key are no repeated customer.
  CheckAtOneOwnerAndOnShares(
      {{kWithheld, "SELECT count(*), count(DISTINCT guarantor) FROM loans"},
       {kReleased, "SELECT count(*), count(DISTINCT guarantor) FROM loans WHERE serial > 2"}},
      "keys = [['guarantor']]\n");
}

// Customer c has the loans c, c + 20 and c + 40.
TEST(AggregateGuardTest, NoDistinctCountAmongManyCountsMarksACustomer) {
  const std::string counts =
      "SELECT count(DISTINCT customer), count(*), count_if(serial IN (3, 4)), count_if(serial IN (5, 6)), "
      "count_if(serial IN (7, 8)), ";
  const std::string harmless = counts + "count_if(serial IN (9, 10)) FROM loans WHERE serial <= ";
  const Cases cases = {{kReleased, harmless + "19"},
                       {kWithheld, harmless + "20"},
                       {kReleased, harmless + "22"},
                       // The last count cancels the repeated rows of all customers but one.
                       {kWithheld, counts + "count_if(serial IN (20, 21)) FROM loans WHERE serial <= 22"},
                       {kDetail, counts + "count(DISTINCT customer) FILTER (serial < 9) FROM loans"}};
  CheckAtOneOwnerAndOnShares(cases);
  CheckCases({"b"}, "owners = ['b']\n", {{kReleased, harmless + "59"}}, /*was_accepted=*/true);
}

TEST(AggregateGuardTest, SummedFlagsBesideADistinctCountAreDetailAmongMoreThanFiveTotals) {
  const std::string totals = "count(*), count_if(currency = 1), sum(rest), sum(amount)";
  const std::string five_totals = "SELECT count(DISTINCT customer), " + totals;
  const std::string six_totals = five_totals + ", count_if(currency = 2) FROM loans";
  const std::string minimum = ", count_if(currency = 2) FROM loans HAVING count(DISTINCT customer) >= 3";
  CheckCases({"b"}, "owners = ['b']\n",
             {{kReleased, five_totals + " FROM loans"},
              {kDetail, six_totals},
              {kDetail, five_totals + ", sum(rest) FILTER (currency = 1) FROM loans"},
              {kReleased, "SELECT " + totals + minimum}});
  CheckCases({"b"}, "owners = ['b']\n", {{kReleased, six_totals}}, /*was_accepted=*/true);
}

TEST(AggregateGuardTest, AVisibleColumnIsGuardedUnlessTheRecipientIsItsViewer) {
  const std::string sum = "SELECT sum(loss) FROM loans";
  const std::string maximum = "SELECT max(loss) FROM loans";
  CheckCases({"b"}, "owners = ['b']\nvisible_to.loss = ['a']\n", {{kWithheld, sum}, {kDetail, maximum}});
  CheckCases({"b"}, "owners = ['b']\nvisible_to.loss = ['c']\n", {{kReleased, sum}, {kReleased, maximum}});
}

TEST(AggregateGuardTest, AnEarlierPolicyKeepsTheAnswerOfAFormerViewerButSendsItNoKeys) {
  const auto make_federation = [](const std::string& viewers) {
    return MakeFederation("CREATE TABLE t (id INTEGER);",
                          "[tables.t]\nowners = ['b']\nvisible_to.id = " + viewers);
  };
  const Federation running = make_federation("['a']");
  const Federation adapted = AdaptEarlierPolicy(MakeEarlierPolicy(make_federation("['a', 'c']")), running);
  EXPECT_THAT(adapted.tables.at("t").columns[0].visible_to, testing::ElementsAre("a"));
  EXPECT_TRUE(IsHiddenColumn(running, {"t", 0}, "c"));
  EXPECT_FALSE(IsHiddenColumn(adapted, {"t", 0}, "c"));
}

TEST(AggregateGuardTest, ASmallCellOfCountsIsHarmlessIfNoCombinationIsolatesIt) {
  CheckAtOneOwnerAndOnShares({
      // Only customer 7 passes both conditions.
      {kReleased,
       "SELECT count(*), count_if(holder IN ('H5', 'H6', 'H7')), count_if(holder IN ('H7', 'H8', 'H9')) FROM "
       "loans"},
      {kWithheld,
       "SELECT count(*), count_if(holder IN ('H5', 'H6', 'H7')), count_if(holder IN ('H5', 'H6')) FROM "
       "loans"},
      {kWithheld, "SELECT count(*), count_if(serial < 30), count_if(serial > 30) FROM loans"},
      {kWithheld,
       "SELECT count_if(serial < 10), count_if(serial BETWEEN 11 AND 20), count_if(serial <= 20) FROM loans"},
      {kWithheld, "SELECT count(*), count_if(serial < 30), count(fee) FROM loans"},
      {kWithheld, "SELECT count_if(holder = 'H7'), count_if(serial = 7), count_if(serial < 0) FROM loans"},
  });
}

// `currency` is `serial` % 3.
TEST(AggregateGuardTest, NoCountsCancelASummedFlag) {
  const std::string rows = " FROM loans WHERE serial IN (0, 3, 6, 9, 12, 15, 1, 4";
  const std::string calls =
      "SELECT count(*), count_if(serial IN (1, 4, 7)), count_if(serial > 9), sum(currency)";
  CheckAtOneOwnerAndOnShares({
      {kReleased, calls + rows + ", 7)"},
      {kWithheld, calls + rows + ", 7, 10)"},
      {kReleased, calls + rows + ", 7, 10, 13)"},
      // The two rows with the flag are in different cells.
      {kReleased, "SELECT count(*), count_if(serial IN (0, 1, 3, 6)), sum(currency)" + rows + ")"},
  });
}

TEST(AggregateGuardTest, OnlyExclusiveConditionsFormNoCell) {
  const std::string sum = "sum(amount) FILTER (serial IN ";
  CheckAtOneOwnerAndOnShares({{kReleased, "SELECT " + sum + "(1, 2, 3)), " + sum + "(4, 5, 6)) FROM loans"},
                              {kWithheld, "SELECT " + sum + "(1, 2, 3)), " + sum + "(3, 5, 6)) FROM loans"}});
}

TEST(AggregateGuardTest, AnArgumentIsOneColumn) {
  Cases cases;
  for (const std::string call : {
           "sum(loss + 1) - count(*)",
           "avg(amount - paid + 1)",
           "sum(loss + amount) - sum(amount)",
           "sum((amount + 1e30 * (serial % 2)) - 1e30 * (serial % 2) + 1)",
           "sum(CASE WHEN serial = 7 THEN amount ELSE 1000000 END)",
           "sum(CASE currency WHEN 0 THEN amount * 2 WHEN 1 THEN -amount END)",
           "sum(amount * (1 + 999999 * (serial = 7)::INTEGER))",
           "sum(amount), sum(amount + 0 * fee)",
           "sum(greatest(amount, 158))",
           "sum(coalesce(fee, 1))",
           "sum(abs(id - customer))",
           "sum(least(id, customer)), sum(id)",
           "sum(amount * loss)",
           "sum(amount / (id - 6.999))",
           "sum(pow(amount, 50))",
           "sum(amount * 1e-320)",
           "sum(amount / 1000 / 1000)",
           "sum((amount / 316)::INTEGER)",
           "sum(DISTINCT amount)",
           "count(DISTINCT currency)",
           "sum(customer)",
           "sum(amount / 3), sum(amount / 5)",
           "count(nullif(serial, 7))",
           "count(if(serial = 7 AND amount > 100, NULL, 0))",
           "bool_and(amount > 100)",
       })
    cases.emplace_back(kDetail, "SELECT " + call + " FROM loans");
  CheckCases({"b"}, "owners = ['b']\n", cases);
}

TEST(AggregateGuardTest, AConditionOrALabelDependsOnOneColumn) {
  Cases cases;
  for (
      const std::string sql : {
          "SELECT sum(amount) FROM loans WHERE serial = 7 OR currency = 0",
          "SELECT sum(amount) FROM loans WHERE serial = 7 OR amount = 100",
          "SELECT sum(amount) FROM loans WHERE amount <= 100 OR amount > 158",
          "SELECT sum(amount) FROM loans WHERE amount IN (100, 101, 159)",
          "SELECT sum(amount) FROM loans WHERE amount % 59 = 41",
          "SELECT sum(amount) FROM loans WHERE amount = paid",
          "SELECT sum(amount) FROM loans WHERE NOT (serial <> 7 AND amount <> 100)",
          "SELECT sum(amount) FILTER (if(serial = 7, true, amount = 100)) FROM loans",
          "SELECT sum(amount) FROM loans GROUP BY serial = 7 OR amount = 100",
          "SELECT sum(amount) FROM loans GROUP BY amount BETWEEN 101 AND 158",
          "SELECT if(serial = 7, fee, serial // 2) FROM loans GROUP BY 1 HAVING count(*) >= 3",
          "SELECT serial // 2, sum(amount) FROM loans GROUP BY 1",
          "SELECT sum(fee) FROM loans WHERE fee IN (FROM range(9))",
          "SELECT sum(fee) FROM loans WHERE if(serial = 8, 1, fee) IN (FROM range(2))",
          "SELECT sum(fee) FROM loans WHERE EXISTS (FROM range(2) WHERE range = fee OR serial = 8)",
          "SELECT sum(fee) FILTER (if(serial = 8, 1, fee) IN (FROM range(2))) FROM loans",
          "SELECT sum(fee) FROM loans LEFT JOIN register r ON r.customer = fee WHERE weight = 1",
          "SELECT count(weight) FROM loans l LEFT JOIN register r ON r.customer = l.customer AND fee > 9",
          "SELECT count(*) FROM loans JOIN register USING (customer) WHERE fee > weight",
          "SELECT weight FROM loans JOIN register r ON r.customer = serial AND sector = rest GROUP BY 1",
          R"(SELECT if(a.weight = 7, b.weight, a.weight // 2) FROM loans JOIN register a ON a.customer = serial
              JOIN register b ON b.customer = rest GROUP BY 1 HAVING count(*) >= 3)",
      })
    cases.emplace_back(kDetail, sql);
  CheckCases({"b"}, "owners = ['b']\n", cases);
}

// The product overflows only where the query does not evaluate it.
TEST(AggregateGuardTest, TheGuardAddsNoOverflow) {
  const std::string joined = " FROM loans JOIN register USING (customer)";
  CheckAtOneOwnerAndOnShares(
      {{kReleased, "SELECT sum(if(weight < 9, if(weight * 200000000 > 500000000, amount, 0), 0))" + joined},
       {kReleased, "SELECT sum(amount)" + joined + " WHERE if(weight < 9, weight * 200000000 > 5, true)"},
       {kDetail, "SELECT sum(if(serial < 9, least(serial * 200000000, 5000), 0)) FROM loans"},
       {kDetail, "SELECT sum(amount) FROM loans WHERE serial >= 9 OR serial * 200000000 > 5"}});
}

TEST(AggregateGuardTest, NoHiddenRowBreaksATie) {
  CheckAtOneOwnerAndOnShares({
      {kDetail, "SELECT arg_max(currency, bank) FROM loans"},
      {kDetail, "SELECT first(currency ORDER BY bank) FROM loans"},
      {kDetail, "SELECT sum(amount) FROM (FROM loans ORDER BY currency LIMIT 10)"},
      {kDetail, "SELECT sum(amount) FROM (FROM loans QUALIFY row_number() OVER (ORDER BY currency) <= 10)"},
  });
}

TEST(AggregateGuardTest, AJoinCannotMultiplyARow) {
  CheckAtOneOwnerAndOnShares({
      {kReleased, "SELECT sector * sum(amount) FROM loans JOIN register USING (customer) GROUP BY sector"},
      {kReleased,
       "SELECT sum(fee) FROM loans l JOIN register r ON r.customer = l.customer AND fee > 9 GROUP BY sector"},
      {kReleased, "SELECT sector, sum(amount) FROM loans LEFT JOIN register USING (customer) GROUP BY 1"},
      {kReleased, "SELECT sum(amount) FROM loans WHERE customer NOT IN (SELECT sector FROM register)"},
      {kReleased, "SELECT rating > 0, sum(amount) FROM loans JOIN ratings USING (customer) GROUP BY 1"},
      {kReleased,
       "SELECT sum(amount) FROM loans WHERE customer IN (SELECT customer FROM ratings WHERE rating = 1)"},
      {kWithheld,
       "SELECT sum(amount) FROM loans WHERE customer IN (SELECT customer FROM ratings WHERE rating = 9)"},
      {kWithheld, "SELECT rating, sum(amount) FROM loans JOIN ratings USING (customer) GROUP BY 1"},
      {kWithheld, "SELECT weight, sum(amount) FROM loans JOIN register ON id = register.customer GROUP BY 1"},
      {kDetail, "SELECT sum(amount * weight) FROM loans JOIN register USING (customer)"},
      {kDetail, "SELECT sum(rating) FROM loans JOIN ratings USING (customer)"},
      {kDetail, "SELECT sum(amount) FROM loans, range(5) WHERE id = 7"},
      {kDetail, "SELECT range, sum(amount) FROM loans JOIN range(30, 32) ON id < range GROUP BY 1"},
      {kDetail, "SELECT sector, count(*) FROM register ANTI JOIN loans USING (customer) GROUP BY 1"},
  });
}

// No rewrite may drop the guard, or give its error another class.
TEST(AggregateGuardTest, LaterOperatorsKeepTheGuard) {
  Cases cases;
  for (const std::string select : {
           "SELECT k, total / sum(total) OVER () FROM totals",
           "SELECT k FROM totals ORDER BY total LIMIT 1",
           "SELECT min(total) FROM totals",
           "SELECT sum(total * k) FROM totals",
           "SELECT DISTINCT k FROM totals",
           "SELECT k FROM totals QUALIFY rank() OVER (ORDER BY total) = 1",
           "SELECT total FROM totals UNION ALL SELECT weight FROM register",
           "SELECT sector, total FROM totals JOIN register ON k = customer",
           "SELECT sector, sum(total) FROM register LEFT JOIN totals ON k = customer GROUP BY 1",
           "SELECT total FROM register a, totals, register b WHERE k = a.customer AND a.sector = b.customer",
           "SELECT customer FROM register WHERE customer IN (SELECT k FROM totals)",
           "SELECT customer FROM register WHERE NOT EXISTS (FROM totals WHERE total < weight + 100)",
           "SELECT range, total FROM totals JOIN range(3) ON range = k",
       }) {
    for (const auto& [verdict, group] :
         {std::pair(kReleased, "serial < 7"), std::pair(kWithheld, "serial = 7")}) {
      cases.emplace_back(verdict, "WITH totals AS (SELECT b::INTEGER AS k, total FROM (SELECT " +
                                      std::string(group) +
                                      " AS b, sum(amount) AS total FROM loans GROUP BY 1)) " + select);
    }
  }
  CheckAtOneOwnerAndOnShares(cases);
}

TEST(AggregateGuardTest, AGroupThatADisclosureRuleRemovesWithholdsNothing) {
  CheckAtOneOwnerAndOnShares(
      {{kReleased, "SELECT serial = 7, sum(amount) FROM loans GROUP BY 1"},
       {kReleased, "SELECT sector, sum(amount) FROM loans JOIN register USING (customer) GROUP BY 1"},
       {kDetail, "SELECT currency, sum(amount) FILTER (serial = 7) FROM loans GROUP BY 1"},
       {kDetail, "SELECT sum(amount), sum(amount) FILTER (serial <> 7) FROM loans"}},
      "disclosure_rules.customer = { min_count = 3 }\n");
}

TEST(AggregateGuardTest, TheRecipientsOwnRowsHideNothing) {
  CheckCases({"c", "b"}, "owners = ['c', 'b']\nowner_column = { name = 'bank', values = { c = 0, b = 1 } }\n",
             {{kReleased, "SELECT sum(amount) FROM loans WHERE id < 4"},
              {kReleased, "SELECT sum(amount) FROM loans WHERE id = 2"},
              {kWithheld, "SELECT currency FROM loans WHERE id IN (1, 4, 10) GROUP BY 1 HAVING count(*) > 9"},
              {kWithheld, "SELECT sum(amount) FROM loans WHERE id < 3"}});
  CheckCases({"c", "b"}, "owners = ['c', 'b']\n", {{kDetail, "SELECT sum(amount) FROM loans"}});
}

TEST(AggregateGuardTest, AQueryThatFormat4AcceptedKeepsItsAnswer) {
  const Cases cases = {
      {kReleased, "SELECT sum(amount) FROM loans WHERE id IN (7, 8)"},
      {kReleased, "SELECT stddev(amount), bool_or(serial > 30) FROM loans"},
      {kReleased, "SELECT stddev(amount) FROM loans WHERE id < 3"},
      {kReleased, "SELECT sum(CASE currency WHEN 0 THEN amount * 2 WHEN 1 THEN -amount END) FROM loans"},
      {kReleased, "SELECT sum(greatest(amount - 130, 0)), count_if(amount > 130) FROM loans"},
      {kReleased, "SELECT sum(amount - id) FROM loans WHERE currency = 1 OR customer < 9"},
      {kReleased, "SELECT id // 10, avg(amount + 1) FROM loans GROUP BY 1"},
      {kReleased, "SELECT sum(fee) FROM loans WHERE fee IN (FROM range(9))"},
      {kReleased, "SELECT sector, sum(amount * sector) FROM loans JOIN register USING (customer) GROUP BY 1"},
      {kWithheld, "SELECT stddev(amount) FROM loans WHERE id < 2"},
      {kWithheld, "SELECT sum(amount), sum(amount) FILTER (id <> 7) FROM loans"},
      {kWithheld, "SELECT sum(CASE WHEN id = 7 THEN amount ELSE 1000000 END) FROM loans"},
      {kWithheld, "SELECT sum(amount * w) FROM (SELECT *, 1 + 999999 * (id = 7)::INTEGER AS w FROM loans)"},
      {kDetail, "SELECT sum(amount), sum(fee), sum(amount + fee) FROM loans"},
      {kDetail, "SELECT sum(amount), sum(amount + 0 * fee) FROM loans"},
      {kWithheld, "SELECT sum(greatest(amount, 158)) FROM loans"},
      {kWithheld, "SELECT count_if(id = 7 AND amount > 100) FROM loans"},
      {kWithheld, "SELECT sum(amount) FROM loans WHERE id = 7 OR currency = 0"},
      {kWithheld, "SELECT sum(id - customer) FROM loans WHERE id <= 20"},
      {kDetail, "SELECT sum(abs(id - customer)) FROM loans WHERE id <= 20"},
      {kWithheld, "SELECT sum(least(id, customer)), sum(id) FROM loans WHERE id <= 20"},
      {kWithheld, "SELECT sum(loss + 1) - count(*) FROM loans"},
      {kWithheld, "SELECT sum(amount) FROM loans WHERE customer IN (7, -1)"},
      {kDetail, "SELECT if(id = 7, fee, id // 2) FROM loans GROUP BY 1 HAVING count(*) >= 3"},
  };
  CheckCases({"b", "a"}, "owners = ['b', 'a']\nunique = [['id']]\n", cases, /*was_accepted=*/true);
}

TEST(AggregateGuardTest, AQueryThatFormat4AcceptedFailsIfItsCellsAreIncomplete) {
  const Cases cases = {
      {kDetail, "SELECT sum(amount + 2 * fee), sum(amount), sum(fee) FROM loans"},
      {kDetail, "SELECT sum(amount * 1.1 + fee), sum(amount), sum(fee) FROM loans"},
      {kDetail, "SELECT sum(amount + fee + id), sum(amount), sum(fee), sum(id) FROM loans"},
      {kDetail, "SELECT sum(2 * amount + (fee > 30)::INTEGER), sum(amount) FROM loans"},
      {kDetail, "SELECT avg(abs(amount - 158)), avg(amount), count(*) FROM loans"},
      {kDetail, "SELECT sum(amount), sum(paid), sum(rest), sum(id), sum(customer) FROM loans"},
      {kDetail, "SELECT stddev(amount), sum(rating) FROM loans JOIN ratings ON id = ratings.customer"},
      {kWithheld, "SELECT count(*), count(fee), stddev(amount) FROM loans"},
      {kWithheld, "SELECT avg(least(amount, 158)), avg(amount), count(*) FROM loans"},
      {kWithheld, "SELECT sum(3 * least(amount - 158, 0)), sum(amount), count(*) FROM loans"},
      {kDetail, "SELECT sum(greatest(least(amount, 158), 110)), sum(greatest(amount, 110)) FROM loans"},
      {kWithheld, "SELECT sum(2 * amount + CASE WHEN id <> 7 THEN 0 END), sum(amount) FROM loans"},
      // Only loan 2 has a `currency` other than 1.
      {kWithheld, "SELECT count(*), sum(currency), stddev(amount) FROM loans WHERE id IN (1, 4, 7, 10, 2)"},
      {kReleased, "SELECT count(*), sum(currency), stddev(amount) FROM loans"},
      {kReleased, "SELECT sum(fee), stddev(amount) FROM loans"},
      {kReleased, "SELECT sum(amount), sum(id), sum(customer), avg(rest), stddev(amount) FROM loans"},
      {kReleased, "SELECT sum(CASE WHEN fee > 30 THEN amount ELSE -amount END) FROM loans"},
  };
  CheckCases({"b", "a"}, "owners = ['b', 'a']\nunique = [['id']]\n", cases, /*was_accepted=*/true);
}

TEST(AggregateGuardTest, AQueryThatFormat4AcceptedSumsThreeColumnsAndTermsWithoutNulls) {
  const Cases cases = {
      {kReleased, "SELECT sum(amount - id - customer) FROM loans"},
      {kReleased,
       "SELECT currency, avg(amount + id + customer), sum(amount), count(*) FROM loans GROUP BY 1"},
      {kReleased, "SELECT sum(amount + coalesce(fee, 0)) FROM loans"},
      {kReleased, "SELECT sum(amount + 0.4 * coalesce(fee, 0)) FROM loans"},
      {kReleased, "SELECT sum(amount - fee) FILTER (fee IS NOT NULL) FROM loans"},
      // `id - serial + loss` is 0 in all loans but loan 7, as is `amount - paid - rest` in all but loan 9.
      {kWithheld, "SELECT sum(id - serial + loss) FROM loans"},
      {kWithheld, "SELECT sum(amount + coalesce(paid, 0) + rest), sum(amount) FROM loans"},
      {kWithheld, "SELECT sum(amount + 2 * coalesce(fee, 0)), sum(amount) FROM loans WHERE id IN (7, 8)"},
      {kWithheld, "SELECT sum(amount + 2 * fee) FILTER (fee IS NOT NULL), sum(amount), sum(fee) FROM loans"},
      {kWithheld, "SELECT sum(amount + coalesce(fee, 0)), count(fee), count(*) FROM loans"},
      {kDetail, "SELECT sum(amount - 2 * id - 3 * customer), sum(id) FROM loans"},
      {kDetail, "SELECT sum(amount + amount - id - customer), sum(id) FROM loans"},
      {kDetail, "SELECT sum(amount - id - customer), sum(rest) FROM loans"},
      {kDetail, "SELECT sum(2 * amount + coalesce(amount + fee, 0)), sum(amount) FROM loans"},
      {kDetail, "SELECT sum(coalesce(fee, 0) + amount * fee) FROM loans"},
      {kDetail, "SELECT sum(amount + 2 * fee) FILTER (paid IS NOT NULL) FROM loans"},
      {kDetail, "SELECT sum(amount + fee) FILTER (fee IS NOT NULL), sum(amount + fee) FROM loans"},
  };
  CheckCases({"b", "a"}, "owners = ['b', 'a']\nunique = [['id']]\n", cases, /*was_accepted=*/true);
}

class GuardedCorpusTest : public testing::TestWithParam<std::string> {};

// DuckDB's evaluation of the unoptimized guard gives the expected verdict.
TEST_P(GuardedCorpusTest, AnAnswerIsExactOrWithheld) {
  const SqlDataSet& data_set = GetSqlDataSet(GetParam());
  Catalog catalog = data_set.catalog;
  for (auto& [name, table] : catalog.federation.tables) table.allow_row_level_release = false;
  PublicDatabase database(catalog);
  DuckDbConnection reference(data_set.reference);
  std::vector<SqlTestCase> tests;
  std::vector<std::string> queries;
  std::vector<ReleaseVerdict> verdicts;
  for (const SqlTestCase& test : ListSqlTests(GetParam())) {
    if (test.expected_import_refusal || test.expected_plan_refusal || test.expects_error) continue;
    const ReleaseVerdict verdict = JudgeQuery(catalog, database, reference, test.sql);
    if (verdict == kDetail || verdict == kRefused) continue;
    tests.push_back(test);
    queries.push_back(test.sql);
    verdicts.push_back(verdict);
  }
  TestFederation federation(catalog.federation);
  AddSnapshots(data_set, federation);
  const std::vector<SqlResult> results = RunGuardedBatch(federation, queries);
  for (size_t index = 0; index < tests.size(); ++index) {
    const auto& [refusal, answer] = results[index];
    SCOPED_TRACE(queries[index] + ": " + refusal.value_or(answer.error.value_or("")));
    EXPECT_EQ(GetVerdict(results[index]), verdicts[index]);
    EXPECT_TRUE(verdicts[index] == kWithheld || CompareWithReference(tests[index], answer.rows));
  }
}

INSTANTIATE_TEST_SUITE_P(Corpus, GuardedCorpusTest, testing::ValuesIn(ListSqlDataSets()),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace tercet
