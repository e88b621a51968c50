// Turns source files, which may be spread over an owner's workers, into a validated snapshot.
//
//   1. InspectSourceFile, on the worker that has each file.
//   2. Run the tasks of a SnapshotJob. A split task validates a range of one file's rows and distributes
//      them over the buckets. A merge task writes one bucket's segment, and checks and counts its keys.
//   3. Copy the small summary files to one process, and call BuildSnapshot.
//   4. SegmentStore::AddSegment for each segment file, on two workers. Nothing is stored before this step.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "local/job.h"
#include "local/snapshot/snapshot.h"
#include "local/snapshot/source_file.h"

namespace tercet {

struct SnapshotRequest {
  std::string table;
  std::string owner;
  std::vector<SourceFile> files;  // may be empty: the owner has no rows
  size_t worker_count = 1;        // affects only the number of segments
};

struct ManifestFloors {
  // The manifest of the owner's previous snapshot of the table. A bound stays until it is exceeded (I2).
  std::optional<Manifest> previous;
  // Bounds that the owner chose. Entries that are missing, or below the data's own bounds, have no effect.
  std::optional<Manifest> pinned;
};

// RunTask throws UserError, naming the file and the column, if the data violates the schema or a
// declaration. The message may quote a value, so it stays inside the owner's organization.
class SnapshotJob : public LocalJob {
 public:
  // `catalog` needs the federation, and the rows of the public tables that the table's domains refer to.
  // Throws UserError if those are missing, or if the owner does not own the table. Copies what it needs.
  SnapshotJob(const Catalog& catalog, SnapshotRequest request);
  ~SnapshotJob() override;

  const std::vector<LocalTask>& GetTasks() const override;
  void RunTask(size_t task, const LocalTaskFiles& files, std::stop_token stop_token) const override;

  // Both are parallel to Snapshot::segments. Segment i and summary i must come from the same attempt.
  std::vector<LocalOutput> GetSegmentOutputs() const;
  std::vector<LocalOutput> GetSummaryOutputs() const;

  // `summaries` holds the contents of the files of GetSummaryOutputs().
  Snapshot BuildSnapshot(const std::vector<std::string>& summaries, const ManifestFloors& floors = {}) const;

 private:
  struct State;
  std::unique_ptr<const State> state_;
};

}  // namespace tercet
