#include "log/records.h"

#include <fmt/format.h>

#include <array>

#include "common/crypto.h"
#include "common/error.h"
#include "log/record_json.h"

namespace tercet {
namespace {

// Parallel to the alternatives of Record.
constexpr std::array<std::string_view, std::variant_size_v<Record>> kTypeNames = {
    "snapshot",   "replacement", "replan",    "drop",        "approval",
    "revocation", "batch",       "output",    "termination", "overflow",
    "delivery",   "compaction",  "policy",    "carry_over",  "purge",
    "sizes",      "batch_alias", "departure", "receipt",     "overflow_confirmation",
    "suspension", "definition"};

template <size_t Index = 0>
Record ParseBody(const std::string& type_name, const nlohmann::json& body) {
  if constexpr (Index == kTypeNames.size()) {
    throw UserError(fmt::format("the record type \"{}\" is unknown", type_name));
  } else {
    if (type_name == kTypeNames[Index]) return body.get<std::variant_alternative_t<Index, Record>>();
    return ParseBody<Index + 1>(type_name, body);
  }
}

}  // namespace

std::set<std::string> BatchRecord::ListStaleOwners(const BatchQuery& query) const {
  std::set<std::string> owners;
  for (const std::string& table : query.tables) {
    if (const auto parts = stale_parts.find(table); parts != stale_parts.end())
      owners.insert(parts->second.begin(), parts->second.end());
  }
  return owners;
}

std::optional<uint64_t> FindVersion(const SnapshotVersions& versions, const std::string& table,
                                    const std::string& owner) {
  const auto parts = versions.find(table);
  if (parts == versions.end() || !parts->second.contains(owner)) return std::nullopt;
  return parts->second.at(owner);
}

std::set<std::string> ApprovedQuery::ListIds() const {
  std::set<std::string> ids = earlier_ids;
  ids.insert(query_id);
  return ids;
}

std::string SerializeRecord(const Record& record) {
  const nlohmann::json document = {
      {"format", kRecordFormat},
      {"nonce", EncodeHex(GenerateRandomBytes(16))},
      {"type", kTypeNames[record.index()]},
      {"body", std::visit([](const auto& body) { return nlohmann::json(body); }, record)}};
  // Only a refused query can hold invalid UTF-8.
  return document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

Record ParseRecord(std::string_view text, int* format) {
  try {
    const nlohmann::json document = nlohmann::json::parse(text);
    const int version = document.at("format");
    if (version < 1 || version > kRecordFormat) {
      throw UserError(fmt::format("the record has format {}; this program reads formats 1 to {}", version,
                                  kRecordFormat));
    }
    if (format != nullptr) *format = version;
    Record record = ParseBody(document.at("type"), document.at("body"));
    if (auto* batch = std::get_if<BatchRecord>(&record); batch != nullptr) {
      batch->format = version;
      for (BatchQuery& query : batch->queries) query.allows_detail |= version < 4;
    }
    return record;
  } catch (const nlohmann::json::exception& error) {
    throw UserError(fmt::format("the record is malformed: {}", error.what()));
  }
}

}  // namespace tercet
