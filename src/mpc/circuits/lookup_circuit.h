// Public tables indexed by a secret key.
#pragma once

#include <cstddef>
#include <vector>

#include "common/big_int.h"
#include "mpc/circuits/circuit_builder.h"

namespace tercet {

// Both numbers are taken in two's complement.
struct LookupEntry {
  BigInt key;
  BigInt value;
};

// The one-hot code of `word`: 2^w wires from 2^w - w - 1 gates.
Word DecodeWord(CircuitBuilder& builder, const Word& word);

// The value of the entry whose key is `key`; arbitrary if there is none. The keys are distinct. For n dense
// keys, costs about 2 sqrt(n) + min(n, value_width) bits and log2(log2(n)) + 1 levels. Key bits that are
// not needed to tell the entries apart are ignored.
Word LookUpWord(CircuitBuilder& builder, const Word& key, const std::vector<LookupEntry>& entries,
                size_t value_width);

}  // namespace tercet
