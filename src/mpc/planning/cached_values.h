// Values that a later program can take from this program's checkpoints (ProgramBuilder::AddCachedValues).
//
// Each group gets a private copy of the operations that it depends on, which ends in one Store per value.
// Everything else reads it through Load operations. The group's last stage therefore exports the group and
// nothing else, and a program that has those exports need not run any of the group's stages.
#pragma once

#include <cstdint>
#include <vector>

#include "mpc/program.h"

namespace tercet {

// Appends a group to `operations`, and returns its Load operations, parallel to `values`.
std::vector<ValueId> AppendCachedGroup(std::vector<Operation>& operations, const CacheKey& key,
                                       const std::vector<ValueId>& values);

// Gives each group's operations a level below that of its readers, and raises all other levels above those.
void SeparateCachedLevels(const std::vector<Operation>& operations, std::vector<uint32_t>& levels);

// Sets Stage::cache_key in each stage whose exports are exactly one group.
void AssignCacheKeys(Program& program);

}  // namespace tercet
