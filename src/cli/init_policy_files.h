// How `tercet init` installs the policy and the member file where the nodes read them.
#pragma once

#include "catalog/federation.h"
#include "cli/init_options.h"

namespace tercet {

// The federation of --policy, if given. Throws UserError if it lacks the organization.
std::optional<Federation> LoadPolicy(const InitOptions& options);

// The file only bootstraps the nodes, which then take their policy from the log. Before that, a repeated
// command must not undo what the operator has edited, so only a policy that no earlier command copied
// replaces another one. Retired CAs and revocations always stay.
void CopyPolicy(Federation policy, const InitOptions& options);

// The federation files outside --directory that the nodes read.
std::set<std::filesystem::path> ListExternalFederationFiles(const InitOptions& options);

// A node reads its own organization's revocations from the member file beside its federation file. Only
// revocations are installed there: a new CA or address must wait for the other organizations.
void UpdateExternalMemberFile(const InitOptions& options, const std::filesystem::path& federation_file,
                              const std::string& member_lines);

}  // namespace tercet
