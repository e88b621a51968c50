// Whether the files on a passive coordinator's machine give it the active one's policy, CAs and addresses.
#pragma once

#include <map>
#include <set>
#include <string>

#include "log/policy_changes.h"
#include "log/record_json.h"
#include "net/node_config.h"
#include "server/storage/policy_store.h"

namespace tercet {

// What a coordinator reads at a takeover, besides the mirrored log.
struct StandbyFiles {
  PolicyDocument file_policy;
  PolicyDocument start_policy;     // that it runs until it has read the log
  std::string previous_file_hash;  // as in PolicySource
  std::map<std::string, Organization> member_files;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StandbyFiles, file_policy, start_policy, previous_file_hash, member_files)

// At the passive coordinator. Reads the member files of `organizations`.
StandbyFiles LoadStandbyFiles(const NodeConfig& config, const std::set<std::string>& organizations);

// Throws UserError, with the remedy, unless a coordinator of `organization` with `files` would end up with
// the policy, CAs, addresses and revocations that `source` gives the active one, which runs `running`.
void CheckStandbyFiles(const StandbyFiles& files, const PolicyChanges& changes,
                       const std::string& organization, const PolicySource& source,
                       const PolicyDocument& running);

}  // namespace tercet
