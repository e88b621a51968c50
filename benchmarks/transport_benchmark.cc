// The transport's throughput and latency on loopback, directly and through the link shaper.
#include <benchmark/benchmark.h>

#include <semaphore>

#include "cli/dev/link_shaper.h"
#include "tests/net/support/test_network.h"

namespace tercet {
namespace {

constexpr MessageType kPush{
    .name = "push", .sender_roles = {Role::kWorker}, .request_class = EgressClass::kControl};
constexpr ptrdiff_t kWindowMessageCount = 32;
constexpr size_t kMessageBytes = size_t{1} << 20;

// A bank's worker that calls the office's.
class NodePair {
 public:
  NodePair(size_t thread_count, std::optional<LinkShape> shape) {
    const TestNetwork network({"office", "bank"});
    TransportOptions server_options = network.MakeOptions("office", Role::kWorker, "server");
    TransportOptions client_options = network.MakeOptions("bank", Role::kWorker, "client");
    server_options.thread_count = client_options.thread_count = thread_count;
    server_.emplace(std::move(server_options));
    server_->RegisterAsyncHandler(
        kPush, [](const Request&, const Responder& responder) { responder.SendResponse(); });
    server_->StartServing();
    endpoint_ = GetEndpoint(*server_);
    if (shape) {
      shaper_.emplace(
          std::map<std::string, std::set<std::string>>{{"office", {endpoint_.address}}, {"bank", {}}},
          *shape);
      client_options.proxies = shaper_->GetProxies("bank");
    }
    client_.emplace(std::move(client_options));
    SendSmallMessage();
  }

  void SendSmallMessage() { client_->Call(endpoint_, kPush, {}); }

  // Blocks while kWindowMessageCount messages are unacknowledged.
  void SendBulkMessage() {
    window_.acquire();
    client_->CallAsync(endpoint_, kPush, {.payload = payload_},
                       [this](const std::exception_ptr&, const Message&) { window_.release(); });
  }

  void WaitForAcknowledgements() {
    for (ptrdiff_t index = 0; index < kWindowMessageCount; ++index) window_.acquire();
    window_.release(kWindowMessageCount);
  }

 private:
  const Payload payload_{std::string(kMessageBytes, 'x')};
  std::counting_semaphore<> window_{kWindowMessageCount};
  Endpoint endpoint_;
  std::optional<Transport> server_;
  std::optional<LinkShaper> shaper_;
  std::optional<Transport> client_;
};

void MeasureThroughput(benchmark::State& state, size_t thread_count, std::optional<LinkShape> shape) {
  constexpr size_t kMessageCount = 1000;
  NodePair nodes(thread_count, shape);
  while (state.KeepRunning()) {
    for (size_t index = 0; index < kMessageCount; ++index) nodes.SendBulkMessage();
    nodes.WaitForAcknowledgements();
  }
  state.SetBytesProcessed(state.iterations() * kMessageCount * kMessageBytes);
}

void MeasureRoundTrip(benchmark::State& state, bool has_bulk_traffic, std::optional<LinkShape> shape) {
  NodePair nodes(2, shape);
  const std::jthread bulk_sender([&](const std::stop_token& stop_token) {
    while (has_bulk_traffic && !stop_token.stop_requested()) nodes.SendBulkMessage();
  });
  while (state.KeepRunning()) nodes.SendSmallMessage();
}

constexpr LinkShape kWideAreaLink{.delay = std::chrono::milliseconds(30), .bytes_per_second = 125e6};

BENCHMARK_CAPTURE(MeasureThroughput, one_thread, 1, std::nullopt)->UseRealTime()->MeasureProcessCPUTime();
BENCHMARK_CAPTURE(MeasureThroughput, two_threads, 2, std::nullopt)->UseRealTime()->MeasureProcessCPUTime();
BENCHMARK_CAPTURE(MeasureThroughput, four_threads, 4, std::nullopt)->UseRealTime()->MeasureProcessCPUTime();
BENCHMARK_CAPTURE(MeasureThroughput, unshaped_proxy, 2, LinkShape())->UseRealTime()->MeasureProcessCPUTime();
BENCHMARK_CAPTURE(MeasureThroughput, wide_area, 2, kWideAreaLink)->UseRealTime()->MeasureProcessCPUTime();
BENCHMARK_CAPTURE(MeasureRoundTrip, idle, false, std::nullopt)->UseRealTime();
BENCHMARK_CAPTURE(MeasureRoundTrip, busy, true, std::nullopt)->UseRealTime();
BENCHMARK_CAPTURE(MeasureRoundTrip, idle_wide_area, false, kWideAreaLink)->UseRealTime();
BENCHMARK_CAPTURE(MeasureRoundTrip, busy_wide_area, true, kWideAreaLink)->UseRealTime();

}  // namespace
}  // namespace tercet
