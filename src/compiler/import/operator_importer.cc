#include "compiler/import/operator_importer.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "compiler/import/aggregate_importer.h"
#include "compiler/import/call_importer.h"
#include "compiler/import/common_ties.h"
#include "compiler/import/disclosure_rules.h"
#include "compiler/import/function_allow_list.h"
#include "compiler/import/grouping_sets.h"
#include "compiler/import/joined_frames.h"
#include "compiler/import/ordering.h"
#include "compiler/import/read_columns.h"
#include "compiler/import/recursive_cte.h"
#include "compiler/import/row_values.h"
#include "compiler/import/set_operations.h"
#include "compiler/import/subquery_joins.h"
#include "compiler/import/table_functions.h"
#include "compiler/import/variable_lists.h"
#include "plan/expression_traits.h"
#include "plan/ordered_call.h"
#include "plan/tie_dependence.h"

namespace tercet::importer {
namespace {

[[noreturn]] void RefuseOperator(const std::string& name) {
  if (name == "LOGICAL_POSITIONAL_JOIN") RefuseConstruct("POSITIONAL JOIN", "join on a key column");

  RefuseUnknown(name);
}

bool IsScalarSubquery(const Json& projection) {
  const Json& aggregate = projection.at("children").at(0);
  if (aggregate.at("type") != "LOGICAL_AGGREGATE_AND_GROUP_BY" || HasValue(aggregate, "groups") ||
      aggregate.at("expressions").size() != 2 || projection.at("expressions").size() != 1) {
    return false;
  }
  const Json& value = projection.at("expressions").at(0);
  if (aggregate.at("expressions").at(0).at("name") != "first" || value.at("type") != "CASE_EXPR")
    return false;
  return IsSubqueryCheck(value.at("case_checks").at(0).at("then_expr"), "error");
}

std::optional<uint64_t> ImportLimitValue(const Json& json) {
  if (json.at("type") == "UNSET") return std::nullopt;
  if (json.at("type") != "CONSTANT_VALUE") {
    RefuseConstruct("a LIMIT or OFFSET that is a percentage or a subquery",
                    "write an integer, or filter on row_number()");
  }
  // LIMIT NULL and LIMIT ALL are bound to the largest BIGINT.
  const auto value = json.at("constant_integer").get<uint64_t>();
  return value < INT64_MAX ? std::optional(value) : std::nullopt;
}

// `plan` outputs `group_count` groups, the calls of `aggregates`, and then other columns.
Relation FinishAggregates(const PlanPtr& plan, size_t group_count,
                          const std::vector<ImportedAggregate>& aggregates) {
  const std::vector<ExpressionPtr> columns = MakeColumns(plan->columns);
  auto next_column = columns.begin() + static_cast<ptrdiff_t>(group_count);
  Relation result{plan, {columns.begin(), next_column}};
  for (const ImportedAggregate& aggregate : aggregates) {
    Substitution outputs;
    for (ColumnId index = 0; index < aggregate.calls.size(); ++index) outputs[index] = *next_column++;
    result.columns.push_back(Substitute(aggregate.result, outputs));
  }
  result.columns.insert(result.columns.end(), next_column, columns.end());
  return result;
}

bool HaveEqualWindows(const Window& left, const Window& right) {
  const auto are_keys_equal = [](const SortKey& first, const SortKey& second) {
    return AreEqual(first.expression, second.expression) && first.is_descending == second.is_descending &&
           first.are_nulls_first == second.are_nulls_first;
  };
  return std::ranges::equal(left.partitions, right.partitions, AreEqual) &&
         std::ranges::equal(left.order, right.order, are_keys_equal);
}

bool HaveEqualBounds(const std::optional<RangeBounds>& left, const std::optional<RangeBounds>& right) {
  if (!left || !right) return !left && !right;
  const auto are_equal = [](const ExpressionPtr& first, const ExpressionPtr& second) {
    return first == nullptr || second == nullptr ? first == second : AreEqual(first, second);
  };
  return are_equal(left->start, right->start) && are_equal(left->end, right->end);
}

bool ReadsValueOfFrame(const AggregateCall& call) {
  return call.function == Function::kLastValue || call.function == Function::kNthValue ||
         call.function == Function::kFirstValue;
}

// Gives `window` the `order` of its input, if it has none and its one call depends on the order of the rows.
void InheritOrder(Window& window, const std::vector<SortKey>& order) {
  auto& [call, frame] = window.calls.front();
  const bool depends_on_order = HasProperty(call.function, FunctionProperty::kPositional) ||
                                (!frame.is_range && (frame.start || frame.end));
  if (!window.order.empty() || order.empty() || !depends_on_order) return;
  window.order = order;
  // Without an order, all rows of a partition are peers.
  if (frame.is_range && ReadsValueOfFrame(call)) frame = {.is_range = false, .end = std::nullopt};
}

// Appends `tie_order` to the order of `window`, if its one call depends on the order of peers. A RANGE frame
// that ends at a peer becomes a ROWS frame. Then returns the window whose call, with the result as its
// argument, reads the result of that peer.
std::optional<Window> OrderPeers(Window& window, const std::vector<SortKey>& tie_order) {
  if (window.order.empty() || tie_order.empty() || !DependsOnOrderOfPeers(window.calls.front()))
    return std::nullopt;
  auto& [call, frame] = window.calls.front();
  std::optional<Window> peers;
  if (frame.is_range && ReadsValueOfFrame(call)) {
    if (call.function == Function::kNthValue && !GetColumns(call.arguments.back()).empty()) {
      // Peers can have different results, so the call itself sorts its frame.
      call = AttachOrder(AttachOrder(call, window.order), tie_order);
      return std::nullopt;
    }
    const std::vector<ExpressionPtr> keys = GetExpressions(Window{window.partitions, window.order});
    const WindowFrame all_rows{.is_range = false, .end = std::nullopt};
    if (frame.start && frame.end) {
      window = {keys, tie_order, {{call, all_rows}}};
      return std::nullopt;
    }
    frame.is_range = false;
    const Function function = frame.start ? Function::kFirstValue : Function::kLastValue;
    if (frame.start || frame.end) peers = Window{keys, tie_order, {{{function}, all_rows}}};
  }
  std::ranges::copy(tie_order, std::back_inserter(window.order));
  return peers;
}

// Whether two rows of `relation` may agree on its order, which is not empty.
bool CanHaveTies(PlanAnalyzer& analyzer, const Relation& relation) {
  return relation.order_source != OrderSource::kListing &&
         (HasPlaceholder(relation.plan) ||
          !analyzer.IsUnique(relation.plan, GetPlainColumns(GetExpressions(Sort{relation.order}))));
}

bool IsPlainStringAggregate(const Json& call) {
  return call.at("type") == "WINDOW_AGGREGATE" && !HasValue(call, "distinct") &&
         !HasValue(call, "ignore_nulls") && call.at("exclude_clause") == "NO_OTHER" &&
         ResolveAggregateFunction(GetString(call, "name")) == Function::kStringAgg;
}

// Like ImportWindowCall, for string_agg. `input_order` breaks the ties of the window's order.
Window ImportOrderedWindowCall(const Json& json, const ExpressionImporter& importer,
                               const std::vector<SortKey>& input_order) {
  Json counting = json;
  counting["name"] = "count";
  for (const char* key : {"function_data", "arg_orders"}) counting.erase(key);
  Window window = ImportWindowCall(counting, importer);
  auto& [call, frame] = window.calls.front();
  call.function = Function::kStringAgg;
  call.arguments = {call.arguments.at(0),
                    MakeConstant(json.at("function_data").value("separator", ""), kVarcharType)};
  // DuckDB visits the rows of a frame in the window's order, which has no ties in a ROWS frame.
  if (!HasValue(json, "arg_orders") && !frame.is_range && (frame.start || frame.end)) return window;
  std::vector<SortKey> order;
  if (HasValue(json, "arg_orders")) order = importer.ImportOrder(json.at("arg_orders"));
  std::ranges::copy(window.order, std::back_inserter(order));
  std::ranges::copy(input_order, std::back_inserter(order));
  order.push_back({call.arguments.front()});
  call = AttachOrder(call, order);
  return window;
}

// The LIMIT or OFFSET `json` as a HUGEINT, which is `default_value` for NULL. A negative one fails.
ExpressionPtr ImportLimitExpression(const Json& json, const ExpressionImporter& importer,
                                    int64_t default_value) {
  if (json.at("type") != "EXPRESSION_VALUE")
    return MakeConstant(BigInt(ImportLimitValue(json).value_or(default_value)), kHugeintType);
  const ExpressionPtr value =
      MakeCast(importer.ImportExpression(json.at("expression")), ParseType("UBIGINT"));
  return MakeFunction(Function::kCoalesce,
                      {MakeCast(value, kHugeintType), MakeConstant(BigInt(default_value), kHugeintType)},
                      kHugeintType);
}

// The groups that belong to every set.
std::vector<ExpressionPtr> ListCommonGroups(const GroupingSets& grouping) {
  std::vector<ExpressionPtr> groups;
  for (size_t index = 0; index < grouping.groups.size(); ++index) {
    if (std::ranges::all_of(grouping.sets,
                            [&](const auto& set) { return std::ranges::count(set, index) > 0; }))
      groups.push_back(grouping.groups[index]);
  }
  return groups;
}

bool SelectsValueByOrder(const Json& call) {
  const Function function = ResolveAggregateFunction(GetString(call, "name"));
  return function == Function::kAnyValue || function == Function::kFirst || function == Function::kLast;
}

bool ReadsCte(const Json& json, const Json& cte_index) {
  return json.value("cte_index", Json()) == cte_index ||
         std::ranges::any_of(json.at("children"),
                             [&](const Json& child) { return ReadsCte(child, cte_index); });
}

// Whether the operator `json`, or a descendant, has a call that follows the order of the rows of that CTE.
// So does any window, and a call whose ties that order breaks.
bool AggregatesInCteOrder(const Json& json, const Json& cte_index) {
  const auto follows_input = [&](const Json& call) {
    if (call.at("aggregate_type") == "DISTINCT") return false;
    const Function function = ResolveAggregateFunction(GetString(call, "name"));
    return SelectsValueByOrder(call) || HasProperty(function, FunctionProperty::kDependsOnRowOrder) ||
           HasProperty(function, FunctionProperty::kArgumentOfExtreme);
  };
  if (json.at("type") == "LOGICAL_WINDOW" && ReadsCte(json, cte_index)) return true;
  const auto checks_subquery = [](const Json& call) { return IsSubqueryCheck(call, "count_star"); };
  if (json.at("type") == "LOGICAL_AGGREGATE_AND_GROUP_BY" && ReadsCte(json, cte_index) &&
      std::ranges::none_of(json.at("expressions"), checks_subquery) &&
      std::ranges::any_of(json.at("expressions"), follows_input))
    return true;
  return std::ranges::any_of(json.at("children"),
                             [&](const Json& child) { return AggregatesInCteOrder(child, cte_index); });
}

// Makes the one call of `window`, any_value() OVER (), return the first value of `input` that is not NULL.
void SelectFirstValue(PlanAnalyzer& analyzer, Window& window, const Relation& input) {
  auto& [call, frame] = window.calls.front();
  const ExpressionPtr value = call.arguments.front();
  if (frame.excludes_current_row || GetOrderWithinGroups(analyzer, input, window.partitions, value).empty())
    return;
  const ExpressionPtr selected =
      call.filter ? MakeCase({call.filter, value, MakeConstant({}, value->type)}) : value;
  call = {Function::kFirstValue, {selected}, false, MakePredicate(Function::kIsNotNull, {selected})};
}

}  // namespace

PlanPtr OperatorImporter::ImportPlan(const Json& json) {
  unread_calls_ = ListUnreadCalls(json, federation_);
  shared_orders_ = ListSharedOrders(json, federation_, unread_calls_);
  Relation result = ImportOperator(json);
  result.plan = RestoreOrder(result);
  // An answer holds a list, an INTERVAL and the like as text.
  for (ExpressionPtr& column : result.columns) {
    if (column != nullptr && column->type.kind == TypeKind::kOther) column = MakeCast(column, kVarcharType);
  }
  return ProjectColumns(result);
}

Relation OperatorImporter::ImportOperator(const Json& json, const Requirements& required) {
  static const std::map<std::string, Relation (OperatorImporter::*)(const Json&)> kImporters = {
      {"LOGICAL_GET", &OperatorImporter::ImportScan},
      {"LOGICAL_DUMMY_SCAN", &OperatorImporter::ImportDummyScan},
      {"LOGICAL_EXPRESSION_GET", &OperatorImporter::ImportValues},
      {"LOGICAL_UNNEST", &OperatorImporter::ImportUnnest},
      {"LOGICAL_PROJECTION", &OperatorImporter::ImportProjection},
      {"LOGICAL_FILTER", &OperatorImporter::ImportFilter},
      {"LOGICAL_AGGREGATE_AND_GROUP_BY", &OperatorImporter::ImportAggregate},
      {"LOGICAL_DISTINCT", &OperatorImporter::ImportDistinct},
      {"LOGICAL_WINDOW", &OperatorImporter::ImportWindow},
      {"LOGICAL_ORDER_BY", &OperatorImporter::ImportOrder},
      {"LOGICAL_LIMIT", &OperatorImporter::ImportLimit},
      {"LOGICAL_UNION", &OperatorImporter::ImportSetOperation},
      {"LOGICAL_INTERSECT", &OperatorImporter::ImportSetOperation},
      {"LOGICAL_EXCEPT", &OperatorImporter::ImportSetOperation},
      {"LOGICAL_MATERIALIZED_CTE", &OperatorImporter::ImportCte},
      {"LOGICAL_RECURSIVE_CTE", &OperatorImporter::ImportRecursiveCte},
      {"LOGICAL_CTE_REF", &OperatorImporter::ImportCteReference},
      {"LOGICAL_ASOF_JOIN", &OperatorImporter::ImportAsofJoin},
      {"LOGICAL_DELIM_GET", &OperatorImporter::ImportDomainReference}};
  static const std::set<std::string> kJoins = {"LOGICAL_CROSS_PRODUCT", "LOGICAL_COMPARISON_JOIN",
                                               "LOGICAL_ANY_JOIN", "LOGICAL_DELIM_JOIN"};
  const std::string& name = GetString(json, "type");
  if (kJoins.contains(name)) return ImportJoin(json, required);
  if (!kImporters.contains(name)) RefuseOperator(name);
  Relation result = (this->*kImporters.at(name))(json);
  if (shared_orders_.contains(&json) && !result.order.empty() && !HasPlaceholder(result.plan) &&
      CanHaveTies(builder_.GetAnalyzer(), result))
    BreakSharedTies(builder_, shared_orders_.at(&json), result);
  return result;
}

Relation OperatorImporter::ImportUnorderedChild(const Json& json, size_t index,
                                                const Requirements& required) {
  Relation child = ImportOperator(json.at("children").at(index), required);
  child.plan = RemoveOrder(child.plan);
  RankUnshareableOrder(builder_, child);
  return child;
}

PlanPtr OperatorImporter::ProjectColumns(const Relation& relation) {
  return ProjectColumnsAndOrder({relation.plan, relation.columns}).plan;
}

Relation OperatorImporter::ProjectColumnsAndOrder(const Relation& relation) {
  if (std::ranges::count(relation.columns, nullptr) > 0)
    RefuseConstruct("this form of subquery", "rewrite it as a join");
  return ProjectKeepingOrder(builder_, relation, relation.columns);
}

std::vector<SortKey> OperatorImporter::AppendTieOrder(std::vector<SortKey> order,
                                                      const Relation& input) const {
  if (options_.breaks_ties_by_input_order) std::ranges::copy(input.order, std::back_inserter(order));
  return order;
}

Relation OperatorImporter::ImportScan(const Json& json) {
  if (IsRowGenerator(GetString(json, "name"))) {
    return options_.uses_auxiliary_joins && HasValue(json, "children")
               ? ImportVariableRowGenerator(builder_, json, ImportUnorderedChild(json, 0))
               : ImportRowGenerator(builder_, database_, json);
  }
  const auto table = json.at("name") == "seq_scan"
                         ? federation_.tables.find(GetString(json.at("function_data"), "table"))
                         : federation_.tables.end();
  if (table == federation_.tables.end()) {
    RefuseConstruct("table function " + GetString(json, "name"),
                    "read the tables of the federation's schema");
  }
  CheckKeys(json, {"returned_types", "names", "table_filters", "name", "has_serialize", "function_data",
                   "column_indexes", "extra_info", "ordinality_idx"});
  CheckKeys(json.at("table_filters"), {});
  Scan scan{table->first};
  std::vector<SqlType> types;
  std::vector<bool> is_rowid;
  for (const Json& column : json.at("column_indexes")) {
    CheckKeys(column, {"index", "index_type", "has_index"});
    const auto index = column.at("index").get<uint64_t>();
    is_rowid.push_back(index >= table->second.columns.size());
    if (is_rowid.back()) continue;
    scan.column_indexes.push_back(index);
    types.push_back(table->second.columns[index].type);
  }
  Relation result = MakeRelation(builder_.AddLeaf(std::move(scan), types));
  for (size_t index = 0; index < is_rowid.size(); ++index) {
    if (is_rowid[index])
      result.columns.insert(result.columns.begin() + static_cast<ptrdiff_t>(index), nullptr);
  }
  // DuckDB gives a scan without columns one for the rowid.
  if (result.columns.empty()) result.columns.emplace_back();
  return result;
}

Relation OperatorImporter::ImportDummyScan(const Json& json) {
  CheckKeys(json, {});
  return MakeRelation(builder_.AddLeaf(Values{{{BigInt(0)}}}, {ParseType("INTEGER")}));
}

Relation OperatorImporter::ImportValues(const Json& json) {
  CheckKeys(json, {"expr_types", "expressions"});
  const Relation input = ImportUnorderedChild(json, 0);
  std::vector<SqlType> types;
  std::ranges::transform(json.at("expr_types"), std::back_inserter(types), ImportType);
  types.push_back(kBigintType);
  Values values;
  std::vector<PlanPtr> branches;  // one for each row that is not constant
  for (const Json& row : json.at("expressions")) {
    std::vector<ExpressionPtr> expressions = MakeImporter(input).ImportExpressions(row);
    expressions.push_back(MakeConstant(BigInt(values.rows.size() + branches.size()), kBigintType));
    if (input.plan->GetIf<Values>() != nullptr &&
        std::ranges::count(expressions, ExpressionKind::kConstant, &Expression::kind) ==
            std::ssize(expressions)) {
      std::ranges::transform(expressions, std::back_inserter(values.rows.emplace_back()), &Expression::value);
    } else {
      branches.push_back(builder_.CopyPlan(builder_.AddProject(input.plan, std::move(expressions))));
    }
  }
  if (!values.rows.empty()) branches.push_back(builder_.AddLeaf(std::move(values), types));
  return MakeListing(builder_.AddUnion(std::move(branches)));
}

Relation OperatorImporter::ImportUnnest(const Json& json) {
  CheckKeys(json, {"unnest_index", "expressions"});
  const Relation input = ImportUnorderedChild(json, 0);
  std::vector<ExpressionPtr> lists;
  for (const Json& unnest : json.at("expressions"))
    lists.push_back(MakeImporter(input).ImportExpression(unnest.at("child")));
  return options_.uses_auxiliary_joins ? UnnestVariableLists(builder_, input, lists)
                                       : UnnestLists(builder_, database_, input, lists);
}

Relation OperatorImporter::ImportProjection(const Json& json) {
  CheckKeys(json, {"expressions"});
  const Json& child = json.at("children").at(0);
  if (IsScalarSubquery(json)) {
    const Relation input = ImportUnorderedChild(child, 0);
    const Json& value = child.at("expressions").at(0).at("children").at(0);
    return BuildScalarValue(builder_, input.plan, MakeImporter(input).ImportExpression(value));
  }
  const Relation input = ImportOperator(child);
  return ProjectKeepingOrder(builder_, input, MakeImporter(input).ImportOutputs(json.at("expressions")));
}

Relation OperatorImporter::ImportFilter(const Json& json) {
  CheckKeys(json, {"expressions", "projection_map"});
  Requirements required;
  for (const Json& conjunct : json.at("expressions")) {
    const bool is_negated = conjunct.at("type") == "OPERATOR_NOT";
    const Json& operand = is_negated ? conjunct.at("children").at(0) : conjunct;
    if (operand.at("type") == "BOUND_REF") required.marks[operand.at("index").get<size_t>()] = !is_negated;
    required.conjuncts.push_back(&conjunct);
  }
  Relation result = ImportUnorderedChild(json, 0, required);
  const ExpressionPtr predicate =
      MakeConjunction(MakeImporter(result).ImportExpressions(json.at("expressions")));
  result.plan = MakeFilter(result.plan, MakeConjunction(SplitConjunction(predicate)));
  if (!HasValue(json, "projection_map")) return result;
  Relation projected{.plan = result.plan, .order = result.order, .order_source = result.order_source};
  for (const Json& index : json.at("projection_map")) {
    projected.columns.push_back(result.columns.at(index.get<size_t>()));
  }
  return projected;
}

Relation OperatorImporter::ImportAggregate(const Json& json) {
  CheckKeys(json, {"expressions", "group_index", "aggregate_index", "groupings_index", "groups",
                   "grouping_sets", "grouping_functions", "distinct_validity"});
  const Relation input = ImportOperator(json.at("children").at(0));
  const ExpressionImporter importer = MakeImporter(input);
  GroupingSets grouping{.groups = importer.ImportOutputs(json.at("groups"))};
  json.at("grouping_sets").get_to(grouping.sets);
  PlanPtr rows = RemoveOrder(input.plan);
  const bool is_ordered = std::ranges::none_of(
      json.at("expressions"), [](const Json& call) { return IsSubqueryCheck(call, "count_star"); });
  const std::vector<std::vector<SortKey>> tie_breakers =
      ListCommonTieBreakers(builder_.GetAnalyzer(), input, ListCommonGroups(grouping), json.at("expressions"),
                            unread_calls_, importer);
  std::vector<ImportedAggregate> aggregates;
  for (const Json& call : json.at("expressions")) {
    std::vector<SortKey> order = is_ordered ? input.order : std::vector<SortKey>();
    if (input.order_source == OrderSource::kUnion && call.at("name") == "any_value") order.clear();
    if (!order.empty()) {
      order = GetOrderWithinGroups(
          builder_.GetAnalyzer(), input, ListCommonGroups(grouping),
          SelectsValueByOrder(call) ? importer.ImportExpression(call.at("children").at(0)) : nullptr);
    }
    aggregates.push_back(ImportAggregateCall(call, importer, order, tie_breakers[aggregates.size()],
                                             options_.breaks_ties_by_input_order));
    std::ranges::copy(aggregates.back().calls, std::back_inserter(grouping.calls));
    if (!IsDistinctRowCount(call)) continue;
    if (json.at("grouping_sets").size() > 1) {
      RefuseConstruct("count(DISTINCT (a, b)) with several grouping sets",
                      "write one SELECT for each set, with UNION ALL");
    }
    rows = RewriteDistinctRowCount(builder_, rows, grouping.groups, grouping.calls.back().call);
  }
  json.at("grouping_functions").get_to(grouping.grouping_functions);
  if (grouping.sets.empty()) {
    std::vector<size_t>& set = grouping.sets.emplace_back(grouping.groups.size());
    std::iota(set.begin(), set.end(), 0);
  }
  if (grouping.sets.size() > 1) CheckGroupingSets(rows, federation_);
  return FinishAggregates(ExpandGroupingSets(builder_, rows, grouping), grouping.groups.size(), aggregates);
}

Relation OperatorImporter::ImportDistinct(const Json& json) {
  CheckKeys(json, {"distinct_type", "distinct_targets", "order_by"});
  Relation input = ImportUnorderedChild(json, 0);
  const ExpressionImporter importer = MakeImporter(input);
  const std::vector<ExpressionPtr> targets = importer.ImportExpressions(json.at("distinct_targets"));
  const auto is_target = [&targets](const ExpressionPtr& column) { return ContainsEqual(targets, column); };
  if (std::ranges::all_of(input.columns, is_target))
    return MakeRelation(RemoveDuplicates(builder_, ProjectColumns(input)));
  // DISTINCT ON, or DISTINCT with an ORDER BY expression that is not selected: keeps each group's first row.
  std::vector<SortKey> order;
  if (HasValue(json, "order_by")) order = importer.ImportOrder(json.at("order_by").at("orders"));
  std::ranges::move(GetOrderWithinGroups(builder_.GetAnalyzer(), input, targets, nullptr),
                    std::back_inserter(order));
  input.order.clear();
  const PlanPtr numbered = builder_.AddRowNumber(input.plan, targets, std::move(order));
  input.plan = MakeFilter(
      numbered, MakePredicate(Function::kLessEqual,
                              {MakeColumn(numbered->columns.back()), MakeConstant(BigInt(1), kBigintType)}));
  return input;
}

Relation OperatorImporter::ImportWindow(const Json& json) {
  CheckKeys(json, {"window_index", "expressions"});
  Relation result = ImportOperator(json.at("children").at(0));
  const ExpressionImporter importer = MakeImporter(result);
  struct WindowGroup {
    Window window;
    std::optional<RangeBounds> bounds;
    bool counts_groups = false;
    std::vector<SqlType> types;
    std::vector<size_t> output_indexes;
  };
  std::vector<WindowGroup> groups;
  const Relation input = result;
  // DuckDB partitions each window of a correlated subquery by the columns of the domain.
  const size_t domain_width =
      !domains_.empty() && HasPlaceholder(input.plan) ? domains_.back().values.size() : 0;
  std::vector<Window> sorting_windows;
  std::map<size_t, Window> peer_windows;  // by output index
  for (const Json& call : json.at("expressions")) {
    Window window = options_.permits_cleartext_types && IsPlainStringAggregate(call)
                        ? ImportOrderedWindowCall(call, importer, input.order)
                        : ImportWindowCall(call, importer);
    const std::optional<RangeBounds> bounds = ImportRangeBounds(call, importer);
    if (window.partitions.size() > domain_width || !window.order.empty()) {
      sorting_windows.push_back(window);
    } else if (call.value("name", "") == "any_value" && !HasGroupsOffset(call)) {
      SelectFirstValue(builder_.GetAnalyzer(), window, input);
    }
    if (options_.breaks_ties_by_input_order && !bounds && !HasGroupsOffset(call)) {
      if (auto peers = OrderPeers(window, input.order)) peer_windows[result.columns.size()] = *peers;
    }
    if (!HasGroupsOffset(call)) InheritOrder(window, input.order);
    if (options_.breaks_ties_by_input_order && !input.order.empty())
      BreakTiesOfExtreme(window.calls.front().call, AppendTieOrder(window.order, input));
    const WindowFrame& frame = window.calls.front().frame;
    const bool counts_groups = frame.is_range && HasGroupsOffset(call);
    auto group = std::ranges::find_if(groups, [&](const WindowGroup& other) {
      const WindowFrame& other_frame = other.window.calls.front().frame;
      return counts_groups == other.counts_groups && (!counts_groups || frame == other_frame) &&
             HaveEqualWindows(window, other.window) && HaveEqualBounds(bounds, other.bounds);
    });
    if (group == groups.end())
      group = groups.insert(group, WindowGroup{.window = {window.partitions, window.order},
                                               .bounds = bounds,
                                               .counts_groups = counts_groups});
    group->window.calls.push_back(window.calls.front());
    group->types.push_back(ImportType(call.at("return_type")));
    group->output_indexes.push_back(result.columns.size());
    result.columns.emplace_back();
  }
  result.plan = RemoveOrder(result.plan);
  if (!sorting_windows.empty()) {
    if (result.order_source == OrderSource::kListing) result.plan = MoveOrderKeysFirst(builder_, result);
    // The rows leave a window in its order. A correlated ORDER BY with a LIMIT is such a row_number().
    const Window& first = sorting_windows.front();
    const bool has_ordered_rows =
        !input.order.empty() ||
        (domain_width > 0 && first.calls.front().call.function == Function::kRowNumber);
    const bool has_one_order = first.partitions.size() <= domain_width &&
                               std::ranges::all_of(sorting_windows, [&](const Window& other) {
                                 return HaveEqualWindows(first, other);
                               });
    result.order =
        has_ordered_rows && has_one_order ? AppendTieOrder(first.order, input) : std::vector<SortKey>();
    if (result.order_source == OrderSource::kListing) result.order_source = OrderSource::kOrderBy;
  }
  // The position at which a window has evaluated each row breaks the ties of the order of the result.
  const auto ordering_group = std::ranges::find_if(groups, [&](const WindowGroup& group) {
    const Window& window = group.window;
    return !group.bounds && !group.counts_groups && window.partitions.size() <= domain_width &&
           HaveEqualWindows(window, {window.partitions, result.order}) &&
           std::ranges::any_of(window.calls, DependsOnOrderOfPeers);
  });
  const bool orders_by_position = !input.order.empty() && !result.order.empty() &&
                                  ordering_group != groups.end() &&
                                  CanHaveTies(builder_.GetAnalyzer(), result);
  if (orders_by_position) {
    ordering_group->window.calls.push_back({.call = {Function::kRowNumber}});
    ordering_group->types.push_back(kBigintType);
    ordering_group->output_indexes.push_back(result.columns.size());
    result.columns.emplace_back();
  }
  const PlanPtr window_input = result.plan;
  for (const WindowGroup& group : groups) {
    const bool is_joined = options_.uses_auxiliary_joins && (group.counts_groups || group.bounds) &&
                           !HasPlaceholder(window_input);
    RangeWindowBuilder& build_range_window = is_joined ? BuildJoinedRangeWindow : BuildRangeWindow;
    const PlanPtr rows = is_joined ? window_input : result.plan;
    Relation outputs =
        group.counts_groups ? BuildGroupsWindow(builder_, rows, group.window, group.types, build_range_window)
        : group.bounds      ? build_range_window(builder_, rows, group.window, *group.bounds, group.types)
                            : MakeRelation(builder_.AddWindow(rows, group.window, group.types));
    if (rows != result.plan) outputs = JoinPeerResults(builder_, result.plan, group.window, outputs);
    result.plan = outputs.plan;
    size_t column = outputs.columns.size() - group.types.size();
    for (const size_t index : group.output_indexes) result.columns[index] = outputs.columns[column++];
  }
  if (orders_by_position) {
    result.order.push_back({result.columns.back()});
    result.columns.pop_back();
  }
  for (auto& [index, peers] : peer_windows) {
    peers.calls.front().call.arguments = {result.columns[index]};
    result.plan = builder_.AddWindow(result.plan, peers, {result.columns[index]->type});
    result.columns[index] = MakeColumn(result.plan->columns.back());
  }
  return result;
}

Relation OperatorImporter::ImportOrder(const Json& json) {
  CheckKeys(json, {"orders"});
  Relation result = ImportUnorderedChild(json, 0);
  result.order = AppendTieOrder(MakeImporter(result).ImportOrder(json.at("orders")), result);
  result.order_source = OrderSource::kOrderBy;
  result.plan = MakeNode(Sort{result.order}, {result.plan}, result.plan->columns);
  return result;
}

Relation OperatorImporter::ImportLimit(const Json& json) {
  CheckKeys(json, {"limit_val", "offset_val"});
  Relation result = ImportOperator(json.at("children").at(0));
  const auto is_computed = [&](const char* key) { return json.at(key).at("type") == "EXPRESSION_VALUE"; };
  if (options_.permits_cleartext_types && (is_computed("limit_val") || is_computed("offset_val")) &&
      !HasPlaceholder(result.plan)) {
    const ExpressionImporter importer = MakeImporter(result);
    const ExpressionPtr offset = ImportLimitExpression(json.at("offset_val"), importer, 0);
    const ExpressionPtr end = MakeFunction(
        Function::kAdd, {offset, ImportLimitExpression(json.at("limit_val"), importer, INT64_MAX)},
        kHugeintType);
    const PlanPtr numbered = builder_.AddRowNumber(RemoveOrder(result.plan), {}, result.order);
    const ExpressionPtr position = MakeCast(MakeColumn(numbered->columns.back()), kHugeintType);
    result.plan =
        MakeFilter(numbered, MakeConjunction({MakePredicate(Function::kLessEqual, {position, end}),
                                              MakePredicate(Function::kGreater, {position, offset})}));
    return result;
  }
  result.plan = ApplyLimit(RestoreOrder(result), ImportLimitValue(json.at("limit_val")),
                           ImportLimitValue(json.at("offset_val")).value_or(0));
  return result;
}

Relation OperatorImporter::ImportSetOperation(const Json& json) {
  CheckKeys(json, {"column_count", "setop_all", "allow_out_of_order"});
  std::vector<Relation> children;
  children.reserve(json.at("children").size());
  const bool keeps_duplicates = HasValue(json, "setop_all");
  bool is_ordered = json.at("type") == "LOGICAL_UNION" && keeps_duplicates;
  for (size_t index = 0; index < json.at("children").size(); ++index) {
    const Relation& child = children.emplace_back(ImportUnorderedChild(json, index));
    is_ordered &= !child.order.empty() || HasAtMostOneRow(child.plan) ||
                  HasOneRowPerOuterRow(json.at("children").at(index));
  }
  std::vector<PlanPtr> inputs;
  inputs.reserve(children.size());
  for (const Relation& child : children) inputs.push_back(ProjectColumns(child));
  for (const PlanPtr& input : inputs) {
    if (!std::ranges::equal(input->columns, inputs.front()->columns, {}, &PlanColumn::type,
                            &PlanColumn::type))
      RefuseConstruct("a set operation on the result of list() and another kind of list",
                      "cast both to VARCHAR");
  }
  if (is_ordered) return ConcatenateInOrder(builder_, children);
  if (json.at("type") == "LOGICAL_UNION") {
    const PlanPtr all_rows = builder_.AddUnion(std::move(inputs));
    return MakeRelation(keeps_duplicates ? all_rows : RemoveDuplicates(builder_, all_rows));
  }
  if (inputs.size() != 2) RefuseUnknown("an n-ary " + GetString(json, "type"));
  const SetOperation operation =
      json.at("type") == "LOGICAL_EXCEPT" ? SetOperation::kExcept : SetOperation::kIntersect;
  return BuildSetOperation(builder_, operation, keeps_duplicates, inputs[0], inputs[1]);
}

Relation OperatorImporter::ImportCte(const Json& json) {
  CheckKeys(json, {"column_count", "ctename", "materialize"});
  Relation definition = ProjectColumnsAndOrder(ImportOperator(json.at("children").at(0)));
  ctes_[json.at("table_index").get<uint64_t>()] = std::move(definition);
  return ImportOperator(json.at("children").at(1));
}

Relation OperatorImporter::ImportRecursiveCte(const Json& json) {
  if (HasValue(json, "key_targets")) RefuseConstruct("USING KEY", "aggregate outside the recursive CTE");
  CheckKeys(json, {"column_count", "ctename", "union_all"});
  const Relation anchor_rows = ImportUnorderedChild(json, 0);
  // That order costs a sort in each step. Without `uses_auxiliary_joins`, a refusal selects direct
  // evaluation.
  const bool keeps_order = options_.list_recursive_rows && !anchor_rows.order.empty() &&
                           AggregatesInCteOrder(json.at("children").at(1), json.at("table_index"));
  if (keeps_order && !options_.uses_auxiliary_joins) {
    RefuseConstruct("an aggregate that depends on the order of the previous step's rows",
                    "write ORDER BY among its arguments");
  }
  const auto project_rows = [&](const Relation& rows) {
    return ProjectColumns({keeps_order ? RestoreOrder(rows) : rows.plan, rows.columns});
  };
  const PlanPtr anchor = project_rows(anchor_rows);
  CorrelationDomain working_table{domain_count_++, MakeColumns(anchor->columns)};
  if (keeps_order) working_table.values.push_back(MakeConstant({}, kBigintType));
  const PlanPtr placeholder = AddDomainPlaceholder(builder_, working_table);
  Relation& previous_rows = ctes_[json.at("table_index").get<uint64_t>()] =
      keeps_order ? MakeListing(placeholder) : MakeRelation(placeholder);
  if (keeps_order) previous_rows.order_source = OrderSource::kOrderBy;
  const PlanPtr step = project_rows(ImportUnorderedChild(json, 1));
  if (!std::ranges::equal(anchor->columns, step->columns, {}, &PlanColumn::type, &PlanColumn::type))
    RefuseConstruct("a recursive CTE on the result of list()", "cast it to VARCHAR");
  const RecursiveCte cte{anchor, step, working_table.id, HasValue(json, "union_all")};
  if (!options_.list_recursive_rows) return MakeRelation(ExpandRecursiveCte(builder_, cte));
  Relation rows = MakeListing(options_.list_recursive_rows(builder_, cte));
  rows.order_source = OrderSource::kOrderBy;
  return rows;
}

Relation OperatorImporter::ImportCteReference(const Json& json) {
  CheckKeys(json, {"cte_index", "chunk_types", "bound_columns"});
  const Relation& definition = ctes_.at(json.at("cte_index").get<uint64_t>());
  if (definition.columns.size() != json.at("chunk_types").size()) {
    RefuseConstruct("this form of correlated CTE", "rewrite it as a join");
  }
  Relation copy = definition;
  copy.plan = builder_.CopyPlan(definition.plan);
  const Substitution renaming = MapColumnsByIndex(definition.plan, copy.plan);
  for (ExpressionPtr& column : copy.columns) column = Substitute(column, renaming);
  for (SortKey& key : copy.order) key.expression = Substitute(key.expression, renaming);
  return copy;
}

}  // namespace tercet::importer
