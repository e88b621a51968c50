#include "server/monitoring/plan_diagram.h"

#include <gmock/gmock.h>

#include "compiler/compiler.h"
#include "tests/local/support/bank_federation.h"
#include "tests/local/support/feedback_parts.h"

namespace tercet {
namespace {

TEST(PlanDiagramTest, AFeedbackReportIsOpenedAtTheOwners) {
  const Catalog catalog = AllowAllRecipients(GetBankData(4).GetCatalog(/*is_hybrid=*/true));
  const std::string feedback_sql = AddDebts(
      "SELECT bank AS feedback_recipient, borrower, total FROM debts JOIN "
      "(SELECT borrower, sum(amount) AS total FROM loans GROUP BY 1) USING (borrower)");
  const BatchPlan plan = CompileBatch(
      catalog, {{"feedback", feedback_sql}, {"total", "SELECT sum(amount) FROM loans"}}, {.recipient = "c"});
  const nlohmann::json queries = BuildPlanDiagrams(catalog.federation, plan).at("queries");
  const auto get_last_details = [&](const char* name) {
    return queries.at(name).at("nodes").back().at("details").get<std::vector<std::string>>();
  };
  EXPECT_THAT(get_last_details("feedback"), testing::ElementsAre("each owner opens its part", "no row at c"));
  EXPECT_THAT(get_last_details("total"), testing::ElementsAre("opened at c"));
}

}  // namespace
}  // namespace tercet
