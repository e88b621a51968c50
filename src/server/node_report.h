// What coordinators and workers alike report about themselves.
#pragma once

#include <vector>

#include "catalog/federation.h"
#include "net/transport.h"
#include "server/api.h"

namespace tercet {

// Registers the handler of kDescribeNode.
void ServeNodeDescription(Transport& transport, const Federation& federation);
std::vector<EgressRow> ReadEgressRows(Transport& transport);

}  // namespace tercet
