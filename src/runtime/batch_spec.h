// What the log fixed when it accepted a batch, as one organization sees it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "compiler/compiler.h"
#include "local/snapshot/snapshot.h"

namespace tercet {

struct BatchSpec {
  std::string batch_id;
  // The arguments of CompileBatch, equal at all organizations.
  Catalog catalog;
  std::vector<QueryText> queries;
  CompileOptions options;
  // By table: this organization's pinned snapshots, which never leave it, and those of large public tables.
  std::map<std::string, Snapshot> snapshots;
  // Of all organizations' pinned snapshots, by table and owner. They identify cached stages across batches.
  // A version number would not: after a recovery of the log, another snapshot can have it.
  std::map<std::string, std::map<std::string, std::string>> snapshot_ids;
  // The policy that the nodes run, if `catalog` has an earlier one; otherwise empty.
  std::string running_policy_hash;
};

// The bytes from which a worker of the same organization restores `spec`. They omit the running policy.
std::string SerializeBatchSpec(const BatchSpec& spec);
BatchSpec ParseBatchSpec(const std::string& bytes, const Federation& federation);

}  // namespace tercet
