// The checks of a delivery's business date against the deliveries that its table already holds. An append
// builds on the latest date's snapshot, so rows for another date could go missing or count twice.
#pragma once

#include <string>
#include <vector>

#include "server/coordinator/segment_lists.h"

namespace tercet {

// `latest_date` and `latest_history` are those of the table's latest snapshot. Throws UserError if `request`
// is for an earlier date and keeps rows, or replaces rows that the latest snapshot has kept.
void CheckEarlierDate(const SnapshotImport& request, const std::string& latest_date,
                      const DeliveryHistory& latest_history);

// For a `request` that keeps the rows of the latest snapshot. Throws UserError if it appends a second time
// for one date without permission. Returns warnings, such as for a gap of more than `max_age_days` and one
// day.
std::vector<std::string> CheckAppendedDate(const SnapshotImport& request, const std::string& latest_date,
                                           const DeliveryHistory& latest_history, uint64_t max_age_days);

// The history of the snapshot that `request` adds.
DeliveryHistory ExtendHistory(const SnapshotImport& request, DeliveryHistory latest_history);

}  // namespace tercet
