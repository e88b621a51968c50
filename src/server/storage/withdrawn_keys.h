// The revocations and retired CAs that either coordinator of an organization has enforced. The mirror copies
// them, so a takeover by a coordinator with earlier member files readmits no key (format: docs/log.md).
#pragma once

#include <filesystem>

#include "catalog/federation.h"
#include "server/storage/checksummed_store.h"

namespace tercet {

// std::nullopt only if `store` has no file for `organization`. Throws UserError if that file is corrupt or
// unreadable, since to ignore it could readmit a key.
std::optional<Organization> ReadWithdrawnKeys(const ChecksummedStore& store, std::string_view directory_name,
                                              const std::string& organization);

// The stored value: the name, CA, retired CAs and revocations of `organization`.
std::string FormatWithdrawnKeys(const std::string& name, const Organization& organization);

class WithdrawnKeyStore {
 public:
  WithdrawnKeyStore(const std::filesystem::path& state_directory, FileSystem& file_system)
      : store_(state_directory / "withdrawn_keys", file_system) {}

  // Adds the stored revocations and retired CAs to `federation`, and replaces each CA that they retire.
  // Throws as ReadWithdrawnKeys.
  void ApplyKeys(Federation& federation) const;
  // Likewise, but skips damaged files. For the voter's port, through which the mirror repairs them.
  void ApplyIntactKeys(Federation& federation) const;
  // Stores those of `federation`, to which ApplyKeys has been applied. Logs a failure of the disk.
  void StoreKeys(const Federation& federation);

 private:
  ChecksummedStore store_;
};

}  // namespace tercet
