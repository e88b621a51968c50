// 0.0 and -0.0 are equal in SQL, so a grouping merges them, but 1 / x tells them apart. The INTERVALs of
// 1 month and 30 days are equal too, but add differently.
#pragma once

#include "plan/expression.h"

namespace tercet {

// False if two values of `type` can be equal and yet differ, so that neither may replace the other.
bool AreEqualValuesIdentical(const SqlType& type);

// DOUBLE or FLOAT.
bool IsFloatingPointType(const SqlType& type);
// False if the form of `expression` shows that it is never -0.0.
bool CanBeNegativeZero(const ExpressionPtr& expression);
// True if `parent` can have unequal values for 0.0 and -0.0 as its argument `index`.
bool ObservesSignOfZero(const ExpressionPtr& parent, size_t index);
// The same for two equal values of any type.
bool ObservesRepresentation(const ExpressionPtr& parent, size_t index);
// True if `expression` can have unequal values on rows whose columns are equal.
bool ObservesSignOfZero(const ExpressionPtr& expression);

}  // namespace tercet
