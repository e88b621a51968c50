// Restores one computing party's checkpoint from the other two parties' checkpoints of the same attempt.
//
// Each holder sends the one component that it had in common with the repaired party, which therefore learns
// exactly what it had lost. It costs one round, and half of the checkpoint on each of two links.
#pragma once

#include <memory>

#include "runtime/execution/secret_run.h"

namespace tercet {

// This party's side, as a holder or as the repaired party.
DetachedCoroutine RepairCheckpoint(std::shared_ptr<SecretRun> context);

}  // namespace tercet
