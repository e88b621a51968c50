// Lets `tercet doctor` test the links from this organization's workers to those of the computing parties,
// which can fail while the coordinators' links work.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "server/api/method.h"

namespace tercet {

struct LinkProbeRequest {
  std::string organization;
  std::vector<std::string> addresses;  // of its workers
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkProbeRequest, organization, addresses)

// The error of each address that does not answer.
using LinkErrors = std::map<std::string, std::string>;

// From a coordinator to its worker.
inline constexpr Method<LinkProbeRequest, LinkErrors> kProbeLinks{
    {.name = "worker.probe_links", .sender_roles = {Role::kCoordinator}}};

LinkErrors ProbeLinks(Transport& transport, const LinkProbeRequest& request);
// Registers a worker's handlers of kProbeLinks, and of the calls of ProbeLinks.
void ServeLinkProbes(Transport& transport);

}  // namespace tercet
