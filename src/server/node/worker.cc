#include "server/node/worker.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "common/threads.h"
#include "local/snapshot/snapshot_job.h"
#include "runtime/runtime_worker.h"
#include "server/api/node_report.h"
#include "server/api/replacement_protocol.h"
#include "server/api/size_measurement.h"
#include "server/api/worker_protocol.h"
#include "server/feedback/part_storage.h"
#include "server/monitoring/alert_metrics.h"
#include "server/monitoring/alert_webhook.h"
#include "server/monitoring/metrics_service.h"
#include "server/plans/plan_cache.h"
#include "server/worker/snapshot_storage.h"
#include "server/worker/source_files.h"

namespace tercet {
namespace {

constexpr std::chrono::seconds kPolicyPollInterval{1};
constexpr std::chrono::seconds kPolicyPollTimeout{10};

class Worker : public Node {
 public:
  Worker(const NodeConfig& config, Federation federation, TransportOptions transport_options,
         const NodeOptions& options, const PolicySource& policy_source)
      : federation_(std::move(federation)),
        transport_(std::move(transport_options)),
        plan_cache_(federation_, config.state_directory, *options.file_system),
        watched_calls_(transport_),
        storage_(transport_, watched_calls_, config.state_directory, config.failure_domain,
                 options.scrub_interval),
        source_files_(transport_, watched_calls_, config, federation_),
        part_storage_(transport_, watched_calls_, federation_, config.state_directory,
                      options.scrub_interval),
        runtime_(transport_, config, federation_, storage_.GetSegmentStore(), MakeRuntimeOptions(options)) {
    ServeNodeDescription(transport_, federation_, config.state_directory);
    ServeMethod(transport_, kReadLedger, [this](const LedgerRequest& request) {
      return ReadEgressRows(transport_, request.batch_id);
    });
    ServeMethod(transport_, kPrecompilePlan,
                [this](const CompileInput& input) { plan_cache_.CompilePlan(input); });
    const auto check_readiness = [this, address = config.coordinator_address] {
      if (!runtime_.IsConnected()) throw EnvironmentError("waiting for the coordinator at " + address);
    };
    metrics_server_ = StartMetricsServer(config, federation_, transport_, {check_readiness});
    const std::string& metrics_address = config.metrics_listen_address;
    ServeMethod(transport_, kGetListenerFailure,
                [failure = metrics_server_ || metrics_address.empty()
                               ? ""
                               : "metrics_listen_address: cannot listen on " + metrics_address](NoBody) {
                  return failure;
                });
    webhook_thread_ = StartAlertWebhook(config, [this, directory = config.state_directory] {
      return MeasureNodeResources(directory, federation_, transport_.GetIdentity());
    });
    transport_.StartServing();
    policy_thread_ = std::jthread(
        [this, policy_source, coordinator = Endpoint{config.organization, config.coordinator_address}](
            const std::stop_token& stop_token) { FollowPolicy(coordinator, policy_source, stop_token); });
  }

  ~Worker() override { transport_.Stop(); }

 private:
  void FollowPolicy(const Endpoint& coordinator, const PolicySource& source,
                    const std::stop_token& stop_token) {
    // Empty while the coordinator may have a later CA under the same hash.
    std::string known_hash;
    do {
      try {
        // After a replacement, the coordinator refuses this worker's other requests.
        if (known_hash.empty() && !federation_.replacement) {
          for (const PartyReplacement& replacement : CallMethod(transport_, coordinator, kListReplacements,
                                                                nullptr, {kPolicyPollTimeout, stop_token}))
            source.request_replacement(replacement);
        }
        const auto document = CallMethod(transport_, coordinator, kFindOtherPolicy, known_hash,
                                         {kPolicyPollTimeout, stop_token});
        if (document && NeedsRestart(federation_, *document)) source.request_restart(*document);
        known_hash = federation_.policy_hash;
      } catch (const std::exception& error) {
        known_hash.clear();
        spdlog::debug("event=policy_unavailable cause={:?}", error.what());
      }
    } while (SleepFor(kPolicyPollInterval, stop_token));
  }

  RuntimeWorkerOptions MakeRuntimeOptions(const NodeOptions& options) {
    RuntimeWorkerOptions runtime_options{.timeouts = options.runtime_timeouts,
                                         .owns_process = options.owns_process};
    runtime_options.job_factories[std::string(kSnapshotJobKind)] = [this](const std::string& bytes) {
      const auto parameters = ConvertBody<SnapshotJobParameters>(DecodeBody(Payload(bytes)));
      CheckWorkerPolicy(federation_, parameters.policy_hash);
      return std::make_shared<const SnapshotJob>(MakeCatalog(federation_, parameters.catalog),
                                                 parameters.request);
    };
    runtime_options.job_factories[std::string(kSizeJobKind)] = [this](const std::string& bytes) {
      const auto parameters = ConvertBody<SizeJobParameters>(DecodeBody(Payload(bytes)));
      CheckWorkerPolicy(federation_, parameters.policy_hash);
      return MakeSizeJob(federation_, parameters);
    };
    runtime_options.compile_batch = [this](const Catalog& catalog, const std::vector<QueryText>& queries,
                                           const CompileOptions& compile_options) {
      CatalogContent content = CopyCatalogContent(catalog);
      if (catalog.federation.policy_hash != federation_.policy_hash)
        content.earlier_policy = MakeEarlierPolicy(catalog.federation);
      return *plan_cache_.CompilePlan({std::move(content), queries, compile_options});
    };
    return runtime_options;
  }

  const Federation federation_;
  Transport transport_;
  PlanCache plan_cache_;
  WatchedCalls watched_calls_;
  SnapshotStorage storage_;
  SourceFileService source_files_;
  PartStorage part_storage_;
  RuntimeWorker runtime_;
  std::unique_ptr<HttpServer> metrics_server_;
  std::jthread webhook_thread_;
  std::jthread policy_thread_;
};

}  // namespace

std::unique_ptr<Node> StartWorker(const NodeConfig& config, const Federation& federation,
                                  TransportOptions transport_options, const NodeOptions& options,
                                  const PolicySource& policy_source) {
  return std::make_unique<Worker>(config, federation, std::move(transport_options), options, policy_source);
}

}  // namespace tercet
