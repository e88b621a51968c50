#include "net/egress_ledger.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <condition_variable>
#include <nlohmann/json.hpp>
#include <sstream>

#include "common/crypto.h"
#include "common/error.h"

namespace tercet {
namespace {

constexpr int kFormatVersion = 1;
constexpr std::chrono::seconds kFlushInterval(1);
constexpr std::array<std::string_view, 5> kClassNames = {"internal", "control", "shares", "annotated_column",
                                                         "output_shares"};

void AddCounts(EgressCounts& total, const EgressCounts& counts) {
  total.message_count += counts.message_count;
  total.byte_count += counts.byte_count;
}

void AddTotals(EgressTotals& totals, const EgressTotals& addend) {
  for (const auto& [key, counts] : addend) AddCounts(totals[key], counts);
}

// One line per flush, so a crash tears at most one line, which is then not valid JSON. The newline comes
// first, to separate the line from a torn predecessor.
std::string EncodeLine(const EgressTotals& totals) {
  nlohmann::ordered_json line = {{"version", kFormatVersion}, {"unix_time", std::time(nullptr)}};
  for (const auto& [key, counts] : totals) {
    line["records"].push_back({{"batch", key.batch_id},
                               {"class", GetEgressClassName(key.egress_class)},
                               {"label", key.label},
                               {"recipient", key.recipient},
                               {"messages", counts.message_count},
                               {"bytes", counts.byte_count}});
  }
  return "\n" + line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void AddRecord(EgressTotals& totals, const nlohmann::json& record) {
  const auto* class_name = std::ranges::find(kClassNames, record.at("class").get<std::string>());
  if (class_name == kClassNames.end()) throw EnvironmentError("unknown class " + record.at("class").dump());
  const EgressKey key{.batch_id = record.at("batch"),
                      .egress_class = static_cast<EgressClass>(class_name - kClassNames.begin()),
                      .label = record.at("label"),
                      .recipient = record.at("recipient")};
  AddCounts(totals[key], {.message_count = record.at("messages"), .byte_count = record.at("bytes")});
}

}  // namespace

std::string_view GetEgressClassName(EgressClass egress_class) {
  return kClassNames.at(static_cast<size_t>(egress_class));
}

EgressLedger::EgressLedger(std::filesystem::path path, FileSystem& file_system)
    : path_(std::move(path)), file_system_(file_system) {
  if (path_.empty()) return;
  std::string text = file_system_.Exists(path_) ? ReadFile(path_, file_system_) : "";
  is_new_ = text.empty();
  if (is_new_) {
    text = nlohmann::ordered_json{{"version", kFormatVersion},
                                  {"nonce", EncodeHex(GenerateRandomBytes(16))},
                                  {"records", nlohmann::json::array()}}
               .dump();
    WriteFileAtomically(path_, text, file_system_);
  }
  id_ = ComputeSha256Hex(std::string_view(text).substr(0, text.find('\n', 1)));
  flush_thread_ = std::jthread([this](const std::stop_token& stop_token) { FlushPeriodically(stop_token); });
}

EgressLedger::~EgressLedger() = default;

void EgressLedger::RecordPermissions(const std::vector<EgressKey>& keys) {
  {
    const std::lock_guard lock(pending_mutex_);
    for (const EgressKey& key : keys) pending_.try_emplace(key);
  }
  Flush();
}

void EgressLedger::RecordMessage(const EgressKey& key, uint64_t byte_count) {
  const std::lock_guard lock(pending_mutex_);
  AddCounts(pending_[key], {.message_count = 1, .byte_count = byte_count});
}

void EgressLedger::Flush() {
  if (path_.empty()) return;
  const std::lock_guard file_lock(file_mutex_);
  EgressTotals totals;
  {
    const std::lock_guard lock(pending_mutex_);
    totals.swap(pending_);
  }
  if (totals.empty()) return;
  try {
    const auto file = file_system_.OpenForWriting(path_, WriteMode::kAppend);
    file->Append(EncodeLine(totals));
    file->Sync();
    if (file_totals_) AddTotals(*file_totals_, totals);
  } catch (...) {
    // After a failed sync the line may exist nevertheless: counting twice is safer than not at all.
    const std::lock_guard lock(pending_mutex_);
    AddTotals(pending_, totals);
    throw;
  }
}

EgressTotals EgressLedger::GetTotals() {
  const std::lock_guard file_lock(file_mutex_);
  if (!file_totals_) file_totals_ = path_.empty() ? EgressTotals() : ReadEgressLedger(path_, file_system_);
  EgressTotals totals = *file_totals_;
  const std::lock_guard lock(pending_mutex_);
  AddTotals(totals, pending_);
  return totals;
}

void EgressLedger::FlushPeriodically(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_condition;
  for (bool is_stopping = false; !is_stopping;) {
    is_stopping = stop_condition.wait_for(lock, stop_token, kFlushInterval,
                                          [&] { return stop_token.stop_requested(); });
    try {
      Flush();
    } catch (const std::exception& error) {
      spdlog::warn("event=egress_ledger_not_written cause={:?}", error.what());
    }
  }
}

EgressTotals ReadEgressLedger(const std::filesystem::path& path, FileSystem& file_system) {
  EgressTotals totals;
  std::istringstream lines(ReadFile(path, file_system));
  for (std::string text; std::getline(lines, text);) {
    const auto line = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
    if (!line.is_object()) continue;
    try {
      if (line.at("version") != kFormatVersion)
        throw EnvironmentError("unknown version " + line.at("version").dump());
      for (const auto& record : line.at("records")) AddRecord(totals, record);
    } catch (const std::exception& error) {
      throw EnvironmentError(
          fmt::format("cannot read the egress ledger {}: {}", path.string(), error.what()));
    }
  }
  return totals;
}

}  // namespace tercet
