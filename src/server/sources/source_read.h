// The client's side of `snapshot add --source`. No row and no credential passes through the client.
#pragma once

#include <chrono>
#include <vector>

#include "server/sources/source_protocol.h"

namespace tercet {

// Has the first of `workers` pin the source's state, and then all of them read its shards in parallel.
// Throws UploadError if a worker fails, UserError if the request or the declaration is wrong, and StallError
// if the source fails or supplies no bytes for `timeout`.
std::vector<SourceLocation> ReadExternalSource(Transport& transport,
                                               const std::vector<WorkerAddress>& workers,
                                               const ConnectorRequest& plan_request,
                                               std::chrono::milliseconds timeout);

}  // namespace tercet
