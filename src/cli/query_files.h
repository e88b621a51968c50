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

struct QueryFiles {
  std::vector<std::filesystem::path> paths;
  std::filesystem::path views_path;

  // The queries, expanded with the definitions of `views_path`, or else with those of
  // `list_stored_definitions`. Throws UserError.
  std::vector<QueryText> LoadQueries(const std::function<Definitions()>& list_stored_definitions = {}) const;
  // Throws UserError if a query needs a stored definition, which its author could change after the owner's
  // review.
  std::vector<QueryText> LoadQueriesToApprove(
      const std::function<Definitions()>& list_stored_definitions) const;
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
