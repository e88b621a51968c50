// A party shares its cleartext bits between the other two, in a ring of any width, for about 16 bits per row.
//
// For a bit b, the receiver gets the residue q = (b + r) mod 2^k, where the helper knows the uniform r. Then
// b = q - r in every ring, unless r = 2^k - 1. The helper knows those rows, and the receiver must not. So the
// receiver adds a keystream to its residues, with one key per block of rows. The helper gets the keys of the
// blocks without such a row. For each other block it gets its whole addends, which that block's keystream
// masks, in a message that is padded to a public capacity. Reveals nothing, except that the capacity was
// sufficient, as it is with probability 1 - 2^-64. One round (journal/compressed_bit_sharing.md).
#pragma once

#include <optional>

#include "mpc/protocols/context.h"

namespace tercet {

struct BitCompression {
  size_t residue_width = 0;  // k
  size_t block_row_count = 0;
  size_t explicit_block_capacity = 0;
};

// The parameters that send the fewest bytes, or nothing if one masked word per row is about as cheap.
std::optional<BitCompression> ChooseBitCompression(size_t row_count, size_t ring_width);

// The bytes of a BitSharing, without its round.
ProtocolCost DeclareBitSharing(MaskedTransfer transfer, size_t row_count, size_t ring_width);
uint64_t CountBitSharingBytes(size_t row_count, size_t ring_width);

// All three parties construct it. The sender calls SendBits; the others await a round and call ReceiveAddend.
// `context` outlives it.
class BitSharing {
 public:
  BitSharing(ProtocolContext& context, MaskedTransfer transfer, size_t row_count, size_t ring_width);

  // Returns the receiver's addend of the bits in `plane`. Both functions throw EnvironmentError if the
  // capacity is exceeded; another attempt has other keys.
  RingVector SendBits(const uint64_t* plane) const;
  RingVector ReceiveAddend() const;

 private:
  // r for each row.
  RingVector GenerateResidueMasks() const;
  // The ascending blocks that have a row with r = 2^k - 1.
  std::vector<size_t> ListExplicitBlocks(const RingVector& residue_masks) const;
  RingVector GenerateBlockKeys() const;
  void AddBlockMasks(RingVector& vector, const RingVector& block_keys) const;
  size_t CountBlockRows(size_t block) const;

  ProtocolContext* context_;
  MaskedTransfer transfer_;
  size_t row_count_;
  size_t ring_width_;
  BitCompression compression_;  // all zero without compression
  std::optional<RandomStream> helper_stream_;
  std::optional<RandomStream> receiver_stream_;
};

}  // namespace tercet
