// The query files of a command, and the views and macros that they use (docs/views.md).
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <functional>
#include <map>
#include <vector>

#include "compiler/compiler.h"
#include "server/sql/views/definition.h"

namespace tercet {

class Client;

struct QueryContext {
  std::function<Federation()> get_federation;            // only called if a query uses a view
  std::function<Definitions()> list_stored_definitions;  // may be empty
};

// With the policy in force, and the definitions of `recipient`. The arguments must outlive the result.
QueryContext MakeQueryContext(Client& client, const std::string& recipient);

struct QueryFiles {
  std::vector<std::filesystem::path> paths;
  std::filesystem::path views_path;

  // Those of `views_path`, or else those of `list_stored_definitions`.
  Definitions LoadDefinitions(const std::function<Definitions()>& list_stored_definitions = {}) const;
  // The queries, expanded with those definitions. Throws UserError. With `keeps_refused_queries`, a query
  // that cannot be expanded gets the text of FormatRefusedText instead, unless that applies to all.
  std::vector<QueryText> LoadQueries(const QueryContext& context, bool keeps_refused_queries = false) const;
  // Throws UserError if a query needs a stored definition, which its author could change after the owner's
  // review.
  std::vector<QueryText> LoadQueriesToApprove(const QueryContext& context) const;
  // A query that the definitions cannot expand keeps the text of its file, so that no definition prevents a
  // revocation.
  std::vector<QueryText> LoadQueriesToRevoke(
      const std::function<Definitions()>& list_stored_definitions) const;
  // The unexpanded texts, by query name.
  std::map<std::string, std::string> ReadFileTexts() const;
};

// Adds the positional argument, which it returns, and --views. `files` must outlive `command`.
CLI::Option* AddQueryFileOptions(CLI::App& command, QueryFiles& files);

}  // namespace tercet
