// One computing party's evaluation of one attempt of a secret task.
//
// Each party draws a key from the system's random source and sends it to its next party, while it collects
// its inputs. Every round's messages carry a digest of the upstream attempts and of the suppliers' sharings,
// and a party stops if its own differs (I11). Reveals nothing beyond what the Program opens.
#pragma once

#include <memory>

#include "runtime/execution/secret_run.h"

namespace tercet {

// Ends with the task's checkpoint.
DetachedCoroutine EvaluateTask(std::shared_ptr<SecretRun> context);

}  // namespace tercet
