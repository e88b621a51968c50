#include "server/api/failure_copies.h"

namespace tercet {

QueryFailures MergeFailures(ChecksummedStore& store, const QueryFailures& failures) {
  QueryFailures merged;
  for (const std::string& key : store.ListKeys()) {
    if (std::optional<std::string> error = store.ReadRestorableValue(key)) merged[key] = std::move(*error);
  }
  for (const auto& [key, error] : failures) {
    if (merged.emplace(key, error).second) store.WriteValue(key, error);
  }
  return merged;
}

void ServeFailureCopies(Transport& transport, const std::filesystem::path& state_directory) {
  ServeMethod(transport, kExchangeFailures,
              [store = std::make_shared<ChecksummedStore>(state_directory / "failures")](
                  const QueryFailures& failures) { return MergeFailures(*store, failures); });
}

}  // namespace tercet
