// Decides, before a batch is accepted, what it does about owners that are late or down (docs/late_owners.md).
#pragma once

#include <set>
#include <string>
#include <vector>

#include "server/coordinator/late_owners/awaited_deliveries.h"
#include "server/coordinator/late_owners/owner_availability.h"
#include "server/coordinator/snapshots/business_dates.h"

namespace tercet {

struct LateOwnerDecision {
  // One phrase for each input that the batch must wait for. If there is any, the other members are empty.
  std::vector<std::string> missing_inputs;
  std::set<std::string> omitted_owners;
  SnapshotVersions stale_versions;

  bool operator==(const LateOwnerDecision&) const = default;
};

// Thread-safe.
class LateOwnerService {
 public:
  explicit LateOwnerService(const CoordinatorContext& context)
      : context_(context), outages_(context), awaited_deliveries_(context) {}

  // Without a LateOwnerRule in the policy, it only lists the missing deliveries. Logs nothing.
  LateOwnerDecision DecideInputs(const BatchRequest& request);
  std::vector<AwaitedOwner> ListAwaitedOwners() { return awaited_deliveries_.ListAwaitedOwners(); }

 private:
  const CoordinatorContext& context_;
  OutageTracker outages_;
  AwaitedDeliveries awaited_deliveries_;
};

}  // namespace tercet
