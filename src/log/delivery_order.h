// The order in which the snapshots of one table part supersede each other (docs/nightly.md).
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace tercet {

// Snapshots are ordered by business date, then by version. One without a date follows all that were added
// before it. A pruned snapshot keeps its position, so pruning never changes which delivery a date has.
// Not thread-safe.
class DeliveryOrder {
 public:
  // `version` must exceed all earlier ones. `business_date` may be empty.
  void AddSnapshot(uint64_t version, const std::string& business_date);
  void PruneSnapshot(uint64_t version) { deliveries_.at(version).is_pruned = true; }
  // As if it had never been added.
  void RetractSnapshot(uint64_t version);
  // Makes FindLatestVersion skip the deliveries that are pruned now. For a drop of log format 2, whose
  // release returned to the last stored snapshot, and whose prunings are only inferred. The searches by date
  // skip those that follow the last stored snapshot.
  void SkipPrunedSnapshots();

  // True for a pruned snapshot, and false for a retracted one.
  bool HasDelivery(uint64_t version) const { return deliveries_.contains(version); }
  // The last delivery; std::nullopt if that one is pruned.
  std::optional<uint64_t> FindLatestVersion() const;
  // The last delivery for `business_date` or an earlier date; std::nullopt if that one is pruned. If there is
  // no such delivery, the last snapshot without a date.
  std::optional<uint64_t> FindVersionForDate(const std::string& business_date) const;
  // The date of the last delivery for `business_date` or an earlier date, if that one is pruned.
  std::optional<std::string> FindPrunedDate(const std::string& business_date) const;
  // The snapshot that a new one for `business_date` would follow; std::nullopt if that one is pruned.
  std::optional<uint64_t> FindPredecessor(const std::string& business_date) const;
  // Its business date or, if it has none, the latest one that it follows. `version` must not be retracted.
  const std::string& GetSortDate(uint64_t version) const { return deliveries_.at(version).sort_date; }
  // Pruned ones included. `version` must not be retracted.
  std::vector<uint64_t> ListSuccessors(uint64_t version) const;

 private:
  struct Delivery {
    std::string business_date;
    std::string sort_date;
    bool is_pruned = false;
    bool is_skipped = false;
    bool is_skipped_for_dates = false;
  };

  void InsertPosition(uint64_t version, Delivery& delivery);

  std::map<uint64_t, Delivery> deliveries_;               // by version
  std::set<std::pair<std::string, uint64_t>> positions_;  // sort date, version
};

}  // namespace tercet
