#include "server/coordinator/snapshot_pruning.h"

#include <fmt/format.h>

namespace tercet {

void PruneSnapshot(const CoordinatorContext& context, uint64_t version) {
  const std::string snapshot_id = context.log.ReadState([&](const LogState& state) {
    const auto snapshot = state.GetSnapshots().find(version);
    if (snapshot == state.GetSnapshots().end() || snapshot->second.owner != context.organization)
      throw UserError(fmt::format("{} has no snapshot {} to prune", context.organization, version));
    return snapshot->second.record->snapshot_id;
  });
  context.log.CommitRecord(DropRecord{.snapshot_id = snapshot_id, .is_pruning = true}, kLogTimeout);
}

}  // namespace tercet
