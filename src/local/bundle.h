// The file that one task writes for another: named sections with checksums (docs/snapshots.md).
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "common/files.h"

namespace tercet {

// The content of each section, by name. Sections of one name keep their order.
using Bundle = std::multimap<std::string, std::string>;

// Writes a bundle that need not fit into memory. Methods throw EnvironmentError. The file is not synced.
class BundleWriter {
 public:
  explicit BundleWriter(const std::filesystem::path& path);

  // `name` is not empty.
  void AddSection(std::string_view name, std::string_view content);
  // Appends `last_sections`. The file is invalid until then.
  void FinishFile(const Bundle& last_sections);

 private:
  std::unique_ptr<WritableFile> file_;
  std::string buffer_;
  uint64_t checksum_ = 0;  // of all sections so far
};

// Calls `visit_section` with each section's name and content, after verifying them. Throws as ReadBundle
// does.
void VisitBundle(const std::filesystem::path& path,
                 const std::function<void(std::string, std::string)>& visit_section);

// Does not sync the file. Throws EnvironmentError.
void WriteBundle(const std::filesystem::path& path, const Bundle& bundle);
// Throws EnvironmentError if the file is missing, corrupt or of another version.
Bundle ReadBundle(const std::filesystem::path& path);
// Reads and verifies only the sections of `names`. Also throws EnvironmentError if one of them is missing.
Bundle ReadBundleSections(const std::filesystem::path& path, const std::set<std::string>& names);

// The first section of that name. Throws InternalError if there is none.
const std::string& GetSection(const Bundle& bundle, const std::string& name);

}  // namespace tercet
