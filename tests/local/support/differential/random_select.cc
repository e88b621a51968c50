#include "tests/local/support/differential/random_select.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "tests/local/support/differential/random_expression.h"

namespace tercet {
namespace {

using Strings = std::vector<std::string>;
using Values = std::vector<TypedSql>;

constexpr size_t kIdiomPercent = 30;  // of the operators

// Column names are unique within a query, so no reference needs a table alias.
struct Select {
  std::string sql;
  std::vector<RandomColumn> columns;
};

Values ListColumns(const Select& select) {
  Values values;
  for (const RandomColumn& column : select.columns)
    values.push_back({column.name, column.kind, column.is_key});
  return values;
}

bool HasKey(const Select& select) { return std::ranges::any_of(select.columns, &RandomColumn::is_key); }

// Of the join conditions.
constexpr int kDisjunctionPercent = 5;
constexpr int kDateBandPercent = 8;

std::string JoinValues(const Values& values) {
  Strings items;
  std::ranges::transform(values, std::back_inserter(items), &TypedSql::sql);
  return fmt::format("{}", fmt::join(items, ", "));
}

// Each draw is a statement of its own, because the order in which C++ evaluates arguments is unspecified.
class SelectGenerator {
 public:
  SelectGenerator(RandomSource& random, const std::vector<RandomTable>& tables, bool are_tables_large)
      : random_(random), tables_(tables), are_tables_large_(are_tables_large) {}

  std::string GenerateQuery() {
    const size_t depth = random_.DrawOption<size_t>({1, 2, 2, 2, 3, 3, 4});
    const Select select =
        random_.DrawPercent(50) ? GenerateAggregate(GenerateRelation(depth), true) : GenerateRelation(depth);
    const bool is_exact = std::ranges::count(select.columns, ValueKind::kInexact, &RandomColumn::kind) == 0;
    return is_exact && random_.DrawPercent(40)
               ? fmt::format("FROM ({}) ORDER BY {}", select.sql, GenerateTotalOrder(select))
               : select.sql;
  }

  std::string GenerateChecksumQuery() {
    const Select select = random_.DrawPercent(33) ? GenerateAggregate(GenerateScan(), false)
                                                  : GenerateRelation(random_.DrawBetween(1, 3));
    return fmt::format("SELECT count(*), sum(hash({}) % 1000003) FROM ({})", JoinValues(ListColumns(select)),
                       select.sql);
  }

 private:
  Select GenerateRelation(size_t depth) {
    if (depth == 0) return GenerateScan();
    const Select input = GenerateRelation(depth - 1);
    if (!are_tables_large_ && random_.DrawPercent(kIdiomPercent)) return GenerateIdiom(input);
    const size_t choice = random_.DrawBelow(100);
    if (choice < 32) return GenerateJoin(input, GenerateRelation(random_.DrawBelow(depth)));
    if (choice < 54) return GenerateAggregate(input, false);
    if (choice < 64) return GenerateProjection(input);
    if (choice < 78) return GenerateSubquery(input, GenerateRelation(random_.DrawBelow(depth)));
    if (choice < 86) return GenerateSetOperation(input, GenerateRelation(random_.DrawBelow(depth)));
    if (choice < 95) return GenerateWindow(input);
    if (choice < 99) return GenerateLimit(input);
    return {fmt::format("FROM ({}) ORDER BY {} OFFSET 2", input.sql, GenerateTotalOrder(input)),
            input.columns};
  }

  // A combination of operators that analysts write and that a rewrite recognizes, but independent draws
  // rarely give.
  Select GenerateIdiom(const Select& input) {
    using Generator = Select (SelectGenerator::*)(const Select&);
    const auto generate = random_.DrawOption<Generator>(
        {&SelectGenerator::GenerateTimeSeries, &SelectGenerator::GenerateTopRows,
         &SelectGenerator::GenerateGroupComparison, &SelectGenerator::GenerateSelfJoin,
         &SelectGenerator::GenerateReconciliation, &SelectGenerator::GenerateStarAggregate});
    return (this->*generate)(input);
  }

  Select RenameColumns(const Select& input) {
    return MakeSelect(ListColumns(input), fmt::format("FROM ({})", input.sql));
  }

  // Outputs `groups`, and then one aggregate.
  Select AggregateBy(const Select& input, Values groups) {
    const std::string grouping = JoinValues(groups);
    groups.push_back(MakeGenerator(input).GenerateAggregate(false));
    return MakeSelect(groups, fmt::format("FROM ({}) GROUP BY ({})", input.sql, grouping));
  }

  Select GenerateTimeSeries(const Select& input) {
    const TypedSql key = MakeGenerator(input).DrawColumn(100);
    TypedSql period = MakeGenerator(input).DrawColumn();
    if (period.kind == ValueKind::kDate && random_.DrawPercent(50))
      period.sql = fmt::format("date_trunc('month', {})::DATE", period.sql);
    const Select series = AggregateBy(input, {key, period});
    Values outputs = ListColumns(series);
    const std::string total_order = GenerateTotalOrder(series);
    outputs.push_back(MakeGenerator(series).GenerateWindowCall(outputs[0].sql, outputs[1].sql, total_order));
    const std::string filter = GenerateFilter(series, 25);
    return MakeSelect(outputs, fmt::format("FROM ({}){}", series.sql, filter));
  }

  Select GenerateTopRows(const Select& input) {
    const std::string partition = MakeGenerator(input).DrawColumn(50).sql;
    const auto function = random_.DrawOption<std::string>({"row_number", "row_number", "rank", "dense_rank"});
    const std::string order = function == "row_number" ? GenerateTotalOrder(input)
                                                       : MakeGenerator(input).DrawColumn().sql + " DESC";
    const size_t max_rank = random_.DrawBetween(1, 3);
    return MakeSelect(ListColumns(input),
                      fmt::format("FROM ({}) QUALIFY {}() OVER (PARTITION BY {} ORDER BY {}) <= {}",
                                  input.sql, function, partition, order, max_rank));
  }

  // Compares each row with an aggregate of its group, or of all rows.
  Select GenerateGroupComparison(const Select& input) {
    const Select copy = RenameColumns(input);
    const size_t key = random_.DrawPercent(60) ? 0 : random_.DrawBelow(input.columns.size());
    const size_t value = random_.DrawBelow(input.columns.size());
    Strings calls = {"max({})", "min({})", "quantile_disc({}, 0.75)"};
    if (const ValueKind kind = input.columns[value].kind;
        kind == ValueKind::kInteger || kind == ValueKind::kDecimal)
      calls.insert(calls.end(), {"avg({})", "sum({}) / 4", "median({})"});
    const std::string call = fmt::format(fmt::runtime(random_.DrawOption(calls)), copy.columns[value].name);
    const std::string correlation =
        random_.DrawPercent(70)
            ? fmt::format(" WHERE {} = {}", input.columns[key].name, copy.columns[key].name)
            : "";
    const auto comparison = random_.DrawOption<std::string>({"=", ">", ">=", "<"});
    return MakeSelect(ListColumns(input),
                      fmt::format("FROM ({}) WHERE {} {} (SELECT {} FROM ({}){})", input.sql,
                                  input.columns[value].name, comparison, call, copy.sql, correlation));
  }

  // The last column of a scan is often its owner column.
  Select GenerateSelfJoin(const Select& input) {
    const Select copy = RenameColumns(input);
    const size_t index =
        random_.DrawPercent(50) ? input.columns.size() - 1 : random_.DrawBelow(input.columns.size());
    const auto comparison = random_.DrawOption<std::string>({"<>", "<", "<=", "="});
    return SelectFromJoin(input, copy,
                          fmt::format("{} = {} AND {} {} {}", input.columns[0].name, copy.columns[0].name,
                                      input.columns[index].name, comparison, copy.columns[index].name));
  }

  // A full join of two aggregates by key.
  Select GenerateReconciliation(const Select& input) {
    const Select left = AggregateBy(input, {MakeGenerator(input).DrawColumn(100)});
    const Select scan = GenerateScan();
    const Select right = AggregateBy(scan, {MakeGenerator(scan).DrawColumn(100)});
    Values outputs = ListColumns(left);
    if (outputs[0].kind != right.columns[0].kind) return GenerateJoin(left, right);
    outputs[0].sql = fmt::format("coalesce({}, {})", left.columns[0].name, right.columns[0].name);
    outputs.push_back(ListColumns(right).back());
    return MakeSelect(outputs, fmt::format("FROM ({}) FULL JOIN ({}) ON {} = {}", left.sql, right.sql,
                                           left.columns[0].name, right.columns[0].name));
  }

  Select GenerateStarAggregate(const Select& input) {
    const Select scan = GenerateScan();
    const std::string condition = GenerateComparison(input, {scan.sql, {scan.columns.front()}}, 100, {"="});
    return GenerateAggregate(SelectFromJoin(input, scan, condition), false);
  }

  Select GenerateLimit(const Select& input) {
    const std::string order = GenerateTotalOrder(input);
    const size_t limit = random_.DrawBetween(1, 8);
    return {fmt::format("FROM ({}) ORDER BY {} LIMIT {} OFFSET {}", input.sql, order, limit,
                        random_.DrawBelow(2)),
            input.columns};
  }

  Select MakeSelect(const Values& outputs, const std::string& clauses) {
    Select select;
    Strings items;
    for (const TypedSql& output : outputs) {
      select.columns.push_back({fmt::format("c{}", column_count_++), output.kind, output.is_key});
      items.push_back(output.sql + " " + select.columns.back().name);
    }
    select.sql = fmt::format("SELECT {} {}", fmt::join(items, ", "), clauses);
    return select;
  }

  ExpressionGenerator MakeGenerator(const Select& first, const Select& second = {}) {
    std::vector<RandomColumn> columns = first.columns;
    std::ranges::copy(second.columns, std::back_inserter(columns));
    return {random_, columns};
  }

  std::string GenerateFilter(const Select& input, size_t percent) {
    return random_.DrawPercent(percent)
               ? " WHERE " + MakeGenerator(input).GenerateExpression(ValueKind::kBoolean, 1)
               : "";
  }

  std::string GenerateTotalOrder(const Select& input) {
    Values keys = ListColumns(input);
    std::swap(keys.front(), keys[random_.DrawBelow(keys.size())]);
    for (TypedSql& key : keys) key.sql += random_.DrawOption<std::string>({"", "", " DESC", " NULLS FIRST"});
    return JoinValues(keys);
  }

  Select GenerateScan() {
    const RandomTable& table =
        tables_[random_.DrawPercent(12) ? 0 : random_.DrawBetween(1, tables_.size() - 1)];
    const Select all{table.name, table.columns};
    return MakeSelect(ListColumns(all), "FROM " + table.name + GenerateFilter(all, 20));
  }

  Select GenerateProjection(const Select& input) {
    ExpressionGenerator generator = MakeGenerator(input);
    Values outputs = {generator.DrawColumn(100)};
    for (size_t count = random_.DrawBetween(1, 3); count > 0; --count)
      outputs.push_back(generator.GenerateValue());
    const std::string filter = GenerateFilter(input, 50);
    return MakeSelect(outputs, fmt::format("FROM ({}){}", input.sql, filter));
  }

  // A comparison of a column of `left` with one of the same kind of `right`, if there is one.
  std::string GenerateComparison(const Select& left, const Select& right, size_t key_percent,
                                 const Strings& operators) {
    const TypedSql column = MakeGenerator(left).DrawColumn(key_percent);
    Select candidates = right;
    std::erase_if(candidates.columns, [&](const RandomColumn& other) { return other.kind != column.kind; });
    if (candidates.columns.empty())
      return MakeGenerator(left, right).GenerateExpression(ValueKind::kBoolean, 1);
    const std::string other = MakeGenerator(candidates).DrawColumn(column.is_key ? 100 : 0).sql;
    return fmt::format("{} {} {}", column.sql, random_.DrawOption(operators), other);
  }

  std::string GenerateCondition(const Select& left, const Select& right) {
    std::string condition =
        are_tables_large_ && HasKey(left) && HasKey(right)
            ? GenerateComparison(left, right, 100, {"="})
            : GenerateComparison(left, right, 85,
                                 {"=", "=", "=", "=", "=", "=", "=", "IS NOT DISTINCT FROM", "<"});
    if (!are_tables_large_ && random_.DrawPercent(kDisjunctionPercent))
      condition = fmt::format("({} OR {})", condition, GenerateComparison(left, right, 30, {"="}));
    if (random_.DrawPercent(kDateBandPercent)) {
      const std::string first = MakeGenerator(left).GenerateExpression(ValueKind::kDate, 0);
      const std::string second = MakeGenerator(right).GenerateExpression(ValueKind::kDate, 0);
      const auto pattern =
          random_.DrawOption<std::string>({" AND {1} BETWEEN {0} AND {0} + INTERVAL 400 DAY",
                                           " AND {0} > {1} - 90 AND {0} - 1 < {1}", " AND {0} >= {1}"});
      return condition + fmt::format(fmt::runtime(pattern), first, second);
    }
    if (random_.DrawPercent(25))
      condition += " AND " + GenerateComparison(left, right, 0, {"=", "<>", "<", ">="});
    if (random_.DrawPercent(10)) {
      const std::string first = MakeGenerator(left).GenerateExpression(ValueKind::kInteger, 0);
      const std::string second = MakeGenerator(right).GenerateExpression(ValueKind::kInteger, 0);
      const auto pattern = random_.DrawOption<std::string>(
          {" AND abs({0}::HUGEINT - {1}) <= 2", " AND {1} BETWEEN {0} AND {0}::HUGEINT + 3"});
      condition += fmt::format(fmt::runtime(pattern), first, second);
    }
    if (random_.DrawPercent(12))
      condition += " AND " + MakeGenerator(left, right).GenerateExpression(ValueKind::kBoolean, 1);
    return condition;
  }

  Select GenerateJoin(const Select& left, Select right) {
    if (are_tables_large_ && !(HasKey(left) && HasKey(right))) right = GenerateLimit(right);
    return SelectFromJoin(left, right, GenerateCondition(left, right));
  }

  Select SelectFromJoin(const Select& left, const Select& right, const std::string& condition) {
    const auto type = random_.DrawOption<std::string>(
        {"INNER", "INNER", "INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"});
    Values outputs;
    for (const Select* side : {&left, &right}) {
      if (side == &right && (type == "SEMI" || type == "ANTI")) continue;
      outputs.push_back(MakeGenerator(*side).DrawColumn(100));
      for (const TypedSql& column : ListColumns(*side)) {
        if (!column.is_key && random_.DrawPercent(60)) outputs.push_back(column);
      }
    }
    const std::string filter =
        random_.DrawPercent(20)
            ? " WHERE " + MakeGenerator(left, type == "SEMI" || type == "ANTI" ? Select() : right)
                              .GenerateExpression(ValueKind::kBoolean, 2)
            : "";
    return MakeSelect(
        outputs, fmt::format("FROM ({}) {} JOIN ({}) ON {}{}", left.sql, type, right.sql, condition, filter));
  }

  Select GenerateAggregate(const Select& input, bool allows_inexact) {
    ExpressionGenerator generator = MakeGenerator(input);
    Values outputs;
    Strings ordinals;
    for (size_t count = random_.DrawOption<size_t>({0, 1, 1, 1, 1, 2, 2}); count > 0; --count) {
      outputs.push_back(random_.DrawPercent(80) ? generator.DrawColumn(allows_inexact ? 15 : 60)
                                                : generator.GenerateValue());
      ordinals.push_back(std::to_string(outputs.size()));
    }
    std::string grouping = fmt::format("({})", fmt::join(ordinals, ", "));
    if (!ordinals.empty() && random_.DrawPercent(15)) {
      const auto pattern =
          random_.DrawOption<std::string>({"ROLLUP {}", "ROLLUP {}", "CUBE {}", "GROUPING SETS ({}, ())"});
      grouping = fmt::format(fmt::runtime(pattern), grouping);
      if (random_.DrawPercent(30)) outputs.push_back({fmt::format("grouping({})", outputs.front().sql)});
    }
    for (size_t count = random_.DrawBetween(ordinals.empty() ? 1 : 0, 3); count > 0; --count) {
      outputs.push_back(generator.GenerateAggregate(allows_inexact));
    }
    if (random_.DrawPercent(15)) grouping += fmt::format(" HAVING count(*) > {}", random_.DrawBetween(1, 2));
    const std::string filter = GenerateFilter(input, 20);
    return MakeSelect(outputs, fmt::format("FROM ({}){} GROUP BY {}", input.sql, filter, grouping));
  }

  Select GenerateSubquery(const Select& outer, Select inner) {
    if (are_tables_large_) inner = GenerateLimit(inner);
    const size_t choice = random_.DrawBelow(3);
    std::string source = fmt::format("FROM ({})", inner.sql);
    if (choice == 0 || random_.DrawPercent(45)) source += " WHERE " + GenerateCondition(outer, inner);
    TypedSql value{"", ValueKind::kBoolean};
    if (choice == 0) {
      value.sql = fmt::format("{}EXISTS ({})", random_.DrawOption<std::string>({"", "NOT "}), source);
    } else if (choice == 1) {
      const TypedSql column = MakeGenerator(inner).DrawColumn(70);
      const std::string operand = MakeGenerator(outer).GenerateExpression(column.kind, 0);
      const auto keyword =
          random_.DrawOption<std::string>({"IN", "IN", "NOT IN", "NOT IN", "> ANY", "<= ALL"});
      value.sql = fmt::format("({} {} (SELECT {} {}))", operand, keyword, column.sql, source);
    } else {
      value = MakeGenerator(inner).GenerateAggregate(false);
      value.sql = fmt::format("(SELECT {} {})", value.sql, source);
    }
    Values outputs = ListColumns(outer);
    if (random_.DrawPercent(35)) {
      outputs.push_back(value);
      return MakeSelect(outputs, fmt::format("FROM ({})", outer.sql));
    }
    if (choice == 2) value.sql += " >= " + MakeGenerator(outer).GenerateExpression(value.kind, 0);
    return MakeSelect(outputs, fmt::format("FROM ({}) WHERE {}", outer.sql, value.sql));
  }

  Select GenerateSetOperation(const Select& left, const Select& right) {
    Values left_outputs;
    Values right_outputs;
    for (size_t count = random_.DrawBetween(1, 3); left_outputs.size() < count;) {
      left_outputs.push_back(MakeGenerator(left).DrawColumn(left_outputs.empty() ? 100 : 0));
      const TypedSql key = MakeGenerator(right).DrawColumn(100);
      const ValueKind kind = left_outputs.back().kind;
      right_outputs.push_back(left_outputs.back().is_key && key.kind == kind
                                  ? key
                                  : TypedSql{MakeGenerator(right).GenerateExpression(kind, 0)});
      if (are_tables_large_) left_outputs.back().is_key &= right_outputs.back().is_key;
    }
    const auto keyword =
        random_.DrawOption<std::string>({"UNION ALL", "UNION ALL", "UNION ALL", "UNION", "INTERSECT",
                                         "EXCEPT", "INTERSECT ALL", "EXCEPT ALL"});
    return MakeSelect(left_outputs, fmt::format("FROM ({}) {} SELECT {} FROM ({})", left.sql, keyword,
                                                JoinValues(right_outputs), right.sql));
  }

  Select GenerateWindow(const Select& input) {
    Values outputs = ListColumns(input);
    ExpressionGenerator generator = MakeGenerator(input);
    const std::string partition = random_.DrawPercent(75) ? generator.DrawColumn(50).sql : "";
    const std::string order = generator.DrawColumn().sql;
    outputs.push_back(generator.GenerateWindowCall(partition, order, GenerateTotalOrder(input)));
    return MakeSelect(outputs, fmt::format("FROM ({})", input.sql));
  }

  RandomSource& random_;
  const std::vector<RandomTable>& tables_;  // the first is public
  bool are_tables_large_;
  size_t column_count_ = 0;
};

}  // namespace

std::string GenerateSelect(RandomSource& random, const std::vector<RandomTable>& tables) {
  return SelectGenerator(random, tables, false).GenerateQuery();
}

std::string GenerateChecksumSelect(RandomSource& random, const std::vector<RandomTable>& tables) {
  return SelectGenerator(random, tables, true).GenerateChecksumQuery();
}

}  // namespace tercet
