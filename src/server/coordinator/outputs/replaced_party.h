// The output shares at a computing party that the standby party has replaced (docs/failover.md).
//
// The successor repairs its shares from both survivors. If one of those lacks its own too, only the replaced
// party has the third component. Such an output is not lost: it waits for that party, and delays nothing
// else.
#pragma once

#include <atomic>

#include "server/coordinator/context.h"
#include "server/coordinator/outputs/release_protocol.h"

namespace tercet {

// A survivor's access to those shares. Thread-safe.
class ReplacedParty {
 public:
  explicit ReplacedParty(const CoordinatorContext& context) : context_(context) {}

  // Whether `organization` is the successor, and its predecessor may have shares of `batch`.
  bool CanSubstituteFor(const std::string& organization, const LoggedBatch& batch) const;
  bool IsMember() const { return context_.federation.organizations.contains(GetName()); }
  // As kRepairOutput. After an EnvironmentError, it throws without a call until ProbeAvailability succeeds.
  SharedOutput FetchRepairComponent(const OutputRequest& request);
  void ProbeAvailability();

 private:
  const std::string& GetName() const { return context_.federation.replacement.value().replaced_party; }

  const CoordinatorContext& context_;
  std::atomic<bool> is_unavailable_ = false;
};

}  // namespace tercet
