#include "server/plans/explanation.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/text_table.h"
#include "compiler/explain.h"
#include "compiler/import/importer.h"
#include "plan/canonical_plan.h"
#include "plan/plan_rewriting.h"
#include "plan/sql_printer.h"
#include "server/api/request_validation.h"
#include "server/isolation/catalog_json.h"
#include "server/plans/query_screen.h"

namespace tercet {
namespace {

// The SQL that defines the answer of `query`; std::nullopt if no disclosure rule changes it.
std::optional<std::string> FindRewrittenSql(const Catalog& catalog, const QueryText& query,
                                            const QueryPlan& plan) {
  const auto has_rules = [&](const std::string& table) {
    return !catalog.federation.tables.at(table).disclosure_rules.empty();
  };
  if (std::ranges::none_of(plan.tables, has_rules)) return std::nullopt;
  PublicDatabase database(catalog);
  Query imported = ImportQuery(database, catalog, query.sql);
  for (std::string& name : imported.column_names) name = QuoteIdentifier(name);
  return fmt::format("SELECT * FROM ({}) AS answer({})",
                     PrintPlan(PruneColumns(imported.root, GetColumnIds(imported.root->columns))),
                     fmt::join(imported.column_names, ", "));
}

std::string AddRewrittenSql(std::string text, bool is_json, const Catalog& catalog,
                            const std::vector<QueryText>& queries, const BatchPlan& plan) {
  for (size_t index = 0; index < queries.size(); ++index) {
    const std::optional<std::string> sql = FindRewrittenSql(catalog, queries[index], plan.queries[index]);
    if (sql && is_json) {
      nlohmann::ordered_json document = nlohmann::ordered_json::parse(text);
      document.at("queries").at(index)["rewritten_sql"] = *sql;
      text = document.dump(2) + '\n';
    } else if (sql) {
      text += fmt::format("\n{} with its disclosure rules:\n{}\n", queries[index].name, *sql);
    }
  }
  return text;
}

std::string DescribeGuardedCost(const ScreenedQuery& guarded) {
  if (guarded.refusal)
    return fmt::format("{} It is otherwise refused: {}", kUnguardedCostNote, *guarded.refusal);
  return fmt::format("{} With the guard it is {}.", kUnguardedCostNote, FormatCost(guarded.cost));
}

nlohmann::json ExplainRequestedQuery(const nlohmann::json& request) {
  return ExplainQueries(DecodeCatalog(request.at("catalog")), {request.at("query").get<QueryText>()},
                        request.at("recipient"), request.at("guarded_queries").get<std::set<std::string>>(),
                        request.at("is_json"))
      .text;
}

}  // namespace

const IsolatedFunction kExplainQuery{"explain_query", ExplainRequestedQuery};

std::string ExplainIsolatedQuery(const Catalog& catalog, const QueryText& query, const std::string& recipient,
                                 const std::set<std::string>& guarded_queries, bool is_json) {
  // The advice compiles the query again for each candidate declaration.
  constexpr IsolationLimits kLimits{.cpu_time = 3 * kCompilationLimits.cpu_time};
  try {
    return CallIsolated(kExplainQuery,
                        {{"catalog", EncodeCatalog(catalog)},
                         {"query", query},
                         {"recipient", recipient},
                         {"guarded_queries", guarded_queries},
                         {"is_json", is_json}},
                        kLimits);
  } catch (const IsolatedCallError& error) {
    throw UserError(DescribeFatalQuery(error));
  }
}

Explanation ExplainQueries(const Catalog& catalog, std::vector<QueryText> queries,
                           const std::string& recipient, const std::set<std::string>& guarded_queries,
                           bool is_json, bool includes_advice) {
  ValidateQueries(queries);
  CompileOptions options{.recipient = ResolveRecipient(catalog.federation, recipient)};
  const std::vector<ScreenedQuery> guarded = ScreenWithGuards(catalog, queries, options);
  for (size_t index = 0; index < queries.size(); ++index) {
    if (guarded[index].has_guard && guarded_queries.contains(queries[index].name))
      options.guarded_queries.insert(queries[index].name);
  }
  BatchPlan plan = CompileScreenedBatch(catalog, queries, options);
  for (size_t index = 0; index < queries.size(); ++index) {
    QueryPlan& query = plan.queries[index];
    if (options.guarded_queries.contains(query.name)) {
      if (guarded[index].refusal) query.refusal = guarded[index].refusal;
    } else if (guarded[index].has_guard && !query.refusal) {
      query.disclosures.push_back(DescribeGuardedCost(guarded[index]));
    }
  }
  AdviceByQuery advice;
  for (size_t index = 0; includes_advice && index < queries.size(); ++index)
    advice[queries[index].name] = AdviseDeclarations(catalog, queries[index], plan.queries[index], options);
  const std::string text = (is_json ? FormatPlanJson : FormatPlanText)(catalog, plan, advice);
  return {
      EscapeControlCharacters(AddRewrittenSql(text, is_json, catalog, queries, plan), "\n\t"),
      std::ranges::any_of(plan.queries, [](const QueryPlan& query) { return query.refusal.has_value(); })};
}

}  // namespace tercet
