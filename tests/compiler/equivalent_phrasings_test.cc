// How a report is phrased must not decide what it costs.
#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>

#include "common/files.h"
#include "compiler/compiler.h"
#include "tests/compiler/support/large_catalog.h"
#include "tests/compiler/support/plan_checker.h"
#include "tests/compiler/support/reference_comparison.h"

namespace tercet {
namespace {

struct Report {
  std::string name;
  std::vector<std::string> phrasings;
};

void PrintTo(const Report& report, std::ostream* stream) { *stream << report.name; }

std::vector<Report> LoadReports() {
  const std::string text = ReadFile(TERCET_SOURCE_DIRECTORY "/tests/compiler/equivalent_phrasings.sql");
  std::vector<Report> reports;
  for (const auto section : std::views::split(text, std::string_view("-- report: ")) | std::views::drop(1)) {
    const auto name_end = std::ranges::find(section, '\n');
    Report& report = reports.emplace_back(std::string(section.begin(), name_end));
    for (const auto sql : std::views::split(std::ranges::subrange(name_end, section.end()), ';')) {
      report.phrasings.emplace_back(sql.begin(), sql.end());
    }
    report.phrasings.pop_back();
  }
  return reports;
}

class EquivalentPhrasingsTest : public testing::TestWithParam<Report> {};

TEST_P(EquivalentPhrasingsTest, GiveOneAnswerAndCostAtMostAQuarterMoreThanTheCheapest) {
  PlanChecker& checker = GetPlanChecker("nightly");
  const SqlTestCase first{"nightly", GetParam().name, GetParam().phrasings.front()};
  std::vector<QueryText> queries;
  for (const std::string& sql : GetParam().phrasings) {
    EXPECT_TRUE(CompareWithReference(first, checker.Evaluate(checker.Optimize(sql).root))) << sql;
    queries.push_back({sql, sql});
  }
  const BatchPlan plan = CompileBatch(MakeLargeCatalog(), queries, {.recipient = "office"});
  uint64_t least_bytes = UINT64_MAX;
  for (const QueryPlan& query : plan.queries) {
    EXPECT_EQ(query.refusal, std::nullopt) << query.name;
    if (!query.refusal) least_bytes = std::min(least_bytes, query.cost.bytes);
  }
  // Phrasings of a report that only counts keys differ by one test of a key's presence.
  constexpr uint64_t kPresenceBytesPerRow = 8;
  constexpr uint64_t kNegligibleBytes = 100'000;
  for (const QueryPlan& query : plan.queries)
    EXPECT_LE(query.cost.bytes,
              least_bytes + std::max({least_bytes / 4, kPresenceBytesPerRow * query.cost.shared_rows,
                                      kNegligibleBytes}))
        << query.name;
}

INSTANTIATE_TEST_SUITE_P(Nightly, EquivalentPhrasingsTest, testing::ValuesIn(LoadReports()),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace tercet
