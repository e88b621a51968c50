// A product of a converted bit and a value is free once both are replicated, so many masks of few bits and
// values are cheapest as products. A MaskAddends replicates neither, and pays for each mask. The masks are
// the edges of a graph of bits and values, and each connected component takes the cheaper form as a whole.

#include <algorithm>
#include <numeric>
#include <unordered_map>

#include "mpc/planning/plan_program.h"
#include "mpc/protocols/conversion.h"
#include "mpc/protocols/dispatch.h"

namespace tercet {
namespace {

// Costs are in half words per row. A word on an owner's own link counts half.
constexpr int kWord = 2;

struct Mask {
  ValueId product = 0;
  ValueId indicator = 0;
  ValueId value = 0;
};

struct ValueUses {
  int mask_count = 0;
  int summed_mask_count = 0;
  bool has_other_use = false;
  bool is_converted = false;   // by an Addends, which is a word cheaper on replicated shares
  bool is_replicated = false;  // for a consumer that is not a mask
  int replication_cost = 0;
};

class MaskRewriter {
 public:
  explicit MaskRewriter(std::vector<Operation>& operations)
      : operations_(operations), uses_(operations.size()), parents_(operations.size()) {
    std::iota(parents_.begin(), parents_.end(), 0);
    const std::vector<uint32_t> levels = ComputeLevels(operations);
    for (ValueId value = 0; value < uses_.size(); ++value) RecordUses(value, levels);
    for (ValueId value = 0; value < uses_.size(); ++value)
      uses_[value].replication_cost = EstimateReplication(value);
  }

  bool RewriteMasks() {
    std::vector<int> savings(uses_.size());
    std::vector<bool> is_counted(uses_.size());
    for (const Mask& mask : masks_) {
      int& saving = savings[FindRoot(mask.value)];
      if (!is_counted[mask.indicator]) saving += EstimateIndicator(mask.indicator);
      if (!is_counted[mask.value]) saving += EstimateValue(mask.value);
      is_counted[mask.indicator] = is_counted[mask.value] = true;
      saving -= EstimateMaskAddends(mask);
    }
    bool has_changed = false;
    for (const Mask& mask : masks_) {
      if (savings[FindRoot(mask.value)] <= 0) continue;
      Rewrite(mask);
      has_changed = true;
    }
    return has_changed;
  }

 private:
  ValueId FindRoot(ValueId value) {
    while (parents_[value] != value) value = parents_[value] = parents_[parents_[value]];
    return value;
  }

  // The one-party value that `value` shares, or `value` itself.
  ValueId SkipSharing(ValueId value) const {
    const Operation& operation = operations_[value];
    return operation.Is<operation::Reshare>() ? operation.operands[0] : value;
  }

  std::optional<int> FindSupplier(ValueId value) const {
    const Operation& source = operations_[SkipSharing(value)];
    if (source.sharing.IsOneParty()) return source.sharing.GetHolder();
    const auto* input = std::get_if<operation::Input>(&source.parameters);
    return input != nullptr ? input->supplier_party : std::nullopt;
  }

  bool IsIndicator(ValueId value) const {
    return IsConvertedBit(operations_, operations_[SkipSharing(value)]);
  }

  std::optional<Mask> MatchMask(ValueId value) const {
    const Operation& product = operations_[value];
    if (!product.Is<operation::Products>() || product.operands.size() != 2 || product.sharing.IsOneParty() ||
        IsIndicator(product.operands[0]) == IsIndicator(product.operands[1]))
      return std::nullopt;
    const size_t index = IsIndicator(product.operands[0]) ? 0 : 1;
    return Mask{value, product.operands[index], product.operands[1 - index]};
  }

  void RecordUses(ValueId value, const std::vector<uint32_t>& levels) {
    const Operation& consumer = operations_[value];
    if (consumer.sharing.IsOneParty()) return;
    const std::optional<Mask> mask = MatchMask(value);
    if (mask) {
      masks_.push_back(*mask);
      parents_[FindRoot(mask->indicator)] = FindRoot(mask->value);
    }
    const bool reads_addends = mask || consumer.IsLinear() || consumer.Is<operation::Permute>() ||
                               consumer.Is<operation::Placement>() || consumer.Is<operation::Addends>() ||
                               consumer.Is<operation::DivideAddends>();
    for (const ValueId operand : consumer.operands) {
      ValueUses& uses = uses_[operand];
      uses.mask_count += mask ? 1 : 0;
      uses.summed_mask_count += mask && consumer.shape != operations_[operand].shape ? 1 : 0;
      uses.has_other_use |= !mask;
      uses.is_converted |= consumer.Is<operation::Addends>();
      uses.is_replicated |=
          !reads_addends || (levels[operand] != levels[value] && !operations_[operand].operands.empty());
    }
  }

  int EstimateReplication(ValueId value) const {
    const Operation& operation = operations_[value];
    if (uses_[value].is_replicated) return 0;
    if (operation.Is<operation::Input>()) return kWord / 2;
    switch (GetKernel(operation).GetResultSharing()) {
      case ResultSharing::kReplicated:
        return 0;
      case ResultSharing::kThreeParty:
        return 3 * kWord;
      case ResultSharing::kOfOperands:
        break;
      default:
        return 2 * kWord;
    }
    int cost = 0;
    size_t row_count = 0;
    for (const ValueId operand : operation.operands) {
      cost = std::max(cost, uses_[operand].replication_cost);
      row_count += uses_[operand].replication_cost > 0 ? operations_[operand].shape.row_count : 0;
    }
    // Repeated rows are replicated before they are repeated.
    return 2 * row_count <= operation.shape.row_count ? 0 : cost;
  }

  // What the products pay for `value`, beyond what MaskAddends pays for a third addend.
  int EstimateValue(ValueId value) const {
    const ValueUses& uses = uses_[value];
    if (FindSupplier(value)) return uses.has_other_use ? 0 : kWord;
    const int third_addend_cost = uses.replication_cost == 3 * kWord ? uses.mask_count * kWord : 0;
    return std::max(uses.replication_cost - third_addend_cost - (uses.is_converted ? kWord : 0), 0);
  }

  // What the products pay for `indicator`; see FuseBitProducts.
  int EstimateIndicator(ValueId indicator) const {
    const ValueUses& uses = uses_[indicator];
    if (FindSupplier(indicator)) return uses.has_other_use ? 0 : kWord;
    if (uses.is_replicated) return 0;
    return (uses.has_other_use || uses.mask_count == 1 ? 2 : 3) * kWord;
  }

  // Unlike a BitProduct, it leaves three-party shares. Unless their rows are summed, consumers pay a word
  // more for them, and often another for a value that is no longer replicated.
  int EstimateMaskAddends(const Mask& mask) const {
    if (FindSupplier(mask.indicator)) return kWord;
    const bool is_summed = operations_[mask.product].shape != operations_[mask.value].shape;
    return (FindSupplier(mask.value) ? 1 : 2) * (is_summed ? 1 : 2) * kWord;
  }

  ValueId RequireForm(ValueId value, const Sharing& sharing) {
    if (reshares_.empty()) {
      for (ValueId other = 0; other < uses_.size(); ++other) {
        if (operations_[other].Is<operation::Reshare>()) reshares_[operations_[other].operands[0]] = other;
      }
    }
    const auto [entry, is_new] = reshares_.try_emplace(value, operations_.size());
    if (is_new) {
      const Operation& model = operations_[value];
      Operation reshare{operation::Reshare{}, {value}, model.kind, model.shape, model.bit_width, sharing};
      operations_.push_back(std::move(reshare));
    }
    return entry->second;
  }

  void Rewrite(const Mask& mask) {
    const std::optional<int> bit_party = FindSupplier(mask.indicator);
    ValueId bit = operations_[SkipSharing(mask.indicator)].operands[0];
    if (bit_party) bit = RequireForm(bit, {});
    ValueId value = SkipSharing(mask.value);
    if (const std::optional<int> supplier = FindSupplier(mask.value); supplier && value == mask.value)
      value = RequireForm(value, Sharing::MakeOneParty(*supplier));
    operations_[mask.product].parameters = operation::MaskAddends{bit_party};
    operations_[mask.product].operands = {bit, value};
  }

  std::vector<Operation>& operations_;
  std::vector<ValueUses> uses_;   // of the original operations
  std::vector<ValueId> parents_;  // a disjoint-set forest of indicators and values
  std::vector<Mask> masks_;
  // The shares of each one-party value, and the cleartext of each input.
  std::unordered_map<ValueId, ValueId> reshares_;
};

}  // namespace

bool MaskAdditiveShares(std::vector<Operation>& operations) {
  return MaskRewriter(operations).RewriteMasks();
}

}  // namespace tercet
