// `tercet reference`.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "cli/commands.h"
#include "cli/query_files.h"
#include "cli/reference/pooled_database.h"
#include "common/error.h"
#include "common/files.h"
#include "common/text_table.h"
#include "server/answers/answer_writer.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

struct ReferenceOptions {
  fs::path federation_file;
  fs::path data_directory;
  fs::path output_directory;
  // Makes a join whose condition is in WHERE linear instead of quadratic. It is off because the query as
  // written defines the answer; turn it on for large tables (journal/reference_command.md).
  bool optimizes_joins = false;
  QueryFiles files;
};

// `contents` is by file name. No file is replaced before all are written.
void ReplaceFiles(const fs::path& directory, const std::map<std::string, std::string>& contents) {
  FileSystem& file_system = GetSystemFileSystem();
  file_system.CreateDirectories(directory);
  const TemporaryDirectory staging_directory(directory);
  for (const auto& [name, content] : contents) {
    if (fs::is_directory(directory / name)) throw UserError((directory / name).string() + " is a directory");
    WriteFileAtomically(staging_directory.GetPath() / name, content);
  }
  for (const auto& [name, content] : contents)
    file_system.Rename(staging_directory.GetPath() / name, directory / name);
  file_system.Sync(directory);
}

void RunReference(const ReferenceOptions& options) {
  const Federation federation = LoadFederation(options.federation_file);
  const std::vector<QueryText> queries =
      options.files.LoadQueries({[&]() -> const Federation& { return federation; }});
  std::map<std::string, std::string> answers;
  for (const QueryText& query : queries) {
    if (!answers.emplace(query.name + ".csv", "").second)
      throw UserError(fmt::format("two queries are named {}; rename one file", query.name));
  }
  reference::PooledDatabase database(federation, options.data_directory, options.optimizes_joins);
  database.CreateDefinitions(options.files.LoadDefinitions());
  const std::map<std::string, std::string> file_texts = options.files.ReadFileTexts();
  size_t failure_count = 0;
  for (const QueryText& query : queries) {
    try {
      answers[query.name + ".csv"] =
          FormatAnswer(database.RunQuery(query.sql, file_texts.at(query.name)), AnswerFormat::kCsv);
    } catch (const UserError& error) {
      std::cerr << EscapeControlCharacters(fmt::format("{} failed: {}", query.name, error.what())) << '\n';
      ++failure_count;
    }
  }
  if (failure_count > 0)
    throw UserError(
        fmt::format("{} of {} queries failed; no file was written", failure_count, queries.size()));
  ReplaceFiles(fs::absolute(options.output_directory), answers);
}

}  // namespace

void AddReferenceCommand(CLI::App& app) {
  const auto options = std::make_shared<ReferenceOptions>();
  CLI::App* command =
      app.add_subcommand("reference", "Run queries in plain text on pooled files, to check answers");
  command->add_option("--federation", options->federation_file, "The federation file")->required();
  command->add_option("--data", options->data_directory, "Holds ORGANIZATION/TABLE/* and public/TABLE/*")
      ->required()
      ->check(CLI::ExistingDirectory);
  command
      ->add_option("--output-directory", options->output_directory,
                   "Receives QUERY.csv, unless any query fails")
      ->required();
  command->add_flag("--optimize-joins", options->optimizes_joins,
                    "Let DuckDB push filters down and reorder joins; default: evaluate as written");
  AddQueryFileOptions(*command, options->files)->required();
  command->callback([options] { RunReference(*options); });
}

}  // namespace tercet
