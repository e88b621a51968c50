// Prepares an answer for release, so that its shares hold nothing but the answer (I5, I6).
#pragma once

#include <string>
#include <vector>

#include "plan/batch_plan.h"
#include "secure/secure_context.h"

namespace tercet {

struct SecretOutput {
  ValueId value = 0;  // laid out as QueryPlan::output describes
  std::vector<OutputColumn> columns;
};

// `block` has one partition, with its valid rows first. Output i is expressions[i], named names[i]. A value
// outside its type's range is an error. Any error recorded in `context` zeroes all rows.
SecretOutput BuildOutput(SecureContext& context, const Block& block,
                         const std::vector<ExpressionPtr>& expressions,
                         const std::vector<std::string>& names);

}  // namespace tercet
