#include "tests/compiler/support/random_query.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <random>
#include <vector>

namespace tercet {
namespace {

// Each outputs an integer key k, a small integer s (the owner column where there is one), a number v and a
// string t.
const std::vector<std::string> kRelations = {
    "SELECT patient_id k, site s, cost v, diagnosis t FROM visits",
    "SELECT patient_id k, site s, days v, diagnosis t FROM visits",
    ("SELECT patient_id k, site s, cost * severity v, category t FROM visits JOIN diagnoses ON code = "
     "diagnosis"),
    "SELECT patient_id k, site s, sum(cost) v, min(diagnosis) t FROM visits GROUP BY ALL",
    "SELECT patient_id k, count(*) s, max(days) v, 'flu' t FROM visits GROUP BY patient_id",
    "SELECT patient_id k, dose % 3 s, dose v, drug t FROM prescriptions",
    "SELECT patient_id k, birth_year % 3 s, birth_year v, region t FROM patients",
    "SELECT parent_id k, 1 s, birth_year v, name t FROM patients",
    "SELECT length(code) k, 2 s, severity v, code t FROM diagnoses",
    "SELECT patient_id k, 1 s, amount v, 'none' t FROM recalls",
    ("SELECT patient_id k, site s, cost v, diagnosis t FROM visits UNION ALL SELECT visit_id, site, days, "
     "NULL FROM visits"),
    ("SELECT patient_id k, site s, days v, diagnosis t FROM visits UNION ALL SELECT patient_id, 1, dose, "
     "drug "
     "FROM prescriptions"),
    ("SELECT patient_id k, site s, days v, diagnosis t FROM visits UNION ALL SELECT max(patient_id), 1, "
     "count(*), NULL FROM patients"),
    ("SELECT patient_id k, site s, rank() OVER (PARTITION BY diagnosis ORDER BY days) v, diagnosis t FROM "
     "visits"),
    "SELECT patient_id k, site s, sum(days) OVER (PARTITION BY diagnosis) v, diagnosis t FROM visits",
    ("SELECT patient_id k, count(*) OVER () % 3 s, median(days) OVER (PARTITION BY patient_id)::INTEGER v, "
     "diagnosis t FROM visits"),
    "SELECT patient_id k, site s, cost v, diagnosis t FROM visits ORDER BY days, site, visit_id LIMIT 9",
};

// In each pattern, {0} and {1} stand for table aliases.
const std::vector<std::string> kPredicates = {"{0}.v > 10",
                                              "{0}.v <= {1}.v",
                                              "{0}.s <> {1}.s",
                                              "{0}.s = {1}.s",
                                              "{0}.s < {1}.s",
                                              "{0}.t = {1}.t",
                                              "{0}.k IS NULL",
                                              "{0}.v IS NOT NULL",
                                              "{0}.t IN ('flu', 'coast', 'aspirin')",
                                              "{0}.k BETWEEN 1 AND 5",
                                              "{0}.t IS DISTINCT FROM 'cold'",
                                              "({0}.s = 1 OR {1}.v < 100)",
                                              "coalesce({0}.v, 0) < 50",
                                              "{0}.s = 2",
                                              "{0}.v <> {1}.v",
                                              "(({0}.k = 1 AND {1}.s = 1) OR ({0}.k = 1 AND {1}.v > 3))"};
const std::vector<std::string> kKeyConditions = {"{0}.k = {1}.k",
                                                 "{0}.k = {1}.k",
                                                 "{0}.k = {1}.k",
                                                 "{0}.k = {1}.k AND {0}.s = {1}.s",
                                                 "{0}.k = {1}.k AND {0}.s <> {1}.s",
                                                 "{0}.t = {1}.t",
                                                 "{0}.k IS NOT DISTINCT FROM {1}.k",
                                                 "{0}.k + 1 = {1}.k",
                                                 "{0}.v < {1}.v",
                                                 "{0}.k = {1}.k AND {0}.v >= {1}.v",
                                                 "{0}.v BETWEEN {1}.k AND {1}.v",
                                                 "{1}.k > {0}.k - 2 AND {1}.k < {0}.s"};
const std::vector<std::string> kValues = {"{0}.v",
                                          "{0}.v",
                                          "{0}.k",
                                          "{0}.s",
                                          "{0}.v * {1}.s",
                                          "{0}.s * {1}.v * 0.5",
                                          "{0}.v + {1}.v",
                                          "{0}.k - {1}.v",
                                          "coalesce({0}.v, 7)",
                                          "coalesce({0}.s, {1}.s)",
                                          "CASE WHEN {0}.s = 1 THEN {1}.v ELSE 2 END",
                                          "CASE WHEN {0}.t <> {1}.t THEN {0}.v END",
                                          "greatest({0}.v, {1}.k)",
                                          "3",
                                          "-abs({0}.v)",
                                          "round({0}.v, -1)",
                                          "sign({0}.k)"};
const std::vector<std::string> kGroups = {"{0}.k",
                                          "{0}.s",
                                          "{0}.t",
                                          "{0}.v > 20",
                                          "coalesce({0}.t, 'unknown')",
                                          "coalesce({0}.k, {1}.k)",
                                          "{0}.k IS NULL",
                                          "{0}.s + {1}.s",
                                          "upper({0}.t)"};
const std::vector<std::string> kCalls = {"sum({})",
                                         "sum({})",
                                         "count({})",
                                         "count(*)",
                                         "avg({})",
                                         "min({})",
                                         "max({})",
                                         "count(DISTINCT {})",
                                         "count(DISTINCT {})",
                                         "sum(DISTINCT {})",
                                         "bool_and({} > 2)",
                                         "quantile_disc({}, 0.3)",
                                         "var_pop({})",
                                         "median({})"};
const std::vector<std::string> kJoinTypes = {"INNER", "INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL"};

class QueryGenerator {
 public:
  explicit QueryGenerator(uint64_t seed) : random_(seed) {}

  std::string Generate() {
    std::string from = fmt::format("({}) t0", Pick(kRelations));
    for (const size_t table_count = 1 + Draw(3); table_count_ < table_count; ++table_count_) {
      const std::string alias = fmt::format("t{}", table_count_);
      from += " " + Pick(kJoinTypes) + " JOIN ";
      from += fmt::format("({}) {} ON ", Pick(kRelations), alias);
      from += MakeCondition(alias);
    }
    std::vector<std::string> filters = {"TRUE"};
    for (size_t count = Draw(3); count > 0; --count)
      filters.push_back(Draw(3) == 0 ? MakeSubquery() : Fill(Pick(kPredicates)));
    std::vector<std::string> outputs;
    for (size_t count = Draw(3); count > 0; --count)
      outputs.push_back(Draw(12) == 0 ? MakeSubquery() : Fill(Pick(kGroups)));
    for (size_t count = 1 + Draw(3); count > 0; --count) outputs.push_back(MakeCall());
    return fmt::format("SELECT {} FROM {} WHERE {} GROUP BY ALL", fmt::join(outputs, ", "), from,
                       fmt::join(filters, " AND "));
  }

 private:
  size_t Draw(size_t count) { return random_() % count; }
  const std::string& Pick(const std::vector<std::string>& choices) { return choices[Draw(choices.size())]; }
  std::string PickAlias() { return fmt::format("t{}", Draw(table_count_)); }

  std::string Fill(const std::string& pattern) {
    const std::string first = PickAlias();
    return fmt::format(fmt::runtime(pattern), first, PickAlias());
  }

  // Joins `alias` with one of the earlier tables.
  std::string MakeCondition(const std::string& alias) {
    const std::string other = PickAlias();
    std::string condition = fmt::format(fmt::runtime(Pick(kKeyConditions)), other, alias);
    if (Draw(3) > 0) return condition;
    const bool is_swapped = Draw(2) == 0;
    return condition + " AND " +
           fmt::format(fmt::runtime(Pick(kPredicates)), is_swapped ? alias : other,
                       is_swapped ? other : alias);
  }

  std::string MakeSubquery() {
    std::string text = Draw(2) == 0 ? "NOT " : "";
    text += fmt::format("EXISTS (SELECT 1 FROM ({}) e WHERE ", Pick(kRelations));
    return text + MakeCondition("e") + ")";
  }

  std::string MakeCall() {
    const std::string value = Fill(Pick(kValues));
    const std::string call = fmt::format(fmt::runtime(Pick(kCalls)), value);
    return Draw(5) == 0 ? call + " FILTER (WHERE " + Fill(Pick(kPredicates)) + ")" : call;
  }

  std::mt19937_64 random_;
  size_t table_count_ = 1;
};

}  // namespace

std::string GenerateRandomQuery(uint64_t seed) { return QueryGenerator(seed).Generate(); }

}  // namespace tercet
