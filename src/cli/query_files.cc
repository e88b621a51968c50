#include "cli/query_files.h"

#include <fmt/format.h>

#include "common/error.h"
#include "common/files.h"
#include "compiler/search/trial.h"
#include "server/client/client.h"
#include "server/sql/refused_text.h"
#include "server/sql/views/expansion.h"

namespace tercet {

QueryContext MakeQueryContext(Client& client, const std::string& recipient) {
  const auto get_federation = [&] {
    client.FollowPolicyChange();
    return client.GetFederation();
  };
  return {get_federation, [&] { return client.ListDefinitions(recipient); }};
}

Definitions QueryFiles::LoadDefinitions(const std::function<Definitions()>& list_stored_definitions) const {
  if (!views_path.empty()) return ApplyStatements({}, ReadQueryFiles({views_path})[0].sql);
  return list_stored_definitions && !paths.empty() ? list_stored_definitions() : Definitions();
}

std::vector<QueryText> QueryFiles::LoadQueries(const QueryContext& context,
                                               bool keeps_refused_queries) const {
  std::vector<QueryText> queries = ReadQueryFiles(paths);
  const Definitions definitions = LoadDefinitions(context.list_stored_definitions);
  std::optional<Federation> federation;
  std::vector<std::string> refusals;
  for (QueryText& query : queries) {
    try {
      const Expansion expansion = ExpandDefinitions(query.sql, definitions);
      query.sql = expansion.sql;
      if (expansion.view_names.empty()) continue;
      if (!federation) federation = context.get_federation();
      CheckViewNames(*federation, expansion.view_names);
    } catch (const UserError& error) {
      refusals.push_back(fmt::format("{}: {}", query.name, error.what()));
      if (!keeps_refused_queries || refusals.size() == queries.size()) throw UserError(refusals.front());
      query.sql = FormatRefusedText(query.sql, error.what());
    }
  }
  return queries;
}

std::vector<QueryText> QueryFiles::LoadQueriesToApprove(const QueryContext& context) const {
  std::vector<QueryText> queries = LoadQueries({context.get_federation});
  const std::vector<QueryText> expanded_queries = LoadQueries(context);
  for (size_t index = 0; index < queries.size(); ++index) {
    if (queries[index].sql == expanded_queries[index].sql) continue;
    throw UserError(
        fmt::format("nothing was approved: {} uses stored views or macros, which can change after your "
                    "review; save them with `tercet views show -o views.sql`, and pass `--views views.sql`",
                    queries[index].name));
  }
  return queries;
}

std::vector<QueryText> QueryFiles::LoadQueriesToRevoke(
    const std::function<Definitions()>& list_stored_definitions) const {
  std::vector<QueryText> queries = ReadQueryFiles(paths);
  const Definitions definitions = LoadDefinitions(list_stored_definitions);
  for (QueryText& query : queries)
    CatchRefusal([&] { query.sql = ExpandDefinitions(query.sql, definitions).sql; });
  return queries;
}

std::map<std::string, std::string> QueryFiles::ReadFileTexts() const {
  std::map<std::string, std::string> texts;
  for (const QueryText& query : ReadQueryFiles(paths)) texts[query.name] = query.sql;
  return texts;
}

CLI::Option* AddQueryFileOptions(CLI::App& command, QueryFiles& files) {
  command.add_option("--views", files.views_path, "Take the queries' views and macros from this file")
      ->type_name("FILE");
  return command
      .add_option("queries", files.paths, "Files with one SELECT each; a query is named after its file")
      ->type_name("QUERY.sql");
}

}  // namespace tercet
