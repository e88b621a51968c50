// Deletes the answers and output shares of purged batches.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "server/coordinator/context.h"
#include "server/storage/checksummed_store.h"

namespace tercet {

// A store whose keys start with a LoggedBatch::storage_key and a hyphen. Thread-safe.
class PurgeableStore : public ChecksummedStore {
 public:
  PurgeableStore(const CoordinatorContext& context, std::string_view directory_name);

  // As WriteValue, but leaves nothing if `batch` is purged before or during the call.
  void WriteBatchValue(const LoggedBatch& batch, const std::string& key, std::string_view value);
  // Also removes temporary files. Returns at once if no batch was purged since the last call. One thread
  // calls it. `before_removal` gets each key. A value that is being read remains until a later call.
  void RemovePurgedValues(const std::function<void(const std::string&)>& before_removal = {});

 private:
  const QueryLog& log_;
  std::optional<size_t> purged_count_;  // at the last call of RemovePurgedValues
};

// Registers the handler of kGetPurgeState, which tells a batch's recipient alone.
void ServePurgeStates(const CoordinatorContext& context);
// For a coordinator whose disk may be older than a purge, which all three parties would have logged: whether
// another party knows `batch`, and none that responds has logged its purge. One that may have
// been replaced, and so lack later purges, needs the confirmation of a second party or of the standby party.
bool ConfirmNotPurged(const CoordinatorContext& context, const LoggedBatch& batch);

}  // namespace tercet
