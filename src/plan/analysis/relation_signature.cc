#include "plan/analysis/relation_signature.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "catalog/publisher_copy.h"
#include "common/crypto.h"
#include "plan/canonical_plan.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

constexpr size_t kNameLength = 32;  // hexadecimal digits

// Strings inside ranges are quoted, so different `parts` give different texts.
template <typename... Parts>
std::string HashParts(const Parts&... parts) {
  return ComputeSha256Hex(fmt::format("{}", std::tie(parts...))).substr(0, kNameLength);
}

std::string NameCall(const RelationSignature& input, const AggregateCall& call) {
  std::vector<std::string> arguments;
  arguments.reserve(call.arguments.size());
  for (const ExpressionPtr& argument : call.arguments) arguments.push_back(input.GetName(argument));
  return HashParts(GetFunctionName(call.function), call.is_distinct, arguments,
                   call.filter ? input.GetName(call.filter) : "");
}

std::string NameOrder(const RelationSignature& input, const std::vector<SortKey>& keys) {
  std::string name;
  for (const SortKey& key : keys)
    name = HashParts(name, input.GetName(key.expression), key.is_descending, key.are_nulls_first);
  return name;
}

class SignatureDeriver {
 public:
  SignatureDeriver(const PlanPtr& plan, PlanAnalyzer& analyzer,
                   std::map<std::string, std::string>& table_names)
      : plan_(plan), analyzer_(analyzer), table_names_(table_names) {}

  RelationSignature Derive() {
    std::visit([this](const auto& op) { Apply(op); }, plan_->op);
    const ColumnSet outputs = GetColumns(plan_);
    std::erase_if(result_.column_names, [&](const auto& column) { return !outputs.contains(column.first); });
    result_.id = HashParts(result_.sources, result_.conjuncts);
    return std::move(result_);
  }

 private:
  const RelationSignature& GetInput(size_t index = 0) const {
    return analyzer_.GetSignature(plan_->inputs[index]);
  }

  void NameOutput(size_t index, std::string name) {
    result_.column_names[plan_->columns[index].id] = std::move(name);
  }

  // Makes the node one indivisible source, which qualifies the names of its columns.
  void MakeSource(const std::string& source) {
    result_.sources = {source};
    result_.conjuncts.clear();
    for (auto& [column, name] : result_.column_names) name = HashParts(source, name);
  }

  std::set<std::string> NameConjuncts(const ExpressionPtr& predicate) const {
    std::set<std::string> names;
    for (const ExpressionPtr& conjunct : SplitConjunction(predicate)) names.insert(result_.GetName(conjunct));
    return names;
  }

  void Apply(const Scan& scan) {
    std::string& source = table_names_[scan.table];
    if (source.empty()) {
      const Catalog& catalog = analyzer_.GetCatalog();
      Values content;
      if (catalog.public_rows.contains(scan.table)) content.rows = catalog.public_rows.at(scan.table);
      // A table has no rows here if it is private, empty or large, and can change from one to another. No
      // statistic reads a large table, so no published bound applies to it.
      std::string_view kind = "scan";
      if (content.rows.empty() && catalog.federation.tables.at(GetSchemaTableName(scan.table)).is_public)
        kind = catalog.public_rows.contains(scan.table) ? "empty scan" : "large scan";
      source = HashParts(kind, scan.table, GetFingerprint(MakeNode(std::move(content), {}, {})));
    }
    for (size_t index = 0; index < scan.column_indexes.size(); ++index)
      NameOutput(
          index,
          analyzer_.GetCatalog().federation.tables.at(scan.table).columns[scan.column_indexes[index]].name);
    MakeSource(source);
  }

  void Apply(const Values& values) {
    for (size_t index = 0; index < plan_->columns.size(); ++index) {
      std::string text;
      for (const SqlRow& row : values.rows)
        text += GetFingerprint(MakeConstant(row[index], plan_->columns[index].type)) + "\n";
      NameOutput(index, std::move(text));
    }
    MakeSource(HashParts("values", values.rows.size()));
  }

  void Apply(const Filter& filter) {
    result_ = GetInput();
    result_.conjuncts.merge(NameConjuncts(filter.predicate));
  }

  void Apply(const Project& project) {
    result_ = GetInput();
    for (size_t index = 0; index < project.expressions.size(); ++index)
      NameOutput(index, GetInput().GetName(project.expressions[index]));
  }

  void Apply(const Join& join) {
    result_ = GetInput(0);
    const RelationSignature& right = GetInput(1);
    const bool is_product =
        join.type == JoinType::kInner && std::ranges::none_of(right.sources, [&](const std::string& name) {
          return result_.sources.contains(name);
        });
    for (const auto& [column, name] : right.column_names)
      result_.column_names[column] = is_product ? name : HashParts("right", name);
    std::set<std::string> conjuncts = NameConjuncts(join.condition);
    if (is_product) {
      result_.sources.insert(right.sources.begin(), right.sources.end());
      result_.conjuncts.insert(right.conjuncts.begin(), right.conjuncts.end());
      result_.conjuncts.merge(conjuncts);
      return;
    }
    const std::string match = HashParts("join", static_cast<int>(join.type), right.id, conjuncts);
    if (join.type == JoinType::kMark) {
      NameOutput(plan_->columns.size() - 1, match);
    } else if (join.type == JoinType::kSemi || join.type == JoinType::kAnti) {
      result_.conjuncts.insert(match);
    } else {
      MakeSource(HashParts(GetInput(0).id, match));
    }
  }

  void Apply(const Aggregate& aggregate) {
    size_t index = 0;
    for (const ExpressionPtr& group : aggregate.groups) NameOutput(index++, GetInput().GetName(group));
    for (const AggregateCall& call : aggregate.calls) NameOutput(index++, NameCall(GetInput(), call));
    const auto key = NameKey(plan_->inputs.front(), aggregate.groups, analyzer_);
    MakeSource(HashParts("aggregate", GetInput().id, std::views::keys(key), aggregate.groups.empty()));
  }

  void Apply(const Window& window) {
    result_ = GetInput();
    const auto key = NameKey(plan_->inputs.front(), window.partitions, analyzer_);
    const std::string order =
        HashParts("window", GetInput().id, std::views::keys(key), NameOrder(GetInput(), window.order));
    size_t index = plan_->inputs.front()->columns.size();
    for (const auto& [call, frame] : window.calls) {
      NameOutput(index++,
                 HashParts(order, NameCall(GetInput(), call), frame.is_range, frame.start.value_or(INT64_MIN),
                           frame.end.value_or(INT64_MAX), frame.excludes_current_row));
    }
  }

  void Apply(const Union& /*union_all*/) {
    std::vector<std::string> ids;
    for (size_t input = 0; input < plan_->inputs.size(); ++input) {
      ids.push_back(GetInput(input).id);
      for (size_t index = 0; index < plan_->columns.size(); ++index) {
        result_.column_names[plan_->columns[index].id] +=
            GetInput(input).column_names.at(plan_->inputs[input]->columns[index].id);
      }
    }
    MakeSource(HashParts("union", ids));
  }

  void Apply(const Sort& sort) {
    result_ = GetInput();
    if (!sort.limit && sort.offset == 0) return;
    MakeSource(HashParts("sort", GetInput().id, NameOrder(GetInput(), sort.keys),
                         sort.limit.value_or(UINT64_MAX), sort.offset));
  }

  const PlanPtr& plan_;
  PlanAnalyzer& analyzer_;
  std::map<std::string, std::string>& table_names_;
  RelationSignature result_;
};

}  // namespace

std::string RelationSignature::GetName(const ExpressionPtr& expression) const {
  if (IsColumn(expression)) return column_names.at(expression->column);
  if (IsConstant(expression)) return HashParts(GetFingerprint(expression));
  if (IsCallOf(expression, {Function::kGreater, Function::kGreaterEqual}))
    return GetName(MirrorComparison(expression));
  std::vector<std::string> arguments;
  arguments.reserve(expression->arguments.size());
  for (const ExpressionPtr& argument : expression->arguments) arguments.push_back(GetName(argument));
  if (IsCallOf(expression, {Function::kEqual, Function::kNotEqual, Function::kIsNotDistinctFrom,
                            Function::kAnd, Function::kOr}))
    std::ranges::sort(arguments);
  return HashParts(static_cast<int>(expression->kind), GetFunctionName(expression->function),
                   expression->type.name, arguments);
}

RelationSignature ComputeSignature(const PlanPtr& plan, PlanAnalyzer& analyzer,
                                   std::map<std::string, std::string>& table_names) {
  return SignatureDeriver(plan, analyzer, table_names).Derive();
}

std::map<std::string, ExpressionPtr> NameKey(const PlanPtr& input, const std::vector<ExpressionPtr>& key,
                                             PlanAnalyzer& analyzer) {
  std::map<std::string, ExpressionPtr> named_key;
  for (const ExpressionPtr& expression : key) {
    const ExpressionPtr operand = StripLosslessCasts(expression);
    if (IsConstant(operand) ||
        (IsColumn(operand) && analyzer.GetPlacement(input).owner_columns.contains(operand->column)))
      continue;
    named_key.emplace(analyzer.GetSignature(input).GetName(operand), operand);
  }
  return named_key;
}

}  // namespace tercet
