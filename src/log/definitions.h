// Each organization's views and macros (docs/views.md). The log stores their texts and never interprets them:
// batches and approvals hold expanded queries.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "log/entry.h"
#include "log/records.h"

namespace tercet {

struct LoggedDefinitions {
  std::map<std::string, std::string> statements;  // the CREATE statements, by name
  uint64_t log_index = 0;                         // of the last change
  std::set<std::string> request_ids;              // of all changes

  // Throws UserError, and changes nothing, if another change has followed `record.base_index`.
  void ApplyRecord(const LogEntry& entry, const DefinitionRecord& record);
};

}  // namespace tercet
