// SQL functions of strings that have no small dictionary. Strings are UTF-8.
#pragma once

#include <optional>
#include <vector>

#include "secure/value_operations.h"

namespace tercet {

// length, strlen, || and concat; casts from integers and DECIMALs; and, with constants for all but the first
// argument, LIKE, starts_with, ends_with, contains, left and substring. Else std::nullopt. The cost follows
// from the declared maximum length.
std::optional<SecretValue> ApplyStringFunction(const RowOperations& rows, const Expression& call,
                                               const std::vector<SecretValue>& arguments);

}  // namespace tercet
