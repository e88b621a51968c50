// policy show, accept and withdraw.
#include <fmt/ranges.h>

#include <iostream>

#include "cli/commands.h"
#include "cli/organization_directory.h"
#include "cli/user/client_options.h"
#include "common/error.h"
#include "common/text_table.h"
#include "server/api/api_json.h"

namespace tercet {
namespace {

struct PolicyOptions {
  ClientOptions client;
  std::filesystem::path federation_file;
  std::filesystem::path output_directory;
  std::string id;
  std::string format;
  bool is_dry_run = false;
};

std::string FormatChange(const PolicyChangeInfo& change) {
  std::string text = change.missing_voters.empty() ? fmt::format("change {}: adopted\n", change.id)
                                                   : fmt::format("change {}: waiting for {}\n", change.id,
                                                                 fmt::join(change.missing_voters, ", "));
  for (const std::string& line : change.differences)
    text += fmt::format("  {}\n", EscapeControlCharacters(line));
  return text;
}

void RunShow(const PolicyOptions& options) {
  const PolicyStatus status = options.client.MakeClient()->GetPolicyStatus();
  if (!options.output_directory.empty()) {
    const std::filesystem::path directory = std::filesystem::absolute(options.output_directory);
    WriteFederationFile(ParsePolicyDocument(status.document), directory);
    for (const Organization& organization : status.former_members)
      WriteFormerMemberFile(organization, directory);
  }
  if (options.format == "json") {
    std::cout << FormatJson(status);
    return;
  }
  std::cout << fmt::format("policy {}\n", status.document.policy_hash);
  if (status.delay) std::cout << EscapeControlCharacters(*status.delay) << '\n';
  for (const PolicyChangeInfo& change : status.proposals) std::cout << FormatChange(change);
}

// The keys of present members in `next` that `running` lacks. A vote changes none of them.
std::vector<std::string> ListIgnoredKeys(const PolicyDocument& running, const PolicyDocument& next) {
  std::vector<std::string> keys;
  for (const auto& [name, organization] : next.organizations) {
    if (!running.organizations.contains(name)) continue;
    const Organization& known = running.organizations.at(name);
    const Organization merged = MergeOrganizations(organization, known);
    const auto add_key_if = [&](bool is_changed, std::string_view key) {
      if (is_changed) keys.push_back(fmt::format("organizations.{}.{}", name, key));
    };
    add_key_if(merged.coordinator_address != known.coordinator_address, "address");
    add_key_if(merged.standby_address != known.standby_address, "standby_address");
    add_key_if(merged.gateway_address != known.gateway_address, "gateway_address");
    add_key_if(!IsSameCertificate(merged.ca_certificate, known.ca_certificate), "ca_certificate");
    add_key_if(merged.retired_ca_certificates.size() > known.retired_ca_certificates.size(),
               "retired_ca_certificates");
    add_key_if(merged.revoked_certificates != known.revoked_certificates, "revoked_certificates");
  }
  return keys;
}

void ReportIgnoredKeys(const PolicyDocument& running, const PolicyDocument& next) {
  const std::vector<std::string> keys = ListIgnoredKeys(running, next);
  if (keys.empty()) return;
  const std::string message = fmt::format(
      "a vote does not change {}; for that, each organization saves the new member file in members/, and "
      "restarts its nodes",
      fmt::join(keys, ", "));
  // With the same text, the command repeats the vote for the running policy.
  if (next.policy_hash == running.policy_hash && next.policy_text != running.policy_text)
    throw UserError("the federation already runs this policy, and " + message);
  std::cerr << "warning: " << message << '\n';
}

void RunAccept(const PolicyOptions& options) {
  if (options.federation_file.empty() && options.id.empty()) throw CLI::RequiredError("file or --id");
  PolicyVote vote{.id = options.id, .is_dry_run = options.is_dry_run};
  if (options.id.empty()) vote.document = MakePolicyDocument(LoadFederation(options.federation_file));
  const auto client = options.client.MakeClient();
  if (options.id.empty()) ReportIgnoredKeys(client->GetPolicyStatus().document, vote.document);
  const PolicyChangeInfo change = client->VoteForPolicy(vote);
  std::cout << (options.format == "json" ? FormatJson(change) : FormatChange(change));
}

void RunWithdraw(const PolicyOptions& options) { options.client.MakeClient()->WithdrawPolicyVote(); }

}  // namespace

void AddPolicyCommands(CLI::App& app) {
  CLI::App& policy =
      *app.add_subcommand("policy", "Change the federation file and the schema while the nodes run");
  policy.require_subcommand(1);

  auto [show, show_options] =
      AddClientCommand(policy, "show", "Show the running policy, and the proposed changes", RunShow);
  show.add_option("-o,--output-directory", show_options.output_directory,
                  "Also write its federation.toml and schema.sql")
      ->type_name("DIRECTORY");
  AddReportFormatOption(show, show_options.format);

  auto [accept, accept_options] =
      AddClientCommand(policy, "accept", "Propose a change, or vote for one", RunAccept);
  accept.footer(
      "A change takes effect once every organization that remains has accepted it, and the running\nbatches "
      "have ended. A later vote replaces this one.");
  CLI::Option* file =
      accept.add_option("file", accept_options.federation_file, "The new federation file")->type_name("FILE");
  accept.add_option("--id", accept_options.id, "A change that `tercet policy show` lists, instead of a file")
      ->type_name("ID")
      ->excludes(file);
  accept.add_flag("--dry-run", accept_options.is_dry_run, "Show the differences, and accept nothing");
  AddReportFormatOption(accept, accept_options.format);

  AddClientCommand(policy, "withdraw",
                   "Withdraw this organization's vote for a change that is not adopted yet", RunWithdraw);
}

}  // namespace tercet
