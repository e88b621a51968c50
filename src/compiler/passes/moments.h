// Variance, covariance, correlation and regression from sums, with DuckDB's results for degenerate inputs.
//
// Each follows from the co-moment n * SUM(x * y) - SUM(x) * SUM(y). For exact arguments the difference is
// exact, and the sums split across owners. In floating point it would cancel, so a DOUBLE is first shifted by
// its partition's minimum. That leaves a relative error of at most n * 2^-52 in a variance (Chan, Golub and
// LeVeque, "Algorithms for Computing the Sample Variance", 1983), but needs every row on shares.
#pragma once

#include "compiler/passes/call_rewriter.h"

namespace tercet {

bool IsMoment(const AggregateCall& call);

// `call` must not be DISTINCT. Null for a DOUBLE argument in a frame that is neither the partition nor small.
ExpressionPtr DecomposeMoment(const AggregateCall& call, CallRewriter& rewriter);

}  // namespace tercet
