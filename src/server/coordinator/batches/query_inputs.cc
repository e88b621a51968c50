#include "server/coordinator/batches/query_inputs.h"

#include <mutex>

#include "common/ascii.h"
#include "common/threads.h"
#include "compiler/disclosures.h"
#include "compiler/import/importer.h"
#include "compiler/search/trial.h"
#include "server/plans/query_screen.h"
#include "server/sql/sql_tokens.h"
#include "server/sql/template_parser.h"

namespace tercet {
namespace {

nlohmann::json ListBoundTables(const nlohmann::json& request) {
  const Catalog catalog{ParsePolicyDocument(request.at("policy").get<PolicyDocument>())};
  PublicDatabase database(catalog);
  nlohmann::json tables = nlohmann::json::array();
  CatchRefusal([&] {
    tables = AddDomainTables(catalog.federation,
                             BindQuery(database, catalog.federation, request.at("sql")).read_columns);
  });
  return tables;
}

// A superset of ListBoundTables that needs no binding.
std::set<std::string> ListNamedTables(const Federation& federation, const std::string& sql) {
  std::set<std::string> words;
  for (const SqlToken& token : TokenizeSql(sql)) words.insert(ConvertToLowerCase(token.GetValue()));
  ScannedColumns columns;
  for (const auto& [name, table] : federation.tables) {
    if (!words.contains(ConvertToLowerCase(name))) continue;
    for (size_t index = 0; index < table.columns.size(); ++index) columns[name].insert(index);
  }
  const std::vector<std::string> tables = AddDomainTables(federation, columns);
  return {tables.begin(), tables.end()};
}

}  // namespace

const IsolatedFunction kListQueryTables{"list_query_tables", ListBoundTables};

std::set<std::string> ListRequestedTables(const Federation& federation, const std::vector<QueryText>& queries,
                                          const QueryArguments& arguments) {
  std::mutex mutex;
  std::set<std::string> tables;
  const auto add_tables = [&](size_t index) {
    CatchRefusal([&] {
      const nlohmann::json request = {{"policy", MakePolicyDocument(federation)},
                                      {"sql", BindExampleArguments({queries[index]}, arguments)[0].sql}};
      std::set<std::string> query_tables;
      try {
        query_tables = CallIsolatedCached(kListQueryTables, request, kCompilationLimits);
      } catch (const IsolatedCallError& error) {
        // The compilation has its own time limit, and may succeed. Any other failure repeats there.
        if (error.IsTimeout()) query_tables = ListNamedTables(federation, queries[index].sql);
      }
      const std::scoped_lock lock(mutex);
      tables.merge(query_tables);
    });
  };
  RunInParallel(queries.size(), add_tables, kMaxIsolatedCallsPerRequest);
  return tables;
}

}  // namespace tercet
