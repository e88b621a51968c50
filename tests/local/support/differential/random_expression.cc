#include "tests/local/support/differential/random_expression.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <regex>

namespace tercet {
namespace {

using Strings = std::vector<std::string>;
using enum ValueKind;

const std::map<ValueKind, Strings> kLiterals = {{kInteger, {"0", "1", "2", "3", "(-1)", "7", "100"}},
                                                {kDecimal, {"0.5", "1.25", "(-2.5)", "0.001", "30.00"}},
                                                {kDyadic, {"0.25::DOUBLE", "2::DOUBLE", "(-1.5)::DOUBLE"}},
                                                {kRatio, {"0.1::DOUBLE", "1::DOUBLE"}},
                                                {kString, {"'a'", "'ab'", "''", "'k1'", "'é'"}},
                                                {kDate, {"DATE '2024-01-01'", "DATE '2024-02-29'"}},
                                                {kBoolean, {"true", "false"}}};

const std::map<ValueKind, Strings> kPatterns = {
    {kInteger,
     {"(<i>::BIGINT + <i>)",
      "(<i>::BIGINT - <i>)",
      "(<i>::HUGEINT * <i>)",
      "(-<i>::BIGINT)",
      "abs(<i>)",
      "sign(<n>)::INTEGER",
      "(<i> // <i>)",
      "(<i> % 3)",
      "<b>::INTEGER",
      "<d>::HUGEINT",
      "(<t> - <t>)",
      "year(<t>)",
      "month(<t>)",
      "length(<s>)",
      "TRY_CAST(<n> AS TINYINT)::INTEGER",
      "<n>::SMALLINT",
      "(<i> * <i>)",
      "(<i> % <i>)",
      "TRY_CAST(<r> AS BIGINT)",
      "dayofweek(<t>)",
      "week(<t>)",
      "date_sub('month', <t>, <t>)",
      "date_diff('week', <t>, <t>)",
      "date_part('year', age(<t>, <t>))"}},
    {kDecimal,
     {"(<d> + <n>)", "(<n> - <d>)", "(<d>::DECIMAL(28,4) * <n>)", "round(<d>, 1)", "round(<d>)", "floor(<d>)",
      "ceil(<d>)", "abs(<d>)", "<i>::DECIMAL(36,2)", "<d>::DECIMAL(34,1)", "TRY_CAST(<r> AS DECIMAL(18,3))",
      "<d>::DECIMAL(5,1)", "(<d> * <d>)", "round(<d>, -1)", "(<d> % 7)"}},
    {kDyadic, {"(<f> + <f>)", "(<f> * 2)", "(-<f>)", "abs(<f>)", "floor(<f>)", "(<i> % 100)::DOUBLE"}},
    {kRatio,
     {"(<n> / nullif(<n>, 0))", "(<n> / 3)", "(<n> / <n>)", "(<r> * <f>)", "(<r> - <r>)", "round(<r>, 2)",
      "sqrt(abs(<f>))", "<d>::DOUBLE"}},
    {kString,
     {"(<s> || <s>)", "upper(<s>)", "<i>::VARCHAR", "left(<s>, 1)", "substring(<s>, 2, 2)",
      "strftime(<t>, '%Y-%m')", "concat_ws('/', <s>, <s>)", "lpad(<s>, 3, '0')"}},
    {kDate,
     {"(<t> + 30)", "(<t> - 1)", "last_day(<t>)", "(<t> + INTERVAL (<i> % 30) MONTH)::DATE",
      "date_trunc('month', <t>)::DATE", "(<t> + INTERVAL 1 MONTH)::DATE"}},
    {kBoolean,
     {"(<a> = <a>)",
      "(<a> <> <a>)",
      "(<a> < <a>)",
      "(<a> >= <a>)",
      "(<n> > <n>)",
      "(<n> <= <n>)",
      "(<r> > <n>)",
      "(<r> >= 0.5)",
      "(<r> > 0)",
      "(<r> = 1)",
      "(abs(<r> * 100) <= 50)",
      "(<r> - 1 < -0.1)",
      "(<a> IS NULL)",
      "(<a> IS NOT NULL)",
      "(<a> IS DISTINCT FROM <a>)",
      "(<a> IN (<a>, <a>))",
      "(<i> IN (1, 2, NULL))",
      "(<a> BETWEEN <a> AND <a>)",
      "(<b> AND <b>)",
      "(<b> OR <b>)",
      "(NOT <b>)",
      "(<s> LIKE 'a%')"}}};

// Here <a> is the kind of the result.
const Strings kGenericPatterns = {"CASE WHEN <b> THEN <a> ELSE <a> END",
                                  "CASE WHEN <b> THEN <a> END",
                                  "coalesce(<a>, <a>)",
                                  "nullif(<a>, <a>)",
                                  "greatest(<a>, <a>)",
                                  "least(<a>, <a>)"};

struct CallPattern {
  std::string pattern;
  char result_kind;
};

// These also work over a window frame.
const std::vector<CallPattern> kSimpleAggregates = {
    {"count(*)", 'i'},       {"count(<a>)", 'i'}, {"sum(<i>)", 'i'},     {"sum(<d>)", 'd'},
    {"sum(<i> * <i>)", 'i'}, {"sum(<f>)", 'f'},   {"min(<a>)", 'a'},     {"max(<a>)", 'a'},
    {"avg(<n>)", 'r'},       {"avg(<f>)", 'r'},   {"bool_or(<b>)", 'b'}, {"bool_and(<b>)", 'b'}};
const std::vector<CallPattern> kOtherAggregates = {{"count(DISTINCT <a>)", 'i'},
                                                   {"count(DISTINCT <a>)", 'i'},
                                                   {"sum(DISTINCT <i>)", 'i'},
                                                   {"avg(DISTINCT <d>)", 'r'},
                                                   {"quantile_disc(<a>, 0.5)", 'a'},
                                                   {"quantile_disc(<d>, 0.9)", 'd'},
                                                   {"median(<d>)", 'd'},
                                                   {"median(<r>)", 'r'},
                                                   {"max(<n> / <n>)", 'r'},
                                                   {"sum(<d> * <n> - <n>)", 'd'}};
// Terms of DOUBLE sums, whose operands a join may take from both of its inputs.
const Strings kSummands = {"<n> / <n>", "<n> * <n> / 100", "<n> / <n> * <n>",       "<n> / <n> - 1",
                           "<r> - <r>", "<r> * <r>",       "coalesce(<n> / <r>, 0)"};
// These take no further FILTER. "$" is one column, by which an ordered call also breaks its ties.
const std::vector<CallPattern> kAggregateIdioms = {
    {"first($ ORDER BY (<a> IS NULL), <i>::HUGEINT DESC, $)", 'a'},
    {"count(DISTINCT ($, <a>))", 'i'},
    {"(count(*) FILTER (<b>) > 0)", 'b'},
    {"coalesce(sum(<d>) FILTER (<b>), 0)", 'd'},
    {"sum(CASE WHEN <b> THEN <d> ELSE 0 END)", 'd'},
    {"max(CASE WHEN <i> = 1 THEN $ END)", 'a'},
    {"avg(<t> - <t>)", 'r'},
    {"string_agg(DISTINCT $, ',' ORDER BY $)", 's'},
    {"list($ ORDER BY $ DESC)::VARCHAR", 's'},
    {"last($ ORDER BY $ NULLS FIRST)", 'a'},
    {"mode($ ORDER BY $)", 'a'},
    {"arg_max($, $)", 'a'}};
const std::vector<CallPattern> kInexactAggregates = {{"var_samp(<i> % 1000)", 'x'},
                                                     {"stddev_pop(<f>)", 'x'},
                                                     {"var_pop(DISTINCT <d> % 100)", 'x'},
                                                     {"covar_samp(<f>, <i> % 1000)", 'x'},
                                                     {"corr(<i> % 1000, <d> % 100)", 'x'},
                                                     {"regr_slope(<f>, <f>)", 'x'},
                                                     {"regr_r2(<d> % 100, <i> % 1000)", 'x'},
                                                     {"regr_intercept(<i> % 1000, <i> % 1000)", 'x'},
                                                     {"quantile_cont(<i>, 0.3)", 'x'},
                                                     {"sum(abs(<n>) / abs(<n>))", 'x'},
                                                     {"avg(abs(<r>))", 'x'},
                                                     {"sum(<i> % 100 / <n> * (<i> % 100))", 'x'},
                                                     {"avg(<i> % 100 * (<d> % 100) / 100 - <f>)", 'x'},
                                                     {"stddev(<n> % 100 / 7)", 'x'},
                                                     {"stddev(<n> % 100 / nullif(<i>, 0))", 'x'},
                                                     {"sum(pow(<n> % 100 - <n> % 7, 2))", 'x'}};
const std::vector<CallPattern> kPeerFunctions = {
    {"rank()", 'i'}, {"dense_rank()", 'i'}, {"percent_rank()", 'r'}, {"cume_dist()", 'r'}};
const std::vector<CallPattern> kPositionFunctions = {{"row_number()", 'i'},
                                                     {"ntile(3)", 'i'},
                                                     {"lag(<a>)", 'a'},
                                                     {"lead(<a>, 2)", 'a'},
                                                     {"first_value(<a>)", 'a'},
                                                     {"last_value(<a>)", 'a'},
                                                     {"nth_value(<a>, 2)", 'a'},
                                                     {"lag(<a> IGNORE NULLS)", 'a'},
                                                     {"lead(<a> IGNORE NULLS)", 'a'},
                                                     {"last_value(<a> IGNORE NULLS)", 'a'}};
const std::vector<CallPattern> kSmallFrameAggregates = {{"quantile_disc(<a>, 0.5)", 'a'},
                                                        {"median(<d>)", 'd'}};
const std::vector<CallPattern> kOffsetFrameAggregates = {
    {"count(<a>)", 'i'}, {"sum(<d>)", 'd'}, {"min(<a>)", 'a'}, {"max(<a>)", 'a'}};

}  // namespace

TypedSql ExpressionGenerator::DrawColumn(size_t key_percent) {
  std::vector<RandomColumn> options;
  if (random_.DrawPercent(key_percent))
    std::ranges::copy_if(columns_, std::back_inserter(options), &RandomColumn::is_key);
  const RandomColumn column = random_.DrawOption(options.empty() ? columns_ : options);
  return {column.name, column.kind, column.is_key};
}

std::string ExpressionGenerator::GenerateExpression(ValueKind kind, size_t depth) {
  const bool has_column = std::ranges::count(columns_, kind, &RandomColumn::kind) > 0;
  // A predicate or a ratio can be made from other columns at any depth.
  if (depth == 0 && (has_column || (kind != kBoolean && kind != kRatio))) return GenerateLeaf(kind);
  if (depth == 0) return ExpandPattern(kind == kBoolean ? "(<a> > <a>)" : "(<n> / 7)", 'b', 0).sql;
  if (has_column && random_.DrawPercent(kind == kBoolean ? 15 : 45)) return GenerateLeaf(kind);
  std::string pattern = random_.DrawOption(kPatterns.at(kind));
  if (random_.DrawPercent(25)) {
    pattern = random_.DrawOption(kGenericPatterns);
    for (size_t index = 0; (index = pattern.find("<a>")) != std::string::npos;)
      pattern[index + 1] = static_cast<char>(kind);
  }
  return ExpandPattern(pattern, static_cast<char>(kind), depth - 1).sql;
}

TypedSql ExpressionGenerator::GenerateValue() {
  if (random_.DrawPercent(50)) return DrawColumn();
  const ValueKind kind = random_.DrawPercent(60)
                             ? DrawColumn().kind
                             : random_.DrawOption<ValueKind>({kBoolean, kRatio, kInteger, kDecimal});
  return {GenerateExpression(kind, random_.DrawBetween(1, 2)), kind};
}

TypedSql ExpressionGenerator::GenerateAggregate(bool allows_inexact) {
  // The text of a ratio would show the sign of a NaN.
  if (const TypedSql column = DrawColumn(); column.kind != kRatio && random_.DrawPercent(12)) {
    const CallPattern idiom = random_.DrawOption(kAggregateIdioms);
    const TypedSql call =
        ExpandPattern(std::regex_replace(idiom.pattern, std::regex("[$]"), column.sql), idiom.result_kind, 0);
    return {call.sql, idiom.result_kind == 'a' ? column.kind : call.kind};
  }
  // A sum of two terms does not depend on their order, so each of its bits must match.
  if (random_.DrawPercent(6)) {
    const std::string term = ExpandPattern(random_.DrawOption(kSummands), 'r', 0).sql;
    return {fmt::format("CASE WHEN count({0}) <= 2 THEN sum({0}) - max({0}) - min({0}) END", term), kRatio};
  }
  const size_t choice = random_.DrawBelow(100);
  const CallPattern call = random_.DrawOption(choice < 70                     ? kSimpleAggregates
                                              : choice > 90 && allows_inexact ? kInexactAggregates
                                                                              : kOtherAggregates);
  TypedSql result = ExpandPattern(call.pattern, call.result_kind, random_.DrawBelow(2));
  if (random_.DrawPercent(20)) result.sql += " FILTER (WHERE " + GenerateExpression(kBoolean, 1) + ")";
  // A relative tolerance does not cover the rounding noise of a result near zero. The offset avoids ties.
  if (result.kind == kInexact) result.sql = "round(" + result.sql + " + 0.0123456789, 5)";
  return result;
}

TypedSql ExpressionGenerator::GenerateWindowCall(const std::string& partition, std::string order,
                                                 const std::string& total_order) {
  std::string specification = partition.empty() ? "" : "PARTITION BY " + partition;
  // The size of a RANGE frame does not depend on the order of its peers.
  if (random_.DrawPercent(5)) {
    return {fmt::format("(nth_value({1}, 2) OVER ({0} ORDER BY {1}) IS NULL)", specification, order),
            kBoolean};
  }
  order = " ORDER BY " + order;
  order += random_.DrawOption<std::string>({"", " DESC", " NULLS FIRST"});
  const size_t choice = random_.DrawBelow(8);
  const CallPattern call = random_.DrawOption(choice == 0   ? kPeerFunctions
                                              : choice == 6 ? kSmallFrameAggregates
                                              : choice == 7 ? kOffsetFrameAggregates
                                              : choice == 1 ? kPositionFunctions
                                              : choice == 5 ? kOtherAggregates
                                                            : kSimpleAggregates);
  if (choice != 2 && (choice != 5 || call.pattern.find("DISTINCT") != std::string::npos))
    specification += order;
  if (choice == 1 || choice == 3 || choice == 6) specification += ", " + total_order;
  if (choice == 3) {
    specification +=
        " ROWS BETWEEN " +
        random_.DrawOption<std::string>({"UNBOUNDED PRECEDING AND CURRENT ROW", "2 PRECEDING AND CURRENT ROW",
                                         "1 PRECEDING AND 1 FOLLOWING", "1 FOLLOWING AND UNBOUNDED FOLLOWING",
                                         "3 PRECEDING AND 1 PRECEDING"});
  }
  if (choice == 6) specification += " ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING";
  if ((choice == 3 || choice == 6) && random_.DrawPercent(25)) specification += " EXCLUDE CURRENT ROW";
  if (choice == 7) {
    specification +=
        " GROUPS BETWEEN " + random_.DrawOption<std::string>(
                                 {"2 PRECEDING AND CURRENT ROW", "1 PRECEDING AND 1 FOLLOWING",
                                  "UNBOUNDED PRECEDING AND 1 PRECEDING", "1 FOLLOWING AND 3 FOLLOWING"});
  }
  TypedSql result = ExpandPattern(call.pattern, call.result_kind, 0);
  result.sql += " OVER (" + specification + ")";
  return result;
}

TypedSql ExpressionGenerator::ExpandPattern(const std::string& pattern, char result_kind, size_t depth) {
  const ValueKind any_kind = DrawColumn().kind;
  const auto resolve_kind = [&](char letter) {
    if (letter == 'n') return random_.DrawOption<ValueKind>({kInteger, kDecimal});
    return letter == 'a' ? any_kind : static_cast<ValueKind>(letter);
  };
  std::string sql;
  for (size_t index = 0; index < pattern.size(); ++index) {
    if (pattern[index] == '<' && index + 2 < pattern.size() && pattern[index + 2] == '>' &&
        std::islower(pattern[index + 1]) != 0) {
      sql += GenerateExpression(resolve_kind(pattern[index + 1]), depth);
      index += 2;
    } else {
      sql += pattern[index];
    }
  }
  return {sql, resolve_kind(result_kind)};
}

std::string ExpressionGenerator::GenerateLeaf(ValueKind kind) {
  Strings options;
  for (const RandomColumn& column : columns_) {
    if (column.kind == kind) options.push_back(column.name);
  }
  if (!options.empty() && random_.DrawPercent(80)) return random_.DrawOption(options);
  // Keeps a numeric expression dependent on the data where no column has its kind.
  const auto integer = std::ranges::find(columns_, kInteger, &RandomColumn::kind);
  if (kind == kDecimal && integer != columns_.end() && random_.DrawPercent(60))
    return "(" + integer->name + " % 1000 * 0.5)";
  return random_.DrawOption(kLiterals.at(kind));
}

}  // namespace tercet
