// The format of the log lines of long-running commands (docs/monitoring.md).
#pragma once

#include <spdlog/spdlog.h>

#include <string>

namespace tercet {

// Starts each following log line with the logfmt fields `time`, `level` and `node`.
inline void SetLogfmtPattern(const std::string& node_name) {
  spdlog::set_pattern("time=%Y-%m-%dT%H:%M:%S.%eZ level=%l node=" + node_name + " %v",
                      spdlog::pattern_time_type::utc);
}

}  // namespace tercet
