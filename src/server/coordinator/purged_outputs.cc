#include "server/coordinator/purged_outputs.h"

#include "server/storage/checksummed_store.h"

namespace tercet {

size_t RemovePurgedOutputs(const CoordinatorContext& context, size_t previous_count) {
  std::set<std::string> log_indexes;
  context.log.ReadState([&](const LogState& state) {
    if (state.GetPurgedIndexes().size() == previous_count) return;
    for (const uint64_t index : state.GetPurgedIndexes()) log_indexes.insert(std::to_string(index));
  });
  if (log_indexes.empty()) return previous_count;
  for (const char* directory : {"answers", "outputs"}) {
    ChecksummedStore store(context.state_directory / directory, context.file_system);
    for (const std::string& key : store.ListKeys()) {
      if (log_indexes.contains(key.substr(0, key.find('-')))) store.RemoveValue(key);
    }
  }
  return log_indexes.size();
}

}  // namespace tercet
