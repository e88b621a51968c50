// Aggregate calls in a form that can be applied again to its own results.
#pragma once

#include "secure/grouping.h"

namespace tercet {

enum class MeasureKind {
  kCount,      // a sum that is 0 for no rows
  kSum,        // of an exact type
  kAny,        // OR, or MAX of BOOLEAN
  kAll,        // AND, or MIN of BOOLEAN
  kCombining,  // min, max, any_value, or sum of DOUBLE: needs a Combiner
};

struct Measure {
  MeasureKind kind = MeasureKind::kSum;
  Function function = Function::kNone;
  PlanColumn column;
  ValueBounds bounds;  // of the result
  bool may_saturate = false;  // as in plan/analysis/saturating_counts.h
};

// Throws UserError if `call` has no form on shares.
Measure MakeMeasure(const AggregateCall& call, const PlanColumn& column, const ValueBounds& bounds);

// What each row of `block` contributes to `measure`, the measure of `call`. For kCount it is 1 or NULL.
SecretValue EvaluateContribution(SecureContext& context, const Block& block, const AggregateCall& call,
                                 const Measure& measure);

// `context` must outlive the result.
Combiner MakeCombiner(SecureContext& context, const Measure& measure);

// The encoding of `value` where `condition` holds and it is not NULL, else 0. Arithmetic.
ValueId GetSummand(const SecureContext& context, Shape shape, const SecretValue& value,
                   const Condition& condition);

// Derives the arithmetic form from the planes, so that a later product does not widen the ring of the
// summands.
SecretValue RestartRing(const RowOperations& rows, const SecretValue& value);

// Sums one arithmetic vector per input over the rows of each group or window frame.
struct Summation {
  struct Input {
    Shape shape;
    Condition counts;  // the rows that count
    // The first input whose row i belongs to the same group as this input's row i, for every i.
    size_t first_aligned_input = 0;
  };

  std::vector<Input> inputs;
  Shape output_shape;
  size_t max_row_count = 0;            // that count toward one sum
  bool has_one_row_per_input = false;  // at most one row of each input counts toward one sum
  bool is_row_by_row = false;          // output row i sums row i of all inputs
  size_t table_row_count = 0;          // if set, of all summations that share their rounds with this one
  RowMap sum;
  // If set, TestAny first offers it one condition per input, and counts the rows only if it returns nothing.
  std::function<std::optional<Condition>(const std::vector<Condition>&)> disjoin;
  // If set, it reduces one value per input, and computes the sums that may saturate instead of `sum`.
  std::function<SecretValue(const std::vector<SecretValue>&, const Combiner&)> combine;

  // Holds where some row that counts satisfies its input's entry of `conditions`.
  Condition TestAny(const SecureContext& context, const std::vector<Condition>& conditions) const;
};

// Evaluates a measure other than kCombining on `contributions`, one per input of `summation`. With
// `has_rows`, each output row that matters is known to have a row that counts.
SecretValue SumMeasure(const SecureContext& context, const Measure& measure,
                       const std::vector<SecretValue>& contributions, const Summation& summation,
                       bool has_rows);

}  // namespace tercet
