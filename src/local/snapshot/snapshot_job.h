// The tasks that turn source files, which may be spread over an owner's workers, into validated segments.
//
//   source files -> split -(rows, by bucket)-> merge -(fingerprints of keys)-> key
//   shared segments -------------------------> base  -----------^     ^
//   a domain's table ------------------------> domain ----------------+
//
// BuildSnapshot runs such jobs, and combines their summaries.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "local/job.h"
#include "local/snapshot/snapshot_specification.h"

namespace tercet {

// RunTask throws UserError, naming the file and the column, if the data violates the schema or a
// declaration. The message may quote a value, so it stays inside the owner's organization.
class SnapshotJob : public LocalJob {
 public:
  // A task whose summary BuildSnapshot needs.
  struct Result {
    LocalOutput summary;
    size_t bucket = 0;                   // of the summary's segments
    std::optional<LocalOutput> segment;  // the file of its one new segment, if it has any
  };

  // `catalog` needs the federation, and the public tables that the table's domains refer to. Throws UserError
  // if those are missing, or if the owner does not own the table. Copies what it needs.
  SnapshotJob(const Catalog& catalog, SnapshotRequest request);
  ~SnapshotJob() override;

  const std::vector<LocalTask>& GetTasks() const override;
  void RunTask(size_t task, const LocalTaskFiles& files, std::stop_token stop_token) const override;

  const SnapshotSpecification& GetSpecification() const;
  // In the order of the tasks.
  const std::vector<Result>& GetResults() const;

 private:
  struct State;
  std::unique_ptr<const State> state_;
};

}  // namespace tercet
