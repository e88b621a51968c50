#include "server/failover/file_repair.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <unordered_set>
#include <vector>

#include "common/error.h"
#include "common/random_access_file.h"
#include "net/ledger_checksum.h"
#include "server/storage/checksummed_store.h"

namespace tercet {
namespace {

constexpr uint64_t kBlockBytes = 4096;  // a page, which the kernel overwrites without reading it

struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

auto SplitLines(std::string_view text) {
  return std::views::split(text, '\n') | std::views::transform([](const auto& characters) {
           return std::string_view(characters.begin(), characters.end());
         });
}

// The maximal runs of lines without a valid checksum, without the newlines around them.
std::vector<ByteRange> ListDamagedRanges(std::string_view text) {
  std::vector<ByteRange> ranges;
  uint64_t offset = 0;
  for (const std::string_view line : SplitLines(text)) {
    if (!HasLedgerChecksum(line)) {
      if (ranges.empty() || ranges.back().end + 1 != offset) ranges.push_back({.begin = offset});
      ranges.back().end = offset + line.size();
    }
    offset += line.size() + 1;
  }
  std::erase_if(ranges, [](const ByteRange& range) { return range.begin == range.end; });
  return ranges;
}

// Fills `text`, which has the file's size, and returns the offsets of the unreadable blocks. Those are zeros.
std::vector<uint64_t> ReadBlocks(const RandomAccessFile& file, std::span<char> text) {
  std::vector<uint64_t> unreadable_offsets;
  for (uint64_t offset = 0; offset < text.size(); offset += kBlockBytes) {
    const std::span<char> block = text.subspan(offset, std::min(kBlockBytes, text.size() - offset));
    try {
      file.ReadAt(offset, block);
    } catch (const EnvironmentError&) {
      std::ranges::fill(block, '\0');
      unreadable_offsets.push_back(offset);
    }
  }
  return unreadable_offsets;
}

}  // namespace

bool IsIntactValue(const std::filesystem::path& path) {
  return IsIdentifier(path.stem().string()) &&
         ChecksummedStore(path.parent_path()).ReadRestorableValue(path.stem()).has_value();
}

bool RepairLedger(const std::filesystem::path& path, std::string_view copy) {
  const auto file = OpenRawFile(path, O_RDWR | O_CREAT);
  std::string text(file->GetSize(), '\0');
  const std::vector<uint64_t> unreadable_offsets = ReadBlocks(*file, text);
  bool is_changed = false;
  for (const auto [begin, end] : ListDamagedRanges(text)) {
    if (end > copy.size()) continue;
    const std::string_view lines = copy.substr(begin, end - begin);
    if (!ListDamagedRanges(lines).empty()) continue;
    file->WriteAt(begin, lines);
    text.replace(begin, lines.size(), lines);
    is_changed = true;
  }
  // The lines of such a block are unknown, so appending the missing ones could duplicate them.
  for (const uint64_t offset : unreadable_offsets) {
    if (text[offset] != '\0') continue;
    throw EnvironmentError(fmt::format(
        "cannot read {} at offset {}, and the other coordinator's copy lacks those lines: stop this "
        "coordinator, and replace its disk once the other is active",
        path.string(), offset));
  }
  std::unordered_multiset<std::string_view> own_lines;
  for (const std::string_view line : SplitLines(text)) own_lines.insert(line);
  std::string missing_lines;
  for (const std::string_view line : SplitLines(copy)) {
    if (own_lines.extract(line).empty() && HasLedgerChecksum(line)) missing_lines.append("\n").append(line);
  }
  if (!missing_lines.empty()) {
    GetSystemFileSystem().OpenForWriting(path, WriteMode::kAppend)->Append(missing_lines);
    is_changed = true;
  }
  if (is_changed) file->Sync();
  return is_changed;
}

std::string ReadDamagedLedger(const std::filesystem::path& path, std::string_view copy) {
  const auto file = OpenRawFile(path, O_RDONLY);
  std::string text(file->GetSize(), '\0');
  for (const uint64_t begin : ReadBlocks(*file, text)) {
    const uint64_t end = std::min<uint64_t>(begin + kBlockBytes, text.size());
    const uint64_t copy_end = std::clamp<uint64_t>(copy.size(), begin, end);
    if (copy_end > begin) text.replace(begin, copy_end - begin, copy.substr(begin, copy_end - begin));
    if (copy_end == end) continue;
    // A line of its own, since zeros or the start of a line would pass for the result of a crash.
    text.replace(copy_end, end - copy_end, end - copy_end, '?');
    text[copy_end] = '\n';
  }
  return text;
}

}  // namespace tercet
