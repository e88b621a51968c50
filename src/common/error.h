// The three classes of failure. Code throws them; commands and request handlers catch them.
#pragma once

#include <source_location>
#include <stdexcept>
#include <string_view>

namespace tercet {

// The user's input is wrong or unsupported. The message names the cause and the fix.
class UserError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A disk, peer or library failed. A retry may succeed.
class EnvironmentError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// An invariant of Tercet itself is broken.
class InternalError : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

// Throws InternalError with `message` and the caller's location.
[[noreturn]] void FailCheck(std::string_view message,
                            std::source_location location = std::source_location::current());

// Throws InternalError unless `condition` holds. Active in every build type.
inline void Check(bool condition, std::string_view message,
                  std::source_location location = std::source_location::current()) {
  if (!condition) [[unlikely]] {
    FailCheck(message, location);
  }
}

}  // namespace tercet
