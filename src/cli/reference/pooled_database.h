// The reference of promise 1: DuckDB on all owners' rows in plain text, with the defined floating-point
// functions. It uses no part of the compiler or of the secure protocols.
#pragma once

#include <filesystem>
#include <string>

#include "catalog/federation.h"
#include "local/task_database.h"
#include "server/sql/views/definition.h"

namespace tercet::reference {

class PooledDatabase {
 public:
  // Loads the files of `data_directory` (cli/dev/data_directory.h). Throws UserError for an invalid file.
  // Without `optimizes_joins`, DuckDB evaluates each query as written.
  PooledDatabase(const Federation& federation, const std::filesystem::path& data_directory,
                 bool optimizes_joins);

  // The answer of one SELECT statement, which cannot access files. Throws UserError if the statement or the
  // data is at fault.
  // `sql` is the expansion of `file_sql`. DuckDB evaluates `file_sql` itself with its own views and macros,
  // unless it cannot bind it, or a sum of DOUBLEs or a moment needs the expanded text for its defined
  // meaning.
  RowSet RunQuery(const std::string& sql, const std::string& file_sql);
  // Skips those that DuckDB rejects, such as a macro on answer tables.
  void CreateDefinitions(Definitions definitions);

 private:
  TaskDatabase database_;
};

}  // namespace tercet::reference
