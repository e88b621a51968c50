// The sign of a NaN result, as on x86-64: an operation returns its first operand that is NaN, and an invalid
// operation, such as 0 / 0, gives a negative NaN.
#pragma once

#include "secure/expressions/double_term.h"

namespace tercet {

// `result`, which is `function` of `arguments`, with that sign.
DoubleTerm PropagateNanSign(const RowOperations& rows, Function function,
                            const std::vector<DoubleTerm>& arguments, DoubleTerm result);

}  // namespace tercet
