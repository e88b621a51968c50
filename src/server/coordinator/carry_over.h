// After a change of the policy, each owner decides by itself which of its snapshots and approvals still hold.
#pragma once

#include "server/coordinator/context.h"

namespace tercet {

// Those that were made under an earlier policy of this coordinator, and that the running one does not affect.
CarryOverRecord MakeCarryOverRecord(const CoordinatorContext& context);

}  // namespace tercet
