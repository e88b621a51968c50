// Runs every owner's local stage of a batch in this process.
#pragma once

#include <map>
#include <vector>

#include "local/query/layout_partition.h"
#include "local/query/query_job.h"
#include "mpc/hybrid_index.h"
#include "tests/local/support/test_federation.h"
#include "tests/mpc/support/three_party_harness.h"

namespace tercet {

// The input_id of each input of `program`.
std::vector<size_t> GetInputIds(const Program& program);

// Use: RunProgram(plan.program, BatchInputs(federation, plan).GetProvider()). Immutable and thread-safe.
class BatchInputs {
 public:
  // Computes the inputs of plan.program. `plan` must outlive the object.
  BatchInputs(const TestFederation& federation, const BatchPlan& plan);
  BatchInputs(const TestFederation& federation, const BatchPlan& plan, const std::vector<size_t>& input_ids,
              const QueryJobOptions& options);

  // `bit_width` is ignored for an IndexInput.
  ClearColumn GetInput(size_t input_id, size_t partition, size_t bit_width) const;
  // Valid while this object lives.
  InputProvider GetProvider() const;

 private:
  void ComputeIndex(size_t index);

  const BatchPlan& plan_;
  std::map<size_t, std::vector<LayoutPartition>> layouts_;
  std::map<size_t, std::vector<ClearIndex>> indexes_;
};

}  // namespace tercet
