// Finds the numbers and timestamps that text functions take from parameters, as in `split_part($1, ',', 1)`.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tercet::postgres {

struct TextCall {
  std::string_view source;  // in the statement
  std::string expression;   // with literals in place of the parameters
  size_t parameter_index = 0;
  // If the call reads that parameter by a name: the reference, with any qualifier, and the `$N` of `$N AS
  // name`.
  std::string_view alias_reference;
  std::string_view alias_definition;
};

// The outermost calls of text functions in `sql` that read only constants, among them one of `literals` that
// is a string with a digit. A name that `sql` defines by `$N AS name` counts as that parameter.
std::vector<TextCall> ListTextCalls(std::string_view sql, const std::vector<std::string>& literals);

}  // namespace tercet::postgres
