// The keys of a hybrid index, as inputs of the organization that has received them in cleartext.
#pragma once

#include "secure/inputs/input_registry.h"
#include "secure/key_index.h"

namespace tercet {

// `parts` are the keys that `grouping` groups. If a computing party builds that index in cleartext, that
// party supplies the Boolean form of the other owners' key columns. This costs half the bytes, and lets it
// compute in cleartext what depends on them. Nobody learns anything.
void UseHybridKeys(InputRegistry& registry, const Federation& federation, const Grouping& grouping,
                   std::vector<Block>& parts);

// Null unless `grouping` is a hybrid index that the replaced party builds. A matrix product that was accepted
// while it was a computing party may have no other plan. `registry` must outlive the result.
TileSupplier MakeTileSupplier(InputRegistry& registry, const Federation& federation,
                              const Grouping& grouping);

}  // namespace tercet
