// The public choices of one comparison sort: its pass budget, the encoding of its keys and its comparators.
#pragma once

#include <vector>

#include "mpc/circuit_schedule.h"
#include "mpc/operation.h"
#include "mpc/protocols/sample_sorter.h"

namespace tercet {

// A function of the operation and the key width alone, so all parties and the cost model agree on it.
class SortPlan {
 public:
  // `sort` is an operation::Sort. `bit_width` includes the row index that is attached to each key.
  SortPlan(size_t bit_width, const Operation& sort);

  const SortParameters& GetParameters() const { return parameters_; }
  // The circuit that encodes each key once before all comparisons, or null if keys are compared as they are.
  const CircuitSchedule* GetEncoder() const { return encoder_; }
  // The number of planes of a key, after any encoding.
  size_t GetComparedWidth() const { return comparators_.front()->GetCircuit().input_count / 2; }
  // The cheapest comparator, in bytes and rounds together, for a pass of `comparison_count` comparisons.
  const CircuitSchedule& ChooseComparator(size_t comparison_count) const;

 private:
  uint64_t WeighCircuit(const CircuitSchedule& circuit, size_t row_count) const;
  uint64_t WeighSort() const;

  size_t partition_count_;
  size_t blocked_depth_;  // of a comparator in CircuitForm::kBlocked
  SortParameters parameters_;
  // The circuits live as long as the process.
  const CircuitSchedule* encoder_ = nullptr;
  std::vector<const CircuitSchedule*> comparators_;
};

}  // namespace tercet
