#include "server/postgres/answer_tables/answer_compiler.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "compiler/import/importer.h"
#include "compiler/import/statement_check.h"
#include "compiler/passes/aggregation/aggregate_algebra.h"
#include "compiler/passes/normalize/determine_group_keys.h"
#include "compiler/passes/normalize/unify_repeated_subplans.h"
#include "compiler/passes/numeric/double_sums.h"
#include "plan/canonical_plan.h"
#include "plan/ordered_call.h"
#include "server/postgres/answer_tables/answer_table.h"
#include "server/postgres/answer_tables/direct_evaluation.h"
#include "server/postgres/error.h"
#include "server/sql/sql_tokens.h"

namespace tercet::postgres {
namespace {

AnswerSchema AddOrdinalColumns(AnswerSchema schema) {
  for (auto& [name, columns] : schema) {
    columns.column_names.emplace_back(kOrdinalColumn);
    columns.column_types.push_back(kBigintType);
  }
  return schema;
}

std::string FormatTableDefinitions(std::string_view schema_name, const AnswerSchema& schema) {
  std::string sql = fmt::format("CREATE SCHEMA {};", schema_name);
  for (const auto& [name, columns] : schema) {
    std::vector<std::string> definitions = columns.column_names;
    for (size_t index = 0; index < definitions.size(); ++index)
      definitions[index] = QuoteIdentifier(definitions[index]) + " " + columns.column_types[index].name;
    sql += fmt::format("CREATE TABLE {}.{} ({});", schema_name, QuoteIdentifier(name),
                       fmt::join(definitions, ", "));
  }
  return sql;
}

// Defines each answer table as an ordered subquery, whose order the importer keeps wherever a result depends
// on it.
std::string FormatOrderedViews(const AnswerSchema& ordinal_schema) {
  std::string sql = FormatTableDefinitions(kOrdinalSchema, ordinal_schema) +
                    fmt::format("CREATE SCHEMA {};", kAnswerSchema);
  for (const auto& [name, columns] : ordinal_schema) {
    sql += fmt::format("CREATE VIEW {0}.{1} AS SELECT * EXCLUDE ({2}) FROM {3} ORDER BY {2};", kAnswerSchema,
                       QuoteIdentifier(name), kOrdinalColumn, FormatOrdinalTableName(name));
  }
  return sql;
}

// For each call with a FILTER, DuckDB allocates a vector for each argument of all calls. The importer adds
// such calls for exact sums, moments, any_value, arg_min and arg_max.
PlanPtr MoveFiltersIntoArguments(const PlanPtr& plan) {
  if (plan->GetIf<Aggregate>() == nullptr) return plan;
  Aggregate aggregate = *plan->GetIf<Aggregate>();
  for (AggregateCall& call : aggregate.calls) {
    if (!call.filter) continue;
    if (call.function == Function::kFirst) {
      std::vector<SortKey> order = DetachOrder(call);
      order.insert(order.begin(), {call.filter, /*is_descending=*/true});
      call = AttachOrder(call, order);
    } else if (call.arguments.size() > 1 || (!IsCount(call) && call.function != Function::kSum)) {
      continue;
    }
    if (call.arguments.empty()) call = {Function::kCount, {MakeBoolean(true)}, false, call.filter};
    ExpressionPtr& value = call.arguments.front();
    value = ApplyFilter(value, std::exchange(call.filter, nullptr));
  }
  return RebuildNode(plan, std::move(aggregate), plan->inputs);
}

// The passes of OptimizeQuery that define results. The others divide a plan among organizations.
PlanPtr ApplyDefiningPasses(const PlanPtr& imported, PlanAnalyzer& analyzer) {
  Decisions decisions;
  PassContext context{analyzer, decisions};
  PlanPtr plan = CopyWithFreshIds(imported, context.next_column_id);
  for (const auto pass : {UnifyRepeatedSubplans, DetermineGroupKeys, ExpandAllDoubleSums})
    plan = PruneColumns(MakeProjection(pass(plan, context), plan->columns, {}), GetColumnIds(plan->columns));
  return TransformBottomUp(plan, MoveFiltersIntoArguments);
}

template <typename Function>
auto ReportRefusalAsUnsupported(const Function& function) {
  try {
    return function();
  } catch (const UserError& error) {
    throw PostgresError(sqlstate::kFeatureNotSupported, error.what());
  }
}

CompiledAnswerQuery ImportAnswerQuery(PublicDatabase& database, const AnswerSchema& ordinal_schema,
                                      const std::string& sql, bool uses_auxiliary_joins) {
  AnswerCatalog catalog;
  for (const auto& [name, columns] : ordinal_schema) catalog.AddTable(name, columns);
  const PlanMapper apply_passes = [&](const PlanPtr& imported) {
    PlanAnalyzer analyzer(catalog.GetCatalog(), database);
    return ApplyDefiningPasses(imported, analyzer);
  };
  const ImportOptions options{
      .breaks_ties_by_input_order = true,
      .permits_cleartext_types = true,
      .uses_auxiliary_joins = uses_auxiliary_joins,
      .list_recursive_rows = [&](importer::PlanBuilder& builder, const importer::RecursiveCte& cte) {
        return catalog.AddRecursiveCte(builder, cte, apply_passes);
      }};
  ReportRefusalAsUnsupported(
      [&] { return importer::CheckStatement(database, sql, /*permits_collations=*/true); });
  const auto bind_query = [&] { return BindQuery(database, catalog.GetCatalog().federation, sql, options); };
  // The first import has already reported the errors of the binding.
  const BoundQuery bound = uses_auxiliary_joins ? ReportRefusalAsUnsupported(bind_query) : bind_query();
  const PlanPtr plan = ReportRefusalAsUnsupported(
      [&] { return apply_passes(ImportUnruledQuery(database, catalog.GetCatalog(), bound, options).root); });
  return {{bound.column_names, bound.column_types}, plan, std::move(catalog)};
}

CompiledAnswerQuery MakeDirectQuery(PublicDatabase& database, const std::string& sql) {
  CompiledAnswerQuery compiled;
  for (auto& [name, type_name] : database.DescribeColumns(sql)) {
    compiled.columns.column_names.push_back(std::move(name));
    compiled.columns.column_types.push_back(ParseType(type_name));
  }
  return compiled;
}

}  // namespace

AnswerSchema MakeAnswerSchema(const std::vector<ReleasedReport>& reports) {
  AnswerSchema schema;
  for (const ReleasedReport& report : reports) schema[report.name] = MakeTableColumns(report);
  return schema;
}

std::string ReplaceTimeKeywords(const std::string& sql) {
  std::string result;
  SqlToken previous;
  for (const SqlToken& token : TokenizeSql(sql)) {
    std::string_view text = token.text;
    if (!previous.Matches(".") && !previous.Matches("as")) {
      if (token.Matches("current_date")) text = "today()";
      if (token.Matches("current_timestamp")) text = "now()";
    }
    result.append(token.separator).append(text);
    previous = token;
  }
  return result;
}

std::string FormatTimeMacros(int64_t unix_time) {
  return fmt::format("CREATE MACRO now() AS make_timestamp({}); CREATE MACRO today() AS now()::DATE;",
                     unix_time * kMicrosecondsPerSecond);
}

std::string FormatAnswerDefinitions(const AnswerSchema& schema, int64_t unix_time) {
  return FormatTimeMacros(unix_time) + FormatTableDefinitions(kAnswerSchema, schema);
}

CompiledAnswerQuery CompileAnswerQuery(const AnswerSchema& schema, const std::string& sql,
                                       int64_t unix_time) {
  const AnswerSchema ordinal_schema = AddOrdinalColumns(schema);
  PublicDatabase database(FormatTimeMacros(unix_time) + FormatOrderedViews(ordinal_schema) +
                          "SET GLOBAL TimeZone = 'UTC'");
  const auto try_import = [&](bool uses_auxiliary_joins) -> std::optional<CompiledAnswerQuery> {
    try {
      return ImportAnswerQuery(database, ordinal_schema, sql, uses_auxiliary_joins);
    } catch (const PostgresError& error) {
      if (error.GetCode() != sqlstate::kFeatureNotSupported) throw;
      return std::nullopt;
    }
  };
  if (auto compiled = try_import(/*uses_auxiliary_joins=*/false)) return std::move(*compiled);
  if (!CanEvaluateDirectly(database, sql))
    return ImportAnswerQuery(database, ordinal_schema, sql, /*uses_auxiliary_joins=*/true);
  if (PrefersAuxiliaryJoins(database, sql)) {
    if (auto compiled = try_import(/*uses_auxiliary_joins=*/true)) return std::move(*compiled);
  }
  return MakeDirectQuery(database, sql);
}

}  // namespace tercet::postgres
