// Runs a session's queries on the federation, each as a batch of its own.
#pragma once

#include <optional>
#include <string>

#include "server/api/user_services.h"
#include "server/postgres/client_channel.h"
#include "server/postgres/settings.h"

namespace tercet::postgres {

// Methods throw UserError, or EnvironmentError if the coordinator stays unable to serve for a minute.
class BatchRunner {
 public:
  BatchRunner(const UserServices& services, Settings& settings, ClientChannel& client)
      : services_(services), settings_(settings), client_(client) {}

  // Submits `statement` under kBatchIdSetting or a random ID, and waits for its answer. A CancelRequest
  // cancels the batch; a closed connection leaves it running.
  PackedRows RunQuery(const BoundStatement& statement);
  // The text of `statement`, or the approved one that it matches. A template's arguments have their declared
  // types. Does not throw.
  std::string GetSubmittedSql(const BoundStatement& statement);
  std::vector<std::string> ListApprovedTemplates();
  // The released answer of `statement` under kBatchIdSetting, whose columns no later policy changes. Admits
  // no batch, and does not throw.
  std::optional<PackedRows> FindRepeatedAnswer(const BoundStatement& statement);
  // Waits for the answer of an earlier batch. An empty `query_name` means its only query. A CancelRequest
  // ends only the wait.
  PackedRows FetchAnswer(const std::string& batch_id, const std::string& query_name);
  // Waits while only an adopted policy that is not running yet accepts `sql`. Its start ends the session.
  void WaitForPendingPolicy(const std::string& sql);
  std::string ExplainQuery(const std::string& sql, bool is_json);
  // One row for each query of the batch, or of all batches.
  RowSet ListQueries(const std::optional<std::string>& batch_id);
  // PostgreSQL's text has no NUL, so a client may end a value there. Throws for psql, and notifies others.
  void CheckNulCharacters(const PackedRows& rows, const std::string& batch_id);

 private:
  // If the client cancels meanwhile, waits for the log, and cancels the batch if it has been accepted.
  BatchStatus SubmitBatch(const BatchRequest& request, const BoundStatement& statement);
  // With the session's settings.
  BatchRequest MakeRequest(const std::string& sql);
  template <typename Function>
  auto RetryCall(const Function& function);
  // Returns once query `query_index` has an outcome.
  BatchStatus WaitForOutcome(BatchStatus status, size_t query_index, bool cancels_batch);
  PackedRows FetchOutcome(const BatchStatus& status, size_t query_index);
  SnapshotVersions ResolvePinnedVersions();
  bool IsRecipient() const;

  const UserServices& services_;
  Settings& settings_;
  ClientChannel& client_;
};

// The columns of BatchRunner::ListQueries.
RowSet MakeEmptyQueryList();

}  // namespace tercet::postgres
