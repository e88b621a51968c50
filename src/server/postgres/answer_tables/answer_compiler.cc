#include "server/postgres/answer_tables/answer_compiler.h"

#include <fmt/ranges.h>

#include "compiler/import/importer.h"
#include "compiler/import/statement_check.h"
#include "compiler/passes/normalize/unify_repeated_subplans.h"
#include "compiler/passes/numeric/double_sums.h"
#include "plan/canonical_plan.h"
#include "plan/sql_printer.h"
#include "server/postgres/answer_tables/answer_table.h"
#include "server/postgres/error.h"
#include "server/sql/sql_tokens.h"

namespace tercet::postgres {
namespace {

// Exceeds the rows of a table, and the bytes of a string, that one query can load.
constexpr uint64_t kSizeBound = uint64_t{1} << 31;

std::string FormatTableName(const std::string& report_name) {
  return fmt::format("{}.{}", kAnswerSchema, QuoteIdentifier(report_name));
}

// Private tables of one owner, of whose rows the compiler assumes nothing but the types.
Catalog MakeAnswerCatalog(const AnswerSchema& schema) {
  const std::string owner = "recipient";
  Catalog catalog;
  catalog.federation.organizations[owner];
  catalog.federation.limits.max_recursion_depth = kMaxAnswerRecursionDepth;
  for (const auto& [name, columns] : schema) {
    TableDefinition& table = catalog.federation.tables[name] = {.name = name, .owners = {owner}};
    Manifest& manifest = catalog.manifests[name][owner] = {.row_bound = kSizeBound};
    for (size_t index = 0; index < columns.column_names.size(); ++index) {
      table.columns.push_back({columns.column_names[index], columns.column_types[index]});
      manifest.columns.push_back({.max_length = kSizeBound});
    }
  }
  return catalog;
}

// The passes of OptimizeQuery that define results. The others divide a plan among organizations.
PlanPtr ApplyDefiningPasses(const PlanPtr& imported, PlanAnalyzer& analyzer) {
  Decisions decisions;
  PassContext context{analyzer, decisions};
  PlanPtr plan = CopyWithFreshIds(imported, context.next_column_id);
  for (const auto pass : {UnifyRepeatedSubplans, ExpandAllDoubleSums})
    plan = PruneColumns(MakeProjection(pass(plan, context), plan->columns, {}), GetColumnIds(plan->columns));
  return plan;
}

template <typename Function>
auto ReportRefusalAsUnsupported(const Function& function) {
  try {
    return function();
  } catch (const UserError& error) {
    throw PostgresError(sqlstate::kFeatureNotSupported, error.what());
  }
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
  std::string sql = fmt::format("{} CREATE SCHEMA {};", FormatTimeMacros(unix_time), kAnswerSchema);
  for (const auto& [name, columns] : schema) {
    std::vector<std::string> definitions = columns.column_names;
    for (size_t index = 0; index < definitions.size(); ++index)
      definitions[index] = QuoteIdentifier(definitions[index]) + " " + columns.column_types[index].name;
    sql += fmt::format("CREATE TABLE {} ({});", FormatTableName(name), fmt::join(definitions, ", "));
  }
  return sql;
}

CompiledAnswerQuery CompileAnswerQuery(const AnswerSchema& schema, const std::string& sql,
                                       int64_t unix_time) {
  const Catalog catalog = MakeAnswerCatalog(schema);
  PublicDatabase database(FormatAnswerDefinitions(schema, unix_time));
  ReportRefusalAsUnsupported([&] { return importer::CheckStatement(database, sql); });
  const BoundQuery bound = BindQuery(database, catalog.federation, sql);
  PlanAnalyzer analyzer(catalog, database);
  const PlanPtr plan = ReportRefusalAsUnsupported(
      [&] { return ApplyDefiningPasses(ImportUnruledQuery(database, catalog, bound).root, analyzer); });
  return {{bound.column_names, bound.column_types}, PrintPlan(plan, {.get_table_source = FormatTableName})};
}

}  // namespace tercet::postgres
