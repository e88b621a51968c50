#include "runtime/support/resource_errors.h"

#include <algorithm>
#include <array>
#include <new>
#include <system_error>

namespace tercet {

bool IsDiskFullError(std::string_view error) {
  return std::ranges::any_of(std::array{ENOSPC, EDQUOT}, [&](int code) {
    return error.find(std::generic_category().message(code)) != std::string_view::npos;
  });
}

bool IsOutOfMemoryError(std::string_view error) {
  return error == std::bad_alloc().what() || error.ends_with("out of memory") ||
         error.ends_with(std::generic_category().message(ENOMEM));
}

}  // namespace tercet
