// Parties that have lost their disks may also have lost the vote that named a standby party, and would then
// start a second log. The other members' copies reveal that (docs/failover.md).
#pragma once

#include <optional>
#include <stop_token>
#include <string>

#include "log/protocol.h"

namespace tercet {

// An organization other than the three parties that knows a standby party or a replacement, and has committed
// entries after `last_index`. A member that does not respond is ignored. Returns within half of
// LogTimeouts::call_timeout. Throws EnvironmentError after a stop request.
std::optional<std::string> FindMemberWithLaterEntries(const LogContext& context, uint64_t last_index,
                                                      const std::stop_token& stop_token);

}  // namespace tercet
