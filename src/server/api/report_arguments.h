// The arguments that distinguish the answers of one template across business dates.
#pragma once

#include <string>

#include "log/query_template.h"

namespace tercet {

// Returns `arguments` without an `as_of` that equals `business_date`.
inline QueryArguments RemoveBusinessDateArgument(QueryArguments arguments, const std::string& business_date) {
  std::erase_if(arguments, [&](const auto& argument) {
    return argument.first == "as_of" && argument.second == business_date;
  });
  return arguments;
}

}  // namespace tercet
