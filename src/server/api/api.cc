#include "server/api/api.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <ctime>

#include "common/error.h"

namespace tercet {

std::string FormatQueryState(QueryState state) {
  switch (state) {
    case QueryState::kRunning:
      return "running";
    case QueryState::kReleased:
      return "released";
    case QueryState::kRefused:
      return "refused";
    case QueryState::kFailed:
      return "failed";
    case QueryState::kCancelled:
      return "cancelled";
  }
  FailCheck("unknown QueryState");
}

bool ApprovalInfo::HasId(const std::string& prefix) const {
  return prefix.size() >= id.size() && std::ranges::any_of(query_ids, [&](const std::string& query_id) {
           return query_id.starts_with(prefix);
         });
}

std::string BatchStatus::GetExactId() const {
  return fmt::format("{}@{}", batch_id.substr(0, batch_id.find('@')), log_index);
}

bool BatchStatus::IsFinished() const {
  return std::ranges::count(queries, QueryState::kRunning, &QueryStatus::state) == 0;
}

std::string FormatUnixTime(int64_t unix_time) {
  std::tm time{};
  if (gmtime_r(&unix_time, &time) == nullptr) return std::to_string(unix_time);
  return fmt::format("{:%F %T} UTC", time);
}

std::string DescribeExpiry(int64_t unix_time) {
  return "its certificate expires at " + FormatUnixTime(unix_time) + "; repeat `tercet init` to renew it";
}

}  // namespace tercet
