#include "secure/expressions/domain_lookup.h"

#include <algorithm>
#include <span>

#include "plan/analysis/real_bounds.h"
#include "secure/expressions/row_circuit.h"

namespace tercet {
namespace {

constexpr size_t kMaxCombinationCount = 4096;

struct Outcome {
  SqlRow inputs;
  std::optional<SqlValue> result;  // std::nullopt: an error
};

std::optional<std::vector<SqlValue>> ListMembers(const SecretValue& value, bool enumerates_ranges) {
  if (value.constant) {
    return std::vector{*value.constant};
  }
  const Range& range = value.bounds.range;
  std::vector<SqlValue> members;
  if (value.bounds.domain && value.bounds.domain->size() <= kMaxCombinationCount) {
    members = *value.bounds.domain;
  } else if (IsExactType(value.type) &&
             range.maximum - range.minimum < (enumerates_ranges ? kMaxCombinationCount : 2)) {
    for (BigInt member = range.minimum; member <= range.maximum; ++member) {
      members.emplace_back(member);
    }
  } else {
    return std::nullopt;
  }
  if (!value.not_null.IsTrue()) {
    members.emplace_back();
  }
  return members;
}

std::optional<std::vector<SqlRow>> ListCombinations(const std::vector<SecretValue>& inputs,
                                                    bool enumerates_ranges) {
  std::vector<std::vector<SqlValue>> member_lists;
  size_t combination_count = 1;
  for (const SecretValue& input : inputs) {
    auto members = ListMembers(input, enumerates_ranges);
    if (!members || combination_count * members->size() > kMaxCombinationCount) {
      return std::nullopt;
    }
    combination_count *= members->size();
    member_lists.push_back(std::move(*members));
  }
  std::vector<SqlRow> combinations(combination_count);
  for (size_t index = 0; index < combination_count; ++index) {
    size_t digits = index;
    for (const std::vector<SqlValue>& members : member_lists) {
      combinations[index].push_back(members[digits % members.size()]);
      digits /= members.size();
    }
  }
  return combinations;
}

// Appends the outcome of each combination, and isolates those that fail by bisection.
void EvaluateCombinations(PublicDatabase& database, const ExpressionPtr& expression,
                          const std::vector<PlanColumn>& columns, std::span<const SqlRow> combinations,
                          std::vector<Outcome>& outcomes) {
  if (const auto results =
          database.EvaluateExpression(expression, columns, {combinations.begin(), combinations.end()})) {
    for (size_t index = 0; index < combinations.size(); ++index) {
      outcomes.push_back({combinations[index], (*results)[index]});
    }
  } else if (combinations.size() == 1) {
    outcomes.push_back({combinations.front(), std::nullopt});
  } else {
    EvaluateCombinations(database, expression, columns, combinations.first(combinations.size() / 2),
                         outcomes);
    EvaluateCombinations(database, expression, columns, combinations.subspan(combinations.size() / 2),
                         outcomes);
  }
}

// The table of one expression, and its translation into circuits.
class LookupTable {
 public:
  LookupTable(const RowOperations& rows, std::vector<SecretValue> inputs, std::vector<Outcome> outcomes)
      : rows_(rows), inputs_(std::move(inputs)), outcomes_(std::move(outcomes)), keys_(outcomes_.size()) {
    for (size_t index = 0; index < inputs_.size(); ++index) {
      RemoveStrictNulls(index);
    }
    for (size_t index = 0; index < inputs_.size(); ++index) {
      AppendKeyInput(index);
    }
  }

  Condition TestFailure() const {
    return Conjoin(not_null_, TestOutcome([](const Outcome& outcome) { return !outcome.result; }));
  }

  std::optional<SecretValue> LookUpResult(const SqlType& type) const {
    std::vector<SqlValue> results;
    for (const Outcome& outcome : outcomes_) {
      if (outcome.result && !IsNull(*outcome.result)) {
        results.push_back(*outcome.result);
      }
    }
    if (results.empty() || outcomes_.size() == 1) {
      const SecretValue constant = MakeConstantValue(results.empty() ? SqlValue{} : results.front(), type);
      const bool is_encodable = type.kind != TypeKind::kOther || results.empty() || not_null_.IsTrue();
      return is_encodable ? std::optional(rows_.Restrict(constant, not_null_)) : std::nullopt;
    }
    if (type.kind == TypeKind::kOther) {
      return std::nullopt;
    }
    SecretValue value{.type = type, .bounds = GetResultBounds(type, results)};
    std::vector<BigInt> codes;
    codes.reserve(outcomes_.size());
    for (const Outcome& outcome : outcomes_) {
      codes.push_back(*EncodeValue(outcome.result.value_or(SqlValue{}), type, value.bounds));
    }
    value.bits = LookUpCodes(codes, GetEncodedRange(type, value.bounds).GetBitWidth());
    value.not_null = Conjoin(not_null_, TestOutcome([](const Outcome& outcome) {
                               return !outcome.result || !IsNull(*outcome.result);
                             }));
    return SimplifyValue(value);
  }

 private:
  static ValueBounds GetResultBounds(const SqlType& type, std::vector<SqlValue> results) {
    if (type.kind == TypeKind::kDouble) {
      return {.real = GetRealBoundsOfValues(results)};
    }
    std::ranges::sort(results);
    results.erase(std::unique(results.begin(), results.end()), results.end());
    ValueBounds bounds;
    if (IsExactType(type)) {
      bounds.range = {std::get<BigInt>(results.front()), std::get<BigInt>(results.back())};
    } else {
      for (const SqlValue& result : results) {
        bounds.max_length = std::max(bounds.max_length, std::get<std::string>(result).size());
      }
    }
    bounds.domain = std::make_shared<const std::vector<SqlValue>>(std::move(results));
    return bounds;
  }

  // If a NULL in input `index` always gives NULL, its `not_null` passes to the result and leaves the key.
  void RemoveStrictNulls(size_t index) {
    const auto has_null_input = [&](const Outcome& outcome) { return IsNull(outcome.inputs[index]); };
    const bool is_strict = std::ranges::all_of(outcomes_, [&](const Outcome& outcome) {
      return !has_null_input(outcome) || (outcome.result && IsNull(*outcome.result));
    });
    if (is_strict) {
      not_null_ = Conjoin(not_null_, std::exchange(inputs_[index].not_null, {}));
      std::erase_if(outcomes_, has_null_input);
    }
  }

  // Extends the key by the encoding of input `index`, and by a plane for NULL if needed.
  void AppendKeyInput(size_t index) {
    const SecretValue& input = inputs_[index];
    if (input.constant) {
      return;
    }
    const size_t bit_width = GetEncodedRange(input.type, input.bounds).GetBitWidth();
    const size_t null_width = input.not_null.IsTrue() ? 0 : 1;
    key_planes_.push_back(rows_.GetBits(rows_.Mask(input, {})));
    if (null_width > 0) {
      key_planes_.push_back(rows_.GetBit(input.not_null));
    }
    for (size_t row = 0; row < outcomes_.size(); ++row) {
      const SqlValue& member = outcomes_[row].inputs[index];
      const BigInt code =
          EncodeValue(member, input.type, input.bounds).value_or(0) & (GetPowerOfTwo(bit_width) - 1);
      keys_[row] += (code + (BigInt(IsNull(member) ? 0 : null_width) << bit_width)) << key_width_;
    }
    key_width_ += bit_width + null_width;
  }

  ValueId LookUpCodes(const std::vector<BigInt>& codes, size_t bit_width) const {
    std::vector<LookupEntry> entries;
    entries.reserve(codes.size());
    for (size_t row = 0; row < codes.size(); ++row) {
      entries.push_back({keys_[row], codes[row]});
    }
    return ApplyLookup(rows_, rows_.ConcatenateBits(key_planes_), entries, bit_width);
  }

  Condition TestOutcome(bool (*predicate)(const Outcome&)) const {
    const auto match_count = static_cast<size_t>(std::ranges::count_if(outcomes_, predicate));
    if (match_count == 0 || match_count == outcomes_.size()) {
      return {.is_false = match_count == 0};
    }
    std::vector<BigInt> codes;
    codes.reserve(outcomes_.size());
    for (const Outcome& outcome : outcomes_) {
      codes.emplace_back(predicate(outcome) ? 1 : 0);
    }
    return {.terms = {LookUpCodes(codes, 1)}};
  }

  const RowOperations& rows_;
  std::vector<SecretValue> inputs_;
  std::vector<Outcome> outcomes_;
  Condition not_null_;
  std::vector<ValueId> key_planes_;
  std::vector<BigInt> keys_;  // one for each outcome
  size_t key_width_ = 0;
};

}  // namespace

std::optional<FallibleValue> LookUpExpression(const RowOperations& rows, PublicDatabase& database,
                                              const ExpressionPtr& expression,
                                              const std::map<ColumnId, SecretValue>& columns,
                                              bool enumerates_ranges) {
  std::vector<PlanColumn> plan_columns;
  std::vector<SecretValue> inputs;
  for (const ColumnId column : GetColumns(expression)) {
    inputs.push_back(SimplifyValue(columns.at(column)));
    plan_columns.push_back({.id = column, .type = inputs.back().type});
  }
  const auto combinations = ListCombinations(inputs, enumerates_ranges);
  if (!combinations) {
    return std::nullopt;
  }
  rows.GetBuilder().ChargeWork(combinations->size());
  std::vector<Outcome> outcomes;
  EvaluateCombinations(database, expression, plan_columns, *combinations, outcomes);
  const LookupTable table(rows, std::move(inputs), std::move(outcomes));
  const std::optional<SecretValue> value = table.LookUpResult(expression->type);
  return value ? std::optional<FallibleValue>({*value, table.TestFailure()}) : std::nullopt;
}

}  // namespace tercet
