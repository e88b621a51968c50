#include "server/api.h"

#include <algorithm>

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

bool BatchStatus::IsFinished() const {
  return std::ranges::count(queries, QueryState::kRunning, &QueryStatus::state) == 0;
}

}  // namespace tercet
