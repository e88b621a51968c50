#include "common/error.h"

#include <fmt/format.h>

#include <filesystem>

namespace tercet {

void FailCheck(std::string_view message, std::source_location location) {
  throw InternalError(fmt::format("internal error at {}:{}: {}",
                                  std::filesystem::path(location.file_name()).filename().string(),
                                  location.line(), message));
}

}  // namespace tercet
