#include "log/delivery_order.h"

#include <ranges>

namespace tercet {

void DeliveryOrder::InsertPosition(uint64_t version, Delivery& delivery) {
  const bool inherits_date = delivery.business_date.empty() && !positions_.empty();
  delivery.sort_date = inherits_date ? positions_.rbegin()->first : delivery.business_date;
  positions_.emplace(delivery.sort_date, version);
}

void DeliveryOrder::AddSnapshot(uint64_t version, const std::string& business_date) {
  InsertPosition(version, deliveries_[version] = {business_date});
}

void DeliveryOrder::RetractSnapshot(uint64_t version) {
  deliveries_.erase(version);
  positions_.clear();
  for (auto& [other_version, delivery] : deliveries_) InsertPosition(other_version, delivery);
}

void DeliveryOrder::SkipPrunedSnapshots() {
  for (Delivery& delivery : std::views::values(deliveries_)) delivery.is_skipped = delivery.is_pruned;
  for (const auto& [sort_date, version] : std::views::reverse(positions_)) {
    Delivery& delivery = deliveries_.at(version);
    if (!delivery.is_pruned) break;
    delivery.is_skipped_for_dates = true;
  }
}

std::optional<uint64_t> DeliveryOrder::FindLatestVersion() const {
  for (const auto& [sort_date, version] : std::views::reverse(positions_)) {
    const Delivery& delivery = deliveries_.at(version);
    if (!delivery.is_skipped) return delivery.is_pruned ? std::nullopt : std::optional(version);
  }
  return std::nullopt;
}

std::optional<uint64_t> DeliveryOrder::FindVersionForDate(const std::string& business_date) const {
  std::optional<uint64_t> undated_version;
  for (const auto& [sort_date, version] : std::views::reverse(positions_)) {
    const Delivery& delivery = deliveries_.at(version);
    if (delivery.is_skipped_for_dates) continue;
    if (delivery.business_date.empty()) {
      if (!undated_version && !delivery.is_pruned) undated_version = version;
    } else if (delivery.business_date <= business_date) {
      return delivery.is_pruned ? std::nullopt : std::optional(version);
    }
  }
  return undated_version;
}

std::optional<std::string> DeliveryOrder::FindPrunedDate(const std::string& business_date) const {
  for (const auto& [sort_date, version] : std::views::reverse(positions_)) {
    const Delivery& delivery = deliveries_.at(version);
    if (!delivery.business_date.empty() && delivery.business_date <= business_date)
      return delivery.is_pruned ? std::optional(delivery.business_date) : std::nullopt;
  }
  return std::nullopt;
}

std::optional<uint64_t> DeliveryOrder::FindPredecessor(const std::string& business_date) const {
  auto successor = positions_.upper_bound({business_date, UINT64_MAX});
  while (successor != positions_.begin() && deliveries_.at(std::prev(successor)->second).is_skipped_for_dates)
    --successor;
  if (successor == positions_.begin()) return std::nullopt;
  const uint64_t version = std::prev(successor)->second;
  return deliveries_.at(version).is_pruned ? std::nullopt : std::optional(version);
}

std::vector<uint64_t> DeliveryOrder::ListSuccessors(uint64_t version) const {
  std::vector<uint64_t> versions;
  for (auto position = positions_.upper_bound({deliveries_.at(version).sort_date, version});
       position != positions_.end(); ++position)
    versions.push_back(position->second);
  return versions;
}

}  // namespace tercet
