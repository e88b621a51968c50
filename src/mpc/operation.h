// One vector operation of a Program, and how its result is secret-shared.
//
// Party i holds components i and i + 1 (modulo 3) of a replicated value, so component j is known to
// parties j - 1 and j: "pair j".
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "mpc/program_builder.h"
#include "mpc/vectors/group_routing.h"

namespace tercet {

class CircuitSchedule;

inline constexpr int kPartyCount = 3;

constexpr int GetNextParty(int party) { return (party + 1) % kPartyCount; }
constexpr int GetPreviousParty(int party) { return (party + 2) % kPartyCount; }
constexpr bool IsInPair(int party, int pair) { return party != GetNextParty(pair); }

// A pair of parties for each partition. Asymmetric roles rotate so that all links carry equal loads.
struct PairRotation {
  static constexpr size_t kPeriod = 6;
  std::array<uint8_t, kPeriod> pairs{};

  bool operator==(const PairRotation&) const = default;
  int GetPair(size_t partition) const { return pairs[partition % kPeriod]; }
  // How many of `partition_count` partitions have the same roles as `partition`, which is below kPeriod.
  static size_t CountEqualRoles(size_t partition, size_t partition_count) {
    return (partition_count - partition - 1) / kPeriod + 1;
  }
};

struct Sharing {
  enum class Form : uint8_t {
    kReplicated,  // the only form that crosses a task boundary
    kThreeParty,  // each party holds one addend
    kTwoParty,    // each party of `rotation` holds one addend; the third party holds zero
    kOneParty,    // one party holds the cleartext; the others hold nothing
    kSplit,       // both parties of `rotation` hold one addend; the third party holds the other
    kPairwise,    // each of the three pairs holds a two-party sharing; only a factor of products
  };

  Form form = Form::kReplicated;
  PairRotation rotation;  // for kOneParty, the party in every entry; zero for kReplicated and kThreeParty

  static Sharing MakeOneParty(int party) {
    Sharing sharing{Form::kOneParty};
    sharing.rotation.pairs.fill(party);
    return sharing;
  }

  static Sharing MakeSplit(int third_party) {
    Sharing sharing{Form::kSplit};
    sharing.rotation.pairs.fill(GetPreviousParty(third_party));
    return sharing;
  }

  bool operator==(const Sharing&) const = default;
  bool IsReplicated() const { return form == Form::kReplicated; }
  bool IsOneParty() const { return form == Form::kOneParty; }
  bool IsPairwise() const { return form == Form::kPairwise; }
  // The party that holds a value of Form::kOneParty.
  int GetHolder() const { return rotation.pairs[0]; }
};

// The parameters of each operation. ProgramBuilder's function of the same name defines its result.
namespace operation {

struct Input {
  size_t input_id = 0;
  std::optional<int> supplier_party;
};
using PublicValues = std::shared_ptr<const std::vector<BigInt>>;  // one for all rows, or one per row
struct Constant {
  PublicValues values;
};
struct EvaluateCircuit {
  std::shared_ptr<const CircuitSchedule> schedule;
  std::optional<int> hub;  // the party on whose links all messages travel; see circuit_evaluation.h
};
// A Boolean result has coefficients of 1 and no constant.
struct Linear {
  std::vector<BigInt> coefficients;  // one per operand
  BigInt constant;
};
// Multiplies each row by its own public factor, or by its row index if `factors` is null.
struct ScaleRows {
  PublicValues factors;
};
// Operands 2i and 2i + 1 are pair i. Rows are summed as by RowSum if the result has fewer rows.
struct Products {};
// A Products operation of one pair, of which the first operand is still a Boolean value of one plane.
struct BitProduct {};
// The result's kind selects the quotients or the remainders of ProgramBuilder::AddAddendDivision.
struct DivideAddends {
  size_t ring_width = 0;
  uint64_t divisor = 1;
  int exponent = 0;
};
// The operands are the selectors and the value.
struct SelectTiles {};
struct RowSum {};
struct PrefixSum {};
struct Addends {};
struct ToArithmetic {
  bool is_signed = false;
  std::shared_ptr<const CircuitSchedule> adder;  // if null, each plane is converted separately
};
// RowSegment::source is an index in Operation::operands.
struct Rows {
  std::shared_ptr<const std::vector<RowSegment>> segments;
};
struct Sort {
  size_t limit = 0;
  size_t tolerance = 1;
  size_t offset = 0;
};
struct Placement {};
// The operands are the permutation and the value.
struct Permute {
  bool is_inverse = false;
};
// Converts the operand to the result's Sharing. A replicated result has fresh randomness. The operand of a
// one-party result is an input of that party.
struct Reshare {
  bool has_indicators = false;  // the operand is a one-party arithmetic value whose rows are 0 or 1
};
struct Exchange {
  bool stays_known = false;
};
struct Broadcast {};
// The operand at `position` of a group of cached values (planning/cached_values.h).
struct Store {
  size_t position = 0;
  std::shared_ptr<const CacheKey> key;
};
// The Store operand at `position`, from an earlier stage.
struct Load {
  size_t position = 0;
};
struct RandomBits {};
// Only the party that knows the operand evaluates it. The planes of the result are the destinations of the
// sort, those of the compaction, and three flags: see ComputeKnownRouting.
struct RouteKnownGroups {
  RoutingSubpartitions subpartitions;
};
// Only the party that knows the operand evaluates it.
struct RankKnownRows {};
// The operands are a bit and a Boolean value.
struct MaskPlanes {};
struct SampleRows {
  size_t interval = 1;
  uint64_t seed = 0;
};

// Like BitProduct, for a value in any sharing. `bit_party`, if any, has shared the bit from its cleartext.
struct MaskAddends {
  std::optional<int> bit_party;
};

// The operands are exclusive flags, which `party` has shared from its cleartext, and one value per flag.
struct SelectKnownCase {
  int party = 0;
};

// The operands are the flags and the bit.
struct Checksums {
  uint64_t seed = 0;
  uint64_t stream = 0;
};

// Only the party that knows the operand evaluates it.
struct RouteKnownTiles {
  std::shared_ptr<const TileLayout> layout;
};
struct BandProducts {
  size_t tile_height = 1;
};

}  // namespace operation

using OperationParameters =
    std::variant<operation::Input, operation::Constant, operation::EvaluateCircuit, operation::Linear,
                 operation::ScaleRows, operation::Products, operation::RowSum, operation::PrefixSum,
                 operation::Addends, operation::ToArithmetic, operation::Rows, operation::Sort,
                 operation::Placement, operation::Permute, operation::Reshare, operation::Exchange,
                 operation::Broadcast, operation::DivideAddends, operation::BitProduct, operation::RandomBits,
                 operation::RouteKnownGroups, operation::Store, operation::Load, operation::SelectTiles,
                 operation::RankKnownRows, operation::SampleRows, operation::MaskPlanes,
                 operation::MaskAddends, operation::SelectKnownCase, operation::Checksums,
                 operation::RouteKnownTiles, operation::BandProducts>;

struct Operation {
  OperationParameters parameters;
  std::vector<ValueId> operands;  // indexes of earlier operations
  ShareKind kind = ShareKind::kArithmetic;
  Shape shape;
  // Boolean: the number of planes. Arithmetic: the ring is Z/2^bit_width. Permutation: bits of a row index.
  size_t bit_width = 0;
  Sharing sharing;
  // A permutation is a product of two or three factors, each known to one pair, in order of application.
  std::vector<PairRotation> factor_pairs;
  // Turn::shift for each partition, modulo the period.
  std::array<uint8_t, PairRotation::kPeriod> role_shifts{};
  // See ProgramBuilder::SetLabel. It affects no message, and is 0 in an operation that Finish inserts.
  uint32_t label = 0;

  size_t GetRoleShift(size_t partition) const { return role_shifts[partition % PairRotation::kPeriod]; }

  template <typename Parameters>
  bool Is() const {
    return std::holds_alternative<Parameters>(parameters);
  }
  bool IsCrossPartition() const { return Is<operation::Exchange>() || Is<operation::Broadcast>(); }
  // Whether the operation applies to each component or addend of its operands separately.
  bool IsLinear() const {
    return Is<operation::Linear>() || Is<operation::ScaleRows>() || Is<operation::RowSum>() ||
           Is<operation::PrefixSum>() || Is<operation::Rows>();
  }
  // The pairs that apply the first factor of this permutation, or of its inverse.
  const PairRotation& GetFirstPairs(bool is_inverse) const {
    return is_inverse ? factor_pairs.back() : factor_pairs.front();
  }
};

}  // namespace tercet
