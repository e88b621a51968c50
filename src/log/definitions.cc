#include "log/definitions.h"

#include "common/error.h"

namespace tercet {

void LoggedDefinitions::ApplyRecord(const LogEntry& entry, const DefinitionRecord& record) {
  if (log_index > record.base_index)
    throw UserError("a concurrent command has changed the views or macros; repeat this one");
  for (const auto& [name, statement] : record.statements) {
    if (statement.empty()) {
      statements.erase(name);
    } else {
      statements[name] = statement;
    }
  }
  log_index = entry.position.index;
  request_ids.insert(record.request_id);
}

}  // namespace tercet
