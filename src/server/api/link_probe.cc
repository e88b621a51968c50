#include "server/api/link_probe.h"

#include <mutex>

#include "common/threads.h"

namespace tercet {
namespace {

constexpr std::chrono::seconds kPingTimeout{3};

constexpr MessageType kPing{.name = "node.ping",
                            .sender_roles = {Role::kCoordinator, Role::kWorker},
                            .request_class = EgressClass::kControl};

}  // namespace

LinkErrors ProbeLinks(Transport& transport, const LinkProbeRequest& request) {
  std::mutex mutex;
  LinkErrors errors;
  RunInParallel(request.addresses.size(), [&](size_t index) {
    try {
      transport.Call({request.organization, request.addresses[index]}, kPing, {}, {kPingTimeout});
    } catch (const std::runtime_error& error) {
      const std::scoped_lock lock(mutex);
      errors[request.addresses[index]] = error.what();
    }
  });
  return errors;
}

void ServeLinkProbes(Transport& transport) {
  transport.RegisterAsyncHandler(
      kPing, [](const Request&, const Responder& responder) { responder.SendResponse(); });
  ServeMethod(transport, kProbeLinks,
              [&transport](const LinkProbeRequest& request) { return ProbeLinks(transport, request); });
}

}  // namespace tercet
