// Keeps the answers and feedback parts of a recipient that has left within its reach (I12). The computing
// parties still accept its coordinator, which can read the log up to its last batch, its ledger marks and the
// shares of its outputs and parts, and nothing else.
#pragma once

#include <set>
#include <string>

#include "server/coordinator/batches/batch_worklist.h"
#include "server/coordinator/context.h"
#include "server/storage/policy_store.h"

namespace tercet {

// Has no effect unless this organization is a computing party. Not thread-safe.
class FormerRecipients {
 public:
  // Stores the keys of the present members, since replaced federation files remove one without a log entry.
  // `source` must outlive this object.
  FormerRecipients(const CoordinatorContext& context, const PolicySource& source);

  // Lets the recipients that the log shows to have left connect. Requires that the log is ready.
  void UpdateAccess();

 private:
  // Every revocation and retired CA that any of this node's sources lists holds.
  Organization LoadKeys(const std::string& name) const;

  const CoordinatorContext& context_;
  const PolicySource& source_;
  ChecksummedStore store_;
  std::set<std::string> names_;  // at the last update
  BatchWorklist new_batches_{context_.log};
  std::set<std::string> recipients_;  // of the earlier batches, and of their feedback parts
};

}  // namespace tercet
