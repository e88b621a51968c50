#include <algorithm>

#include "compiler/import/asof_join.h"
#include "compiler/import/operator_importer.h"
#include "compiler/import/subquery_joins.h"

namespace tercet::importer {
namespace {

bool ReadsOnlyFirstColumns(const Json& json, size_t column_count) {
  if (!json.is_structured()) return true;
  if (json.is_object() && json.value("expression_class", "") == "BOUND_REF")
    return json.at("index").get<size_t>() < column_count;
  return std::ranges::all_of(json,
                             [&](const Json& member) { return ReadsOnlyFirstColumns(member, column_count); });
}

// DuckDB joins the domain of a correlated subquery with each aggregate that has a row for an empty input. It
// makes that an inner join if it takes a row of NULLs to have no effect, which is wrong below DISTINCT, a set
// operation or a constant output.
bool JoinsDomainWithAggregate(const Json& join) {
  return join.at("type") == "LOGICAL_COMPARISON_JOIN" &&
         join.at("children").at(0).at("type") == "LOGICAL_DELIM_GET" &&
         join.at("children").at(1).at("type") == "LOGICAL_AGGREGATE_AND_GROUP_BY";
}

// Above a join for which JoinsDomainWithAggregate holds, DuckDB replaces NULL with 0 for count, but not for
// regr_count, and leaves GROUPING() NULL. The last of `columns` are the calls of the right input of `join`.
void RestoreEmptyCounts(const Json& join, std::vector<ExpressionPtr>& columns) {
  const Json& aggregate = join.at("children").at(1);
  size_t index =
      columns.size() - aggregate.at("expressions").size() - aggregate.at("grouping_functions").size();
  for (const Json& call : aggregate.at("expressions")) {
    ExpressionPtr& column = columns.at(index++);
    if (call.at("name") == "regr_count")
      column =
          MakeFunction(Function::kCoalesce, {column, MakeConstant(BigInt(0), column->type)}, column->type);
  }
  for (const Json& arguments : aggregate.at("grouping_functions")) {
    ExpressionPtr& column = columns.at(index++);
    column = MakeFunction(Function::kCoalesce,
                          {column, MakeConstant(BigInt(GetPowerOfTwo(arguments.size()) - 1), column->type)},
                          column->type);
  }
}

}  // namespace

bool HasOneRowPerOuterRow(const Json& json) {
  static const std::set<std::string> kOperators = {"LOGICAL_DELIM_GET", "LOGICAL_DUMMY_SCAN",
                                                   "LOGICAL_PROJECTION", "LOGICAL_FILTER",
                                                   "LOGICAL_CROSS_PRODUCT"};
  return JoinsDomainWithAggregate(json) || (kOperators.contains(GetString(json, "type")) &&
                                            std::ranges::all_of(json.at("children"), HasOneRowPerOuterRow));
}

Relation OperatorImporter::ImportJoin(const Json& json, const Requirements& required) {
  static const std::map<std::string, JoinType> kTypes = {
      {"INNER", JoinType::kInner}, {"LEFT", JoinType::kLeft}, {"RIGHT", JoinType::kLeft},
      {"FULL", JoinType::kFull},   {"SEMI", JoinType::kSemi}, {"ANTI", JoinType::kAnti}};
  CheckKeys(json, {"join_type", "mark_index", "mark_types", "conditions", "condition", "predicate",
                   "duplicate_eliminated_columns"});
  const std::string name = JoinsDomainWithAggregate(json) ? "LEFT" : json.value("join_type", "INNER");
  const bool extends_left = name == "RIGHT" || name == "FULL";
  // The left columns keep their indexes, so a filter on one of them applies to the left input too.
  Relation left = ImportUnorderedChild(json, 0, extends_left ? Requirements() : required);
  const bool is_subquery = name == "MARK" || name == "SINGLE";
  if (json.at("type") == "LOGICAL_DELIM_JOIN" || name == "MARK") {
    Relation result = ImportSubqueryJoin(json, left, required);
    if (is_subquery || left.order_source == OrderSource::kOrderBy ||
        HasOneRowPerOuterRow(json.at("children").at(1)))
      result.order = std::move(left.order);
    result.order_source = left.order_source;
    return result;
  }
  if (!kTypes.contains(name)) RefuseUnknown(name + " join");
  Relation right = ImportUnorderedChild(json, 1);
  if (extends_left) left = builder_.Materialize(std::move(left));
  if (name == "LEFT" || name == "FULL") right = builder_.Materialize(std::move(right));

  Relation result = left;
  // For each outer row of a correlated subquery, its domain has one row.
  const bool has_one_left_row =
      HasAtMostOneRow(left.plan) || json.at("children").at(0).at("type") == "LOGICAL_DELIM_GET";
  if (has_one_left_row && name == "INNER") {
    result.order = right.order;
    result.order_source = right.order_source;
  } else if (left.order_source != OrderSource::kOrderBy && !HasAtMostOneRow(right.plan) &&
             !HasOneRowPerOuterRow(json.at("children").at(1))) {
    result.order.clear();
  }
  if (extends_left) result.order.clear();
  std::ranges::copy(right.columns, std::back_inserter(result.columns));
  std::vector<ExpressionPtr> conjuncts = ImportComparisons(json, left, right);
  for (const char* key : {"condition", "predicate"}) {
    if (HasValue(json, key)) conjuncts.push_back(MakeImporter(result).ImportExpression(json.at(key)));
  }
  if (name == "SEMI" || name == "ANTI") result.columns = left.columns;
  if (JoinsDomainWithAggregate(json)) RestoreEmptyCounts(json, result.columns);
  if (name == "RIGHT") std::swap(left, right);
  result.plan =
      builder_.AddJoin(kTypes.at(name), left.plan, right.plan, MakeConjunction(std::move(conjuncts)));
  return result;
}

Relation OperatorImporter::ImportAsofJoin(const Json& json) {
  const std::string& name = GetString(json, "join_type");
  if (name != "INNER" && name != "LEFT")
    RefuseConstruct("ASOF " + name + " JOIN", "use ASOF JOIN or ASOF LEFT JOIN");
  if (HasValue(json, "predicate")) {
    RefuseConstruct("an ASOF JOIN condition that does not compare the two sides",
                    "filter the inputs in subqueries");
  }
  CheckKeys(json, {"join_type", "mark_index", "conditions"});
  const Relation left = ImportUnorderedChild(json, 0);
  const Relation right = ImportUnorderedChild(json, 1);
  return BuildAsofJoin(builder_, name == "LEFT" ? JoinType::kLeft : JoinType::kInner, left, right,
                       ImportComparisons(json, left, right));
}

Relation OperatorImporter::ImportSubqueryJoin(const Json& json, Relation outer,
                                              const Requirements& required) {
  CheckKeys(json, {"join_type", "mark_index", "mark_types", "conditions", "duplicate_eliminated_columns"});
  Subquery subquery{.outer = std::move(outer)};
  subquery.domain = {domain_count_++,
                     MakeImporter(subquery.outer).ImportExpressions(json.at("duplicate_eliminated_columns"))};
  const bool is_correlated = !subquery.domain.values.empty();
  for (const Json* conjunct : required.conjuncts) {
    if (is_correlated && ReadsOnlyFirstColumns(*conjunct, subquery.outer.columns.size()))
      subquery.domain.filters.push_back(MakeImporter(subquery.outer).ImportExpression(*conjunct));
  }
  if (is_correlated) domains_.push_back(subquery.domain);
  subquery.inner = builder_.Materialize(ImportUnorderedChild(json, 1));
  if (is_correlated) domains_.pop_back();
  for (const ExpressionPtr& comparison : ImportComparisons(json, subquery.outer, subquery.inner)) {
    (comparison->function == Function::kIsNotDistinctFrom ? subquery.keys : subquery.comparisons)
        .push_back(comparison);
  }

  const std::string& name = GetString(json, "join_type");
  if (name == "MARK") {
    const auto mark = required.marks.find(subquery.outer.columns.size());
    return BuildMarkJoin(builder_, subquery,
                         mark != required.marks.end() ? std::optional(mark->second) : std::nullopt);
  }
  if (name == "SINGLE" && subquery.comparisons.empty()) return BuildScalarJoin(builder_, subquery);
  if (name != "INNER" && name != "LEFT") RefuseUnknown("lateral " + name + " join");
  return BuildLateralJoin(builder_, subquery, name == "LEFT" ? JoinType::kLeft : JoinType::kInner);
}

Relation OperatorImporter::ImportDomainReference(const Json& json) {
  CheckKeys(json, {"chunk_types"});
  if (domains_.empty() || !std::ranges::equal(json.at("chunk_types"), domains_.back().values, {}, ImportType,
                                              &Expression::type)) {
    RefuseConstruct("this form of correlated subquery", "rewrite it as a join");
  }
  return MakeRelation(AddDomainPlaceholder(builder_, domains_.back()));
}

std::vector<ExpressionPtr> OperatorImporter::ImportComparisons(const Json& json, const Relation& left,
                                                               const Relation& right) const {
  std::vector<ExpressionPtr> comparisons;
  if (!HasValue(json, "conditions")) return comparisons;
  for (const Json& condition : json.at("conditions")) {
    CheckKeys(condition, {"left", "right", "comparison"});
    comparisons.push_back(MakeImporter(left).ImportOperands(
        ImportComparison(GetString(condition, "comparison")), condition, MakeImporter(right)));
  }
  return comparisons;
}

}  // namespace tercet::importer
