// Routes each statement of a session to its settings, the system catalog, the answer tables or the
// federation.
#pragma once

#include <optional>
#include <string>

#include "server/postgres/answer_tables/answer_reader.h"
#include "server/postgres/batch_runner.h"
#include "server/postgres/executor.h"
#include "server/postgres/statement.h"
#include "server/sql/views/definition.h"

namespace tercet::postgres {

// The arguments must outlive it. Not thread-safe.
class StatementExecutor : public Executor {
 public:
  StatementExecutor(const UserServices& services, std::string user_name, Settings& settings,
                    ClientChannel& client)
      : services_(services),
        federation_(services.federation),
        user_name_(std::move(user_name)),
        settings_(settings),
        client_(client),
        batch_runner_(services, settings, client),
        answer_reader_(services, client) {}

  std::optional<RowSet> DescribeStatement(const BoundStatement& unexpanded) override;
  std::vector<SqlType> FindColumnTypes(const std::string& sql) override;
  std::vector<ParameterType> InferParameterTypes(const std::string& sql,
                                                 const std::vector<TypeOid>& declared_types) override;
  WidenedStatement AddWideningCasts(const std::string& sql, const std::vector<TypeOid>& declared_types,
                                    const std::vector<std::string>& literals) override;
  std::string ComputeSchemaHash(const std::string& sql) override;
  bool TakeCancelRequest() override { return client_.TakeCancelRequest(); }
  StatementResult ExecuteStatement(const BoundStatement& unexpanded) override;

 private:
  StatementResult Execute(const SetStatement& statement);
  StatementResult Execute(const ShowStatement& statement);
  StatementResult Execute(const ExplainStatement& statement);
  StatementResult Execute(const AnswerStatement& statement);
  StatementResult Execute(const StatusStatement& statement);
  StatementResult Execute(const DefinitionStatement& statement);
  Definitions WaitForDefinitions();
  // With this organization's current views and macros. Only a QueryStatement changes.
  std::string ExpandQuery(const std::string& sql);
  BoundStatement ExpandStatement(BoundStatement bound);
  // std::nullopt if `bound` reads the federation's tables, or did when its batch was accepted.
  std::optional<PackedRows> AnswerLocally(const BoundStatement& bound);
  StatementResult ExecuteQuery(const BoundStatement& bound);
  BindingInput PrepareBinding(const std::string& sql);

  const UserServices& services_;
  const Federation& federation_;
  const std::string user_name_;
  Settings& settings_;
  ClientChannel& client_;
  BatchRunner batch_runner_;
  AnswerReader answer_reader_;
  // Clients describe a statement just before they execute it. These hold the rows that describing it gave.
  std::string described_sql_;
  std::optional<PackedRows> described_rows_;
};

}  // namespace tercet::postgres
