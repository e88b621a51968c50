// The errors of the recipient's queries that failed on their data. After a purge they cannot be opened again,
// and no other organization may know them (I6), so its own workers keep copies.
#pragma once

#include <map>
#include <string>

#include "server/api/method.h"
#include "server/storage/checksummed_store.h"

namespace tercet {

using QueryFailures = std::map<std::string, std::string>;  // by the key of the answer

// From a coordinator to its worker. The response is the union.
inline constexpr Method<QueryFailures, QueryFailures> kExchangeFailures{
    {.name = "worker.exchange_failures", .sender_roles = {Role::kCoordinator}}};

// Writes those of `failures` that `store` lacks, and returns the union. Throws EnvironmentError.
QueryFailures MergeFailures(ChecksummedStore& store, const QueryFailures& failures);
// Registers the handler of kExchangeFailures.
void ServeFailureCopies(Transport& transport, const std::filesystem::path& state_directory);

}  // namespace tercet
