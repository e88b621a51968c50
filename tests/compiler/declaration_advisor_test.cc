#include "compiler/declaration_advisor.h"

#include <gmock/gmock.h>

#include "compiler/explain.h"
#include "tests/compiler/support/large_catalog.h"

namespace tercet {
namespace {

using testing::HasSubstr;
using testing::Not;

const std::string kLendingBySector =
    "SELECT sector, sum(outstanding_amount) FROM loans JOIN counterparties USING (counterparty_id) GROUP BY "
    "ALL";

std::string Explain(const Catalog& catalog, const std::string& sql) {
  const QueryText query{"report", sql};
  const CompileOptions options{.recipient = "office"};
  const BatchPlan plan = CompileBatch(catalog, {query}, options);
  return FormatPlanText(catalog, plan,
                        {{query.name, AdviseDeclarations(catalog, query, plan.queries.front(), options)}});
}

TEST(DeclarationAdvisorTest, AdvisesRangeOfGroupedDate) {
  EXPECT_THAT(Explain(MakeLargeCatalog(),
                      "SELECT year(origination_date), sector, count(*) FROM loans "
                      "JOIN counterparties USING (counterparty_id) GROUP BY ALL"),
              HasSubstr("ranges.origination_date = "));
}

TEST(DeclarationAdvisorTest, AdvisesMissingKey) {
  Catalog catalog = MakeLargeCatalog();
  catalog.federation.tables.at("loans").keys.clear();
  for (auto& [owner, manifest] : catalog.manifests.at("loans")) manifest.key_bounds.clear();
  EXPECT_THAT(Explain(catalog, kLendingBySector),
              AllOf(HasSubstr("[tables.loans] saves"), HasSubstr(R"(keys = [["counterparty_id"]])")));
  catalog.federation.limits.max_shared_rows = kLargeRowBound;
  EXPECT_THAT(Explain(catalog, kLendingBySector),
              AllOf(HasSubstr("refused"), HasSubstr("[tables.loans] lets the query run")));
}

TEST(DeclarationAdvisorTest, AdvisesMissingDomain) {
  EXPECT_THAT(Explain(MakeLargeCatalog(),
                      "SELECT product_type, count(*) FROM trades JOIN counterparties USING (counterparty_id) "
                      "WHERE is_on_watch_list GROUP BY ALL"),
              AllOf(HasSubstr("[tables.trades]"), HasSubstr("domains.product_type = [...]")));
}

TEST(DeclarationAdvisorTest, AdvisesMissingUniqueKey) {
  Catalog catalog = MakeLargeCatalog();
  catalog.federation.tables.at("counterparties").unique_keys.clear();
  EXPECT_THAT(Explain(catalog, kLendingBySector), HasSubstr(R"(unique = [["counterparty_id"]])"));
}

TEST(DeclarationAdvisorTest, AdvisesNoKeyThatLiftsARowLevelRefusal) {
  EXPECT_THAT(Explain(MakeLargeCatalog(), "SELECT DISTINCT outstanding_amount FROM loans"),
              AllOf(HasSubstr("row by row"), Not(HasSubstr("keys = "))));
}

TEST(DeclarationAdvisorTest, GivesNoAdviceIfNoDeclarationHelps) {
  EXPECT_THAT(Explain(MakeLargeCatalog(), kLendingBySector), Not(HasSubstr("advice")));
  EXPECT_THAT(Explain(MakeLargeCatalog(), "SELECT missing FROM loans"), Not(HasSubstr("advice")));
}

}  // namespace
}  // namespace tercet
