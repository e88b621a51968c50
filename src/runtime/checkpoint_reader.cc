#include "runtime/checkpoint_reader.h"

#include "net/transport.h"
#include "runtime/protocol.h"
#include "runtime/support/byte_list.h"
#include "runtime/support/state_delta.h"

namespace tercet {

// A worker may answer with only the first sections, to bound the size of its response.
std::vector<Payload> FetchSections(Transport& transport, const std::string& address,
                                   const SectionRequest& request, const std::stop_token& stop_token) {
  const Endpoint endpoint{transport.GetIdentity().GetPeer().organization, address};
  std::vector<Payload> sections;
  while (sections.size() < request.sections.size()) {
    const auto first_missing = request.sections.begin() + static_cast<ptrdiff_t>(sections.size());
    Message message;
    message.header = EncodeValue(SectionRequest{request.job_id, {first_missing, request.sections.end()}});
    const Message response =
        transport.Call(endpoint, kReadCheckpoints, std::move(message), {.stop_token = stop_token});
    const std::vector<Payload> received = SplitByteList(response.payload);
    Check(!received.empty(), "a worker answered a checkpoint read with no section");
    sections.insert(sections.end(), received.begin(), received.end());
  }
  return sections;
}

}  // namespace tercet
