// Finds and inspects the source files of a snapshot on the workers, and notices their loss.
#pragma once

#include <stop_token>
#include <string>
#include <vector>

#include "local/ingest/source_file.h"
#include "server/coordinator/context.h"

namespace tercet {

// The files that match the patterns of `requests` on any of the known `workers`. Throws UserError if a
// pattern matches nothing, and EnvironmentError if a worker is down: its files would be omitted.
SourceListing FindSourceFiles(const CoordinatorContext& context, const std::vector<WorkerStatus>& workers,
                              const std::vector<SnapshotImport>& requests);

// A file that several workers have under one name, with equal content and modification time, is listed once,
// and its entries in `sources` are merged. Throws UserError if only the times differ, and adds to `warnings`
// for other files with equal content. Also throws UserError if a file has changed since it was listed, or
// fails CheckSharedSpellings. `stall_timeout` is that of RunWatchedCall.
std::vector<SourceFile> InspectSourceFiles(const CoordinatorContext& context, const SnapshotImport& request,
                                           std::vector<SourceLocation>& sources,
                                           std::vector<std::string>& warnings,
                                           std::chrono::milliseconds stall_timeout);

// Replaces each source on a worker that is down by one of its copies. Throws EnvironmentError if there is
// none.
void MoveSourcesToLiveWorkers(std::vector<SourceLocation>& sources,
                              const std::vector<WorkerAddress>& live_workers);

// True if a worker reports that it no longer has one of `sources`.
bool IsAnySourceLost(const CoordinatorContext& context, const std::vector<SourceLocation>& sources,
                     const std::stop_token& stop_token);

// Replaces the workers' paths in `message` by the names that the user knows.
std::string ReplaceSourcePaths(std::string message, const std::vector<SourceLocation>& sources);

}  // namespace tercet
