// The simple and the extended query protocol on an authenticated connection.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "server/postgres/executor.h"
#include "server/postgres/messages.h"
#include "server/postgres/result_encoding.h"
#include "server/postgres/result_memory.h"
#include "server/postgres/row_description.h"
#include "server/sql/sql_tokens.h"

namespace tercet::postgres {

inline constexpr size_t kMaxPreparedStatementCount = 512;
inline constexpr size_t kMaxPortalCount = 16;

// Only Query and Execute messages run a statement, and a portal runs its statement once. Transactions are
// acknowledged and have no effect, except that portals last until their end.
class Session {
 public:
  Session(MessageStream& stream, Executor& executor, ResultMemory& result_memory = GetProcessResultMemory())
      : stream_(stream), executor_(executor), result_memory_(result_memory) {}

  // Returns at a Terminate message. Throws ConnectionClosed, or PostgresError if the framing is invalid.
  void ServeMessages();

 private:
  struct PreparedStatement {
    std::string sql;
    std::vector<TypeOid> declared_types;
    size_t listed_type_count = 0;                               // of `declared_types`, in the Parse message
    std::optional<std::vector<ParameterType>> parameter_types;  // under `schema_hash`
    std::string schema_hash;
    std::vector<TypeOid> described_types;  // in which the client encodes its values; empty before Describe
    // The last one that the client received for the statement or one of its portals.
    std::shared_ptr<std::optional<RowDescription>> description =
        std::make_shared<std::optional<RowDescription>>();
  };
  struct Portal {
    BoundStatement bound;
    std::string statement_sql;
    std::vector<bool> binary_flags;  // of the columns: none for text, one for all, or one for each
    std::shared_ptr<std::optional<RowDescription>> statement_description;
    std::optional<RowDescription> description;  // by which the client decodes the rows
    bool is_described = false;                  // with its own parameter values
    bool has_name_parameter = false;            // see ListColumnNameParameters
    std::string scale_probe_sql;                // see FormatScaleProbe
    std::optional<StatementResult> result;
    size_t next_row_offset = 0;         // in PackedRows::bytes
    std::shared_ptr<void> reservation;  // of the result, while it has unsent rows
  };

  void HandleMessage(char type, FieldReader reader);
  void HandleQuery(FieldReader reader);
  void HandleParse(FieldReader reader);
  void HandleBind(FieldReader reader);
  void HandleDescribe(FieldReader reader);
  void HandleExecute(FieldReader reader);
  void HandleClose(FieldReader reader);
  void SendReadyForQuery();

  // Empty for a statement that the executor does not run.
  std::string ComputeSchemaHash(const std::string& sql);
  // Forgets the parameters' types if the schema has changed since they were inferred.
  void RevalidateStatement(PreparedStatement& statement);
  std::vector<TypeOid> ListDescribedTypes(PreparedStatement& statement);
  const std::vector<ParameterType>& GetParameterTypes(PreparedStatement& statement);
  // Sets only `bound` and `scale_probe_sql`.
  Portal ReadParameterLiterals(FieldReader& reader, PreparedStatement& statement);
  BoundStatement BindLiterals(const PreparedStatement& statement, const std::vector<std::string>& literals);
  // std::nullopt if `bound` returns no rows.
  std::optional<RowSet> DescribeRows(const BoundStatement& bound);
  // Runs the statement of `portal`. Throws if the client would misread its rows.
  StatementResult RunPortal(const Portal& portal);
  // The columns of `statement` before it has values. Sets `scale_probe_sql` for the same placeholders.
  std::optional<RowSet> DescribeWithPlaceholders(PreparedStatement& statement, std::string& scale_probe_sql);
  // Sends RowDescription or NoData. It states no scale that the next value of a `numeric` parameter can
  // change.
  RowDescription SendDescription(const std::optional<RowSet>& rows, const std::vector<bool>& binary_flags,
                                 const std::string& scale_probe_sql, std::string schema_hash);
  // `max_row_count` 0 sends all remaining rows.
  void SendResult(Portal& portal, size_t max_row_count);
  // Keeps the unsent rows, or closes `portal` and throws.
  void SuspendPortal(Portal& portal);
  StatementResult RunStatement(const BoundStatement& bound);
  // Runs a statement about transactions or prepared statements, and returns its command tag.
  std::string RunSessionStatement(std::span<const SqlToken> tokens);
  PreparedStatement& GetStatement(const std::string& name);
  Portal& GetPortal(const std::string& name);

  MessageStream& stream_;
  Executor& executor_;
  ResultMemory& result_memory_;
  std::map<std::string, PreparedStatement> statements_;
  std::map<std::string, Portal> portals_;
  bool is_in_transaction_ = false;
};

}  // namespace tercet::postgres
