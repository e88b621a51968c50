// Which deliveries a batch for a business date reads, and which it lacks (docs/nightly.md).
#pragma once

#include <string>
#include <vector>

#include "server/coordinator/context.h"

namespace tercet {

// A table part that its owner has delivered neither for a business date nor within the table's max_age_days
// before.
struct MissingDelivery {
  std::string table;
  std::string owner;
  std::string delivered_date;          // of the selected snapshot; may be empty
  std::optional<uint64_t> stale_days;  // its age beyond max_age_days, if it precedes the business date
  bool is_pruned = false;              // its owner has delivered it, and has pruned it since
};
std::string DescribeMissingDelivery(const MissingDelivery& delivery);

// Those of `versions`, in all tables, except the private parts of `absent_owners`. Empty if `business_date`
// is.
std::vector<MissingDelivery> ListMissingDeliveries(const CoordinatorContext& context,
                                                   const std::string& business_date,
                                                   const SnapshotVersions& versions,
                                                   const std::set<std::string>& absent_owners);

// The queries of `request` that decide which deliveries it needs. A query that is refused whatever the
// deliveries are, since it has invalid arguments or lacks an owner's approval, is left out, unless all are.
struct DecidingQueries {
  std::set<std::string> tables;  // as of ListRequestedTables
  std::vector<std::string> approval_hashes;
};
DecidingQueries SelectDecidingQueries(const CoordinatorContext& context, const BatchRequest& request);

// One phrase for each missing delivery of `batch` that the deciding queries of `request` read, except its
// stale parts.
std::vector<std::string> ListMissingInputs(const CoordinatorContext& context, const BatchRequest& request,
                                           const BatchRecord& batch);

// Likewise for the tables that the compilation of the accepted queries of `batch` has found.
std::vector<std::string> ListMissingInputs(const CoordinatorContext& context, const BatchRecord& batch);

// Sets the dates of `status`, and warns of absent owners, of stale parts and of undeclared mixtures of dates.
void DescribeInputs(const CoordinatorContext& context, const BatchRecord& batch, BatchStatus& status);

}  // namespace tercet
