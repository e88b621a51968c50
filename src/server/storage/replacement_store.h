// The replacement of a computing party that a node has learned of (format: docs/log.md). The log has the
// original.
#pragma once

#include <filesystem>
#include <optional>

#include "catalog/federation.h"
#include "log/succession.h"

namespace tercet {

std::optional<PartyReplacement> LoadReplacement(const std::filesystem::path& state_directory);
// First deletes the checkpoints and index caches, so that no attempt spans two sets of parties (I11). The
// node's services must not be running.
void StoreReplacement(const PartyReplacement& replacement, const std::filesystem::path& state_directory);

// For the coordinator of a former member, which could not verify its log without the successor's CA.
std::optional<Succession> LoadSuccession(const std::filesystem::path& state_directory);
void StoreSuccession(const Succession& succession, const std::filesystem::path& state_directory);

}  // namespace tercet
