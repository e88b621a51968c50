// Which policy a node runs: that of its federation file, or a later one that it got from the log or from its
// coordinator (format: docs/log.md). The configuration directory may be read-only, so this is state.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "catalog/federation.h"
#include "log/succession.h"
#include "server/storage/checksummed_store.h"
#include "server/storage/policy_file.h"

namespace tercet {

// How a running node changes its policy.
struct PolicySource {
  PolicyDocument file_policy;  // the node's federation file, at its start
  std::shared_ptr<PolicyFile> file;
  std::string previous_file_hash;  // at the node's previous start; empty if unknown
  // Returns at once. The node is then destroyed, and started again with that policy.
  std::function<void(const PolicyDocument&)> request_restart;
  // Likewise, with the same policy and other computing parties.
  std::function<void(const PartyReplacement&)> request_replacement;
  // Likewise, at a former member.
  std::function<void(const Succession&)> request_succession;
  // Throws UserError if this node could not start with that policy.
  std::function<void(const PolicyDocument&)> check_policy;
  // As request_restart, with the same policy.
  std::function<void()> request_service_restart;
  // Tells the mirror, if there is one, the revocations and retired CAs of a former recipient.
  std::function<void(const std::string& name, const Organization& keys)> report_former_keys;
};

// Whether a node that runs `federation` must restart to run `document`: it has another policy, or a later CA
// or address.
bool NeedsRestart(const Federation& federation, const PolicyDocument& document);

// The organizations of `document` as a node with these files runs them. The operator's own addresses and CAs
// take precedence, unless `document` retires such a CA.
std::map<std::string, Organization> MergeLocalOrganizations(
    const PolicyDocument& document, const std::map<std::string, Organization>& file_organizations,
    const std::function<Organization(const std::string&)>& load_member_file);

// Thread-safe. A value that cannot be read counts as missing, since other nodes have it too.
class PolicyStore {
 public:
  explicit PolicyStore(const std::filesystem::path& state_directory);

  // A policy that this node has run.
  std::optional<PolicyDocument> FindPolicy(const std::string& policy_hash) const;
  // Replaces a missing or corrupt copy. Throws EnvironmentError, as does SetCurrentPolicy.
  void StorePolicy(const PolicyDocument& document);
  // As last passed to SetCurrentPolicy; empty if unknown.
  std::string ReadFileHash() const;
  // The policy that the node last ran instead of its federation file, unless that file has changed since.
  std::optional<PolicyDocument> FindCurrentPolicy(const std::string& file_policy_hash) const;
  // Without `document`, the node runs `file_policy`.
  void SetCurrentPolicy(const PolicyDocument& file_policy, const std::optional<PolicyDocument>& document);

 private:
  std::optional<std::string> ReadValue(const std::string& key) const;
  void UpdateValue(const std::string& key, const std::string& value);

  ChecksummedStore store_;
};

}  // namespace tercet
