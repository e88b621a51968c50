#include "mpc/protocols/bit_sharing.h"

#include <algorithm>
#include <climits>
#include <cstring>

#include "common/error.h"
#include "common/security_parameters.h"
#include "common/tail_bound.h"

namespace tercet {
namespace {

// By the union bound over a batch of up to 2^24 sharings.
constexpr int kCapacitySecurityBits = kStatisticalSecurityBits + 24;
constexpr size_t kKeyWidth = sizeof(PairKey) * CHAR_BIT;
constexpr size_t kMinimumResidueWidth = 9;
constexpr size_t kMaximumResidueWidth = sizeof(uint16_t) * CHAR_BIT;
// Each block costs a key schedule, which takes as long as the keystream of about a hundred rows.
constexpr size_t kMinimumBlockRowCount = 32;
constexpr size_t kMaximumBlockRowCount = 128;

size_t CountBlocks(size_t row_count, const BitCompression& compression) {
  return (row_count + compression.block_row_count - 1) / compression.block_row_count;
}

size_t CountExplicitRows(const BitCompression& compression) {
  return compression.explicit_block_capacity * compression.block_row_count;
}

uint64_t CountHelperBytes(size_t row_count, size_t ring_width, const BitCompression& compression) {
  return GetPackedSize(CountBlocks(row_count, compression), kKeyWidth) +
         GetPackedSize(CountExplicitRows(compression), ring_width);
}

uint64_t GetMaximumResidue(size_t residue_width) { return (uint64_t{1} << residue_width) - 1; }

// The integers in [0, 2^residues.bit_width), in a wider ring.
RingVector ExtendResidues(RingVector residues, size_t ring_width) {
  const uint64_t maximum = GetMaximumResidue(residues.bit_width);
  for (uint64_t& word : residues.words) word &= maximum;
  residues.bit_width = ring_width;
  if (residues.GetLimbCount() == 1) return residues;
  RingVector extended = RingVector::MakeZeros(residues.row_count, ring_width);
  for (size_t row = 0; row < residues.row_count; ++row) *extended.GetRow(row) = residues.words[row];
  return extended;
}

RandomStream SelectSubstream(RandomStream stream, uint32_t substream) {
  stream.substream = substream;
  return stream;
}

}  // namespace

std::optional<BitCompression> ChooseBitCompression(size_t row_count, size_t ring_width) {
  std::optional<BitCompression> best;
  // A saving of less than a fifth does not repay the key schedules.
  uint64_t best_bytes = GetPackedSize(row_count, ring_width) * 4 / 5;
  if (ring_width <= kMaximumResidueWidth || row_count < kMinimumBlockRowCount * kMinimumBlockRowCount)
    return best;
  for (size_t block_rows = kMinimumBlockRowCount; block_rows <= kMaximumBlockRowCount; block_rows *= 2) {
    for (size_t width = kMinimumResidueWidth; width <= kMaximumResidueWidth; ++width) {
      const double mean = static_cast<double>(row_count) / static_cast<double>(size_t{1} << width);
      const BitCompression compression{width, block_rows,
                                       static_cast<size_t>(ComputeTailBound(mean, kCapacitySecurityBits))};
      const uint64_t bytes =
          GetPackedSize(row_count, width) + CountHelperBytes(row_count, ring_width, compression);
      if (bytes >= best_bytes) continue;
      best_bytes = bytes;
      best = compression;
    }
  }
  return best;
}

ProtocolCost DeclareBitSharing(MaskedTransfer transfer, size_t row_count, size_t ring_width) {
  ProtocolCost cost;
  const std::optional<BitCompression> compression = ChooseBitCompression(row_count, ring_width);
  cost.AddMessage(transfer.sender, transfer.receiver,
                  GetPackedSize(row_count, compression ? compression->residue_width : ring_width));
  if (compression)
    cost.AddMessage(transfer.sender, transfer.GetHelper(),
                    CountHelperBytes(row_count, ring_width, *compression));
  return cost;
}

uint64_t CountBitSharingBytes(size_t row_count, size_t ring_width) {
  return DeclareBitSharing({0, 1}, row_count, ring_width).GetTotalBytes();
}

BitSharing::BitSharing(ProtocolContext& context, MaskedTransfer transfer, size_t row_count, size_t ring_width)
    : context_(&context),
      transfer_(transfer),
      row_count_(row_count),
      ring_width_(ring_width),
      compression_(ChooseBitCompression(row_count, ring_width).value_or(BitCompression{})),
      helper_stream_(context.DrawStream(transfer.GetMaskPair())),
      receiver_stream_(context.DrawStream(GetPairOf(transfer.sender, transfer.receiver))) {}

RingVector BitSharing::GenerateResidueMasks() const {
  std::vector<uint16_t> masks(row_count_);
  XorKeystream(helper_stream_.value(), GetBytes(masks));
  const auto maximum = static_cast<uint16_t>(GetMaximumResidue(compression_.residue_width));
  for (uint16_t& mask : masks) mask &= maximum;
  return {row_count_, compression_.residue_width, {masks.begin(), masks.end()}};
}

std::vector<size_t> BitSharing::ListExplicitBlocks(const RingVector& residue_masks) const {
  const uint64_t maximum = GetMaximumResidue(compression_.residue_width);
  std::vector<size_t> blocks;
  for (size_t row = 0; row < row_count_; ++row) {
    if (residue_masks.words[row] != maximum) continue;
    const size_t block = row / compression_.block_row_count;
    if (blocks.empty() || blocks.back() != block) blocks.push_back(block);
  }
  if (blocks.size() > compression_.explicit_block_capacity)
    throw EnvironmentError("the random masks of a bit sharing exceed its explicit_block_capacity");
  return blocks;
}

RingVector BitSharing::GenerateBlockKeys() const {
  return GenerateVector<RingVector>(receiver_stream_.value(), CountBlocks(row_count_, compression_),
                                    kKeyWidth);
}

size_t BitSharing::CountBlockRows(size_t block) const {
  return std::min(compression_.block_row_count, row_count_ - block * compression_.block_row_count);
}

void BitSharing::AddBlockMasks(RingVector& vector, const RingVector& block_keys) const {
  std::vector<uint64_t> words;
  RandomStream stream;
  for (size_t block = 0; block < block_keys.row_count; ++block) {
    std::memcpy(stream.key.data(), block_keys.GetRow(block), stream.key.size());
    words.assign(CountBlockRows(block) * vector.GetLimbCount(), 0);
    XorKeystream(stream, GetBytes(words));
    AddRowWords(vector, block * compression_.block_row_count, words, false);
  }
}

RingVector BitSharing::SendBits(const uint64_t* plane) const {
  if (compression_.residue_width == 0) {
    auto addend = GenerateVector<RingVector>(helper_stream_.value(), row_count_, ring_width_);
    AddPlaneBits(addend, plane);
    context_->SendVector(transfer_.receiver, addend);
    return addend;
  }
  RingVector residues = GenerateResidueMasks();
  const std::vector<size_t> explicit_blocks = ListExplicitBlocks(residues);
  AddPlaneBits(residues, plane);
  context_->SendVector(transfer_.receiver, residues);
  RingVector addend = ExtendResidues(std::move(residues), ring_width_);
  RingVector block_keys = GenerateBlockKeys();
  AddBlockMasks(addend, block_keys);

  // Unused keys and rows are pseudorandom, like all other bytes between tasks.
  const auto unused_keys = GenerateVector<RingVector>(SelectSubstream(receiver_stream_.value(), 1),
                                                      explicit_blocks.size(), kKeyWidth);
  auto explicit_rows = GenerateVector<RingVector>(SelectSubstream(receiver_stream_.value(), 2),
                                                  CountExplicitRows(compression_), ring_width_);
  RingVector explicit_bits = RingVector::MakeZeros(explicit_rows.row_count, ring_width_);
  for (size_t index = 0; index < explicit_blocks.size(); ++index) {
    const size_t block = explicit_blocks[index];
    const size_t source_row = block * compression_.block_row_count;
    const size_t target_row = index * compression_.block_row_count;
    CopyRows(block_keys, block, unused_keys, index, 1);
    CopyRows(explicit_rows, target_row, addend, source_row, CountBlockRows(block));
    for (size_t row = 0; row < CountBlockRows(block); ++row)
      *explicit_bits.GetRow(target_row + row) = GetBit(plane, source_row + row);
  }
  SubtractVector(explicit_rows, explicit_bits);
  context_->SendVector(transfer_.GetHelper(), block_keys);
  context_->SendVector(transfer_.GetHelper(), explicit_rows);
  return addend;
}

RingVector BitSharing::ReceiveAddend() const {
  const auto receive = [&](size_t row_count, size_t bit_width) {
    return context_->ReceiveVector<RingVector>(transfer_.sender, row_count, bit_width);
  };
  if (context_->GetParty() == transfer_.receiver) {
    if (compression_.residue_width == 0) return receive(row_count_, ring_width_);
    RingVector addend = ExtendResidues(receive(row_count_, compression_.residue_width), ring_width_);
    AddBlockMasks(addend, GenerateBlockKeys());
    return addend;
  }
  RingVector addend = RingVector::MakeZeros(row_count_, ring_width_);
  if (compression_.residue_width == 0) {
    SubtractMask(addend, helper_stream_.value());
    return addend;
  }
  RingVector mask = GenerateResidueMasks();
  const std::vector<size_t> explicit_blocks = ListExplicitBlocks(mask);
  mask = ExtendResidues(std::move(mask), ring_width_);
  AddBlockMasks(mask, receive(CountBlocks(row_count_, compression_), kKeyWidth));
  const RingVector explicit_rows = receive(CountExplicitRows(compression_), ring_width_);
  for (size_t index = 0; index < explicit_blocks.size(); ++index) {
    CopyRows(mask, explicit_blocks[index] * compression_.block_row_count, explicit_rows,
             index * compression_.block_row_count, CountBlockRows(explicit_blocks[index]));
  }
  SubtractVector(addend, mask);
  return addend;
}

}  // namespace tercet
