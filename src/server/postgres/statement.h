// Tells apart the statements that the coordinator answers itself.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>

namespace tercet::postgres {

// SET name = value; without a value, RESET name or SET name = DEFAULT.
struct SetStatement {
  std::string name;
  std::optional<std::string> value;
};
struct ShowStatement {
  std::string name;
};
// EXPLAIN [(FORMAT TEXT | JSON)] query
struct ExplainStatement {
  std::string sql;
  bool is_json = false;
};
// SELECT * FROM tercet.answer('batch' [, 'query'])
struct AnswerStatement {
  std::optional<std::string> batch_id;  // std::nullopt if an argument is NULL
  std::string query_name;
};
// SELECT * FROM tercet.status(['batch'])
struct StatusStatement {
  std::optional<std::string> batch_id;
};
// CREATE or DROP of a view or a macro.
struct DefinitionStatement {
  std::string sql;
};
// Anything else, which DuckDB parses.
struct QueryStatement {
  std::string sql;
};
using Statement = std::variant<SetStatement, ShowStatement, ExplainStatement, AnswerStatement,
                               StatusStatement, DefinitionStatement, QueryStatement>;

// Throws UserError if `sql` starts as one of the statements above and continues otherwise.
Statement ParseStatement(std::string_view sql);

}  // namespace tercet::postgres
