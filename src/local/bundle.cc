#include "local/bundle.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "common/encoding.h"
#include "common/files.h"

namespace tercet {
namespace {

constexpr std::string_view kFormatName = "tercet-bundle-2\n";
constexpr size_t kMaxBufferBytes = 64 << 10;
constexpr size_t kSectionHeaderBytes = 3 * sizeof(uint64_t);

uint64_t ExtendChecksum(uint64_t checksum, std::string_view name, std::string_view content) {
  for (const std::string_view bytes : {name, content})
    checksum = XXH3_64bits_withSeed(bytes.data(), bytes.size(), checksum);
  return checksum;
}

// Skips the sections that `names` lacks, unless it is null.
void VisitSections(const std::filesystem::path& path, const std::set<std::string>* names,
                   const std::function<void(std::string, std::string)>& visit_section) {
  const auto file = GetSystemFileSystem().OpenForReading(path);
  const uint64_t file_size = file->GetSize();
  const auto make_error = [&] {
    return EnvironmentError(fmt::format("{} does not match its checksum", path.string()));
  };
  uint64_t offset = 0;
  const auto read_bytes = [&](uint64_t byte_count) {
    if (byte_count > file_size - offset) throw make_error();
    return file->ReadRange(std::exchange(offset, offset + byte_count), byte_count);
  };
  if (read_bytes(kFormatName.size()) != kFormatName)
    throw EnvironmentError(fmt::format("{} is not a version 2 bundle", path.string()));
  for (uint64_t checksum = 0;;) {
    const std::string header_bytes = read_bytes(kSectionHeaderBytes);
    BinaryReader header(header_bytes);
    std::string name = read_bytes(header.ReadInteger());
    if (names != nullptr && !name.empty() && !names->contains(name)) {
      offset += std::min(header.ReadInteger(), file_size - offset);
      checksum = header.ReadInteger();
      continue;
    }
    std::string content = read_bytes(header.ReadInteger());
    checksum = ExtendChecksum(checksum, name, content);
    if (checksum != header.ReadInteger()) throw make_error();
    if (name.empty()) return;
    visit_section(std::move(name), std::move(content));
  }
}

}  // namespace

BundleWriter::BundleWriter(const std::filesystem::path& path)
    : file_(GetSystemFileSystem().OpenForWriting(path, WriteMode::kTruncate)), buffer_(kFormatName) {}

void BundleWriter::AddSection(std::string_view name, std::string_view content) {
  checksum_ = ExtendChecksum(checksum_, name, content);
  for (const uint64_t value : {name.size(), content.size(), checksum_}) AppendInteger(buffer_, value);
  buffer_.append(name);
  if (buffer_.size() + content.size() <= kMaxBufferBytes) {
    buffer_.append(content);
    return;
  }
  file_->Append(std::exchange(buffer_, {}));
  file_->Append(content);
}

void BundleWriter::FinishFile(const Bundle& last_sections) {
  for (const auto& [name, content] : last_sections) AddSection(name, content);
  AddSection("", "");
  file_->Append(buffer_);
}

void VisitBundle(const std::filesystem::path& path,
                 const std::function<void(std::string, std::string)>& visit_section) {
  VisitSections(path, nullptr, visit_section);
}

void WriteBundle(const std::filesystem::path& path, const Bundle& bundle) {
  BundleWriter(path).FinishFile(bundle);
}

Bundle ReadBundle(const std::filesystem::path& path) {
  Bundle bundle;
  VisitBundle(path, [&](std::string name, std::string content) {
    bundle.emplace(std::move(name), std::move(content));
  });
  return bundle;
}

Bundle ReadBundleSections(const std::filesystem::path& path, const std::set<std::string>& names) {
  Bundle bundle;
  VisitSections(path, &names, [&](std::string name, std::string content) {
    bundle.emplace(std::move(name), std::move(content));
  });
  for (const std::string& name : names) {
    if (!bundle.contains(name))
      throw EnvironmentError(fmt::format("{} has no section {}", path.string(), name));
  }
  return bundle;
}

const std::string& GetSection(const Bundle& bundle, const std::string& name) {
  const auto section = bundle.lower_bound(name);
  if (section == bundle.end() || section->first != name) FailCheck("the bundle has no section " + name);
  return section->second;
}

}  // namespace tercet
