#include "tests/local/support/differential/random_rewrite.h"

#include <fmt/format.h>

#include "tests/local/support/differential/query_patterns.h"

namespace tercet {
namespace {

constexpr const char* kSchemaSql = R"(
CREATE TABLE loans (id INTEGER NOT NULL, k INTEGER NOT NULL, amount DECIMAL(9,2) NOT NULL,
                    currency VARCHAR NOT NULL, rate INTEGER NOT NULL);
CREATE TABLE accounts (k INTEGER NOT NULL, debt DECIMAL(9,2), quantity INTEGER NOT NULL,
                       is_active BOOLEAN NOT NULL);
CREATE TABLE register (k INTEGER NOT NULL, sector INTEGER NOT NULL, district INTEGER NOT NULL,
                       income DECIMAL(9,2) NOT NULL, weight DOUBLE NOT NULL);
)";

constexpr const char* kFederationToml = R"(
schema = 'schema.sql'
computing_parties = ['o0', 'o1', 'o2']
recipients = ['o0']
[organizations.o0]
[organizations.o1]
[organizations.o2]
[tables.accounts]
owners = ['o1', 'o2']
allow_row_level_release = true
keys = [['k']]
unique = [['k']]
[tables.register]
owners = ['o0']
allow_row_level_release = true
keys = [['k']]
unique = [['k']]
ranges.sector = [0, 1]
ranges.income = [1, 100000]
magnitudes.weight = [0.01, 100]
[tables.loans]
owners = ['o1', 'o2']
allow_row_level_release = true
keys = [['k'], ['k', 'amount']]
domains.currency = ['JPY', 'USD']
)";

const QueryPatterns& GetPatterns() {
  static const QueryPatterns kPatterns = {
      {"terms", {"<weighted>", "<weighted>", "<scaled>", "<compared>", "<rooted>", "<repeated>", "<output>"}},
      {"factor",
       {"debt", "debt::DECIMAL(20,4)", "debt::DECIMAL(15,0)", "debt::BIGINT", "debt::HUGEINT",
        "TRY_CAST(debt AS DECIMAL(4,1))", "quantity::DECIMAL(12,2)", "is_active::INTEGER", "<selection>",
        "(<selection>)::DECIMAL(18,3)", "(debt + quantity)"}},
      {"selection",
       {"CASE WHEN is_active THEN debt ELSE 0 END", "CASE WHEN is_active THEN debt END", "nullif(debt, 1.25)",
        "CASE WHEN quantity > 2 THEN quantity WHEN is_active THEN 1 END", "coalesce(debt, 0.5)"}},
      {"weight", {"weight", "weight", "weight / 3", "income::BIGINT * weight", "income / 7"}},
      {"linear", {"sum", "sum", "avg"}},
      {"weighted",
       {"SELECT district, <linear>(<factor> * <weight>) FROM accounts JOIN register USING (k) GROUP BY 1",
        "SELECT district, <linear>(<weight> * <factor>) FROM accounts JOIN register USING (k) GROUP BY 1",
        "SELECT covar_pop(<factor>, weight) FROM accounts JOIN register USING (k)"}},
      {"scaled",
       {"SELECT <linear>(<factor> / 365 * 30) FROM accounts",
        "SELECT <linear>(<selection> * 3::DOUBLE - <factor> / 7) FROM accounts",
        "SELECT <linear>(<selection> * 0.3::DOUBLE * weight) FROM accounts JOIN register USING (k)"}},
      {"pairs", {"loans JOIN register USING (k)"}},
      {"ratio", {"amount / income", "amount / income", "-amount / income", "100 * (amount / income)"}},
      {"spread", {"stddev_pop", "stddev_samp", "var_pop", "var_samp"}},
      {"zero_test", {"> 0", "= 0"}},
      {"compared",
       {"SELECT sector FROM <pairs> GROUP BY 1 HAVING <spread>(amount / income) <zero_test>",
        "SELECT sector, <linear>(<ratio>) <zero_test> FROM <pairs> GROUP BY 1"}},
      {"rooted",
       {"SELECT sqrt(<linear>(<ratio>)) FROM <pairs> WHERE sector = 0",
        "SELECT sector, cbrt(abs(sum(<ratio>))) FROM <pairs> GROUP BY 1"}},
      {"repeated",
       {"WITH totals AS (SELECT sector, <linear>(<ratio>) total FROM <pairs> GROUP BY 1) <references>"}},
      {"references",
       {"SELECT total, (SELECT <extreme>(total) FROM totals) FROM totals ORDER BY total",
        "SELECT x.total / y.total FROM totals x JOIN totals y USING (sector) WHERE x.total < 1000"}},
      {"extreme", {"min", "max"}},
      {"output",
       {"SELECT sector, <linear>(<ratio>) FROM <pairs> GROUP BY 1",
        "SELECT sum(pow(total, 2)) FROM (SELECT sum(amount) total FROM loans GROUP BY k)",
        "SELECT sum(loss) FROM (SELECT amount * weight loss FROM <pairs>)"}},
      {"order",
       {"SELECT <listed> FROM (FROM loans ORDER BY <sort_key>) WHERE rate > 0",
        "SELECT <listed>, count(*) OVER () FROM (FROM loans ORDER BY <sort_key>)",
        "SELECT any_value(<listed>) FROM (FROM loans ORDER BY <sort_key>)",
        ("FROM (SELECT id FROM loans WHERE k = 1 ORDER BY id DESC) UNION ALL FROM (SELECT id FROM loans "
         "WHERE "
         "k = 0 ORDER BY id DESC)"),
        "SELECT (first(currency) = 'JPY') = (first(rate) = 150) FROM loans"}},
      {"listed", {"amount", "rate", "currency"}},
      {"sort_key", {"id DESC", "id % 3, id", "-id"}}};
  return kPatterns;
}

}  // namespace

// In sector 0, each amount / income is 0.1, or with signed amounts -0.1 at the second bank. Each bank has
// equally many such rows, of other keys, so the quotients cancel only if each of them is rounded.
RandomDataSet GenerateRewriteDataSet(RandomSource& random) {
  const bool has_signed_amounts = random.DrawPercent(50);
  const uint64_t income_step = random.DrawOption<uint64_t>({7, 13, 49});
  RandomDataSet data_set{.schema_sql = kSchemaSql, .federation_toml = kFederationToml};
  data_set.federation_toml += fmt::format("ranges.amount = [{}, 10000]\n", has_signed_amounts ? -10000 : 0);
  data_set.data_sql = fmt::format(
      "-- owner: o0\nINSERT INTO register SELECT range, range % 2, range % 5, 1000 + 10 * {} * range, "
      "(1 + range % 3) / 10 FROM range(16);\n",
      income_step);
  for (const uint64_t bank : {1, 2}) {
    data_set.data_sql += fmt::format(
        "-- owner: o{0}\nINSERT INTO loans SELECT 2 * range + {0}, k, if(k % 2 = 0, {1} * (100 + {2} * k), "
        "(hash(k, {3}) % 977)::INTEGER), if((k + {0}) % 2 = 0, 'JPY', 'USD'), if((k + {0}) % 2 = 0, 150, 1) "
        "FROM (SELECT range, range % 8 + 6 * ({0} - 1) k FROM range(16));\n"
        "INSERT INTO accounts SELECT range, nullif((hash(range, {3}) % 40)::INTEGER, 7) * 1.25, "
        "range % 5, range % 3 > 0 FROM range(14);\n",
        bank, has_signed_amounts && bank == 2 ? -1 : 1, income_step, random.DrawBelow(UINT32_MAX));
  }
  return data_set;
}

std::string GenerateTermSelect(RandomSource& random) {
  return ExpandPattern(random, GetPatterns(), "<terms>");
}

std::string GenerateOrderSelect(RandomSource& random) {
  return ExpandPattern(random, GetPatterns(), "<order>");
}

}  // namespace tercet
