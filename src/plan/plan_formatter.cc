#include "plan/plan_formatter.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <array>
#include <cctype>
#include <chrono>

#include "plan/ordered_call.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

using Strings = std::vector<std::string>;

std::string FormatConstant(const SqlValue& value, const SqlType& type) {
  if (IsNull(value)) return "NULL";
  if (const auto* real = std::get_if<double>(&value)) return FormatShortest(*real);
  if (const auto* text = std::get_if<std::string>(&value)) return QuoteString(*text);
  const auto& exact = std::get<BigInt>(value);
  if (type.kind == TypeKind::kBoolean) return exact == 0 ? "FALSE" : "TRUE";
  if (IsIntegerOrDecimal(type)) return FormatScaledInteger(exact, type.scale);
  constexpr int kMaxFormattedDays = 700'000;
  if (type.kind == TypeKind::kDate && abs(exact) < kMaxFormattedDays) {
    return fmt::format("DATE '{:%F}'", std::chrono::sys_days(std::chrono::days(exact.get_si())));
  }
  return FormatLiteral(value, type);
}

// The spelling between the arguments, or an empty string if `expression` is not written that way.
std::string GetInfixOperator(const Expression& expression) {
  static const std::map<Function, std::string> kSpellings = {
      {Function::kAnd, "AND"},
      {Function::kOr, "OR"},
      {Function::kIsDistinctFrom, "IS DISTINCT FROM"},
      {Function::kIsNotDistinctFrom, "IS NOT DISTINCT FROM"},
      {Function::kLike, "LIKE"},
      {Function::kNotLike, "NOT LIKE"}};
  if (expression.kind != ExpressionKind::kFunction || expression.arguments.size() < 2) return "";
  if (const auto found = kSpellings.find(expression.function); found != kSpellings.end())
    return found->second;
  const std::string name = GetFunctionName(expression.function);
  return std::isalpha(static_cast<unsigned char>(name[0])) != 0 ? "" : name;
}

std::string FormatOperand(const ExpressionPtr& expression, const ColumnNames& names) {
  const std::string text = FormatExpression(expression, names);
  return GetInfixOperator(*expression).empty() ? text : "(" + text + ")";
}

Strings FormatAll(const std::vector<ExpressionPtr>& expressions, const ColumnNames& names,
                  decltype(&FormatOperand) formatter = &FormatExpression) {
  Strings items;
  items.reserve(expressions.size());
  for (const ExpressionPtr& expression : expressions) items.push_back(formatter(expression, names));
  return items;
}

std::string FormatFunction(const Expression& call, const ColumnNames& names) {
  if (const std::string infix = GetInfixOperator(call); !infix.empty()) {
    return fmt::format("{}", fmt::join(FormatAll(call.arguments, names, FormatOperand), " " + infix + " "));
  }
  if (call.function == Function::kNot) return "NOT " + FormatOperand(call.arguments[0], names);
  if (call.function == Function::kIsNull) return FormatOperand(call.arguments[0], names) + " IS NULL";
  if (call.function == Function::kIsNotNull) return FormatOperand(call.arguments[0], names) + " IS NOT NULL";
  if (call.function == Function::kIn) {
    return fmt::format("{} IN ({})", FormatOperand(call.arguments[0], names),
                       fmt::join(FormatAll({call.arguments.begin() + 1, call.arguments.end()}, names), ", "));
  }
  return fmt::format("{}({})", GetFunctionName(call.function),
                     fmt::join(FormatAll(call.arguments, names), ", "));
}

std::string FormatOrder(const std::vector<SortKey>& keys, const ColumnNames& names);

std::string FormatCall(AggregateCall call, const ColumnNames& names) {
  const std::string order = FormatOrder(DetachOrder(call), names);
  std::string text =
      call.function == Function::kCountStar
          ? "count(*)"
          : fmt::format("{}({}{}{})", GetFunctionName(call.function), call.is_distinct ? "DISTINCT " : "",
                        fmt::join(FormatAll(call.arguments, names), ", "), order);
  if (call.filter) text += fmt::format(" FILTER ({})", FormatExpression(call.filter, names));
  return text;
}

std::string FormatWindowCall(const WindowCall& call, const ColumnNames& names) {
  const auto format_bound = [](std::optional<int64_t> offset) {
    return offset ? std::to_string(*offset) : "";
  };
  const WindowFrame& frame = call.frame;
  if (frame.is_range && !frame.start && frame.end == 0) return FormatCall(call.call, names);
  return fmt::format("{} {} [{}..{}]{}", FormatCall(call.call, names), frame.is_range ? "RANGE" : "ROWS",
                     format_bound(frame.start), format_bound(frame.end),
                     frame.excludes_current_row ? " EXCLUDE CURRENT ROW" : "");
}

// " KEYWORD item, item", or an empty string for no items.
std::string FormatClause(std::string_view keyword, const Strings& items) {
  return items.empty() ? "" : fmt::format("{} {}", keyword, fmt::join(items, ", "));
}

std::string FormatOrder(const std::vector<SortKey>& keys, const ColumnNames& names) {
  Strings items;
  for (const SortKey& key : keys) {
    items.push_back(FormatExpression(key.expression, names) + (key.is_descending ? " DESC" : "") +
                    (key.are_nulls_first ? " NULLS FIRST" : ""));
  }
  return FormatClause(" ORDER BY", items);
}

// What each of the last columns of a Project, Aggregate or Window computes. Empty for other operators.
Strings FormatDefinitions(const PlanNode& node, const ColumnNames& names) {
  Strings items;
  if (const auto* project = node.GetIf<Project>()) items = FormatAll(project->expressions, names);
  if (const auto* aggregate = node.GetIf<Aggregate>()) {
    items = FormatAll(aggregate->groups, names);
    for (const AggregateCall& call : aggregate->calls) items.push_back(FormatCall(call, names));
  }
  if (const auto* window = node.GetIf<Window>()) {
    for (const WindowCall& call : window->calls) items.push_back(FormatWindowCall(call, names));
  }
  return items;
}

Strings FormatColumns(const PlanNode& node, const ColumnNames& names) {
  Strings items;
  for (const PlanColumn& column : node.columns) items.push_back(FormatExpression(MakeColumn(column), names));
  return items;
}

Strings FormatAssignments(const PlanNode& node, const ColumnNames& names) {
  Strings items = FormatDefinitions(node, names);
  const Strings columns = FormatColumns(node, names);
  for (size_t index = 0; index < items.size(); ++index) {
    const std::string& name = columns[columns.size() - items.size() + index];
    if (name != items[index] && name != "(" + items[index] + ")") items[index] = name + " := " + items[index];
  }
  return items;
}

void AppendPlan(const PlanPtr& plan, const ColumnNames& names, size_t depth,
                std::set<const PlanNode*>& expanded, std::string& text) {
  const bool is_repeated = !plan->inputs.empty() && !expanded.insert(plan.get()).second;
  text += std::string(2 * depth, ' ') + FormatNode(plan, names) + (is_repeated ? " (as above)\n" : "\n");
  if (is_repeated) return;
  for (const PlanPtr& input : plan->inputs) AppendPlan(input, names, depth + 1, expanded, text);
}

}  // namespace

ColumnNames InferColumnNames(const PlanPtr& plan, const Federation& federation) {
  constexpr size_t kMaxNameLength = 80;
  ColumnNames names;
  for (const PlanPtr& node : ListNodes(plan)) {
    Strings definitions = FormatDefinitions(*node, names);
    if (const auto* project = node->GetIf<Project>())
      definitions = FormatAll(project->expressions, names, FormatOperand);
    if (node->GetIf<Union>() != nullptr) definitions = FormatColumns(*node->inputs[0], names);
    if (const auto* scan = node->GetIf<Scan>()) {
      for (const size_t index : scan->column_indexes) {
        definitions.push_back(scan->table + "." + federation.tables.at(scan->table).columns.at(index).name);
      }
    }
    const size_t first_index = node->columns.size() - definitions.size();
    for (size_t index = 0; index < definitions.size(); ++index) {
      if (definitions[index].size() > kMaxNameLength) continue;
      names.emplace(node->columns[first_index + index].id, definitions[index]);
    }
  }
  return names;
}

std::string FormatExpression(const ExpressionPtr& expression, const ColumnNames& names) {
  switch (expression->kind) {
    case ExpressionKind::kColumn: {
      const auto name = names.find(expression->column);
      return name != names.end() ? name->second : fmt::format("#{}", expression->column);
    }
    case ExpressionKind::kConstant:
      return FormatConstant(expression->value, expression->type);
    case ExpressionKind::kCast:
      return fmt::format("{}({} AS {})", expression->function == Function::kTry ? "TRY_CAST" : "CAST",
                         FormatExpression(expression->arguments[0], names), expression->type.name);
    case ExpressionKind::kCase: {
      const Strings items = FormatAll(expression->arguments, names);
      std::string text = "CASE";
      for (size_t index = 0; index + 1 < items.size(); index += 2) {
        text += fmt::format(" WHEN {} THEN {}", items[index], items[index + 1]);
      }
      return fmt::format("{} ELSE {} END", text, items.back());
    }
    case ExpressionKind::kFunction:
      break;
  }
  return FormatFunction(*expression, names);
}

std::string FormatNode(const PlanPtr& plan, const ColumnNames& names) {
  const std::string columns = FormatClause(" ->", FormatColumns(*plan, names));
  const Strings assignments = FormatAssignments(*plan, names);
  if (const auto* scan = plan->GetIf<Scan>()) return "Scan " + scan->table + columns;
  if (const auto* values = plan->GetIf<Values>())
    return fmt::format("Values ({} rows){}", values->rows.size(), columns);
  if (const auto* filter = plan->GetIf<Filter>())
    return "Filter " + FormatExpression(filter->predicate, names);
  if (plan->GetIf<Project>() != nullptr) return "Project" + FormatClause("", assignments);
  if (const auto* join = plan->GetIf<Join>()) {
    constexpr std::array kTypeNames = {"inner", "left", "full", "semi", "anti", "mark"};
    const std::string mark = join->type == JoinType::kMark ? " -> " + FormatColumns(*plan, names).back() : "";
    return fmt::format("Join {} ON {}{}", kTypeNames.at(static_cast<size_t>(join->type)),
                       FormatExpression(join->condition, names), mark);
  }
  if (const auto* aggregate = plan->GetIf<Aggregate>()) {
    const auto first_call = assignments.begin() + std::ssize(aggregate->groups);
    return "Aggregate" + FormatClause("", {first_call, assignments.end()}) +
           FormatClause(" GROUP BY", {assignments.begin(), first_call});
  }
  if (const auto* window = plan->GetIf<Window>()) {
    return "Window" + FormatClause("", assignments) +
           FormatClause(" PARTITION BY", FormatAll(window->partitions, names)) +
           FormatOrder(window->order, names);
  }
  if (IsBarrier(plan)) return "Evaluate once";
  if (const auto* sort = plan->GetIf<Sort>()) {
    return "Sort" + FormatOrder(sort->keys, names) +
           (sort->limit ? fmt::format(" LIMIT {}", *sort->limit) : "") +
           (sort->offset > 0 ? fmt::format(" OFFSET {}", sort->offset) : "");
  }
  return "Union" + columns;
}

std::string FormatPlan(const PlanPtr& plan, const ColumnNames& names) {
  std::set<const PlanNode*> expanded;
  std::string text;
  AppendPlan(plan, names, 0, expanded, text);
  return text;
}

}  // namespace tercet
