#include "server/coordinator/definition_change.h"

#include "server/sql/views/definition_check.h"

namespace tercet {

void ChangeDefinitions(const CoordinatorContext& context, const DefinitionChangeRequest& request) {
  const auto read_definitions = [&] {
    return context.log.ReadState(
        [&](const LogState& state) { return state.GetDefinitions(context.organization); });
  };
  context.log.CatchUp(kLogTimeout);
  const LoggedDefinitions logged = read_definitions();
  if (logged.request_ids.contains(request.request_id)) return;
  const Definitions& previous = logged.statements;
  const Definitions current = ApplyStatements(previous, request.sql);
  if (current == previous) return;
  CheckDefinitionChange(context.federation, previous, current);
  DefinitionRecord record{.request_id = request.request_id, .base_index = logged.log_index};
  for (const auto& [name, statement] : previous) {
    if (!current.contains(name)) record.statements[name] = "";
  }
  for (const auto& [name, statement] : current) {
    if (!previous.contains(name) || previous.at(name) != statement) record.statements[name] = statement;
  }
  try {
    context.log.CommitRecord(record, kLogTimeout);
  } catch (const UserError& error) {
    if (read_definitions().log_index == logged.log_index) throw;
    throw EnvironmentError(error.what());  // the retry applies the statements to the other change's result
  }
}

}  // namespace tercet
