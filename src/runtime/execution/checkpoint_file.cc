#include "runtime/execution/checkpoint_file.h"

#include <fmt/format.h>

#include <array>
#include <cstddef>

#include "common/crypto.h"
#include "common/encoding.h"
#include "common/error.h"

namespace tercet {
namespace {

using Digest = std::array<char, 32>;

constexpr std::array<char, 8> kMagic = {'T', 'E', 'R', 'C', 'E', 'T', 'C', 'K'};
constexpr uint64_t kVersion = 1;

struct SectionEntry {
  uint64_t offset = 0;
  uint64_t byte_count = 0;
  Digest checksum{};
};

struct Footer {
  Digest plan_digest{};
  uint64_t task = 0;
  uint64_t attempt = 0;
  uint64_t lineage = 0;
  uint64_t round_count = 0;
  uint64_t has_shares = 0;
  uint64_t table_offset = 0;
  uint64_t section_count = 0;
  Digest checksum{};  // of the fields above
  uint64_t version = kVersion;
  std::array<char, 8> magic = kMagic;
};

Digest ComputeFooterChecksum(const Footer& footer) {
  return DecodeFixed<Digest>(ComputeSha256(ViewBytes(footer).substr(0, offsetof(Footer, checksum))).data());
}

// Covers the section's identity too, so that no other attempt's or section's bytes pass for it.
Digest ComputeSectionChecksum(AttemptId attempt, uint64_t section, std::string_view bytes) {
  Sha256 hash;
  hash.Update(ViewBytes(attempt));
  hash.Update(ViewBytes(section));
  hash.Update(bytes);
  return DecodeFixed<Digest>(hash.Finish().data());
}

}  // namespace

CheckpointWriter::CheckpointWriter(const std::filesystem::path& path, CheckpointLabel label,
                                   FileSystem& file_system)
    : label_(std::move(label)), file_(file_system.OpenForWriting(path, WriteMode::kTruncateOwnerOnly)) {}

void CheckpointWriter::AppendSection(std::string_view section) {
  const uint64_t index = section_table_.size() / sizeof(SectionEntry);
  const SectionEntry entry{offset_, section.size(),
                           ComputeSectionChecksum(label_.record.attempt, index, section)};
  file_->Append(section);
  section_table_ += ViewBytes(entry);
  offset_ += section.size();
}

void CheckpointWriter::FinishFile(bool needs_sync) {
  Footer footer{.plan_digest = DecodeFixed<Digest>(ComputeSha256(label_.plan_hash).data()),
                .task = label_.task,
                .attempt = label_.record.attempt,
                .lineage = label_.record.lineage,
                .round_count = label_.record.round_count,
                .has_shares = label_.record.has_shares ? 1U : 0U,
                .table_offset = offset_,
                .section_count = section_table_.size() / sizeof(SectionEntry)};
  footer.checksum = ComputeFooterChecksum(footer);
  file_->Append(section_table_.append(ViewBytes(footer)));
  if (needs_sync) file_->Sync();
}

CheckpointFile::CheckpointFile(const std::filesystem::path& path, FileSystem& file_system)
    : path_(path), file_(file_system.OpenForReading(path)) {
  if (file_->GetSize() < sizeof(Footer)) ThrowCorruption("is truncated");
  const auto footer =
      DecodeFixed<Footer>(file_->ReadRange(file_->GetSize() - sizeof(Footer), sizeof(Footer)).data());
  if (footer.magic != kMagic) ThrowCorruption("has no footer");
  if (footer.version != kVersion)
    ThrowCorruption(fmt::format("has version {}, not {}", footer.version, kVersion));
  if (footer.checksum != ComputeFooterChecksum(footer)) ThrowCorruption("has a corrupt footer");
  plan_digest_ = ViewBytes(footer.plan_digest);
  task_ = footer.task;
  record_ = {footer.attempt, footer.lineage, footer.round_count, footer.has_shares != 0};
  table_offset_ = footer.table_offset;
  section_count_ = footer.section_count;
}

bool CheckpointFile::HasPlanHash(const std::string& plan_hash) const {
  return plan_digest_ == ComputeSha256(plan_hash);
}

std::string CheckpointFile::ReadSection(size_t section) const {
  if (section >= section_count_) ThrowCorruption(fmt::format("has no section {}", section));
  const auto entry = DecodeFixed<SectionEntry>(
      file_->ReadRange(table_offset_ + section * sizeof(SectionEntry), sizeof(SectionEntry)).data());
  std::string bytes = file_->ReadRange(entry.offset, entry.byte_count);
  if (entry.checksum != ComputeSectionChecksum(record_.attempt, section, bytes)) {
    ThrowCorruption(fmt::format("has a corrupt section {}", section));
  }
  return bytes;
}

void CheckpointFile::ThrowCorruption(const std::string& cause) const {
  throw EnvironmentError(fmt::format("checkpoint {} {}", path_.string(), cause));
}

}  // namespace tercet
