#include "tests/local/support/differential/random_invariant.h"

#include <fmt/ranges.h>

#include "tests/local/support/differential/query_patterns.h"

namespace tercet {
namespace {

using Strings = std::vector<std::string>;

constexpr size_t kMaxFewKeys = 12;

// In every row, p + q = 100. Most amounts are no dyadic numbers, and those of a key often cancel. `big`
// overflows when it is multiplied by 100 exactly in the rows that are not valid, whose key is in no other
// table.
constexpr const char* kColumns =
    "site INTEGER NOT NULL, id INTEGER NOT NULL, k INTEGER NOT NULL, g INTEGER NOT NULL, tie INTEGER NOT "
    "NULL, "
    "p INTEGER NOT NULL, q INTEGER NOT NULL, amount DOUBLE NOT NULL, status VARCHAR NOT NULL, "
    "big INTEGER NOT NULL, note VARCHAR NOT NULL";

// A <relation> has the columns k, a and b, none of them NULL, and a row count that SQL determines. `a` has
// several valid values, and `b` is positive. In <tied>, a + b = 100.
const QueryPatterns& GetPatterns() {
  static const QueryPatterns kPatterns = {
      {"query", {"<consistent>", "<consistent>", "<consistent>", "<consistent>", "<guarded>", "<long>"}},
      {"consistent",
       {"WITH r AS MATERIALIZED (<relation>) <check>", "WITH r AS MATERIALIZED (<relation>) <check>",
        "WITH r AS MATERIALIZED (<relation>) <check>", "WITH r AS MATERIALIZED (<tied>) <sum_check>",
        ("SELECT max(n) FROM (SELECT count(DISTINCT a) n FROM (SELECT g, <call> OVER (PARTITION BY g) a FROM "
         "<rows>) GROUP BY g)"),
        ("WITH RECURSIVE r AS MATERIALIZED (FROM lookup ORDER BY tie LIMIT 2), s(v, n) AS (SELECT p, 0 FROM "
         "r UNION ALL SELECT v, n + 1 FROM s WHERE n < 1) SELECT (SELECT sum(v) FROM s) + 2 * (SELECT sum(q) "
         "FROM r)"),
        ("SELECT count(*) > 0, <reads_b> FROM (SELECT k, <sibling> b FROM t GROUP BY k HAVING sum(amount) = "
         "(SELECT max(s) FROM (SELECT sum(amount) s FROM t GROUP BY k)))")}},
      {"relation", {"<nested>", "<rounded>", "<rounded>", "<tied>"}},
      {"nested",
       {"SELECT min(k) k, sum(a / 7) a, max(b) b FROM (<tied>) GROUP BY ()",
        "SELECT k, a, b FROM (<rounded>) ORDER BY a > 1 LIMIT 3",
        "SELECT k, sum(a) OVER (ORDER BY b) a, b FROM (<rounded>)",
        "SELECT x.k, a, b FROM (<rounded>) x LEFT JOIN (SELECT id FROM lookup) ON id = x.k",
        "FROM (<rounded>) UNION ALL SELECT k, a, b FROM (<tied>)"}},
      {"rows",
       {"t", "t", "t", "u", "lookup", "(FROM t WHERE status = 'valid')", "(FROM t UNION ALL FROM u)",
        "(SELECT t.* FROM t, lookup WHERE t.k = lookup.id)"}},
      {"groups", {"k", "k", "g", "site, k", "site, k", "site, g", "site"}},
      {"call",
       {"sum(amount)", "sum(amount)", "sum(amount)", "avg(amount)", "sum(amount * p)", "sum(p / 7)",
        "var_pop(amount)", "covar_pop(amount, p)", "sum(DISTINCT amount)"}},
      {"sibling", {"count(*)", "count(DISTINCT p)", "median(p)", "mode(q)", "avg(q)", "arg_max(p, tie)"}},
      {"frame",
       {"", "ORDER BY id", "ORDER BY tie", "ORDER BY id ROWS 3 PRECEDING",
        "ORDER BY tie ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING"}},
      {"rounded",
       {"SELECT k, <call> a, <sibling> b FROM <rows> GROUP BY k",
        "SELECT k, <call> a, <sibling> b FROM <rows> GROUP BY site, k",
        "SELECT min(k) k, <call> a, <sibling> b FROM <rows> GROUP BY <groups>",
        ("SELECT g k, sum(s) a, max(n) b FROM (SELECT g, <call> s, <sibling> n FROM <rows> GROUP BY g, "
         "<groups>) GROUP BY g"),
        "SELECT k, sum(amount) OVER (PARTITION BY <groups> <frame>) a, q b FROM <rows>",
        "SELECT k, avg(amount) OVER (PARTITION BY site <frame>) a, q b FROM <rows>"}},
      {"tied",
       {"SELECT DISTINCT ON (<groups>) k, p a, q b FROM <rows> ORDER BY tie",
        ("SELECT k, p a, q b FROM <rows> QUALIFY row_number() OVER (PARTITION BY <groups> ORDER BY tie DESC) "
         "<= 2"),
        "SELECT k, q b, p a FROM <rows> ORDER BY tie LIMIT 3", "SELECT k, p a, q b FROM <rows> LIMIT 4",
        "SELECT k, x a, 100 - x b FROM (SELECT k, <choice> x FROM <rows> GROUP BY k, <groups>)",
        ("SELECT k, first_value(p) OVER w a, first_value(q) OVER w b FROM <rows> WINDOW w AS (PARTITION BY "
         "<groups> ORDER BY tie)")}},
      {"choice", {"arg_max(p, tie)", "arg_min(p, tie)", "any_value(p)", "first(p)", "mode(p)"}},
      {"reads_b", {"max(b) >= min(b)"}},
      {"bucket", {"a", "a > 0", "round(a, 1)::DECIMAL(18,1)", "floor(a * 10)::BIGINT"}},
      {"test", {"a > 0", "a <> 0", "a >= 0.6", "a < 50", "round(a, 1) <= a"}},
      {"check",
       {"SELECT count(*) > 0, <reads_b> FROM r WHERE a = (SELECT max(a) FROM r)",
        "SELECT count(*) > 0, <reads_b> FROM (FROM r QUALIFY a = min(a) OVER ())",
        "SELECT count(n), min(n) > 0, <reads_b> FROM (SELECT b, count(*) OVER (PARTITION BY a) n FROM r)",
        "SELECT count(n), <reads_b> FROM (SELECT b, (SELECT count(*) FROM u WHERE u.g < a) n FROM r)",
        "SELECT count(*), <reads_b> FROM r WHERE a IN (SELECT a FROM r)",
        "SELECT count(*), <reads_b> FROM r x WHERE EXISTS (FROM r y WHERE y.k = x.k AND y.a = x.a)",
        ("SELECT count(*) FILTER (x.a IS NULL OR y.a IS NULL) FROM (SELECT DISTINCT a FROM r) x FULL JOIN "
         "(SELECT a, max(b) m FROM r GROUP BY a) y ON x.a = y.a AND m > 0"),
        "SELECT count(*), <reads_b> FROM r x WHERE EXISTS (FROM r y WHERE y.a = x.a OR y.k = x.b + 1000)",
        "SELECT count(*), <reads_b> FROM r x WHERE a <= (SELECT max(a) FROM r y WHERE y.k = x.k)",
        ("SELECT count(DISTINCT m) FILTER (s > 0) FROM (SELECT grouping(k, b) s, max(a) m, median(b) FROM r "
         "GROUP BY GROUPING SETS ((), (k, b), ()))"),
        "SELECT count(*) FROM (SELECT a FROM r EXCEPT SELECT a FROM r WHERE b > 0)",
        ("SELECT max(m) FILTER (s = 1) = max(m) FILTER (s = 2), min(n) > 0 FROM (SELECT grouping(k, b) s, "
         "max(a) m, count(DISTINCT a) n FROM r GROUP BY GROUPING SETS ((k), (b)))"),
        "SELECT sum(n), min(m) > 0 FROM (SELECT count(*) n, min(b) m FROM r GROUP BY <bucket>)",
        ("SELECT sum(n) FROM (SELECT count(*) n FROM r WHERE a > 0.6 AND b > 0 UNION ALL SELECT count(*) "
         "FROM r WHERE a <= 0.6)"),
        ("SELECT count(*) FILTER (m IS NULL OR m <= 0) FROM (SELECT min(b) m FROM r WHERE <test> GROUP BY "
         "k)"),
        ("SELECT count(*) FILTER (x > y) FROM (SELECT min(floor(a * 10)) x, min(a * 10) y FROM r GROUP BY "
         "k)"),
        ("SELECT count(*) FILTER (n < 1) FROM (SELECT count(DISTINCT b) n, count(*) m FROM r GROUP BY a) "
         "WHERE m > 0")}},
      {"sum_check",
       {"SELECT (SELECT sum(a) FROM r) + (SELECT sum(b) FROM r)",
        "SELECT sum(v) FROM (SELECT a v FROM r UNION ALL SELECT b FROM r)",
        "SELECT (SELECT max(a) FROM r) + (SELECT min(b) FROM r)",
        ("SELECT sum(coalesce(a, b) * n) FROM (SELECT a, b, count(*) n FROM r GROUP BY GROUPING SETS ((a), "
         "(b)))"),
        "SELECT count(*) FROM r x WHERE 100 - a IN (SELECT b FROM r y WHERE y.k = x.k)"}},
      {"computed_key", {"k", "k * 2 + 1", "k * 2 + 1"}},
      {"selection", {"sum(amount) <> 0", "sum(amount) > 0", "arg_max(p, tie) > 50", "sum(p) > 100"}},
      {"indexed",
       {("SELECT count(*) FILTER (x <> y) FROM (SELECT min(v) x, max(v) y FROM (SELECT <computed_key> c, "
         "max(k) v FROM t GROUP BY site, c HAVING <selection>) GROUP BY c)"),
        ("SELECT count(*) FILTER (v <> w) FROM (SELECT k * 2 + 1 c, max(k) v FROM t GROUP BY site, c HAVING "
         "<selection>) JOIN (SELECT k * 2 + 1 c, max(k) w FROM u GROUP BY c) USING (c)")}},
      {"scan",
       {("SELECT max(v) > 0 FROM (SELECT sum(amount) v FROM t WHERE amount > 0 GROUP BY site, "
         "<computed_key>)"),
        "SELECT sum(v) FROM (SELECT <total>(p) v FROM t WHERE <guard> GROUP BY site, <computed_key>)"}},
      {"guard", {"status = 'valid'", "status NOT IN ('unknown', 'void')", "status LIKE 'va%'", "big < 1000"}},
      {"failing", {"big * 100", "big::SMALLINT", "big + 2000000000", "(big * 100)::BIGINT"}},
      {"total", {"sum", "max", "count", "avg"}},
      {"guarded",
       {"SELECT count(DISTINCT CASE WHEN <guard> THEN <failing> END), count(*) FROM t",
        "SELECT g, <total>(CASE WHEN <guard> THEN <failing> END) FROM t GROUP BY g",
        "SELECT count(*) FROM (SELECT <failing> v FROM t WHERE <guard>) WHERE v > 600",
        "SELECT g, <total>(v) FROM (SELECT g, <failing> v FROM t WHERE <guard>) WHERE v > 600 GROUP BY g",
        "SELECT count(*) FROM (SELECT k, <failing> v FROM t WHERE <guard>) JOIN u USING (k) WHERE v > 600",
        "SELECT <total>(v) FROM (SELECT <failing> v FROM (SELECT t.big FROM t JOIN u USING (k)))",
        "SELECT <total>(<failing>) FROM t WHERE k IN (SELECT id FROM lookup)",
        "SELECT max(<failing>) FROM t WHERE big > 50000000",
        ("SELECT count(*) FROM u x WHERE EXISTS (SELECT 1 FROM t WHERE t.k = x.k GROUP BY t.k HAVING ln(1000 "
         "- max(big)) > 2)")}},
      {"string",
       {"replace(note, 'a', 'bb')", "regexp_replace(note, 'b', '')", "repeat(note, 2)", "strip_accents(note)",
        "translate(note, 'a', 'c')", "note || status"}},
      {"long",
       {"SELECT count(*) FROM (SELECT k FROM t GROUP BY k HAVING max(length(<string>)) <= 280)",
        "SELECT sum(n) FROM (SELECT sum(strlen(<string>)) n FROM t GROUP BY k) WHERE n > 0",
        "SELECT g, max(length(<string>)) FROM t GROUP BY g", "SELECT count(DISTINCT <string>) FROM t"}}};
  return kPatterns;
}

std::string GenerateRows(RandomSource& random, const std::string& table, size_t site, size_t key_count) {
  const std::string cancelling_amount =
      "if(range % keys % 3 = 0, [0.1, 0.2, -0.1, -0.2][1 + range // keys % 4], 1.5)";
  auto row_count = random.DrawOption<size_t>({5, 12, 30, table == "t" ? 200U : 20U});
  auto amount = random.DrawOption<std::string>({"(h % 7 + 1) / 10", "(h % 100003) / 100", cancelling_amount});
  // The order of the additions then decides whether every third key is in a list.
  if (key_count > kMaxFewKeys) {
    row_count = 4 * key_count;
    amount = cancelling_amount;
  }
  return fmt::format(
      "INSERT INTO {} SELECT {}, range, if(is_void, 999, range % keys), h % 3, h // 3 % 2, 1 + h // 7 % 99, "
      "99 - h // 7 % 99, {}, if(is_void, 'void', 'valid'), if(is_void, 999999999, h % 20), repeat('a', "
      "[1, 2, 300][1 + h // 11 % 3]) FROM (SELECT range, (hash(range, {}) % 1000000007)::BIGINT h, {} keys, "
      "{} "
      "AND range = 1 is_void FROM range({}));\n",
      table, site, amount, random.DrawBelow(UINT32_MAX), key_count, table == "t", row_count);
}

}  // namespace

RandomDataSet GenerateInvariantDataSet(RandomSource& random, bool builds_indexes) {
  RandomDataSet data_set;
  std::string& toml = data_set.federation_toml;
  toml =
      "schema = 'schema.sql'\ncomputing_parties = ['o0', 'o1', 'o2']\nrecipients = ['o0']\n"
      "[organizations.o0]\n[organizations.o1]\n[organizations.o2]\n[tables.lookup]\npublic = true\n";
  const size_t key_count =
      builds_indexes ? random.DrawBetween(kMaxFewKeys + 1, 40) : random.DrawBetween(1, kMaxFewKeys);
  data_set.data_sql = "-- owner: public\n" + GenerateRows(random, "lookup", 0, key_count);
  const bool are_keys_visible = random.DrawPercent(40) && !builds_indexes;
  for (const std::string table : {"t", "u"}) {
    Strings owners;
    Strings sites;
    for (size_t site = random.DrawOption<size_t>({0, 1, 1, 2}); site < 3; ++site) {
      owners.push_back(fmt::format("'o{}'", site));
      sites.push_back(fmt::format("o{0} = {0}", site));
      data_set.data_sql +=
          fmt::format("-- owner: o{}\n", site) + GenerateRows(random, table, site, key_count);
    }
    toml += fmt::format(
        "[tables.{}]\nowners = [{}]\nallow_row_level_release = true\nowner_column = {{ name = 'site', values "
        "= "
        "{{ {} }} }}\n",
        table, fmt::join(owners, ", "), fmt::join(sites, ", "));
    if (random.DrawPercent(60)) toml += "keys = [['k']]\n";
    if (random.DrawPercent(50)) toml += "unique = [['id']]\n";
    if (random.DrawPercent(50)) toml += "domains.g = ['0', '1', '2']\n";
    if (random.DrawPercent(50))
      toml += fmt::format("ranges.k = ['0', '{}']\n", table == "t" ? 999 : key_count);
    if (are_keys_visible) toml += "visible_to.k = ['o0']\n";
  }
  for (const char* table : {"lookup", "t", "u"})
    data_set.schema_sql += fmt::format("CREATE TABLE {} ({});\n", table, kColumns);
  return data_set;
}

std::string GenerateInvariantSelect(RandomSource& random) {
  return ExpandPattern(random, GetPatterns(), "<query>");
}

std::string GenerateIndexSelect(RandomSource& random) {
  return ExpandPattern(random, GetPatterns(), "<indexed>");
}

std::string GenerateScanSelect(RandomSource& random) {
  return ExpandPattern(random, GetPatterns(), "<scan>");
}

}  // namespace tercet
