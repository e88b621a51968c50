// One task of a SQL stage.
#pragma once

#include "local/job.h"
#include "local/query/query_tasks.h"
#include "local/task_database.h"

namespace tercet {

// Evaluates the stage's fragments on the task's segments and inputs, and writes one bundle per receiving
// task. A statement that fails because of the data fails the relations that depend on it, and not the task.
void RunSqlTask(TaskDatabase& database, const StagePlan& plan, const TaskPosition& position,
                const LocalTaskFiles& files);

}  // namespace tercet
