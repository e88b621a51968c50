// Routes each statement of a session to its settings, the system catalog or the federation.
#pragma once

#include <optional>
#include <string>

#include "server/postgres/batch_runner.h"
#include "server/postgres/executor.h"
#include "server/postgres/statement.h"
#include "server/postgres/system_catalog.h"

namespace tercet::postgres {

// The arguments must outlive it. Not thread-safe.
class StatementExecutor : public Executor {
 public:
  StatementExecutor(const UserServices& services, SystemCatalog& catalog, std::string user_name,
                    Settings& settings, ClientChannel& client)
      : catalog_(catalog),
        user_name_(std::move(user_name)),
        settings_(settings),
        client_(client),
        batch_runner_(services, settings, client) {}

  std::optional<RowSet> DescribeStatement(const std::string& sql) override;
  SqlType InferParameterType(const std::string& sql) override { return catalog_.InferParameterType(sql); }
  StatementResult ExecuteStatement(const std::string& sql) override;

 private:
  StatementResult Execute(const SetStatement& statement);
  StatementResult Execute(const ShowStatement& statement);
  StatementResult Execute(const ExplainStatement& statement);
  StatementResult Execute(const AnswerStatement& statement);
  StatementResult Execute(const StatusStatement& statement);
  StatementResult Execute(const QueryStatement& statement);

  SystemCatalog& catalog_;
  const std::string user_name_;
  Settings& settings_;
  ClientChannel& client_;
  BatchRunner batch_runner_;
  // Clients describe a statement just before they execute it. These hold the rows that describing it gave.
  std::string described_sql_;
  std::optional<PackedRows> described_rows_;
};

}  // namespace tercet::postgres
