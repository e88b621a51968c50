// Relates a refusal to the part of the query that caused it.
#pragma once

#include <fmt/format.h>

#include <string_view>

#include "common/error.h"

namespace tercet {

// Returns compute(). If that throws UserError, the message gets the column's `alias`, unless `alias` is
// empty.
template <typename Function>
auto ComputeNamedColumn(std::string_view alias, const Function& compute) {
  try {
    return compute();
  } catch (const UserError& error) {
    if (alias.empty()) throw;
    throw UserError(fmt::format("{} (in the column \"{}\")", error.what(), alias));
  }
}

}  // namespace tercet
