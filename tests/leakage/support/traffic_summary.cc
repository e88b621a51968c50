#include "tests/leakage/support/traffic_summary.h"

#include <fmt/format.h>

#include <ranges>
#include <regex>

#include "log/protocol.h"
#include "runtime/execution/loaded_batch.h"
#include "runtime/protocol.h"
#include "runtime/records.h"
#include "runtime/support/state_delta.h"
#include "server/coordinator/audit/ledger_marks.h"
#include "server/coordinator/outputs/release_protocol.h"
#include "server/coordinator/outputs/share_maintenance.h"

namespace tercet {
namespace {

std::string DescribeLink(const LinkMessage& tapped) {
  return fmt::format("{} to {}, {} of {}", tapped.sender, tapped.key.recipient,
                     GetEgressClassName(tapped.key.egress_class), tapped.key.label);
}

std::set<std::string> ListRandomizedStages(const Program& program) {
  std::set<std::string> labels;
  for (size_t stage = 0; stage < program.stages.size(); ++stage) {
    for (const ValueId value : program.stages[stage].operations) {
      if (program.operations[value].Is<operation::Sort>()) labels.insert(GetStageLabel(stage));
    }
  }
  return labels;
}

// Timing decides how outputs are grouped into records, so each output gets its own line.
void AddRecordLines(const Statement& statement, std::set<std::string>& lines) {
  const nlohmann::json record = nlohmann::json::parse(statement.text);
  const nlohmann::json& body = record.at("body");
  nlohmann::json parts = nlohmann::json::array({body});
  if (record.at("type") == "output") parts = body.at("outputs");
  if (record.at("type") == "delivery") parts = body.at("snapshots");
  for (nlohmann::json& part : parts) {
    for (const char* field : {"snapshot_id", "batch_id", "request_hash", "versions", "base_index",
                              "start_nanoseconds", "attempt_id", "rounds", "fingerprint_seed"})
      part.erase(field);
    lines.insert(fmt::format("{} {} {}", statement.author, record.at("type").dump(), part.dump()));
  }
}

// The other fields of the scheduling states are random IDs, flags of progress and the identities of workers.
class SchedulingChecker {
 public:
  SchedulingChecker(const Program& program, std::set<std::string>& problems) : problems_(problems) {
    for (const Stage& stage : program.stages) task_count_ += stage.partition_count;
  }

  void CheckState(const BatchReport& report) {
    if (report.is_broken) problems_.insert("a broken batch");
    const auto check_participations = [&](const auto& participations) {
      for (const auto& [task, participation] : participations) {
        CheckTask(task);
        if (IsFatal(participation.state)) problems_.insert(fmt::format("a fatal error in task {}", task));
      }
    };
    check_participations(report.supplies);
    check_participations(report.runs);
    for (const TaskIndex task : std::views::keys(report.checkpoints)) CheckTask(task);
    CheckPhrases(report.waiting_for);
  }

  void CheckState(const BatchSchedule& schedule) {
    if (!schedule.failure.empty()) problems_.insert(schedule.failure);
    for (const auto& [task, directive] : schedule.tasks) {
      CheckTask(task);
      if (directive.is_broken) problems_.insert(fmt::format("a fatal error in task {}", task));
    }
    CheckPhrases(schedule.waiting_for);
  }

 private:
  void CheckTask(TaskIndex task) {
    if (task >= task_count_) problems_.insert(fmt::format("the unplanned task {}", task));
  }

  // A phrase may number a stage or a worker, and holds no count.
  void CheckPhrases(const std::set<std::string>& phrases) {
    static const std::regex kPublicPhrase(R"((stage \d+|worker\d+|\D)*)");
    for (const std::string& phrase : phrases) {
      if (!std::regex_match(phrase, kPublicPhrase)) problems_.insert(phrase);
    }
  }

  std::set<std::string>& problems_;
  size_t task_count_ = 0;
};

// A request is [base version, version, delta], and a response says whether the delta was applied.
template <typename State>
void CheckUpdate(const Message& message, SchedulingChecker& checker) {
  if (message.header.is_boolean() && message.payload.size() == 0) return;
  Check(message.header.is_null(), "a state update has a header");
  const nlohmann::json update = nlohmann::json::from_msgpack(message.payload.GetBytes());
  for (const auto& [batch_id, batch] : DecodeValue<State>(update.at(2))) checker.CheckState(batch);
}

}  // namespace

std::set<std::string> ListDataMessageSizes(const std::vector<LinkMessage>& messages, const Program& program) {
  const std::set<std::string> randomized_stages = ListRandomizedStages(program);
  std::set<std::string> lines;
  for (const LinkMessage& tapped : messages) {
    if (tapped.key.egress_class == EgressClass::kControl) continue;
    const std::string slot = tapped.message.header.is_array() ? tapped.GetSlot() : tapped.type_name;
    if (slot.starts_with("round") && randomized_stages.contains(tapped.key.label)) continue;
    lines.insert(fmt::format("{}, {}: {} bytes", DescribeLink(tapped), slot, tapped.message.payload.size()));
  }
  return lines;
}

std::map<std::string, std::string> ListAnnotatedColumns(const std::vector<LinkMessage>& messages) {
  std::map<std::string, std::string> columns;
  for (const LinkMessage& tapped : messages) {
    if (tapped.key.egress_class == EgressClass::kAnnotatedColumn)
      columns[DescribeLink(tapped) + ", " + tapped.GetSlot()] = tapped.message.payload.GetBytes();
  }
  return columns;
}

std::set<std::string> ListLoggedRecords(const std::vector<LinkMessage>& messages) {
  std::set<std::string> lines;
  for (const LinkMessage& tapped : messages) {
    if (tapped.type_name != kAppendEntries.name) continue;
    const nlohmann::json body = DecodeBody(tapped.message.payload);
    if (!body.contains("entries")) continue;  // a response
    for (const LogEntry& entry : body.get<AppendRequest>().entries) AddRecordLines(entry.statement, lines);
  }
  return lines;
}

std::set<std::string> ListUnexplainedControlValues(const std::vector<LinkMessage>& messages,
                                                   const Program& program) {
  std::set<std::string> problems;
  std::set<std::string> policy_hashes;
  SchedulingChecker checker(program, problems);
  for (const LinkMessage& tapped : messages) {
    const std::string& type_name = tapped.type_name;
    const bool is_acknowledgement = tapped.message.header.is_null() && tapped.message.payload.size() == 0;
    const bool is_error = tapped.message.header.contains("class");
    if (tapped.key.egress_class != EgressClass::kControl || is_acknowledgement || is_error) continue;
    if (type_name == kUpdateOrganizationReport.name) {
      CheckUpdate<OrganizationReport>(tapped.message, checker);
    } else if (type_name == kUpdateSchedule.name) {
      CheckUpdate<Schedule>(tapped.message, checker);
    } else if (type_name == kExchangeLedgerMarks.type.name) {
      // A mark is random, and its two numbers follow from the log and the batch's duration.
      const nlohmann::json body = DecodeBody(tapped.message.payload);
      if (body != nlohmann::json(body.get<LedgerMarkSet>()))
        problems.insert("a ledger mark with another field");
    } else if (type_name == kCheckConfirmations.type.name) {
      // A request repeats a record of the log, and a response lists the outputs that a fault has destroyed.
      const nlohmann::json body = DecodeBody(tapped.message.payload);
      if (body != (body.is_array() ? nlohmann::json::array() : nlohmann::json(body.get<OutputRecord>())))
        problems.insert("a check of confirmations with a lost output, or with another field");
    } else if (type_name == "policy.get_running_hash") {
      // All three parties send the same hash, so it depends on the rows of none.
      if (const nlohmann::json body = DecodeBody(tapped.message.payload); body != nlohmann::json(NoBody{}))
        policy_hashes.insert(body.get<std::string>());
      if (policy_hashes.size() > 1) problems.insert("different policy hashes");
    } else if (std::ranges::count(kLogMessageTypes, type_name, &MessageType::name) == 0 &&
               type_name != "batch.announce" && type_name != kReleaseOutput.type.name) {
      problems.insert("a control message of type " + type_name);
    }
  }
  return problems;
}

}  // namespace tercet
