#include <fmt/ranges.h>

#include <iostream>

#include "catalog/publisher_copy.h"
#include "cli/commands.h"
#include "cli/query_files.h"
#include "cli/user/client_options.h"
#include "common/files.h"
#include "common/text_table.h"
#include "compiler/batch_advisor.h"
#include "compiler/declaration_advisor.h"
#include "compiler/size_statistics.h"
#include "plan/public_database.h"
#include "plan/sql_printer.h"
#include "server/api/request_validation.h"
#include "server/plans/explanation.h"
#include "server/plans/manifest_file.h"
#include "server/sql/template_parser.h"

namespace tercet {
namespace {

struct ExplainOptions {
  ClientOptions client;
  QueryFiles files;
  std::string recipient;
  QueryArguments arguments;
  std::string format;
  std::vector<uint64_t> versions;
  std::filesystem::path federation_path;
  std::filesystem::path manifest_path;
  std::filesystem::path saved_manifest_path;
  std::filesystem::path advised_federation_path;
  bool measures_keys = false;
  bool omits_advice = false;
  bool lists_size_statistics = false;
};

// `client` is null with --manifests.
Catalog LoadCatalog(const ExplainOptions& options, Client* client, const std::vector<QueryText>& queries) {
  if (client == nullptr) {
    const Federation federation = LoadFederation(options.federation_path);
    return MakeCatalog(federation, ReadManifestFile(options.manifest_path, federation));
  }
  const SnapshotVersions versions = ResolveVersions(*client, options.versions);
  if (!options.saved_manifest_path.empty()) {
    WriteManifestFile(options.saved_manifest_path, client->GetCatalogContent(versions));
  }
  return client->GetCatalog(versions, queries);
}

nlohmann::json DescribeSizeStatistics(Catalog catalog, const std::vector<QueryText>& queries) {
  SizeBounds bounds = std::exchange(catalog.size_bounds, {});
  PublicDatabase database(catalog);
  PlanAnalyzer analyzer(catalog, database);
  nlohmann::json statistics = nlohmann::json::array();
  for (const QueryText& query : queries) {
    for (const SizeStatistic& statistic : ListSizeStatistics(analyzer, query.sql)) {
      statistics.push_back({{"query", query.name},
                            {"id", statistic.id},
                            {"description", DescribeSizeStatistic(statistic, catalog.federation)},
                            {"owners", analyzer.GetPlacement(statistic.relation).owners},
                            {"sql", PrintPlan(BuildMeasurementPlan(statistic))},
                            {"bounds", bounds[statistic.id]}});
    }
  }
  return statistics;
}

// On the parts of the user's own organization.
std::vector<std::optional<double>> MeasureRowsPerKey(Client& client, const Catalog& catalog,
                                                     const std::vector<KeyOrigin>& keys) {
  std::vector<QueryText> queries;
  for (const auto& [table, columns] : keys) {
    std::vector<std::string> names = ListKeyNames(catalog.federation.tables.at(table), {columns}).front();
    std::ranges::transform(names, names.begin(), QuoteIdentifier);
    queries.push_back(
        {table, fmt::format("SELECT DISTINCT {} FROM {}", fmt::join(names, ", "), QuoteIdentifier(table))});
  }
  const std::vector<std::vector<SizeBoundInfo>> bounds = client.DescribeSizeBounds(queries);
  std::vector<std::optional<double>> rows_per_key(keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    if (bounds.at(index).empty()) continue;
    const uint64_t row_bound = catalog.manifests.at(keys[index].table).at(client.GetOrganization()).row_bound;
    const uint64_t key_bound = std::ranges::max(bounds[index], {}, &SizeBoundInfo::bound).bound;
    rows_per_key[index] = std::max(static_cast<double>(row_bound) / static_cast<double>(key_bound), 1.0);
  }
  return rows_per_key;
}

void WriteAdvisedFederation(const ExplainOptions& options, Client* client,
                            const std::vector<QueryText>& queries) {
  ValidateQueries(queries);
  const Catalog catalog = LoadCatalog(options, client, queries);
  const BatchAdvice advice = AdviseBatchKeys(
      catalog, queries, {.recipient = ResolveRecipient(catalog.federation, options.recipient)},
      [&](const std::vector<KeyOrigin>& keys) {
        return options.measures_keys ? MeasureRowsPerKey(*client, catalog, keys)
                                     : std::vector<std::optional<double>>(keys.size());
      });
  WriteFileAtomically(std::filesystem::absolute(options.advised_federation_path),
                      ReplaceDeclaredKeys(catalog.federation.policy_text, advice.keys));
  for (const std::string& reason : advice.reasons)
    std::cout << "added the key " << EscapeControlCharacters(reason) << '\n';
  if (advice.reasons.empty()) std::cout << "no further key saves a tenth of a query's bytes\n";
}

void RunExplain(const ExplainOptions& options) {
  if (options.manifest_path.empty() && options.client.config_path.empty())
    throw CLI::RequiredError("--config or --manifests");
  const std::unique_ptr<Client> client =
      options.manifest_path.empty() ? options.client.MakeClient() : nullptr;
  const QueryContext context = client ? MakeQueryContext(*client, options.recipient)
                                      : QueryContext{[&] { return LoadFederation(options.federation_path); }};
  const std::vector<QueryText> texts = options.files.LoadQueries(context);
  const std::vector<QueryText> queries = BindExampleArguments(texts, options.arguments);
  if (!options.advised_federation_path.empty()) {
    WriteAdvisedFederation(options, client.get(), queries);
    return;
  }
  if (options.lists_size_statistics) {
    std::cout << FormatJson(
        DescribeSizeStatistics(AddPublisherCopies(LoadCatalog(options, client.get(), queries)), queries));
    return;
  }
  if (client && !options.recipient.empty())
    client->ResolveRecipient(options.recipient);  // waits for a new one
  const Catalog catalog = LoadCatalog(options, client.get(), queries);
  const std::set<std::string> guarded_queries =
      client ? client->ListGuardedQueries(texts, options.recipient) : std::set<std::string>();
  const Explanation explanation = ExplainQueries(catalog, queries, options.recipient, guarded_queries,
                                                 options.format == "json", !options.omits_advice);
  std::cout << explanation.text;
  if (explanation.has_refusal) throw CLI::RuntimeError(kExitFailure);
}

}  // namespace

void AddExplainCommand(CLI::App& app) {
  auto [command, options] = AddClientCommand(
      app, "explain", "Show the stages, methods and cost of queries, and who learns what", RunExplain);
  command.footer("Runs nothing and needs no approval. Exits with 1 if a query would be refused.");
  command.get_option("--config")->required(false);
  AddQueryFileOptions(command, options.files)->required();
  AddRecipientOption(command, options.recipient);
  AddArgumentOption(command, options.arguments);
  AddSnapshotOption(command, options.versions);
  AddReportFormatOption(command, options.format);
  command.add_flag("--size-statistics", options.lists_size_statistics,
                   "Instead, list as JSON the counts that owners bound when they approve");
  command.add_flag("--no-advice", options.omits_advice, "Do not search for declarations that lower the cost");
  command
      .add_option("--save-manifests", options.saved_manifest_path,
                  "Also write the public metadata that the plan depends on")
      ->type_name("FILE");
  CLI::Option* federation =
      command.add_option("--federation", options.federation_path, "The federation file for --manifests")
          ->type_name("FILE");
  CLI::Option* manifests =
      command
          .add_option("--manifests", options.manifest_path, "Plan from this file, with no running federation")
          ->type_name("FILE")
          ->check(CLI::ExistingFile.description(""))
          ->needs(federation)
          ->excludes("--snapshot", "--save-manifests");
  federation->needs(manifests);
  CLI::Option* adoption =
      command
          .add_option("--adopt-advice", options.advised_federation_path,
                      "Instead, write the federation file with the advised keys of all queries")
          ->type_name("FILE")
          ->excludes("--size-statistics");
  command
      .add_flag("--measure-keys", options.measures_keys,
                "For an owner: count those keys in its own snapshots, without publishing")
      ->needs(adoption)
      ->excludes(manifests);
}

}  // namespace tercet
