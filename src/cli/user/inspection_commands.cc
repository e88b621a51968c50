// audit and doctor.
#include <algorithm>
#include <format>
#include <iostream>

#include "cli/commands.h"
#include "cli/user/client_options.h"
#include "common/text_table.h"
#include "server/api_json.h"

namespace tercet {
namespace {

struct InspectionOptions {
  ClientOptions client;
  std::string batch_id;
  std::string format;
};

// Sums the rows of the nodes.
std::string FormatEgressTable(const std::vector<EgressRow>& rows) {
  std::map<std::vector<std::string>, std::pair<uint64_t, uint64_t>> totals;
  for (const EgressRow& row : rows) {
    auto& [message_count, byte_count] = totals[{row.batch_id, row.recipient, row.egress_class, row.label}];
    message_count += row.message_count;
    byte_count += row.byte_count;
  }
  TextTable table{{{"batch"}, {"to"}, {"class"}, {"content"}, {"messages", true}, {"bytes", true}}};
  for (const auto& [key, counts] : totals) {
    std::vector<std::string>& cells = table.rows.emplace_back(key);
    cells.insert(cells.end(), {std::to_string(counts.first), std::to_string(counts.second)});
  }
  return FormatTextTable(table);
}

void RunAudit(const InspectionOptions& options) {
  AuditReport report = options.client.MakeClient()->Audit();
  if (!options.batch_id.empty()) {
    std::erase_if(report.egress, [&](const EgressRow& row) { return row.batch_id != options.batch_id; });
  }
  if (options.format == "json") {
    std::cout << FormatJson(report);
  } else {
    std::cout << std::format(
        "verified the hashes and signatures of {} log entries; the last hash is {}\n\n{}", report.entry_count,
        report.last_hash, FormatEgressTable(report.egress));
  }
  for (const std::string& node : report.unreachable_nodes) {
    std::cerr << std::format("error: worker {} is unreachable, so its ledger is missing\n", node);
  }
  if (!report.unreachable_nodes.empty()) throw CLI::RuntimeError(kExitEnvironmentError);
}

std::vector<Diagnosis> CollectDiagnoses(const ClientOptions& options) {
  std::vector<Diagnosis> diagnoses;
  std::string subject = "configuration";
  try {
    const std::unique_ptr<Client> client = options.MakeClient();
    diagnoses.push_back(
        {std::exchange(subject, "coordinator"), true, "the federation file, certificate and key agree"});
    std::ranges::move(client->Diagnose(), std::back_inserter(diagnoses));
  } catch (const std::runtime_error& error) {
    diagnoses.push_back({subject, false, error.what()});
  }
  return diagnoses;
}

void RunDoctor(const InspectionOptions& options) {
  const std::vector<Diagnosis> diagnoses = CollectDiagnoses(options.client);
  TextTable table{{{"check"}, {"result"}, {"detail"}}};
  for (const Diagnosis& diagnosis : diagnoses) {
    table.rows.push_back({diagnosis.subject, diagnosis.is_healthy ? "ok" : "FAILED", diagnosis.detail});
  }
  std::cout << (options.format == "json" ? FormatJson(diagnoses) : FormatTextTable(table));
  if (!std::ranges::all_of(diagnoses, &Diagnosis::is_healthy)) throw CLI::RuntimeError(kExitFailure);
}

}  // namespace

void AddInspectionCommands(CLI::App& app) {
  auto [audit, audit_options] =
      AddClientCommand(app, "audit", "Verify the log, and list what left this organization", RunAudit);
  audit.footer("Exits with 1 if the log fails verification, and with 3 if a worker's ledger is missing.");
  audit.add_option("batch-id", audit_options.batch_id, "List only this batch");
  AddReportFormatOption(audit, audit_options.format);

  auto [doctor, doctor_options] = AddClientCommand(
      app, "doctor", "Check certificates, versions, the policy, reachability and link quality", RunDoctor);
  doctor.footer("Exits with 1 if a check fails.");
  AddReportFormatOption(doctor, doctor_options.format);
}

}  // namespace tercet
