#include "net/egress_ledger.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <condition_variable>
#include <nlohmann/json.hpp>
#include <sstream>
#include <utility>

#include "common/crypto.h"
#include "common/error.h"
#include "net/ledger_checksum.h"

namespace tercet {
namespace {

constexpr int kFormatVersion = 1;
constexpr std::string_view kLineStart = R"({"version":)";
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

// Adds a last member with the checksum of the text before it.
std::string FormatLine(const nlohmann::ordered_json& line) {
  std::string text = line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  text.pop_back();
  return AppendLedgerChecksum(text);
}

// One line per flush, so a crash tears at most one line, which is then not valid JSON.
std::string EncodeLine(const EgressTotals& totals, const nlohmann::ordered_json& fields) {
  nlohmann::ordered_json line = {{"version", kFormatVersion}, {"unix_time", std::time(nullptr)}};
  line.update(fields);
  line["records"] = nlohmann::json::array();
  for (const auto& [key, counts] : totals) {
    line["records"].push_back({{"batch", key.batch_id},
                               {"class", GetEgressClassName(key.egress_class)},
                               {"label", key.label},
                               {"recipient", key.recipient},
                               {"messages", counts.message_count},
                               {"bytes", counts.byte_count}});
  }
  return FormatLine(line);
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

void SetBatchSeed(LedgerContent& content, const std::string& batch_id, uint64_t seed) {
  if (std::exchange(content.batch_seeds.emplace(batch_id, seed).first->second, seed) == seed) return;
  EgressTotals totals;
  for (const auto& [key, counts] : content.totals) {
    EgressKey new_key = key;
    if (key.batch_id == batch_id) new_key.batch_id = FormatLostBatchId(batch_id);
    AddCounts(totals[new_key], counts);
  }
  content.totals = std::move(totals);
}

// Whether `text`, which is not valid JSON, can be the start of a line.
bool IsTornLine(std::string_view text) {
  const size_t checksum_offset = text.find(kLedgerChecksumStart);
  return (text.starts_with(kLineStart) || kLineStart.starts_with(text)) && !text.ends_with("]}") &&
         !text.ends_with("\"}") &&
         (checksum_offset == std::string_view::npos ||
          text.size() < checksum_offset + kLedgerChecksumStart.size() + kLedgerChecksumLength + 2);
}

// Earlier releases wrote lines without a checksum. Only the first line determines the version.
void AddLine(LedgerContent& content, std::string_view text, bool is_first) {
  text = text.substr(0, text.find_last_not_of('\0') + 1);  // a power loss can leave zeros
  const auto line = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (line.is_discarded() && IsTornLine(text)) return;
  const std::string checksum = ComputeLedgerChecksum(text);
  if (!line.is_object() || (line.contains("checksum") && line.at("checksum") != checksum)) {
    ++content.corrupt_line_count;
    return;
  }
  if (is_first && line.contains("version") && line.at("version") != kFormatVersion)
    throw EnvironmentError("the egress ledger has the unknown version " + line.at("version").dump());
  EgressTotals totals;
  BatchSeeds seeds;
  try {
    seeds = line.value("batch_seeds", BatchSeeds());
    if (line.contains("mark")) content.marks.insert(line.at("mark").get<std::string>());
    for (const auto& record : line.at("records")) AddRecord(totals, record);
    if (line.contains("started_batch"))
      content.started_batches.insert(line.at("started_batch").get<uint64_t>());
  } catch (const nlohmann::json::exception&) {
    ++content.corrupt_line_count;
  } catch (const EnvironmentError&) {
    ++content.corrupt_line_count;
  }
  AddTotals(content.totals, totals);
  for (const auto& [batch_id, seed] : seeds) SetBatchSeed(content, batch_id, seed);
  if (totals.empty() || totals.rbegin()->first.batch_id.empty()) return;
  content.last_batch_line = checksum;
  content.batch_lines.insert(checksum);
}

LedgerContent ReadContent(const std::filesystem::path& path, FileSystem& file_system) {
  LedgerContent content;
  std::istringstream lines(ReadFile(path, file_system));
  bool is_first = true;
  for (std::string text; std::getline(lines, text);) AddLine(content, text, std::exchange(is_first, false));
  return content;
}

std::string ReadOrRenameLedger(const std::filesystem::path& path, FileSystem& file_system) {
  constexpr int kAttemptCount = 3;
  for (int attempt = 1; file_system.Exists(path); ++attempt) {
    try {
      return ReadFile(path, file_system);
    } catch (const EnvironmentError& error) {
      if (attempt < kAttemptCount) continue;
      spdlog::error("event=egress_ledger_unreadable cause={:?}", error.what());
      file_system.Rename(path, fmt::format("{}.unreadable-{}", path.string(), std::time(nullptr)));
    }
  }
  return "";
}

}  // namespace

std::string_view GetEgressClassName(EgressClass egress_class) {
  return kClassNames.at(static_cast<size_t>(egress_class));
}

EgressLedger::EgressLedger(std::filesystem::path path, FileSystem& file_system)
    : path_(std::move(path)), file_system_(file_system) {
  if (path_.empty()) return;
  std::string text = ReadOrRenameLedger(path_, file_system_);
  is_new_ = text.empty();
  if (is_new_) {
    text = FormatLine({{"version", kFormatVersion},
                       {"nonce", EncodeHex(GenerateRandomBytes(16))},
                       {"records", nlohmann::json::array()}});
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
  AppendPendingCounts(nlohmann::ordered_json::object());
}

void EgressLedger::RecordBatchSeed(const std::string& batch_id, uint64_t seed) {
  const BatchSeeds seeds = {{batch_id, seed}};
  if (path_.empty() || GetBatchSeeds(batch_id) == seeds) return;
  const std::lock_guard file_lock(file_mutex_);
  AppendPendingCounts({{"batch_seeds", seeds}});
}

std::string EgressLedger::RecordMark() {
  constexpr size_t kMarkBytes = 8;
  std::string mark = EncodeHex(GenerateRandomBytes(kMarkBytes));
  const std::lock_guard file_lock(file_mutex_);
  AppendPendingCounts({{"mark", mark}});
  return mark;
}

void EgressLedger::AppendPendingCounts(const nlohmann::ordered_json& fields) {
  EgressTotals totals;
  {
    const std::lock_guard lock(pending_mutex_);
    totals.swap(pending_);
  }
  if (totals.empty() && fields.empty()) return;
  try {
    AppendLine(EncodeLine(totals, fields));
  } catch (...) {
    // After a failed sync the line may exist nevertheless: counting twice is safer than not at all.
    const std::lock_guard lock(pending_mutex_);
    AddTotals(pending_, totals);
    throw;
  }
}

void EgressLedger::RecordBatchStart(uint64_t log_index) {
  const std::lock_guard file_lock(file_mutex_);
  if (path_.empty()) return;
  AppendLine(FormatLine({{"version", kFormatVersion},
                         {"unix_time", std::time(nullptr)},
                         {"started_batch", log_index},
                         {"records", nlohmann::json::array()}}));
}

void EgressLedger::AppendLine(const std::string& line) {
  const auto file = file_system_.OpenForWriting(path_, WriteMode::kAppend);
  file->Append("\n" + line);  // the newline separates it from a torn predecessor
  file->Sync();
  if (content_) AddLine(*content_, line, /*is_first=*/false);
}

const LedgerContent& EgressLedger::LoadContent() {
  if (!content_) content_ = path_.empty() ? LedgerContent() : ReadContent(path_, file_system_);
  return *content_;
}

void EgressLedger::DropContent() {
  const std::lock_guard file_lock(file_mutex_);
  content_.reset();
}

bool EgressLedger::HasBatchStart(uint64_t log_index) {
  const std::lock_guard file_lock(file_mutex_);
  return LoadContent().started_batches.contains(log_index);
}

bool EgressLedger::HasMark(const std::string& mark) {
  const std::lock_guard file_lock(file_mutex_);
  return LoadContent().marks.contains(mark);
}

BatchSeeds EgressLedger::GetBatchSeeds(const std::optional<std::string>& batch_id) {
  const std::lock_guard file_lock(file_mutex_);
  const BatchSeeds& seeds = LoadContent().batch_seeds;
  return batch_id ? BatchSeeds(seeds.lower_bound(*batch_id), seeds.upper_bound(*batch_id)) : seeds;
}

LedgerState EgressLedger::GetState(const std::string& known_line) {
  const std::lock_guard file_lock(file_mutex_);
  const LedgerContent& content = LoadContent();
  return {id_, content.last_batch_line, known_line.empty() || content.batch_lines.contains(known_line),
          content.corrupt_line_count};
}

EgressTotals EgressLedger::GetTotals() {
  const std::lock_guard file_lock(file_mutex_);
  EgressTotals totals = LoadContent().totals;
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
  return ReadContent(path, file_system).totals;
}

}  // namespace tercet
