// What a worker needs to load a job. It never leaves the organization.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>

namespace tercet {

struct JobDescription {
  std::string kind;        // LocalJobRequest::kind, or empty for a batch
  std::string parameters;  // LocalJobRequest::parameters, or SerializeBatchSpec
  // For a batch only.
  std::string plan_hash;
  size_t worker_count = 0;
  uint64_t memory_budget_bytes = UINT64_MAX;

  using Self = JobDescription;
  static constexpr auto kFields = std::tuple(&Self::kind, &Self::parameters, &Self::plan_hash,
                                             &Self::worker_count, &Self::memory_budget_bytes);
  bool operator==(const JobDescription&) const = default;
  bool IsBatch() const { return kind.empty(); }
};

// A job's fingerprint is the SHA-256 of these bytes.
std::string SerializeJobDescription(const JobDescription& description);
JobDescription ParseJobDescription(std::string_view bytes);

// Batches and LocalJobRequests have separate name spaces.
inline std::string GetBatchJobId(const std::string& batch_id) { return "batch " + batch_id; }
inline std::string GetLocalJobId(const std::string& job_id) { return "job " + job_id; }

}  // namespace tercet
