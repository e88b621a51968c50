#include "runtime/support/resource_errors.h"

#include <algorithm>
#include <initializer_list>
#include <new>
#include <system_error>

namespace tercet {
namespace {

bool NamesErrorCode(std::string_view error, std::initializer_list<int> codes) {
  return std::ranges::any_of(codes, [&](int code) {
    return error.find(std::generic_category().message(code)) != std::string_view::npos;
  });
}

}  // namespace

bool IsDiskFullError(std::string_view error) { return NamesErrorCode(error, {ENOSPC, EDQUOT}); }

bool IsDiskFailureError(std::string_view error) { return NamesErrorCode(error, {EROFS, EIO}); }

bool IsOutOfMemoryError(std::string_view error) {
  return error == std::bad_alloc().what() || error.ends_with("out of memory") ||
         error.ends_with(std::generic_category().message(ENOMEM));
}

}  // namespace tercet
