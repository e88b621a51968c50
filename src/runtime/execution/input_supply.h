// Shares an organization's inputs of one run with the three computing parties.
//
// Every run gets a fresh sharing, so a supplier keeps no shares and a retry reuses no mask. An owner reveals
// nothing, except its distinct keys, padded to the layout's capacity, to the organization of a hybrid index
// (I3). All sizes follow from the plan.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/execution/secret_run.h"

namespace tercet {

// The tag of a chunk's message. Its one word is the random ID of the chunk's sharing, and its payload is a
// byte list of the ShareInput messages.
std::string GetChunkTag(const InputChunk& chunk);
// All chunks that one organization sends.
std::vector<const InputChunk*> ListChunks(const StageSupply& supply);

// Starts the coroutines that supply whatever the plan assigns to this organization, if anything.
void StartInputSupply(const std::shared_ptr<SecretRun>& context);

}  // namespace tercet
