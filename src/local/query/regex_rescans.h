// DuckDB starts one search per match of a regular expression. If a match can bypass a repetition, as in
// `a*b|a`, each search can read a whole run of the repeated element before it settles for a short match.
#pragma once

#include "plan/expression.h"

namespace tercet {

// A condition that holds in each row in which `call` can read such a run of 1,000 or more characters. Null
// if there can be no such row.
ExpressionPtr TestRegexRescans(const ExpressionPtr& call);

}  // namespace tercet
