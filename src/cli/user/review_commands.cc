// approve and revoke.
#include <algorithm>
#include <format>
#include <iostream>

#include "cli/commands.h"
#include "cli/user/client_options.h"
#include "common/text_table.h"
#include "server/api_json.h"

namespace tercet {
namespace {

struct ReviewOptions {
  ClientOptions client;
  std::vector<std::filesystem::path> query_paths;
  std::string recipient;
  std::string format;
  bool pins_inputs = false;
  bool is_dry_run = false;
};

std::string FormatApprovalReport(const ApprovalReport& report, bool is_dry_run) {
  if (report.refusal) return std::format("{}: refused: {}\n", report.name, *report.refusal);
  std::string text = std::format("{}: {} (recipient: {})\n", report.name,
                                 !report.is_required ? "needs no approval of this organization"
                                 : is_dry_run        ? "needs approval"
                                                     : "approved",
                                 report.recipient);
  for (const std::string& disclosure : report.disclosures) text += std::format("  - {}\n", disclosure);
  for (const auto& [table, parts] : report.inputs) {
    text += std::format("  input {} is controlled by", table);
    const char* separator = " ";
    for (const auto& [owner, version] : parts) {
      text += std::format("{}{} ({})", std::exchange(separator, ", "), owner,
                          version == 0 ? "no snapshot yet" : std::format("snapshot {}", version));
    }
    text += '\n';
  }
  return text;
}

void RunApprove(const ReviewOptions& options) {
  const std::vector<ApprovalReport> reports = options.client.MakeClient()->Approve(
      {ReadQueryFiles(options.query_paths), options.recipient, options.pins_inputs, options.is_dry_run});
  if (options.format == "json") {
    std::cout << FormatJson(reports);
  } else {
    for (const ApprovalReport& report : reports) {
      std::cout << EscapeControlCharacters(FormatApprovalReport(report, options.is_dry_run), "\n");
    }
  }
  if (std::ranges::any_of(reports, [](const ApprovalReport& report) { return report.refusal.has_value(); })) {
    throw CLI::RuntimeError(kExitFailure);
  }
}

void RunRevoke(const ReviewOptions& options) {
  const std::vector<QueryText> queries = ReadQueryFiles(options.query_paths);
  const std::vector<std::string> unapproved_names =
      options.client.MakeClient()->Revoke(queries, options.recipient);
  for (const QueryText& query : queries) {
    const bool was_approved = std::ranges::count(unapproved_names, query.name) == 0;
    std::cout << std::format("{}: {}\n", query.name,
                             was_approved ? "revoked" : "this text has no approval for this recipient");
  }
  if (!unapproved_names.empty()) throw CLI::RuntimeError(kExitFailure);
}

std::pair<CLI::App&, ReviewOptions&> AddReviewCommand(CLI::App& app, const std::string& name,
                                                      const std::string& description,
                                                      void (*run)(const ReviewOptions&)) {
  auto [command, options] = AddClientCommand(app, name, description, run);
  AddQueryFilesArgument(command, options.query_paths);
  AddRecipientOption(command, options.recipient);
  return {command, options};
}

void AddApproveCommand(CLI::App& app) {
  auto [command, options] = AddReviewCommand(
      app, "approve", "Show what queries disclose, and approve them for this organization", RunApprove);
  command.footer(
      "An approval covers the exact text, the recipient and the policy, until it is revoked.\nExits with 1 "
      "if a query is refused; the others are approved.");
  command.add_flag("--dry-run", options.is_dry_run, "Show the disclosures, and approve nothing");
  command.add_flag("--pin-inputs", options.pins_inputs,
                   "Approve only for the current snapshots of all inputs");
  AddReportFormatOption(command, options.format);
}

}  // namespace

void AddReviewCommands(CLI::App& app) {
  AddApproveCommand(app);
  AddReviewCommand(app, "revoke", "Withdraw this organization's approval of queries", RunRevoke)
      .first.footer("Batches that are already accepted still run. Exits with 1 if a query had no approval.");
}

}  // namespace tercet
