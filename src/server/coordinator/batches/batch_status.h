// What users see of a batch, and its cancellation.
#pragma once

#include <vector>

#include "server/coordinator/batches/batch_executor.h"
#include "server/coordinator/outputs/answers.h"

namespace tercet {

// As organizations other than the recipient see it.
QueryState GetQueryState(QueryOutcome::Kind kind);

// Thread-safe.
class BatchStatusService {
 public:
  BatchStatusService(const CoordinatorContext& context, const BatchExecutor& executor, const Answers& answers)
      : context_(context), executor_(executor), answers_(answers) {}

  BatchStatus DescribeBatch(const LoggedBatch& batch) const;
  BatchStatus GetStatus(const StatusRequest& request) const;
  std::vector<BatchStatus> ListStatuses() const;
  // The unfinished batches, then those whose outputs this organization may have yet to open. One may be both.
  std::vector<LoggedBatch> ListRunningBatches() const;
  std::vector<QueryText> ListQueryTexts(const std::string& batch_id) const;
  // The log orders the cancellation against each query's output, and the earlier one is the outcome.
  BatchStatus CancelQueries(const CancelRequest& request) const;

 private:
  QueryStatus DescribeQuery(const LoggedBatch& batch, size_t query) const;

  const CoordinatorContext& context_;
  const BatchExecutor& executor_;
  const Answers& answers_;
};

}  // namespace tercet
