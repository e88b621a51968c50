// The file that one task writes for another: named sections under one checksum (docs/snapshots.md).
#pragma once

#include <filesystem>
#include <map>
#include <string>

namespace tercet {

// The content of each section, by name. Sections of one name keep their order.
using Bundle = std::multimap<std::string, std::string>;

// Does not sync the file. Throws EnvironmentError.
void WriteBundle(const std::filesystem::path& path, const Bundle& bundle);
// Throws EnvironmentError if the file is missing, corrupt or of another version.
Bundle ReadBundle(const std::filesystem::path& path);

// The first section of that name. Throws InternalError if there is none.
const std::string& GetSection(const Bundle& bundle, const std::string& name);

}  // namespace tercet
