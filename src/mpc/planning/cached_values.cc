#include "mpc/planning/cached_values.h"

#include <algorithm>
#include <functional>
#include <map>

#include "common/crypto.h"
#include "common/error.h"
#include "mpc/operation_encoding.h"

namespace tercet {
namespace {

// Appends one operation per source. Each depends on all sources, so that a group is kept or removed whole.
template <typename MakeParameters>
std::vector<ValueId> AppendSelections(std::vector<Operation>& operations, const std::vector<ValueId>& sources,
                                      const MakeParameters& make_parameters) {
  std::vector<ValueId> selections;
  for (size_t position = 0; position < sources.size(); ++position) {
    const Operation& source = operations[sources[position]];
    Check(source.kind != ShareKind::kArithmetic,
          "a cached value is arithmetic, so its ring varies by program");
    Operation selection{make_parameters(position), sources, source.kind, source.shape, source.bit_width};
    selections.push_back(operations.size());
    operations.push_back(std::move(selection));
  }
  return selections;
}

// Covers the factor pairs and the shapes, without which equal values could have incompatible shares.
std::string HashStores(const Program& program, const std::vector<ValueId>& stores) {
  std::string encoding;
  for (const ValueId value : stores) {
    Operation store = program.operations[value];
    store.operands.clear();
    EncodeOperation(encoding, store, {});
  }
  return ComputeSha256Hex(encoding);
}

// Appends a copy of `values` and of what they depend on, except for cached groups. Returns the copies of
// `values`.
std::vector<ValueId> CopyDependencies(std::vector<Operation>& operations, std::vector<ValueId> values) {
  std::map<ValueId, ValueId> copies;
  for (std::vector<ValueId> pending = values; !pending.empty();) {
    const ValueId value = pending.back();
    pending.pop_back();
    if (copies.emplace(value, value).second && !operations[value].Is<operation::Store>())
      std::ranges::copy(operations[value].operands, std::back_inserter(pending));
  }
  for (auto& [value, copy] : copies) {
    Operation operation = operations[value];
    if (operation.Is<operation::Store>()) continue;
    for (ValueId& operand : operation.operands) operand = copies.at(operand);
    copy = operations.size();
    operations.push_back(std::move(operation));
  }
  for (ValueId& value : values) value = copies.at(value);
  return values;
}

}  // namespace

std::vector<ValueId> AppendCachedGroup(std::vector<Operation>& operations, const CacheKey& key,
                                       const std::vector<ValueId>& values) {
  const auto shared_key = std::make_shared<const CacheKey>(key);
  const auto first_copy = std::ssize(operations);
  const std::vector<ValueId> copies = CopyDependencies(operations, values);
  Check(std::none_of(operations.begin() + first_copy, operations.end(),
                     std::mem_fn(&Operation::IsCrossPartition)),
        "a cached value depends on another partition");
  const std::vector<ValueId> stores = AppendSelections(
      operations, copies, [&](size_t position) { return operation::Store{position, shared_key}; });
  return AppendSelections(operations, stores, [](size_t position) { return operation::Load{position}; });
}

void SeparateCachedLevels(const std::vector<Operation>& operations, std::vector<uint32_t>& levels) {
  std::vector<uint32_t> depths;  // the Load operations on the longest path to each value
  for (const Operation& operation : operations) {
    uint32_t depth = 0;
    for (const ValueId operand : operation.operands) depth = std::max(depth, depths[operand]);
    depths.push_back(depth + (operation.Is<operation::Load>() ? 1 : 0));
  }
  if (depths.empty()) return;
  const uint32_t max_depth = std::ranges::max(depths);
  std::vector<bool> is_in_group(operations.size());
  for (size_t value = operations.size(); value-- > 0;) {
    if (is_in_group[value] || operations[value].Is<operation::Store>()) {
      for (const ValueId operand : operations[value].operands) is_in_group[operand] = true;
      levels[value] = depths[value];
    } else {
      levels[value] += max_depth;
    }
  }
}

void AssignCacheKeys(Program& program) {
  for (const Operation& load : program.operations) {
    if (!load.Is<operation::Load>()) continue;
    const auto stage = std::ranges::find(program.stages, load.operands, &Stage::exports);
    if (stage == program.stages.end()) continue;
    const auto& store = std::get<operation::Store>(program.operations[load.operands.front()].parameters);
    stage->cache_key = CacheKey{HashStores(program, load.operands), store.key->sources};
  }
}

}  // namespace tercet
