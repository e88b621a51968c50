#include "server/plans/search_result_store.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "common/build_id.h"
#include "common/crypto.h"
#include "common/error.h"

namespace tercet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DecisionId, kind, name)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SearchResults, alternatives, plan_hash)

namespace {

// A direct-mapped cache of 256 entries.
std::string MakeKey(const std::string& input_hash) { return EncodeHex(input_hash.substr(0, 1)); }

std::string MakeHeader(const std::string& input_hash) {
  return GetBuildId() + " " + EncodeHex(input_hash) + "\n";
}

}  // namespace

SearchResults SearchResultStore::LoadResults(const std::string& input_hash) const {
  const std::optional<std::string> bytes = store_.ReadRestorableValue(MakeKey(input_hash));
  const std::string header = MakeHeader(input_hash);
  if (!bytes || !bytes->starts_with(header)) return {};
  return nlohmann::json::from_msgpack(bytes->substr(header.size()));
}

void SearchResultStore::StoreResults(const std::string& input_hash, const SearchResults& results) {
  std::string bytes = MakeHeader(input_hash);
  nlohmann::json::to_msgpack(results, bytes);
  try {
    store_.WriteValue(MakeKey(input_hash), bytes);
  } catch (const EnvironmentError& error) {
    spdlog::debug("event=search_results_not_stored cause={:?}", error.what());
  }
}

}  // namespace tercet
