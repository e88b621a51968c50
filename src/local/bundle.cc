#include "local/bundle.h"

#include <xxhash.h>

#include <format>

#include "common/files.h"
#include "local/binary_format.h"

namespace tercet {
namespace {

constexpr std::string_view kFormatName = "tercet-bundle-1\n";

uint64_t ComputeChecksum(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace

void WriteBundle(const std::filesystem::path& path, const Bundle& bundle) {
  std::string body;
  for (const auto& [name, content] : bundle) {
    AppendString(body, name);
    AppendString(body, content);
  }
  std::string header(kFormatName);
  AppendInteger(header, ComputeChecksum(body));
  AppendInteger(header, body.size());
  const auto file = GetSystemFileSystem().OpenForWriting(path, WriteMode::kTruncate);
  file->Append(header);
  file->Append(body);
}

Bundle ReadBundle(const std::filesystem::path& path) {
  const std::string bytes = ReadFile(path);
  if (!bytes.starts_with(kFormatName)) {
    throw EnvironmentError(std::format("{} is not a version 1 bundle", path.string()));
  }
  BinaryReader header(std::string_view(bytes).substr(kFormatName.size()));
  const uint64_t checksum = header.ReadInteger();
  const std::string_view body = header.ReadString();
  if (ComputeChecksum(body) != checksum) {
    throw EnvironmentError(std::format("{} does not match its checksum", path.string()));
  }
  Bundle bundle;
  for (BinaryReader reader(body); !reader.IsAtEnd();) {
    const std::string_view name = reader.ReadString();
    bundle.emplace(name, reader.ReadString());
  }
  return bundle;
}

const std::string& GetSection(const Bundle& bundle, const std::string& name) {
  const auto section = bundle.lower_bound(name);
  if (section == bundle.end() || section->first != name) FailCheck("the bundle has no section " + name);
  return section->second;
}

}  // namespace tercet
