// approve, revoke and approvals.
#include <fmt/ranges.h>

#include <algorithm>
#include <chrono>
#include <iostream>
#include <sstream>

#include "cli/commands.h"
#include "cli/query_files.h"
#include "cli/user/client_options.h"
#include "cli/user/query_changes.h"
#include "common/error.h"
#include "common/text_table.h"
#include "server/api/api_json.h"

namespace tercet {
namespace {

struct ReviewOptions {
  ClientOptions client;
  QueryFiles files;
  std::vector<std::string> ids;
  std::string recipient;
  std::string format;
  std::string last_date;
  ApprovalTerms terms;
  bool pins_inputs = false;
  bool pins_all_inputs = false;
  bool is_dry_run = false;
};

// Each line gets a prefix, so that none can pass for Tercet's own.
std::string QuoteLines(const std::string& text) {
  std::string quoted;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line.ends_with('\r')) line.pop_back();
    quoted += "  | " + EscapeInvisibleCharacters(line, "\t") + '\n';
  }
  return quoted;
}

std::string FormatInputs(const SnapshotVersions& inputs) {
  std::string text;
  for (const auto& [table, parts] : inputs) {
    text += fmt::format("  input {} is controlled by", table);
    const char* separator = " ";
    for (const auto& [owner, version] : parts) {
      text += fmt::format("{}{} ({})", std::exchange(separator, ", "), owner,
                          version == 0 ? "no snapshot yet" : fmt::format("snapshot {}", version));
    }
    text += '\n';
  }
  return text;
}

std::string FormatTerms(const std::vector<std::string>& terms) {
  return terms.empty() ? ""
                       : EscapeControlCharacters(fmt::format("  terms: {}", fmt::join(terms, "; "))) + '\n';
}

std::string FormatApprovalReport(const ApprovalReport& report) {
  if (report.refusal) {
    const size_t line_end = std::min(report.refusal->find('\n'), report.refusal->size());
    return fmt::format("{}: refused: {}\n{}", report.name,
                       EscapeControlCharacters(report.refusal->substr(0, line_end)),
                       QuoteLines(report.refusal->substr(std::min(line_end + 1, report.refusal->size()))));
  }
  std::string state = report.is_approved ? "approved" : "needs approval";
  if (!report.is_required) state = "needs no approval of this organization";
  std::string text =
      fmt::format("{}: {} (recipient: {})\n{}", report.name, state, report.recipient, QuoteLines(report.sql));
  for (const std::string& disclosure : report.disclosures)
    text += fmt::format("  - {}\n", EscapeControlCharacters(disclosure));
  for (const auto& [description, bound] : report.size_bounds)
    text += fmt::format("  published size: at most {} {}\n", bound, EscapeControlCharacters(description));
  return text + FormatInputs(report.inputs) + FormatTerms(report.terms) +
         fmt::format("  cost: {} shared rows, {} bytes, {} rounds\n  ID: {}\n", report.cost.shared_rows,
                     report.cost.bytes, report.cost.rounds, report.id);
}

// An empty `recipient` matches all. Throws UserError if there is none.
std::vector<ApprovalInfo> SelectApprovals(std::vector<ApprovalInfo> infos, const std::string& id,
                                          const std::string& recipient) {
  std::erase_if(infos, [&](const ApprovalInfo& info) {
    return !info.HasId(id) || (!recipient.empty() && info.recipient != recipient);
  });
  if (infos.empty())
    throw UserError(
        fmt::format("no approval or request for this recipient has the ID {}; see `tercet approvals`", id));
  return infos;
}

void PrintReports(const std::vector<ApprovalReport>& reports,
                  const std::vector<ApprovalInfo>& earlier_approvals, bool is_json) {
  nlohmann::json document = reports;
  std::string text;
  for (size_t index = 0; index < reports.size(); ++index) {
    text += FormatApprovalReport(reports[index]);
    const auto change =
        reports[index].refusal ? std::nullopt : FindQueryChange(reports[index], earlier_approvals);
    if (!change) continue;
    document[index]["change"] = *change;
    text += FormatQueryChange(*change);
  }
  std::cout << (is_json ? FormatJson(document) : text);
}

void RunApprove(const ReviewOptions& options) {
  const auto start_time = std::chrono::steady_clock::now();
  const std::unique_ptr<Client> client = options.client.MakeClient();
  const QueryContext context = MakeQueryContext(*client, options.recipient);
  ApprovalRequest request{.queries = options.is_dry_run ? options.files.LoadQueries(context)
                                                        : options.files.LoadQueriesToApprove(context),
                          .recipient = client->ResolveRecipient(options.recipient),
                          .is_dry_run = options.is_dry_run,
                          .terms = options.terms,
                          .file_texts = options.files.ReadFileTexts()};
  const std::vector<ApprovalInfo> approvals = client->ListApprovals();
  for (const std::string& id : options.ids) {
    // A standing approval precedes a request, so an analyst's file cannot widen the permitted values.
    const std::vector<ApprovalInfo> infos = SelectApprovals(approvals, id, request.recipient);
    const ApprovalInfo& info = infos.front();
    for (const ApprovalInfo& other : infos) {
      if (std::ranges::find_first_of(info.query_ids, other.query_ids) == info.query_ids.end())
        throw UserError(fmt::format("two different queries have the ID {}; pass the file", id));
    }
    if (info.sql.empty()) throw UserError(fmt::format("the log lacks the text of {}; pass its file", id));
    const bool is_name_taken = std::ranges::count(request.queries, info.name, &QueryText::name) > 0;
    request.queries.push_back({is_name_taken ? id : info.name, info.sql});
  }
  if (options.pins_inputs) request.pinned_inputs = PinnedInputs::kOfRecipient;
  if (options.pins_all_inputs) request.pinned_inputs = PinnedInputs::kAll;
  // An expiry_time of 0 means none.
  if (!options.last_date.empty())
    request.terms.expiry_time = std::max<int64_t>(
        1, std::chrono::seconds(std::chrono::days(ParseIsoDate(options.last_date) + 1)).count());
  const std::vector<ApprovalReport> reports = client->Approve(request, start_time);
  PrintReports(reports, approvals, options.format == "json");
  if (std::ranges::any_of(reports, [](const ApprovalReport& report) { return report.refusal.has_value(); })) {
    throw CLI::RuntimeError(kExitFailure);
  }
}

void RunRevoke(const ReviewOptions& options) {
  const auto start_time = std::chrono::steady_clock::now();
  const std::unique_ptr<Client> client = options.client.MakeClient();
  const std::vector<QueryText> queries = options.files.LoadQueriesToRevoke(
      [&] { return client->ListDefinitions(options.recipient, /*allows_stale=*/true); });
  const RevocationResult result =
      client->Revoke({queries, options.recipient, options.ids, options.files.ReadFileTexts()}, start_time);
  std::vector<std::string> names = options.ids;
  for (const QueryText& query : queries) names.push_back(query.name);
  for (const std::string& name : names) {
    const bool was_approved = std::ranges::count(result.unapproved_names, name) == 0;
    std::string outcome = was_approved ? "revoked" : "this text has no approval for this recipient";
    if (result.remaining_ids.contains(name)) {
      outcome += fmt::format(", but other texts of this report stay approved; run `tercet revoke --id {}`",
                             fmt::join(result.remaining_ids.at(name), " --id "));
    }
    std::cout << fmt::format("{}: {}\n", name, outcome);
  }
  if (!result.unapproved_names.empty() || !result.remaining_ids.empty())
    throw CLI::RuntimeError(kExitFailure);
}

void RunListApprovals(const ReviewOptions& options) {
  std::vector<ApprovalInfo> infos = options.client.MakeClient()->ListApprovals();
  if (!options.ids.empty()) infos = SelectApprovals(infos, options.ids.front(), "");
  if (options.format == "json") {
    std::cout << FormatJson(infos);
    return;
  }
  TextTable table{{{"ID"}, {"query"}, {"recipient"}, {"state"}, {"since"}, {"terms"}}};
  std::string texts;
  for (const ApprovalInfo& info : infos) {
    table.rows.push_back({info.id, info.name, info.recipient, info.state, FormatUnixTime(info.unix_time),
                          fmt::format("{}", fmt::join(info.terms, "; "))});
    if (!options.ids.empty()) texts += fmt::format("\n{}:\n{}", info.state, QuoteLines(info.sql));
  }
  std::cout << FormatTextTable(table) << texts;
}

std::pair<CLI::App&, ReviewOptions&> AddReviewCommand(CLI::App& app, const std::string& name,
                                                      const std::string& description,
                                                      void (*run)(const ReviewOptions&)) {
  auto [command, options] = AddClientCommand(app, name, description, run);
  AddQueryFileOptions(command, options.files);
  command
      .add_option("--id", options.ids,
                  "A query that `tercet approvals` lists, instead of its file; repeatable")
      ->type_name("ID")
      ->allow_extra_args(false);
  command.parse_complete_callback([&options] {
    if (options.files.paths.empty() && options.ids.empty()) throw CLI::RequiredError("queries or --id");
  });
  AddRecipientOption(command, options.recipient);
  return {command, options};
}

void AddApproveCommand(CLI::App& app) {
  auto [command, options] = AddReviewCommand(
      app, "approve", "Show what queries disclose, and approve them for this organization", RunApprove);
  command.footer(
      "An approval covers the text and the recipient, for one answer per delivery of this "
      "organization.\nApproving "
      "again replaces the terms, and permits one more answer if the report says so.\nExits with 1 "
      "if a query is refused; the others are approved.");
  command.add_flag("--dry-run", options.is_dry_run, "Show the disclosures, and approve nothing");
  command.add_flag("--allow-detail", options.terms.allows_detail,
                   "Let the answers show values of single rows, as extremes, lists and small groups do");
  command.add_flag("--pin-inputs", options.pins_inputs, "Approve only for the recipient's current snapshots");
  command.add_flag("--pin-all-inputs", options.pins_all_inputs,
                   "Approve only for the current snapshots of all inputs");
  command.add_option("--until", options.last_date, "Let the approval expire after this day, in UTC")
      ->type_name("DATE");
  command
      .add_option("--allow-changing", options.terms.changing_tables,
                  "Let the recipient change these tables, or all for '*', with each delivery, which can "
                  "isolate a customer")
      ->type_name("TABLE")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_flag("--allow-changed-inputs", options.terms.allows_changed_inputs,
                   "Let the recipient rerun with other tables or arguments, which can isolate a customer");
  command
      .add_option("--snapshot", options.terms.superseded_versions,
                  "Let the recipient read this superseded snapshot; repeatable")
      ->type_name("VERSION")
      ->allow_extra_args(false);
  command
      .add_option("--allow-absent", options.terms.absent_owners, "Let the recipient run without these owners")
      ->type_name("ORGANIZATION")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_flag("--allow-few-owners", options.terms.allows_few_owners,
                   "Let a total of a feedback report rest on one other owner, whose value it then shows");
  command.add_flag("--allow-stale", options.terms.allows_stale,
                   "If this organization misses the policy's deadline, let a run read its previous delivery");
  command.add_flag("--allow-omission", options.terms.allows_omission,
                   "If it is late or down then, let a run omit it, which can show its contribution");
  AddReportFormatOption(command, options.format);
}

}  // namespace

void AddReviewCommands(CLI::App& app) {
  AddApproveCommand(app);
  AddReviewCommand(app, "revoke", "Withdraw this organization's approval of queries, or decline requests",
                   RunRevoke)
      .first.footer(
          "Batches that are already accepted still run. Exits with 1 if a query had no approval, or if "
          "another text of its name stays approved.");
  auto [command, options] = AddClientCommand(
      app, "approvals", "List this organization's approvals, and the queries that wait for one",
      RunListApprovals);
  command.add_option("id", options.ids, "Show only this query, with its SQL")->type_name("ID")->expected(1);
  AddReportFormatOption(command, options.format);
}

}  // namespace tercet
