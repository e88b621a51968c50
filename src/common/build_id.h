#pragma once

#include <string>

namespace tercet {

// The version and a hash of the sources, such as "0.4.0+3f9c01ab52de". Only programs with equal IDs are known
// to compile equal plans.
std::string GetBuildId();

}  // namespace tercet
