// The exact value of a DOUBLE expression with unrounded operations (plan/unrounded_arithmetic.h), as integer
// expressions. Integer sums and products are associative, so every rewrite of aggregates applies to them and
// changes no bit.
#pragma once

#include "compiler/passes/aggregation/call_rewriter.h"

namespace tercet {

// A finite term equals integer / (2^fraction_width * divisor).
struct ExactTerm {
  ExpressionPtr integer;  // of kWideIntegerType; NULL where the term is, and arbitrary where it is not finite
  int fraction_width = 0;
  BigInt divisor = 1;        // positive and odd
  ExpressionPtr is_defined;  // the term is not NULL

  // BIGINTs, which are arbitrary unless `is_defined` holds. A null pointer stands for 0. The term is finite
  // if `nonfinite_count` is 0, an infinity if `infinity_sign_sum` has that magnitude, and otherwise NaN. The
  // same holds for a sum of terms and the sums of these numbers.
  ExpressionPtr nonfinite_count;
  ExpressionPtr infinity_sign_sum;
  ExpressionPtr positive_nan_count;

  ExpressionPtr sign;  // a BIGINT; 0 for a NaN
  bool may_be_negative = true;
};

// `value` reads the input of the rewriter's node. Throws UserError if its integer is too wide for
// kWideIntegerType.
ExactTerm MakeExactTerm(const ExpressionPtr& value, const CallRewriter& rewriter);

// The number that `integer` merely converts to kWideIntegerType, or else `integer`. Either has the unscaled
// integer of `integer`.
ExpressionPtr StripWidening(const ExpressionPtr& integer);

// The DOUBLE nearest to dividend / (2^fraction_width * divisor), for integers and a positive `divisor`.
ExpressionPtr MakeRoundedQuotient(const ExpressionPtr& dividend, int fraction_width,
                                  const ExpressionPtr& divisor);

}  // namespace tercet
