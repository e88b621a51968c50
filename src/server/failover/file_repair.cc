#include "server/failover/file_repair.h"

#include <fcntl.h>

#include <algorithm>
#include <ranges>
#include <vector>

#include "common/random_access_file.h"
#include "net/ledger_checksum.h"
#include "server/storage/checksummed_store.h"

namespace tercet {
namespace {

struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// The maximal runs of lines without a valid checksum, without the newlines around them.
std::vector<ByteRange> ListDamagedRanges(std::string_view text) {
  std::vector<ByteRange> ranges;
  uint64_t offset = 0;
  for (const auto characters : std::views::split(text, '\n')) {
    const std::string_view line(characters.begin(), characters.end());
    if (!HasLedgerChecksum(line)) {
      if (ranges.empty() || ranges.back().end + 1 != offset) ranges.push_back({.begin = offset});
      ranges.back().end = offset + line.size();
    }
    offset += line.size() + 1;
  }
  return ranges;
}

}  // namespace

bool IsIntactValue(const std::filesystem::path& path) {
  return IsIdentifier(path.stem().string()) &&
         ChecksummedStore(path.parent_path()).ReadRestorableValue(path.stem()).has_value();
}

size_t RepairLedger(const std::filesystem::path& path, uint64_t copy_bytes, const CopyReader& read_copy) {
  const auto file = OpenRawFile(path, O_RDWR);
  const uint64_t file_bytes = file->GetSize();
  size_t repair_count = 0;
  for (const auto [begin, end] : ListDamagedRanges(file->ReadRange(0, file_bytes))) {
    if (end > copy_bytes || begin == end) continue;
    const std::string lines = read_copy(begin, end - begin);
    if (!ListDamagedRanges(lines).empty()) continue;
    file->WriteAt(begin, lines);
    ++repair_count;
  }
  if (repair_count > 0) file->Sync();
  return repair_count;
}

}  // namespace tercet
