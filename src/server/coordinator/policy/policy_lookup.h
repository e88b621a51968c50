// Finds an earlier policy by its hash. One that came from a federation file is in no log entry, but every
// coordinator that has run it keeps a copy.
#pragma once

#include <optional>
#include <string>

#include "server/coordinator/context.h"

namespace tercet {

// Throws UserError if `document`, which may be another organization's, is invalid or its schema has a query.
Federation ParseUntrustedPolicy(const PolicyDocument& document, const Federation& running);

// Searches only the log and this coordinator's files.
std::optional<PolicyDocument> FindLocalPolicy(const CoordinatorContext& context,
                                              const std::string& policy_hash);

// Searches the log, this coordinator's files and the other coordinators. Throws EnvironmentError if none has
// it and a computing party did not answer.
std::optional<Federation> FindEarlierPolicy(const CoordinatorContext& context,
                                            const std::string& policy_hash);

// Answers FindEarlierPolicy for the other coordinators.
void ServeEarlierPolicies(const CoordinatorContext& context);

}  // namespace tercet
