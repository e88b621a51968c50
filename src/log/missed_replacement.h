// A federation file may already list the successor of a computing party, while the node's stored log ends
// before the replacement (docs/failover.md).
#pragma once

#include <optional>

#include "log/entry.h"

namespace tercet {

// The replacement that turns the signers of `certificate` into `parties`. std::nullopt if they are equal, if
// no single replacement does that, or if `certificate` is empty.
std::optional<PartyReplacement> FindMissedReplacement(const CommitCertificate& certificate,
                                                      const ComputingParties& parties);

// Whether the signatures of `certificate` name `parties`, in that order. Does not verify their certificates.
bool IsSignedBy(const CommitCertificate& certificate, const ComputingParties& parties);

}  // namespace tercet
