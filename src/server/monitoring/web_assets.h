// The files of assets/, which cmake/embed_files.cmake compiles into the executable.
#pragma once

#include <map>
#include <string_view>

namespace tercet {

// By file name.
const std::map<std::string_view, std::string_view>& GetWebAssets();

}  // namespace tercet
