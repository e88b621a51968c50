#include "compiler/lineage/release_policy.h"

#include <gmock/gmock.h>

#include "common/error.h"
#include "compiler/disclosures.h"
#include "compiler/import/importer.h"
#include "plan/sql_printer.h"
#include "tests/compiler/support/large_catalog.h"
#include "tests/compiler/support/sql_corpus.h"

namespace tercet {
namespace {

using testing::HasSubstr;

// Empty if `sql` may be released.
std::string GetRefusal(const std::string& sql, const std::string& recipient = "office") {
  Catalog catalog = MakeLargeCatalog();
  for (auto& [owner, manifest] : catalog.manifests.at("loans")) {
    manifest.columns.back().has_few_values = owner != "bank6";  // days_past_due
  }
  static PublicDatabase database(GetSqlDataSet("nightly").catalog);
  const Query query = ImportQuery(database, catalog, sql);
  try {
    CheckReleasePolicy(query, recipient, catalog);
  } catch (const UserError& error) {
    return error.what();
  }
  return "";
}

TEST(ReleasePolicyTest, RefusesHiddenColumnWithoutAggregation) {
  EXPECT_THAT(GetRefusal("SELECT outstanding_amount + 1 AS total FROM loans LIMIT 1"),
              AllOf(HasSubstr("total"), HasSubstr("loans.outstanding_amount"),
                    HasSubstr("tables.loans.allow_row_level_release")));
  EXPECT_THAT(GetRefusal("SELECT 1 UNION ALL SELECT days_past_due FROM loans"),
              HasSubstr("loans.days_past_due"));
  EXPECT_THAT(GetRefusal("SELECT sector FROM counterparties", "bank1"), HasSubstr("counterparties.sector"));
}

TEST(ReleasePolicyTest, RefusesAggregateGroupedByUniqueKey) {
  EXPECT_THAT(GetRefusal("SELECT sum(outstanding_amount) FROM loans GROUP BY bank_id, loan_id"),
              HasSubstr("loans.outstanding_amount"));
  EXPECT_THAT(GetRefusal("SELECT max(a.days_past_due) FROM loans a JOIN loans b USING (bank_id, loan_id) "
                         "GROUP BY b.loan_id"),
              HasSubstr("row by row"));
}

TEST(ReleasePolicyTest, RefusesWindowThatMovesRowByRow) {
  EXPECT_THAT(GetRefusal("SELECT lag(days_past_due) OVER () FROM loans"), HasSubstr("loans.days_past_due"));
  EXPECT_THAT(GetRefusal("SELECT sum(days_past_due) OVER (ORDER BY loan_id) FROM loans"),
              HasSubstr("loans.days_past_due"));
}

TEST(ReleasePolicyTest, AcceptsAggregatesOverSeveralRows) {
  EXPECT_EQ(GetRefusal("SELECT currency, sum(outstanding_amount) FROM loans GROUP BY currency"), "");
  EXPECT_EQ(
      GetRefusal("SELECT sum(total) FROM (SELECT sum(outstanding_amount) total FROM loans GROUP BY loan_id)"),
      "");
}

TEST(ReleasePolicyTest, AcceptsOwnPublicAnnotatedAndAllowedColumns) {
  EXPECT_EQ(GetRefusal("SELECT * FROM counterparties, fx_rates, bank_capital"), "");
  EXPECT_EQ(GetRefusal("SELECT counterparty_id FROM loans"), "");
}

TEST(ReleasePolicyTest, RefusesGroupsAndListsOfAColumnWithManyValues) {
  for (const char* sql :
       {"SELECT DISTINCT * EXCLUDE (loan_id) FROM loans",
        "SELECT outstanding_amount, min(loan_id) FROM loans GROUP BY ALL",
        "SELECT outstanding_amount FROM loans UNION SELECT 0", "SELECT list(outstanding_amount) FROM loans",
        "SELECT range FROM range(5000) WHERE range IN (SELECT days_past_due FROM loans)"})
    EXPECT_THAT(GetRefusal(sql), HasSubstr("row by row")) << sql;
}

TEST(ReleasePolicyTest, RefusesAListingOfEncodedValues) {
  for (const std::string value :
       {"days_past_due::VARCHAR", "days_past_due::DOUBLE", "days_past_due::BIGINT + 0", "-days_past_due",
        "outstanding_amount * 1", "coalesce(outstanding_amount, 0)", "round(outstanding_amount, 2)",
        "md5(outstanding_amount || '')", "days_past_due // 1", "greatest(days_past_due, 0)",
        "if(bank_id = 1, outstanding_amount, NULL)", "abs(outstanding_amount)"})
    EXPECT_THAT(GetRefusal("SELECT DISTINCT " + value + " FROM loans"), HasSubstr("row by row")) << value;
  EXPECT_THAT(GetRefusal("SELECT max(interest_rate) FROM loans GROUP BY loan_id::VARCHAR"),
              HasSubstr("row by row"));
  for (const std::string bucket :
       {"days_past_due - days_past_due % 30", "(outstanding_amount / 1000)::INTEGER",
        "least(days_past_due, 180)", "round(outstanding_amount, -3)"})
    EXPECT_EQ(GetRefusal("SELECT DISTINCT " + bucket + " FROM loans"), "") << bucket;
}

TEST(DisclosuresTest, AGroupPerUniqueKeyDescribesIndividuals) {
  const Catalog& catalog = GetSqlDataSet("nightly").catalog;
  PublicDatabase database(catalog);
  const Query query =
      ImportQuery(database, catalog, "SELECT max(interest_rate) FROM loans GROUP BY loan_id // 2");
  EXPECT_THAT(DescribeExposure(catalog.federation, query, "office").disclosures,
              AllOf(Contains(HasSubstr("rows per loans.loan_id")), Not(Contains(HasSubstr("by a key")))));
}

TEST(DisclosuresTest, NameWhatCanStillShowIndividualValues) {
  const Catalog& catalog = GetSqlDataSet("nightly").catalog;
  PublicDatabase database(catalog);
  const auto list_disclosures = [&](const std::string& sql) {
    return DescribeExposure(catalog.federation, ImportQuery(database, catalog, sql), "office").disclosures;
  };
  const auto tie_order = Contains(HasSubstr("Ties at a subquery's LIMIT"));
  EXPECT_THAT(list_disclosures("SELECT round(tier1_capital, -9) FROM (FROM bank_capital LIMIT 2)"),
              tie_order);
  EXPECT_THAT(list_disclosures("SELECT round(tier1_capital, -9) FROM bank_capital ORDER BY bank_id LIMIT 2"),
              Not(tie_order));
  const auto single_value = Contains(HasSubstr("a single row's loans.interest_rate per group"));
  const auto chosen_customer = Contains(HasSubstr("selects rows by loans.counterparty_id"));
  EXPECT_THAT(list_disclosures("SELECT median(interest_rate) FROM loans WHERE counterparty_id = 'X'"),
              AllOf(single_value, chosen_customer));
  EXPECT_THAT(
      list_disclosures("SELECT avg(m) FROM (SELECT max(interest_rate) m FROM loans JOIN counterparties USING "
                       "(counterparty_id) WHERE currency = 'EUR' GROUP BY parent_id)"),
      AllOf(Not(single_value), Not(chosen_customer), Contains(HasSubstr("minimum group size for loans"))));
}

TEST(DisclosureRulesTest, ARowWithANullSecondArgumentIsNoContribution) {
  const SqlDataSet& data_set = GetSqlDataSet("nightly");
  Catalog catalog = data_set.catalog;
  catalog.federation.tables.at("loans").disclosure_rules = {{.column = 0, .min_count = 3}};  // bank_id
  PublicDatabase database(catalog);
  DuckDbConnection reference(data_set.reference);
  const auto count_released_rows = [&](const std::string& condition) {
    const Query query = ImportQuery(
        database, catalog,
        "SELECT arg_max(outstanding_amount, CASE WHEN " + condition + " THEN loan_id END) FROM loans");
    return reference.QueryRows(PrintPlan(query.root)).rows.size();
  };
  EXPECT_EQ(count_released_rows("bank_id <= 3"), 1);
  EXPECT_EQ(count_released_rows("bank_id = 1"), 0);
}

}  // namespace
}  // namespace tercet
