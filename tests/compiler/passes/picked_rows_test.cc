// The row-level check of groups and conditions that single rows out by their neighbors or by an extreme.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/compiler/support/loan_catalog.h"

namespace tercet {
namespace {

// `rows` follows FROM. In it, {0} matches the rows `other` of the same customer, and {1} is their window.
bool IsRefused(const char* groups, const char* rows, const char* call = "sum(amount)") {
  const std::string relation =
      fmt::format(fmt::runtime(rows), "FROM loans other WHERE other.customer = loans.customer",
                  "OVER (PARTITION BY customer ORDER BY opened)");
  return IsRefusedAsRowLevel(fmt::format("SELECT {} FROM {} GROUP BY {}", call, relation, groups));
}

TEST(PickedRowsTest, RefusesGroupsByValuesOfUnrelatedRows) {
  for (const char* rows :
       {"(SELECT *, lag(customer) OVER (ORDER BY name) AS other FROM loans)",
        "(SELECT *, lead(customer % 200) OVER (ORDER BY name) AS other FROM loans)",
        "(SELECT *, lag(last_day(opened)) OVER (PARTITION BY currency ORDER BY name) AS other FROM loans)",
        "(SELECT *, first_value(customer) OVER (ORDER BY name ROWS 1 PRECEDING) AS other FROM loans)"})
    EXPECT_TRUE(IsRefused("customer, other", rows)) << rows;
  const char* rows =
      "(SELECT *, lag(customer) OVER (ORDER BY name) AS other FROM loans) l JOIN customers c ON other = "
      "c.customer";
  EXPECT_TRUE(IsRefused("l.customer, c.customer", rows));
  EXPECT_TRUE(IsRefused("l.customer * 1000 + other", rows));
  EXPECT_FALSE(IsRefused("l.customer = other", rows));
  EXPECT_FALSE(IsRefused("customer, currency, other", "(SELECT *, lag(currency) {1} AS other FROM loans)"));
}

TEST(PickedRowsTest, RefusesTheLatestRowPerKeyButNotTheirTotal) {
  for (const char* rows :
       {"loans WHERE id IN (SELECT max(id) FROM loans GROUP BY customer)",
        "loans WHERE id IN (SELECT quantile_disc(id, 0.3) FROM loans GROUP BY customer)",
        "loans WHERE opened = (SELECT max(opened) {0})",
        "loans WHERE id IN (SELECT id FROM loans QUALIFY rank() {1} = 1)",
        "loans WHERE id IN (SELECT max(id) FROM loans NATURAL JOIN customers GROUP BY customer, sector)",
        "loans WHERE amount > 9 AND NOT EXISTS ({0} AND opened >= loans.opened + 1 AND amount > 9)",
        "loans WHERE opened <= (SELECT min(opened) {0})", "loans WHERE opened >= ALL (SELECT opened {0})",
        "loans WHERE NOT EXISTS ({0} AND other.opened > loans.opened)",
        "loans WHERE NOT EXISTS ({0} AND other.opened - loans.opened > 0)",
        "loans WHERE (SELECT min(name) {0} AND other.opened > loans.opened) IS NULL",
        "loans JOIN (SELECT customer, max(opened) AS opened FROM loans GROUP BY 1) USING (customer, opened)",
        ("(SELECT l.* FROM loans l LEFT JOIN loans r ON l.customer = r.customer AND l.opened < r.opened "
         "WHERE r.id "
         "IS NULL)"),
        "(FROM loans QUALIFY lag(id) {1} IS NULL)", "(FROM loans QUALIFY lag(1, 1, 0) {1} = 0)",
        "(FROM loans QUALIFY lead(opened, 1, DATE '9999-12-31') {1} = DATE '9999-12-31')",
        "(FROM loans QUALIFY opened = first_value(opened) {1})"}) {
    EXPECT_TRUE(IsRefused("customer", rows)) << rows;
    EXPECT_FALSE(IsRefused("currency", rows)) << rows;
  }
  EXPECT_TRUE(IsRefused("currency", "loans WHERE id = (SELECT min(id) FROM loans)"));
  EXPECT_TRUE(IsRefused("c.customer",
                        "(SELECT *, DATE '2030-01-01' AS day FROM customers) c ASOF JOIN loans l ON "
                        "c.customer = l.customer AND day >= opened"));
}

TEST(PickedRowsTest, AnAsofJoinPicksOneRowPerKeyAndThreshold) {
  const auto is_refused = [](const char* threshold) {
    return IsRefusedAsRowLevel(fmt::format(
        "SELECT avg(r.amount) FROM loans l ASOF JOIN loans r ON l.customer = r.customer AND {} >= r.opened "
        "GROUP BY l.customer, last_day(l.closed)",
        threshold));
  };
  EXPECT_TRUE(is_refused("last_day(l.closed)"));
  EXPECT_FALSE(is_refused("l.closed"));
}

TEST(PickedRowsTest, FollowsTheSelectionIntoCallsAndGroups) {
  const char* rows = "(SELECT *, max(opened) OVER (PARTITION BY customer) AS latest FROM loans)";
  for (const char* call : {"sum(amount) FILTER (opened = latest)", "sum(if(opened < latest, 0, amount))",
                           "sum(amount * (latest - opened = 0)::INTEGER)"})
    EXPECT_TRUE(IsRefused("customer", rows, call)) << call;
  EXPECT_TRUE(IsRefused("customer, opened < latest", rows));
  for (const char* call : {"sum(amount) FILTER (opened < latest)", "count(*) FILTER (opened = latest)",
                           "sum(amount) FILTER (opened >= latest - 90)"})
    EXPECT_FALSE(IsRefused("customer", rows, call)) << call;
}

TEST(PickedRowsTest, RefusesASecondAggregateOfOnePickedRow) {
  for (const char* rows :
       {"(SELECT customer, arg_max(amount, opened) AS amount FROM loans GROUP BY 1)",
        "(SELECT customer, 2 * first(amount ORDER BY opened) AS amount FROM loans GROUP BY 1)",
        "(SELECT customer, arg_min(amount, opened) OVER (PARTITION BY customer) AS amount FROM loans)",
        "customers JOIN (SELECT customer, arg_max(amount, opened) AS amount FROM loans GROUP BY 1) USING "
        "(customer)"}) {
    for (const char* call : {"sum(amount)", "avg(amount + 1)", "max(amount)"})
      EXPECT_TRUE(IsRefused("customer", rows, call)) << call << rows;
    EXPECT_FALSE(IsRefused("customer % 2", rows)) << rows;
  }
  EXPECT_FALSE(
      IsRefused("customer",
                "(SELECT customer, arg_max(amount, opened) AS amount FROM loans GROUP BY 1, year(opened))"));
}

TEST(PickedRowsTest, RefusesASecondAggregateOfAnyRefusedResult) {
  for (const char* rows :
       {"(SELECT customer, sum(amount) AS amount FROM loans GROUP BY 1 HAVING count(*) = 1)",
        "(SELECT customer, list(amount ORDER BY opened)[2] AS amount FROM loans GROUP BY 1)",
        "(SELECT customer, (SELECT amount FROM loans WHERE customer = c.customer) AS amount FROM customers "
        "c)",
        ("(SELECT customer, sum(amount) FILTER (n = 1) AS amount FROM (SELECT *, row_number() {1} AS n FROM "
         "loans) GROUP BY 1)")}) {
    EXPECT_TRUE(IsRefused("customer", rows)) << rows;
    EXPECT_FALSE(IsRefused("customer % 2", rows)) << rows;
  }
  for (const char* sql :
       {"SELECT max(names) FROM (SELECT string_agg(name) AS names FROM loans GROUP BY currency)",
        "SELECT sum(amount) FROM (SELECT amount FROM loans ORDER BY opened LIMIT 1), range(3)",
        "SELECT sum(amount) FROM ((SELECT amount FROM loans ORDER BY opened LIMIT 1) UNION ALL SELECT 0)"})
    EXPECT_TRUE(IsRefusedAsRowLevel(sql)) << sql;
}

TEST(PickedRowsTest, SubtractsOffsetsFromInnerLimits) {
  for (const char* rows :
       {"(FROM (FROM loans ORDER BY opened LIMIT 100) ORDER BY name LIMIT 50 OFFSET 98)",
        "(FROM (FROM (FROM loans ORDER BY opened LIMIT 100) OFFSET 50) OFFSET 49)",
        "(FROM loans ORDER BY opened LIMIT 1) WHERE customer IN (SELECT customer FROM customers)"})
    EXPECT_TRUE(IsRefused("currency", rows)) << rows;
  EXPECT_FALSE(
      IsRefused("currency", "(FROM (FROM loans ORDER BY opened LIMIT 100) ORDER BY name OFFSET 50)"));
}

TEST(PickedRowsTest, AcceptsConditionsThatKeepManyRowsPerKey) {
  for (const char* rows :
       {"loans WHERE reported = (SELECT max(reported) {0})",
        "loans WHERE year(opened) = (SELECT year(max(opened)) {0})",
        "loans WHERE amount >= (SELECT median(amount) {0})",
        "loans WHERE opened >= (SELECT min(opened) {0} AND amount > 9)",
        "loans WHERE id NOT IN (SELECT min(id) FROM loans GROUP BY customer)",
        "loans WHERE id IN (SELECT min(id) FROM loans GROUP BY customer, opened, amount)",
        "loans WHERE NOT EXISTS ({0} AND other.opened BETWEEN loans.opened + 1 AND loans.opened + 30)",
        "(FROM loans QUALIFY lag(id) {1} IS NOT NULL)"})
    EXPECT_FALSE(IsRefused("customer", rows)) << rows;
}

}  // namespace
}  // namespace tercet
