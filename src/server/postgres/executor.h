// What the wire protocol needs from the code that runs statements.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/sql_type.h"
#include "server/answers/packed_rows.h"
#include "server/api/bound_statement.h"
#include "server/postgres/parameter_casts.h"
#include "server/postgres/parameter_types.h"
#include "server/postgres/types.h"

namespace tercet::postgres {

struct StatementResult {
  std::optional<PackedRows> rows;
  std::string command_tag = "SELECT";  // a SELECT's gets its row count appended
  bool is_repeatable = false;          // the statement had no effect, and its tables can change at any time
};

// Methods throw UserError or EnvironmentError.
class Executor {
 public:
  virtual ~Executor() = default;

  // The result's columns, if it has any; rows are ignored. Admits no query, and changes no setting.
  virtual std::optional<RowSet> DescribeStatement(const BoundStatement& bound) = 0;
  // Only binds `sql`, whatever owners have approved. Empty if that fails.
  virtual std::vector<SqlType> FindColumnTypes(const std::string& /*sql*/) { return {}; }
  // As in parameter_types.h. Here `sql` has its parameters.
  virtual std::vector<ParameterType> InferParameterTypes(const std::string& /*sql*/,
                                                         const std::vector<TypeOid>& declared_types) {
    std::vector<ParameterType> types;
    types.reserve(declared_types.size());
    for (const TypeOid type : declared_types) types.push_back({type});
    return types;
  }
  // As in parameter_casts.h.
  virtual WidenedStatement AddWideningCasts(const std::string& /*sql*/,
                                            const std::vector<TypeOid>& /*declared_types*/,
                                            const std::vector<std::string>& literals) {
    return {literals};
  }
  // Changes with the definitions and the columns of the tables that `sql` uses. Here `sql` has its
  // parameters.
  virtual std::string ComputeSchemaHash(const std::string& /*sql*/) { return ""; }
  // As in client_channel.h.
  virtual bool TakeCancelRequest() { return false; }
  virtual StatementResult ExecuteStatement(const BoundStatement& bound) = 0;
};

}  // namespace tercet::postgres
