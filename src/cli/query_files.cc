#include "cli/query_files.h"

#include <fmt/format.h>

#include "common/error.h"
#include "common/files.h"
#include "server/client/client.h"
#include "server/sql/views/expansion.h"

namespace tercet {

std::vector<QueryText> QueryFiles::LoadQueries(
    const std::function<Definitions()>& list_stored_definitions) const {
  std::vector<QueryText> queries = ReadQueryFiles(paths);
  Definitions definitions;
  if (!views_path.empty()) {
    definitions = ApplyStatements({}, ReadQueryFiles({views_path})[0].sql);
  } else if (list_stored_definitions && !queries.empty()) {
    definitions = list_stored_definitions();
  }
  for (QueryText& query : queries) {
    try {
      query.sql = ExpandDefinitions(query.sql, definitions).sql;
    } catch (const UserError& error) {
      throw UserError(fmt::format("{}: {}", query.name, error.what()));
    }
  }
  return queries;
}

std::vector<QueryText> QueryFiles::LoadQueriesToApprove(
    const std::function<Definitions()>& list_stored_definitions) const {
  std::vector<QueryText> queries = LoadQueries();
  const std::vector<QueryText> expanded_queries = LoadQueries(list_stored_definitions);
  for (size_t index = 0; index < queries.size(); ++index) {
    if (queries[index].sql == expanded_queries[index].sql) continue;
    throw UserError(
        fmt::format("nothing was approved: {} uses stored views or macros, which can change after your "
                    "review; save them with `tercet views show -o views.sql`, and pass `--views views.sql`",
                    queries[index].name));
  }
  return queries;
}

CLI::Option* AddQueryFileOptions(CLI::App& command, QueryFiles& files) {
  command.add_option("--views", files.views_path, "Take the queries' views and macros from this file")
      ->type_name("FILE");
  return command
      .add_option("queries", files.paths, "Files with one SELECT each; a query is named after its file")
      ->type_name("QUERY.sql");
}

}  // namespace tercet
