// Runs a session's statements on the schema `answers` (docs/answer_tables.md). It submits no batch, and gets
// every row through UserServices::fetch_answer, as `tercet fetch` does (I5).
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "server/api/user_services.h"
#include "server/postgres/answer_tables/answer_database.h"
#include "server/postgres/client_channel.h"

namespace tercet::postgres {

// The arguments must outlive it. Methods throw UserError, or EnvironmentError if the coordinator stays unable
// to serve for a minute.
class AnswerReader {
 public:
  AnswerReader(const UserServices& services, ClientChannel& client) : services_(services), client_(client) {}

  // The reports whose tables `sql` names. It may have parameters.
  std::vector<ReleasedReport> ResolveReports(const std::string& sql);
  // Both return std::nullopt if `sql` names no answer table.
  std::optional<RowSet> DescribeQuery(const std::string& sql);
  std::optional<PackedRows> RunQuery(const std::string& sql);
  // All reports, if `sql` may read a system catalog. That never waits for the log, so while the coordinator
  // catches up, the list is empty and the client gets a notice.
  std::vector<ReleasedReport> ListCatalogReports(const std::string& sql);

 private:
  std::vector<ReleasedReport> LoadReports(const std::set<std::string>& names);
  std::vector<LoadedAnswers> LoadAnswers(const AnswerQuery& query, const AnswerQueryPlan& plan);
  void CheckNotCancelled();

  const UserServices& services_;
  ClientChannel& client_;
};

}  // namespace tercet::postgres
