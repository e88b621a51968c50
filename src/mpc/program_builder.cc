#include "mpc/program_builder.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <unordered_map>
#include <utility>

#include "common/encoding.h"
#include "common/error.h"
#include "mpc/circuit_pool.h"
#include "mpc/operation_encoding.h"
#include "mpc/planning/cached_values.h"
#include "mpc/planning/known_values.h"
#include "mpc/planning/plan_program.h"
#include "mpc/planning/radix_sort.h"
#include "mpc/program_builder_state.h"
#include "mpc/protocols/known_routing.h"
#include "mpc/protocols/known_selection.h"
#include "mpc/vectors/permutation.h"
#include "mpc/vectors/tile_routing.h"

namespace tercet {
namespace {

// AddRowSum recomputes its operand's products if that leaves at most one in this many rows to reshare.
constexpr size_t kDotProductMinimumLength = 8;

void CheckSegmentBounds(const RowSegment& segment, size_t source_row_count) {
  Check(segment.repeat > 0 && segment.period > 0, "a row segment's repeat or period is 0");
  const auto last_step =
      static_cast<int64_t>(std::min((segment.count - 1) / segment.repeat, segment.period - 1));
  const int64_t last_row = static_cast<int64_t>(segment.start) + last_step * segment.stride;
  const size_t last_offset = (segment.count - 1) / segment.repeat / segment.period * segment.period_stride;
  Check(last_row >= 0 && std::max<size_t>(last_row, segment.start) + last_offset < source_row_count,
        "a row segment reads outside its source");
}

bool IsIdentitySegment(const RowSegment& segment, size_t source_row_count) {
  return segment.count == source_row_count &&
         (segment.count == 1 || (segment.start == 0 && segment.stride == 1 && segment.repeat == 1 &&
                                 segment.period >= segment.count));
}

}  // namespace

ProgramBuilder::ProgramBuilder() : state_(std::make_unique<State>()) {}
ProgramBuilder::~ProgramBuilder() = default;

const Operation& ProgramBuilder::GetOperation(ValueId value) const { return state_->operations.at(value); }

ShareKind ProgramBuilder::GetKind(ValueId value) const { return state_->operations.at(value).kind; }
Shape ProgramBuilder::GetShape(ValueId value) const { return state_->operations.at(value).shape; }

size_t ProgramBuilder::GetBitWidth(ValueId boolean) const {
  state_->CheckKind(boolean, ShareKind::kBoolean);
  return state_->operations[boolean].bit_width;
}

std::optional<int> ProgramBuilder::FindKnowingParty(ValueId value) const {
  state_->knowing_parties = FindKnowingParties(state_->operations, std::move(state_->knowing_parties));
  const int knowing_party = state_->knowing_parties.at(value);
  return knowing_party >= 0 ? std::optional(knowing_party) : std::nullopt;
}

size_t ProgramBuilder::CountPrecedingPermutations(ValueId value, size_t max_depth) const {
  size_t max_count = 0;
  std::map<ValueId, size_t> counts = {{value, 0}};
  for (size_t depth = 0; depth < max_depth; ++depth) {
    for (const auto& [ancestor, count] : std::exchange(counts, {})) {
      const Operation& source = state_->operations[ancestor];
      if (source.Is<operation::Permute>() && !FindKnowingParty(ancestor)) {
        size_t& operand_count = counts[source.operands.back()];
        operand_count = std::max(operand_count, count + 1);
        max_count = std::max(max_count, operand_count);
      } else if (source.IsLinear()) {
        for (const ValueId operand : source.operands) counts[operand] = std::max(counts[operand], count);
      }
    }
  }
  return max_count;
}

ValueId ProgramBuilder::AddInput(size_t input_id, std::optional<int> supplier_party, ShareKind kind,
                                 Shape shape, size_t bit_width) {
  Check(supplier_party.value_or(0) >= 0 && supplier_party.value_or(0) < kPartyCount,
        "supplier_party is out of range");
  return state_->InternOperation({operation::Input{input_id, supplier_party}, {}, kind, shape, bit_width});
}

ValueId ProgramBuilder::AddConstant(ShareKind kind, Shape shape, std::vector<BigInt> values,
                                    size_t bit_width) {
  Check(kind != ShareKind::kPermutation, "a constant is arithmetic or Boolean");
  Check(values.size() == 1 || values.size() == shape.row_count, "a constant needs one value, or one per row");
  if (kind == ShareKind::kBoolean) {
    for (BigInt& value : values) mpz_fdiv_r_2exp(value.get_mpz_t(), value.get_mpz_t(), bit_width);
  }
  if (std::ranges::adjacent_find(values, std::not_equal_to<>()) == values.end()) values.resize(1);
  const operation::Constant constant{std::make_shared<std::vector<BigInt>>(std::move(values))};
  return state_->InternOperation({constant, {}, kind, shape, bit_width});
}

ValueId ProgramBuilder::AddRandomBits(ValueId model, size_t bit_width) {
  state_->CheckKind(model, ShareKind::kBoolean);
  Check(bit_width > 0, "the bit_width of random bits is 0");
  return state_->InternOperation(
      {operation::RandomBits{}, {model}, ShareKind::kBoolean, GetShape(model), bit_width});
}

void ProgramBuilder::SetLimits(uint64_t operation_limit, uint64_t gate_limit) {
  state_->operation_budget = {operation_limit};
  state_->gate_budget = {gate_limit};
}

uint64_t ProgramBuilder::CountAddedOperations() const {
  return state_->operation_budget.used + state_->charged_work;
}

void ProgramBuilder::ChargeWork(uint64_t operation_count) { state_->charged_work += operation_count; }

void ProgramBuilder::SetLabel(uint32_t label) { state_->label = label; }

void ProgramBuilder::ImportCircuits(const ProgramBuilder& other) {
  state_->imported_circuits.insert(other.state_->circuits.begin(), other.state_->circuits.end());
  std::erase_if(state_->imported_circuits, [](const auto& entry) { return entry.second == nullptr; });
}

ValueId ProgramBuilder::AddCircuit(const std::string& name, const std::vector<ValueId>& inputs,
                                   const std::function<Circuit()>& build) {
  Check(!inputs.empty(), "a circuit has no inputs");
  std::string key;
  size_t input_count = 0;
  AppendVarint(key, inputs.size());
  for (const ValueId input : inputs) {
    state_->CheckOperand(input, ShareKind::kBoolean, GetShape(inputs[0]));
    AppendVarint(key, GetBitWidth(input));
    input_count += GetBitWidth(input);
  }
  std::shared_ptr<const CircuitSchedule>& schedule = state_->circuits[key + name];
  if (!schedule) {
    const auto imported = state_->imported_circuits.find(key + name);
    schedule =
        imported != state_->imported_circuits.end() ? imported->second : InternCircuit(key + name, build());
    state_->gate_budget.Consume(schedule->GetCircuit().gates.size(), "circuit gates");
  }
  Check(schedule->GetCircuit().input_count == input_count,
        "a circuit's input_count differs from its operands' planes");
  return state_->InternOperation({operation::EvaluateCircuit{schedule}, inputs, ShareKind::kBoolean,
                                  GetShape(inputs[0]), schedule->GetCircuit().outputs.size()});
}

// Folds constants and nested one-term combinations. Longer ones stay: they may be reshared once for all
// users.
ValueId ProgramBuilder::AddLinear(const std::vector<std::pair<BigInt, ValueId>>& terms,
                                  const BigInt& constant) {
  Check(!terms.empty(), "terms is empty");
  const Shape shape = GetShape(terms[0].second);
  operation::Linear linear{{}, constant};
  std::map<ValueId, BigInt> coefficients;
  for (const auto& [coefficient, value] : terms) {
    state_->CheckOperand(value, ShareKind::kArithmetic, shape);
    const Operation& term = state_->operations[value];
    const auto* nested = std::get_if<operation::Linear>(&term.parameters);
    if (const BigInt* uniform = state_->GetUniformValue(value)) {
      linear.constant += coefficient * *uniform;
    } else if (nested != nullptr && term.operands.size() == 1) {
      linear.constant += coefficient * nested->constant;
      coefficients[term.operands[0]] += coefficient * nested->coefficients[0];
    } else {
      coefficients[value] += coefficient;
    }
  }
  std::vector<ValueId> operands;
  for (auto& [value, coefficient] : coefficients) {
    if (coefficient == 0) continue;
    operands.push_back(value);
    linear.coefficients.push_back(std::move(coefficient));
  }
  if (operands.empty()) return AddConstant(ShareKind::kArithmetic, shape, {linear.constant});
  if (operands.size() == 1 && linear.coefficients[0] == 1 && linear.constant == 0) return operands[0];
  return state_->InternOperation(state_->DeriveOperation(std::move(linear), std::move(operands)));
}

ValueId ProgramBuilder::AddXor(const std::vector<ValueId>& values) {
  for (const ValueId value : values) {
    state_->CheckOperand(value, ShareKind::kBoolean, GetShape(values.front()));
    Check(GetBitWidth(value) == GetBitWidth(values.front()), "the operands of an XOR differ in bit width");
  }
  return state_->InternOperation(
      state_->DeriveOperation(operation::Linear{std::vector<BigInt>(values.size(), 1)}, values));
}

ValueId ProgramBuilder::AddProducts(const std::vector<std::pair<ValueId, ValueId>>& pairs) {
  Check(!pairs.empty(), "pairs is empty");
  std::vector<std::pair<BigInt, ValueId>> terms;
  std::vector<std::pair<ValueId, ValueId>> secret_pairs;
  for (auto [left, right] : pairs) {
    state_->CheckOperand(left, ShareKind::kArithmetic, GetShape(pairs[0].first));
    state_->CheckOperand(right, ShareKind::kArithmetic, GetShape(left));
    if (state_->GetUniformValue(right) != nullptr || !state_->GetPublicValues(left)) std::swap(left, right);
    const operation::PublicValues factors = state_->GetPublicValues(left);
    if (!factors) {
      secret_pairs.emplace_back(std::minmax(left, right));
    } else if (factors->size() == 1) {
      terms.emplace_back(factors->front(), right);
    } else {
      terms.emplace_back(
          1, state_->InternOperation(state_->DeriveOperation(operation::ScaleRows{factors}, {right})));
    }
  }
  if (!secret_pairs.empty()) {
    std::ranges::sort(secret_pairs);
    std::vector<ValueId> operands;
    for (const auto& [left, right] : secret_pairs) operands.insert(operands.end(), {left, right});
    terms.emplace_back(
        1, state_->InternOperation(state_->DeriveOperation(operation::Products{}, std::move(operands))));
  }
  return AddLinear(terms);
}

ValueId ProgramBuilder::AddRowIndexProduct(ValueId value) {
  state_->CheckKind(value, ShareKind::kArithmetic);
  return state_->InternOperation(state_->DeriveOperation(operation::ScaleRows{}, {value}));
}

// An arithmetic mask converts the bit once for all the values that it masks; Finish fuses a single use.
ValueId ProgramBuilder::AddMask(ValueId bit, ValueId value) {
  Check(GetBitWidth(bit) == 1, "the bit of a mask has more than one plane");
  if (GetKind(value) == ShareKind::kArithmetic) return AddProducts({{AddArithmetic(bit, false), value}});
  const size_t bit_width = GetBitWidth(value);
  if (const BigInt* uniform = state_->GetUniformValue(bit)) {
    return *uniform != 0 ? value : AddConstant(ShareKind::kBoolean, GetShape(value), {0}, bit_width);
  }
  return state_->InternOperation(state_->DeriveOperation(operation::MaskPlanes{}, {bit, value}));
}

ValueId ProgramBuilder::AddKnownSelection(const std::vector<ValueId>& flags,
                                          const std::vector<ValueId>& values) {
  Check(flags.size() == values.size() && flags.size() > 1,
        "a selection needs two flags, and one value per flag");
  std::vector<ValueId> operands = {
      AddCircuit("first flag", flags, [&] { return BuildFirstFlagCircuit(flags.size()); })};
  const std::optional<int> party = FindKnowingParty(operands.front());
  Check(party.has_value(), "no party knows the flags of a selection");
  for (const ValueId value : values)
    state_->CheckOperand(operands.emplace_back(value), ShareKind::kArithmetic, GetShape(flags.front()));
  return state_->InternOperation(
      state_->DeriveOperation(operation::SelectKnownCase{party.value()}, std::move(operands)));
}

// Replicating a permuted value costs more than masking it.
bool ProgramBuilder::IsKnownSelectionCheaper(const std::vector<ValueId>& flags,
                                             const std::vector<ValueId>& values) const {
  constexpr size_t kMinSecretValueCount = 3;
  constexpr size_t kMaxAncestorDepth = 8;
  const std::optional<int> party = FindKnowingParty(flags.front());
  const auto is_secret = [&](ValueId value) {
    return FindKnowingParty(value) != party && state_->knowing_parties[value] != kEveryone;
  };
  const auto is_permuted = [&](ValueId value) {
    return CountPrecedingPermutations(value, kMaxAncestorDepth) > 0;
  };
  return party && std::ranges::none_of(flags, is_secret) &&
         std::cmp_greater_equal(std::ranges::count_if(values, is_secret), kMinSecretValueCount) &&
         std::ranges::none_of(values, is_permuted);
}

ValueId ProgramBuilder::AddChecksums(ValueId flags, ValueId bit, uint64_t seed, uint64_t stream) {
  state_->CheckOperand(bit, ShareKind::kBoolean, GetShape(flags));
  Check(GetBitWidth(bit) == 1, "the bit of a checksum has more than one plane");
  const Shape shape{GetShape(flags).partition_count, GetBitWidth(flags)};
  return state_->InternOperation(
      {operation::Checksums{seed, stream}, {flags, bit}, ShareKind::kBoolean, shape, kChecksumWidth});
}

ValueId ProgramBuilder::AddRowSum(ValueId value, size_t row_count) {
  state_->CheckKind(value, ShareKind::kArithmetic);
  const Operation& source = state_->operations[value];
  if (row_count == source.shape.row_count) return value;
  const bool is_dot_product = source.Is<operation::Products>() &&
                              GetShape(source.operands[0]) == source.shape &&
                              row_count * kDotProductMinimumLength <= source.shape.row_count;
  Operation sum = is_dot_product ? source : state_->DeriveOperation(operation::RowSum{}, {value});
  sum.shape.row_count = row_count;
  return state_->InternOperation(std::move(sum));
}

ValueId ProgramBuilder::AddDotProducts(const std::vector<ValueId>& weights, ValueId value) {
  std::vector<RowSegment> segments;
  segments.reserve(weights.size());
  for (const ValueId weight : weights) segments.push_back({AddRowSum(AddProducts({{weight, value}})), 1});
  return AddRows(segments);
}

ValueId ProgramBuilder::AddBandProducts(ValueId left, ValueId right, size_t tile_height, size_t band_width) {
  for (const ValueId operand : {left, right})
    state_->CheckOperand(operand, ShareKind::kArithmetic, GetShape(left));
  Operation products = state_->DeriveOperation(operation::BandProducts{tile_height}, {left, right});
  Check(tile_height > 0 && products.shape.row_count % tile_height == 0,
        "tile_height does not divide row_count");
  products.shape.row_count = products.shape.row_count / tile_height * band_width;
  return state_->InternOperation(std::move(products));
}

ValueId ProgramBuilder::AddTileSelection(ValueId selectors, ValueId value) {
  const Shape shape = GetShape(value);
  Check(GetBitWidth(selectors) == 1 && shape.row_count % kTileRowCount == 0,
        "a tile selection needs selectors of one plane, and whole tiles");
  const size_t tile_count = shape.row_count / kTileRowCount;
  const size_t selection_count = GetShape(selectors).row_count / tile_count;
  state_->CheckOperand(selectors, ShareKind::kBoolean, {shape.partition_count, selection_count * tile_count});
  return state_->InternOperation({operation::SelectTiles{},
                                  {selectors, value},
                                  ShareKind::kBoolean,
                                  {shape.partition_count, selection_count * kTileRowCount},
                                  GetBitWidth(value)});
}

ValueId ProgramBuilder::AddPrefixSum(ValueId value) {
  state_->CheckVector(value);
  if (GetShape(value).row_count == 1) return value;
  return state_->InternOperation(state_->DeriveOperation(operation::PrefixSum{}, {value}));
}

ValueId ProgramBuilder::AddAddends(ValueId value, size_t bit_width) {
  state_->CheckKind(value, ShareKind::kArithmetic);
  Check(bit_width > 0, "the bit_width of addends is 0");
  if (const operation::PublicValues values = state_->GetPublicValues(value)) {
    std::vector<BigInt> addends = *values;
    for (BigInt& addend : addends) addend <<= bit_width;
    return AddConstant(ShareKind::kBoolean, GetShape(value), std::move(addends), 2 * bit_width);
  }
  return state_->InternOperation(
      {operation::Addends{}, {value}, ShareKind::kBoolean, GetShape(value), 2 * bit_width});
}

AddendDivision ProgramBuilder::AddAddendDivision(ValueId value, size_t ring_width, uint64_t divisor,
                                                 int exponent, size_t remainder_width) {
  state_->CheckKind(value, ShareKind::kArithmetic);
  Check(ring_width > 0 && divisor > 0, "ring_width or divisor is 0");
  const operation::DivideAddends division{ring_width, divisor, exponent};
  const size_t plane_count = 2 * (remainder_width + 1);
  return {state_->InternOperation(state_->DeriveOperation(division, {value})),
          state_->InternOperation({division, {value}, ShareKind::kBoolean, GetShape(value), plane_count})};
}

ValueId ProgramBuilder::AddArithmetic(ValueId value, bool is_signed) {
  const size_t bit_width = GetBitWidth(value);
  if (const auto entry = state_->arithmetic_equivalents.find(value);
      entry != state_->arithmetic_equivalents.end()) {
    if (bit_width == 1 && !is_signed) state_->indicated_bits.try_emplace(entry->second, value);
    return entry->second;
  }
  if (const operation::PublicValues values = state_->GetPublicValues(value)) {
    std::vector<BigInt> integers = *values;
    for (BigInt& integer : integers) {
      if (is_signed && integer != 0 && GetBitLength(integer) == bit_width)
        integer -= GetPowerOfTwo(bit_width);
    }
    return AddConstant(ShareKind::kArithmetic, GetShape(value), std::move(integers));
  }
  return state_->InternOperation(
      {operation::ToArithmetic{is_signed}, {value}, ShareKind::kArithmetic, GetShape(value)});
}

void ProgramBuilder::DeclareEquivalent(ValueId boolean, ValueId arithmetic) {
  state_->CheckOperand(boolean, ShareKind::kBoolean, GetShape(arithmetic));
  state_->CheckKind(arithmetic, ShareKind::kArithmetic);
  state_->arithmetic_equivalents.try_emplace(boolean, arithmetic);
}

std::optional<ValueId> ProgramBuilder::FindIndicatedBit(ValueId value) {
  if (const BigInt* uniform = state_->GetUniformValue(value);
      uniform != nullptr && (*uniform == 0 || *uniform == 1))
    return AddConstant(ShareKind::kBoolean, GetShape(value), {*uniform}, 1);
  if (const auto entry = state_->indicated_bits.find(value); entry != state_->indicated_bits.end())
    return entry->second;
  const Operation& source = state_->operations.at(value);
  const auto* conversion = std::get_if<operation::ToArithmetic>(&source.parameters);
  if (conversion == nullptr || conversion->is_signed || GetBitWidth(source.operands[0]) != 1)
    return std::nullopt;
  return source.operands[0];
}

ValueId ProgramBuilder::AddRows(const std::vector<RowSegment>& segments) {
  const auto model =
      std::ranges::find_if(segments, [](const RowSegment& segment) { return segment.source.has_value(); });
  Check(model != segments.end(), "no row segment has a source");
  state_->CheckVector(*model->source);
  const auto kept_segments = std::make_shared<std::vector<RowSegment>>();
  Operation result = state_->DeriveOperation(operation::Rows{kept_segments}, {*model->source});
  result.operands.clear();
  result.shape.row_count = 0;
  std::vector<RowSegment>& kept = *kept_segments;
  std::unordered_map<ValueId, ValueId> operand_indexes;
  for (const RowSegment& segment : segments) {
    if (segment.count == 0) continue;
    result.shape.row_count += segment.count;
    kept.push_back(segment);
    if (!segment.source) continue;
    const Operation& source = state_->operations.at(*segment.source);
    Check(source.kind == result.kind && source.bit_width == result.bit_width &&
              source.shape.partition_count == result.shape.partition_count,
          "the sources of row segments differ in kind, bit width or partition count");
    CheckSegmentBounds(segment, source.shape.row_count);
    const auto [entry, is_new] = operand_indexes.try_emplace(*segment.source, result.operands.size());
    if (is_new) result.operands.push_back(*segment.source);
    kept.back().source = entry->second;
  }
  if (result.operands.empty()) return AddConstant(result.kind, result.shape, {0}, result.bit_width);
  if (kept.size() == 1) {
    if (IsIdentitySegment(kept[0], GetShape(result.operands[0]).row_count)) return result.operands[0];
    if (const BigInt* uniform = state_->GetUniformValue(result.operands[0])) {
      return AddConstant(result.kind, result.shape, {*uniform}, result.bit_width);
    }
  }
  return state_->InternOperation(std::move(result));
}

ValueId ProgramBuilder::AddRowSample(ValueId value, size_t interval, uint64_t seed) {
  state_->CheckKind(value, ShareKind::kBoolean);
  Operation sample = state_->DeriveOperation(operation::SampleRows{interval, seed}, {value});
  Check(interval > 0 && sample.shape.row_count % interval == 0, "interval does not divide row_count");
  sample.shape.row_count /= interval;
  return state_->InternOperation(std::move(sample));
}

ValueId ProgramBuilder::AddSort(ValueId key, std::optional<size_t> limit, size_t tolerance, size_t offset) {
  Check(tolerance > 0, "the tolerance of a sort is 0");
  const size_t row_count = GetShape(key).row_count;
  const Operation sort{operation::Sort{std::min(limit.value_or(row_count), row_count), tolerance, offset},
                       {key},
                       ShareKind::kPermutation,
                       GetShape(key),
                       GetIndexBitWidth(row_count)};
  return IsRadixSortCheaper(GetBitWidth(key), sort) ? AddRadixSort(*this, key)
                                                    : state_->InternOperation(sort);
}

ValueId ProgramBuilder::AddPlacement(ValueId destinations) {
  state_->CheckKind(destinations, ShareKind::kArithmetic);
  return state_->InternOperation(
      {operation::Placement{}, {destinations}, ShareKind::kPermutation, GetShape(destinations)});
}

ValueId ProgramBuilder::AddPermute(ValueId permutation, ValueId value, bool is_inverse) {
  state_->CheckOperand(permutation, ShareKind::kPermutation, GetShape(value));
  state_->CheckVector(value);
  if (GetShape(value).row_count == 1 || state_->GetUniformValue(value) != nullptr) return value;
  const Operation& source = state_->operations[value];
  const auto* earlier = std::get_if<operation::Permute>(&source.parameters);
  if (earlier != nullptr && source.operands[0] == permutation && earlier->is_inverse != is_inverse)
    return source.operands[1];
  return state_->InternOperation(
      state_->DeriveOperation(operation::Permute{is_inverse}, {permutation, value}));
}

KnownRouting ProgramBuilder::AddKnownRouting(ValueId key, const RoutingSubpartitions& subpartitions) {
  state_->CheckKind(key, ShareKind::kBoolean);
  Check(FindKnowingParty(key).has_value(), "no party knows the key of a routing");
  const Shape shape{GetShape(key).partition_count, CountRoutingRows(GetShape(key).row_count, subpartitions)};
  const ValueId planes = state_->InternOperation({operation::RouteKnownGroups{subpartitions},
                                                  {key},
                                                  ShareKind::kBoolean,
                                                  shape,
                                                  2 * GetIndexBitWidth(shape.row_count) + kRoutingFlagCount});
  return UnpackKnownRouting(*this, planes, GetShape(key).row_count, subpartitions);
}

ValueId ProgramBuilder::AddKnownRanks(ValueId key) {
  state_->CheckKind(key, ShareKind::kBoolean);
  Check(FindKnowingParty(key).has_value(), "no party knows the key of a ranking");
  const Shape shape = GetShape(key);
  return state_->InternOperation(
      {operation::RankKnownRows{}, {key}, ShareKind::kBoolean, shape, GetIndexBitWidth(shape.row_count)});
}

ValueId ProgramBuilder::AddKnownTileRouting(ValueId groups, const TileLayout& layout) {
  state_->CheckKind(groups, ShareKind::kBoolean);
  Check(FindKnowingParty(groups).has_value(), "no party knows the groups of a tile routing");
  const Shape shape{GetShape(groups).partition_count, layout.CountSlots() + layout.CountProductRows()};
  return state_->InternOperation({operation::RouteKnownTiles{std::make_shared<TileLayout>(layout)},
                                  {groups},
                                  ShareKind::kBoolean,
                                  shape,
                                  GetIndexBitWidth(shape.row_count)});
}

ValueId ProgramBuilder::AddExchange(ValueId value, size_t partition_count, bool stays_known) {
  Check(!stays_known || FindKnowingParty(value), "no party knows the value of an exchange with stays_known");
  state_->CheckVector(value);
  const Shape shape = GetShape(value);
  Check(partition_count > 0 && shape.row_count % partition_count == 0,
        "partition_count does not divide row_count");
  if (shape.partition_count == 1 && partition_count == 1) return value;
  Operation exchange = state_->DeriveOperation(operation::Exchange{stays_known}, {value});
  exchange.shape = {partition_count, shape.GetTotalRowCount() / partition_count};
  if (const BigInt* uniform = state_->GetUniformValue(value)) {
    return AddConstant(exchange.kind, exchange.shape, {*uniform}, exchange.bit_width);
  }
  return state_->InternOperation(std::move(exchange));
}

ValueId ProgramBuilder::AddBroadcast(ValueId value, size_t partition_count) {
  Check(GetShape(value).partition_count == 1, "the source of a broadcast has several partitions");
  if (partition_count == 1) return value;
  Operation broadcast = state_->GetPublicValues(value)
                            ? state_->operations[value]
                            : state_->DeriveOperation(operation::Broadcast{}, {value});
  broadcast.shape.partition_count = partition_count;
  return state_->InternOperation(std::move(broadcast));
}

std::vector<ValueId> ProgramBuilder::AddCachedValues(const CacheKey& key,
                                                     const std::vector<ValueId>& values) {
  const auto [group, is_new] = state_->cached_groups.try_emplace({key.name, values});
  if (is_new) group->second = AppendCachedGroup(state_->operations, key, values);
  return group->second;
}

Program ProgramBuilder::Finish(const std::vector<ValueId>& outputs, const std::vector<uint32_t>& output_tiers,
                               const std::vector<size_t>& ring_widths) const {
  for (size_t index = 0; index < outputs.size(); ++index) {
    const bool is_arithmetic = index < ring_widths.size() && ring_widths[index] > 0;
    state_->CheckOperand(outputs[index], is_arithmetic ? ShareKind::kArithmetic : ShareKind::kBoolean,
                         GetShape(outputs[index]));
  }
  return PlanProgram(state_->operations, outputs, output_tiers, ring_widths);
}

}  // namespace tercet
