// Seeded random nestings of subqueries keep DuckDB's answer when they are decorrelated.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "compiler/import/importer.h"
#include "plan/plan_formatter.h"
#include "plan/verifier.h"
#include "tests/compiler/support/reference_comparison.h"

namespace tercet {
namespace {

// Every relation has the nullable INTEGER columns k and v. The relation at nesting depth d is named td.
class SubqueryGenerator {
 public:
  explicit SubqueryGenerator(unsigned seed) : random_(seed) {}

  std::string GenerateQuery() {
    const std::string output = DrawBelow(2) == 0 ? GenerateScalar(0) : GeneratePredicate(0);
    const std::string table = GenerateTable(0);
    return fmt::format("SELECT k, v, {} FROM {} WHERE {}", output, table,
                       DrawBelow(2) == 0 ? "true" : GeneratePredicate(0));
  }

 private:
  static constexpr size_t kMaxDepth = 2;

  size_t DrawBelow(size_t bound) { return random_() % bound; }
  std::string DrawOption(const std::vector<std::string>& options) {
    return options[DrawBelow(options.size())];
  }

  // A column of the relation at `depth` or, less often, of one that encloses it.
  std::string GenerateColumn(size_t depth) {
    const size_t source = DrawBelow(4) == 0 ? DrawBelow(depth + 1) : depth;
    return fmt::format("t{}.{}", source, DrawOption({"k", "k", "v"}));
  }

  std::string GenerateTable(size_t depth) {
    return fmt::format(
        "(SELECT {}) t{}(k, v)",
        DrawOption({"patient_id, days FROM visits", "patient_id, dose // 10 FROM prescriptions",
                    "patient_id, parent_id FROM patients", "patient_id, parent_id FROM patients",
                    "patient_id, patient_id FROM recalls"}),
        depth);
  }

  // FROM and WHERE of a subquery at `depth`.
  std::string GenerateSource(size_t depth) {
    std::string text = "FROM " + GenerateTable(depth) + " WHERE true";
    for (size_t count = DrawBelow(3); count > 0; --count) {
      text += " AND " + GenerateColumn(depth);
      text += DrawOption({" = ", " = ", " = ", " IS NOT DISTINCT FROM ", " < ", " <> "});
      text += GenerateColumn(depth - 1);
    }
    return depth < kMaxDepth && DrawBelow(3) == 0 ? text + " AND " + GeneratePredicate(depth) : text;
  }

  std::string GenerateRows(size_t depth) {
    const std::string source = GenerateSource(depth);
    switch (DrawBelow(8)) {
      case 0:
        return fmt::format("SELECT DISTINCT v {}", source);
      case 1:
        return fmt::format("SELECT max(v) {} GROUP BY k HAVING count(*) < 3", source);
      case 2:
        return fmt::format("SELECT v {} ORDER BY v LIMIT 2 OFFSET {}", source, DrawBelow(2));
      case 3:
        return fmt::format("SELECT rank() OVER (ORDER BY v) {}", source);
      case 4:
        return fmt::format("SELECT k {} {} SELECT 2", source, DrawOption({"UNION", "EXCEPT", "INTERSECT"}));
      case 5:
        return fmt::format("SELECT count(*) {}", source);
      default:
        return fmt::format("SELECT {} {}", GenerateColumn(depth), source);
    }
  }

  std::string GenerateScalar(size_t depth) {
    const std::string source = GenerateSource(depth + 1);
    if (DrawBelow(5) == 0) return fmt::format("(SELECT v {} ORDER BY v DESC LIMIT 1)", source);
    const std::string value = DrawOption({"count(*)", "count(v)", "sum(v)", "min(k)", "coalesce(max(v), 3)",
                                          "count(*) + t0.v", "sum(v * t0.k)"});
    return fmt::format("(SELECT {} {}{})", value, source, DrawOption({"", "", " HAVING count(*) <> 1"}));
  }

  std::string GeneratePredicate(size_t depth) {
    const std::string column = GenerateColumn(depth);
    switch (DrawBelow(6)) {
      case 0:
        return fmt::format("{} < {}", column, GenerateScalar(depth));
      case 1:
        return fmt::format("({} > 4 OR {})", column, GeneratePredicate(depth));
      case 2:
      case 3: {
        const std::string keyword = DrawOption({"EXISTS", "NOT EXISTS"});
        return fmt::format("{} ({})", keyword, GenerateRows(depth + 1));
      }
      default: {
        const std::string keyword = DrawOption({"IN", "NOT IN", "< ANY", ">= ALL"});
        return fmt::format("{} {} ({})", column, keyword, GenerateRows(depth + 1));
      }
    }
  }

  std::mt19937 random_;
};

TEST(SubqueryPropertyTest, DecorrelationKeepsTheAnswer) {
  const SqlDataSet& data_set = GetSqlDataSet("clinics");
  PublicDatabase database(data_set.catalog);
  for (unsigned seed = 0; seed < 150; ++seed) {
    const SqlTestCase test{"clinics", fmt::format("seed {}", seed),
                           SubqueryGenerator(seed).GenerateQuery() + "\n"};
    SCOPED_TRACE(test.sql);
    const PlanPtr plan = ImportQuery(database, data_set.catalog, test.sql).root;
    VerifyPlan(plan, data_set.catalog, "import");
    EXPECT_TRUE(CompareWithReference(test, EvaluateOnReference(data_set, plan))) << FormatPlan(plan);
  }
}

}  // namespace
}  // namespace tercet
