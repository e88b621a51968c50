#include "server/coordinator/delivery_dates.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace tercet {

void CheckEarlierDate(const SnapshotImport& request, const std::string& latest_date,
                      const DeliveryHistory& latest_history) {
  const std::string& date = request.business_date;
  if (date.empty() || date >= latest_date) return;
  const bool is_kept = latest_history.keeps_rows && date >= latest_history.full_load_date;
  if (is_kept) {
    throw UserError(fmt::format(
        "the delivery of {0} for {1} keeps the rows of earlier dates, so it and all later ones would lack "
        "this "
        "one for {2}; add these rows with --replace COLUMN={2} --as-of {1}, or first add all rows for {1}",
        request.table, latest_date, date));
  }
  if (!request.KeepsRows()) return;
  throw UserError(
      fmt::format("{0} already holds the delivery for {1}, so --as-of {2} needs all of its rows, without "
                  "--append or --replace; to change the rows of {1}, state --as-of {1}",
                  request.table, latest_date, date));
}

std::vector<std::string> CheckAppendedDate(const SnapshotImport& request, const std::string& latest_date,
                                           const DeliveryHistory& latest_history, uint64_t max_age_days) {
  const std::string& date = request.business_date;
  if (date.empty() || latest_date.empty()) return {};
  const int64_t day_count = ParseIsoDate(date) - ParseIsoDate(latest_date);
  if (std::cmp_greater(day_count, std::max<uint64_t>(max_age_days, 1))) {
    return {
        fmt::format("{} has no delivery between {} and {}; add the rows of a missing date with --replace "
                    "COLUMN=DATE --as-of {}",
                    request.table, latest_date, date, date)};
  }
  if (day_count != 0 || !request.is_append || request.allows_same_date || request.allows_duplicate_files)
    return {};
  if (latest_history.append_date != date) {
    return {
        fmt::format("{} already had a delivery for {}, whose rows were kept; a correction needs --replace",
                    request.table, date)};
  }
  throw UserError(
      fmt::format("rows were already appended to {0} for {1}, and would count too; to correct them, state "
                  "--replace COLUMN={1} instead of --append; to add further rows, state --allow-same-date",
                  request.table, date));
}

DeliveryHistory ExtendHistory(const SnapshotImport& request, DeliveryHistory latest_history) {
  if (!request.KeepsRows()) return {.full_load_date = request.business_date};
  latest_history.keeps_rows = true;
  if (request.is_append) latest_history.append_date = request.business_date;
  return latest_history;
}

}  // namespace tercet
