// Finds the source files of a snapshot on the workers, and notices their loss.
#pragma once

#include <stop_token>
#include <string>
#include <vector>

#include "server/coordinator/context.h"

namespace tercet {

// The files that match `patterns` on any worker. A file on a shared file system is listed once. Throws
// UserError if a pattern matches nothing, and EnvironmentError if a worker is down: its files would be
// omitted.
std::vector<SourceLocation> FindWorkerFiles(const CoordinatorContext& context,
                                            const std::vector<std::string>& patterns);

// Blocks until a worker reports that it no longer has one of `sources`, or until a stop request.
void WaitForSourceLoss(const CoordinatorContext& context, const std::vector<SourceLocation>& sources,
                       const std::stop_token& stop_token);

// Replaces the workers' paths in `message` by the names that the user knows.
std::string ReplaceSourcePaths(std::string message, const std::vector<SourceLocation>& sources);

}  // namespace tercet
