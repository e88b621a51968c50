#include "compiler/lowering/local_tables.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "common/error.h"
#include "compiler/lowering/copartitioning.h"
#include "compiler/lowering/hybrid_keys.h"
#include "compiler/lowering/index_cache.h"
#include "compiler/lowering/index_sharing.h"
#include "compiler/lowering/key_runs.h"
#include "compiler/lowering/prefix_indexes.h"
#include "compiler/lowering/series_indexes.h"
#include "compiler/lowering/sorted_layout.h"
#include "plan/analysis/assumed_bounds.h"
#include "plan/canonical_plan.h"
#include "plan/domain_check.h"
#include "plan/plan_formatter.h"
#include "secure/composite_grouping.h"
#include "secure/equality_key.h"
#include "secure/inputs/owner_blocks.h"
#include "secure/partition_capacity.h"
#include "secure/run_numbers.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

std::string FormatColumns(const PlanPtr& plan, const std::vector<ColumnId>& columns,
                          const Federation& federation) {
  const ColumnNames names = InferColumnNames(plan, federation);
  std::vector<std::string> texts;
  texts.reserve(columns.size());
  for (const ColumnId column : columns)
    texts.push_back(FormatExpression(MakeColumn(FindColumn(plan, column)), names));
  return fmt::format("{}", fmt::join(texts, ", "));
}

}  // namespace

LocalTables::LocalTables(SecureContext& context, InputRegistry& registry,
                         const std::vector<PlannedIndex>& indexes, uint64_t partition_rows)
    : context_(context),
      analyzer_(context.GetAnalyzer()),
      registry_(registry),
      planned_indexes_(indexes),
      partition_rows_(partition_rows),
      owner_groupings_(context, registry, partition_rows) {}

SecretTable LocalTables::ShareRelation(const PlanPtr& plan) {
  const auto share = [&] {
    for (const PlannedIndex& planned : planned_indexes_) {
      const auto relation = std::ranges::find(planned.relations, plan, &KeyedRelation::plan);
      if (relation != planned.relations.end()) return ShareByIndex(*relation, planned);
    }
    return ShareRows(plan);
  };
  SecretTable table = share();
  DescribeRelation(plan, table);
  owner_groupings_.AddTable(plan, table);
  return table;
}

std::optional<std::string> LocalTables::FindSpaceOwner(const KeyIndex* index, size_t space) const {
  for (const BuiltIndex& built : std::views::values(built_indexes_)) {
    if (built.index.get() == index && space < built.layouts.size())
      return registry_.GetPlan().layouts[built.layouts[space]].owner;
  }
  return std::nullopt;
}

void LocalTables::CheckDomains(const ScannedColumns& columns) {
  const Catalog& catalog = analyzer_.GetCatalog();
  for (const auto& [name, indexes] : columns) {
    const TableDefinition& table = catalog.federation.tables.at(name);
    for (const size_t index : indexes) {
      if (table.is_public || !table.columns.at(index).domain_source) continue;
      const PlanPtr check = MakeDomainCheck(table, index);
      const size_t keys = registry_.AddRelation(check, 1);
      for (const std::string& owner : table.owners)
        RecordOwnerErrors(context_, registry_, {registry_.AddLayout({owner, keys, Shape{}})});
    }
  }
}

std::vector<size_t> LocalTables::AddLayouts(
    const PlanPtr& key_list, const PlanPtr& rows, const Partitioning& partitioning,
    const std::function<uint64_t(const std::string&)>& get_key_bound) {
  const Federation& federation = analyzer_.GetCatalog().federation;
  const size_t keys = registry_.AddRelation(key_list, key_list->columns.size());
  std::vector<size_t> layouts;
  for (const std::string& owner : analyzer_.GetPlacement(rows).owners) {
    const uint64_t row_bound = BoundSharedRows(analyzer_, rows, owner);
    const bool is_assumed = row_bound < analyzer_.GetRowBound(rows, owner);
    if (is_assumed && !get_key_bound) {
      context_.AddAssumption(fmt::format("more than {} rows at {}", row_bound, owner));
    }
    const uint64_t key_bound = get_key_bound ? get_key_bound(owner) : row_bound;
    if (key_bound > federation.limits.max_shared_rows) {
      throw UserError(
          fmt::format("{} would share up to {} rows, more than limits.max_shared_rows = {}; aggregate before "
                      "the join, or declare "
                      "the grouping columns under `keys` or `domains`. The rows are those of:\n{}",
                      owner, key_bound, federation.limits.max_shared_rows,
                      FormatPlan(key_list, InferColumnNames(key_list, federation))));
    }
    const auto& [partition_count, prefix, is_prefix_assumed] = partitioning;
    const size_t capacity = GetPartitionCapacity(key_bound, partition_count, prefix.max_keys_per_value);
    layouts.push_back(registry_.AddLayout(
        {owner, keys, {partition_count, capacity}, prefix.column_count, is_assumed || is_prefix_assumed}));
    layouts_.insert(layouts.back());
  }
  return layouts;
}

std::vector<size_t> LocalTables::AddIndexLayouts(const PlanPtr& key_list, const Partitioning& partitioning) {
  return AddLayouts(key_list, key_list, partitioning);
}

LocalTables::SharedKeys LocalTables::ShareKeys(const std::vector<PlanPtr>& key_lists,
                                               const Partitioning& partitioning) {
  // Parts in the order of their fingerprints make equal indexes the same, in every query and batch.
  std::map<std::string, std::vector<size_t>> layouts;
  SharedKeys keys;
  for (const PlanPtr& key_list : key_lists) {
    layouts[GetFingerprint(key_list)] = AddIndexLayouts(key_list, partitioning);
    for (size_t position = 0; position < key_list->columns.size(); ++position) {
      Check(key_list->columns[position].type == key_lists.front()->columns.at(position).type,
            "the key lists of an index differ in type, so equal keys may get different partitions");
      const ValueBounds& bounds =
          analyzer_.GetProperties(key_list).columns.at(key_list->columns[position].id).bounds;
      if (position == keys.bounds.size()) keys.bounds.push_back(bounds);
      keys.bounds[position] = UniteBounds(keys.bounds[position], bounds);
    }
  }
  // A last key column tells listed keys from padding, so a listed key has at most one row per part.
  keys.bounds.push_back({.is_nullable = false});
  for (const size_t layout : layouts | std::views::values | std::views::join) {
    keys.layouts.push_back(layout);
    Block& part = keys.parts.emplace_back(Block{.shape = registry_.GetPlan().layouts[layout].shape});
    for (size_t position = 0; position < keys.bounds.size(); ++position) {
      part.columns[position] = ShareColumn(
          context_, registry_, MakeKeyInput(registry_.GetPlan(), layout, position, keys.bounds[position]));
    }
  }
  return keys;
}

const LocalTables::BuiltIndex& LocalTables::GetIndex(const PlannedIndex& planned) {
  if (const auto found = built_indexes_.find(&planned); found != built_indexes_.end()) return found->second;
  std::vector<PlanPtr> key_lists;
  for (const KeyedRelation& relation : planned.relations)
    std::ranges::copy(relation.GetKeyLists(), std::back_inserter(key_lists));
  const std::optional<KeyPrefix> prefix = FindVisiblePrefix(analyzer_, planned.relations);
  Partitioning partitioning{planned.partition_count, prefix.value_or(KeyPrefix())};
  if (planned.prefix_index) {
    const auto count_suffixes = [&](const PlanPtr& key_list) {
      return CountSuffixValues(analyzer_, key_list, 1);
    };
    partitioning = {planned_indexes_[*planned.prefix_index].partition_count,
                    {1, std::ranges::max(key_lists | std::views::transform(count_suffixes))}};
  }
  if (planned.is_series) {
    const auto bound_length = [&](const PlanPtr& key_list) { return BoundSeriesLength(analyzer_, key_list); };
    partitioning.prefix = {1, std::ranges::max(key_lists | std::views::transform(bound_length))};
  }
  index_operators_[&planned - planned_indexes_.data()] = context_.GetOperators().size();
  context_.OpenOperator("Key index");
  const SharedKeys keys = ShareKeys(key_lists, partitioning);

  const Federation& federation = analyzer_.GetCatalog().federation;
  const std::optional<std::string> organization = FindIndexBuilder(analyzer_, planned.relations);
  const KeyedRelation& first = planned.relations.front();
  const std::string name = fmt::format("{} key index of {}", organization || prefix ? "hybrid" : "oblivious",
                                       FormatColumns(first.plan, first.key, federation));
  const std::optional<ValueId> series_numbers =
      planned.is_series ? std::optional(NumberSeries(key_lists, keys, partitioning)) : std::nullopt;
  const auto build_grouping = [&] {
    if (series_numbers) {
      context_.AddStep(
          fmt::format("secret: sort {} padded keys into the series of the {}", CountRows(keys.parts), name));
      const Block rows = ConcatenateBlocks(context_.GetBuilder(), keys.parts);
      const RowOperations operations = context_.GetRows(rows.shape);
      const ValueId key =
          operations.ConcatenateBits({operations.GetSortKey(rows.columns.at(1)), *series_numbers,
                                      operations.GetBits(rows.columns.at(2))});
      return Grouping::SortByKey(context_.GetBuilder(), key, keys.parts.size());
    }
    // The check of a cached index would keep this unused sort in the program.
    if (planned.is_only_searched)
      return BuildObliviousIndex(context_, keys.parts, keys.parts.size(), name)->GetGrouping();
    if (planned.prefix_index) {
      context_.AddStep(fmt::format("secret: extend the order of the first column to {} padded keys of the {}",
                                   CountRows(keys.parts), name));
      return ExtendPrefixIndex(planned, keys, partitioning);
    }
    if (organization) {
      context_.AddStep(fmt::format("hybrid: {} sorts {} padded keys in cleartext and shares the {}",
                                   *organization, CountRows(keys.parts), name));
      return RequestHybridGrouping(*organization, keys.layouts, keys.bounds);
    }
    if (prefix) {
      const std::vector<ColumnId> columns(first.key.begin(),
                                          first.key.begin() + static_cast<ptrdiff_t>(prefix->column_count));
      context_.AddStep(fmt::format(
          "hybrid: {} sorts the distinct values of {} in cleartext; the parties extend that order to {} "
          "padded keys of the {}",
          prefix->organization, FormatColumns(first.plan, columns, federation), CountRows(keys.parts), name));
      return ExtendHybridGrouping(keys, *prefix);
    }
    context_.AddStep(fmt::format("secret: sort {} padded keys into the {}", CountRows(keys.parts), name));
    std::ranges::copy(planned.other_key_lists, std::back_inserter(key_lists));
    return SortKeys(planned.other_key_lists.empty() ? keys : ShareKeys(key_lists, partitioning),
                    keys.layouts);
  };
  const Grouping grouping = build_grouping();
  std::vector<Block> parts = keys.parts;
  UseHybridKeys(registry_, federation, grouping, parts);
  const BuiltIndex& built = built_indexes_[&planned] = {
      std::make_shared<const KeyIndex>(context_.GetBuilder(), parts, grouping, name,
                                       partitioning.prefix.max_keys_per_value, series_numbers,
                                       MakeTileSupplier(registry_, federation, grouping)),
      keys.layouts, partitioning};
  context_.CloseOperator(CountRows(keys.parts));
  return built;
}

// Sorts all `keys`, and groups the rows of the parts of `layouts`.
Grouping LocalTables::SortKeys(const SharedKeys& keys, const std::vector<size_t>& layouts) {
  Grouping grouping = BuildObliviousIndex(context_, keys.parts, keys.parts.size(), "")->GetGrouping();
  IndexCache cache(context_, registry_);
  grouping = cache.CacheGrouping(grouping, keys.layouts);
  std::vector<RowSegment> segments;
  size_t start = 0;
  for (size_t part = 0; part < keys.parts.size(); ++part) {
    const size_t row_count = keys.parts[part].shape.row_count;
    if (std::ranges::count(layouts, keys.layouts[part]) > 0)
      segments.push_back({.count = row_count, .start = start});
    start += row_count;
  }
  if (layouts != keys.layouts)
    grouping = cache.CacheGrouping(grouping.SelectRows(segments, layouts.size()), layouts);
  cache.RecordStaleErrors(layouts);
  return grouping;
}

ValueId LocalTables::SharePrefixEnds(size_t layout, size_t column_count) {
  const PlanPtr key_list = registry_.GetPlan().relations[registry_.GetPlan().layouts[layout].keys].plan;
  const PlanPtr ranks = RankKeysInReverse(key_list, column_count);
  const ColumnInput input{
      .layout = layout,
      .relation = registry_.AddRelation(ranks, key_list->columns.size()),
      .selector = MakePredicate(Function::kEqual,
                                {MakeColumn(ranks->columns.back()), MakeConstant(BigInt(1), kBigintType)})};
  const ValueId is_prefix_end = *ShareColumn(context_, registry_, MakePresenceInput(input)).bits;
  RecordOwnerErrors(context_, registry_, {layout, {input.relation}});
  return is_prefix_end;
}

Grouping LocalTables::ExtendPrefixIndex(const PlannedIndex& planned, const SharedKeys& keys,
                                        const Partitioning& partitioning) {
  const BuiltIndex& prefixes = GetIndex(planned_indexes_[*planned.prefix_index]);
  std::map<size_t, RowSegment> rows_by_layout;  // of the prefixes, for the layouts of both indexes
  std::vector<RowSegment> is_listed;
  for (size_t part = 0, start = 0; part < prefixes.layouts.size(); ++part) {
    const Shape shape = prefixes.index->GetShape(part);
    rows_by_layout[prefixes.layouts[part]] = {.count = shape.row_count, .start = start};
    const RowOperations rows = context_.GetRows(shape);
    is_listed.push_back({rows.GetBit(rows.TestTrue(prefixes.index->GetKey(part, 1))), shape.row_count});
    RecordOwnerErrors(context_, registry_, {prefixes.layouts[part]});
    start += shape.row_count;
  }
  for (const KeyedRelation& relation : planned.relations) {
    for (size_t origin = 0; origin < relation.origins.size(); ++origin) {
      const std::vector<size_t> layouts = AddIndexLayouts(relation.origin_key_lists[origin], partitioning);
      const std::vector<size_t> prefix_layouts = AddIndexLayouts(
          ListPrefixes(analyzer_.GetCatalog().federation, relation.origins[origin]), prefixes.partitioning);
      for (size_t owner = 0; owner < layouts.size(); ++owner)
        rows_by_layout[layouts[owner]] = rows_by_layout.at(prefix_layouts.at(owner));
    }
  }
  std::vector<RowSegment> prefix_rows;
  std::vector<ValueId> is_prefix_end;
  for (const size_t layout : keys.layouts) {
    prefix_rows.push_back(rows_by_layout.at(layout));
    is_prefix_end.push_back(SharePrefixEnds(layout, 1));
  }
  ProgramBuilder& builder = context_.GetBuilder();
  const ValueId suffix = BuildSuffix(keys, 1);
  return ExtendObliviousGrouping(builder, prefixes.index->GetGrouping(), prefix_rows,
                                 builder.AddRows(is_listed), is_prefix_end, suffix);
}

ValueId LocalTables::NumberSeries(const std::vector<PlanPtr>& key_lists, const SharedKeys& keys,
                                  const Partitioning& partitioning) {
  std::map<size_t, size_t> run_layouts;  // by the layout of the keys
  for (const PlanPtr& key_list : key_lists) {
    const std::vector<size_t> layouts = AddIndexLayouts(key_list, partitioning);
    const std::vector<size_t> prefix_layouts = AddIndexLayouts(
        SelectDistinctKeys(key_list, {key_list->columns.front().id}), {partitioning.partition_count});
    for (size_t owner = 0; owner < layouts.size(); ++owner)
      run_layouts[layouts[owner]] = prefix_layouts.at(owner);
  }
  ProgramBuilder& builder = context_.GetBuilder();
  std::vector<Grouping> runs;
  std::vector<Block> run_blocks;
  for (size_t part = 0; part < keys.parts.size(); ++part) {
    const size_t layout = run_layouts.at(keys.layouts[part]);
    const auto share_key = [&](size_t position, const ValueBounds& bounds) {
      return ShareColumn(context_, registry_, MakeKeyInput(registry_.GetPlan(), layout, position, bounds));
    };
    const ValueId run_ends = SharePrefixEnds(keys.layouts[part], 1);
    runs.emplace_back(builder, std::nullopt, run_ends, BuildCompaction(builder, run_ends),
                      partitioning.prefix.max_keys_per_value);
    run_blocks.push_back({registry_.GetPlan().layouts[layout].shape,
                          {.terms = {*share_key(1, keys.bounds.back()).bits}},
                          {{0, share_key(0, keys.bounds.front())}}});
    RecordOwnerErrors(context_, registry_, {layout});
    owner_groupings_.AddTable(nullptr, {.blocks = {run_blocks.back()}});
    owner_groupings_.AddRuns(keys.parts[part], run_blocks.back(), {0}, runs.back());
  }
  const ValueId run_keys = BuildEqualityKey(context_, ConcatenateBlocks(builder, run_blocks), {0});
  std::vector<RowSegment> segments;
  for (size_t part = 0, start = 0; part < runs.size(); start += segments[part++].count)
    segments.push_back({run_keys, run_blocks[part].shape.row_count, start});
  return ConcatenateRows(builder, NumberRunKeys(context_, runs, segments));
}

ValueId LocalTables::BuildSuffix(const SharedKeys& keys, size_t prefix_column_count) {
  std::vector<ColumnId> columns(keys.bounds.size() - 1 - prefix_column_count);
  std::iota(columns.begin(), columns.end(), prefix_column_count);
  return BuildEqualityKey(context_, ConcatenateBlocks(context_.GetBuilder(), keys.parts), columns);
}

Grouping LocalTables::ExtendHybridGrouping(const SharedKeys& keys, const KeyPrefix& prefix) {
  std::vector<ValueId> is_prefix_end;
  // An error in a hidden column empties the list of whole keys, so the builder gets a list of its own (I3).
  std::vector<size_t> prefix_layouts;
  for (const size_t layout : keys.layouts) {
    const PlanPtr key_list = registry_.GetPlan().relations[registry_.GetPlan().layouts[layout].keys].plan;
    is_prefix_end.push_back(SharePrefixEnds(layout, prefix.column_count));
    RowLayout prefix_layout = registry_.GetPlan().layouts[layout];
    prefix_layout.keys =
        registry_.AddRelation(prefix.key_lists.at(GetFingerprint(key_list)), prefix.column_count);
    prefix_layouts.push_back(registry_.AddLayout(prefix_layout));
    RecordOwnerErrors(context_, registry_, {prefix_layouts.back()});
  }
  ProgramBuilder& builder = context_.GetBuilder();
  const ValueId suffix = BuildSuffix(keys, prefix.column_count);
  std::vector<ValueBounds> prefix_bounds = keys.bounds;
  prefix_bounds.resize(prefix.column_count);
  prefix_bounds.push_back(keys.bounds.back());
  return GroupByCompositeKey(builder,
                             RequestHybridGrouping(prefix.organization, prefix_layouts, prefix_bounds),
                             is_prefix_end, suffix);
}

Grouping LocalTables::RequestHybridGrouping(const std::string& organization,
                                            const std::vector<size_t>& layouts,
                                            const std::vector<ValueBounds>& key_bounds) {
  const BatchPlan& plan = registry_.GetPlan();
  HybridIndex index{.organization = organization};
  Shape shape{plan.layouts[layouts.front()].shape.partition_count, 0};
  for (const size_t layout : layouts) {
    shape.row_count += plan.layouts[layout].shape.row_count;
    HybridIndex::Part& part = index.parts.emplace_back(HybridIndex::Part{.layout = layout});
    for (size_t position = 0; position < key_bounds.size(); ++position) {
      const size_t column =
          position + 1 < key_bounds.size() ? position : plan.relations[plan.layouts[layout].keys].key_count;
      part.key_columns.push_back(MakeKeyInput(plan, layout, column, key_bounds[position]));
      if (key_bounds[position].is_nullable)
        part.key_columns.push_back(MakeNotNullInput(part.key_columns.back()));
    }
    for (const ColumnInput& column : part.key_columns) {
      part.bit_widths.push_back(GetEncodedRange(column.value->type, column.bounds).GetBitWidth());
    }
  }
  const size_t index_id = registry_.AddHybridIndex(index);
  const ValueId sort = registry_.AddIndexValue({index_id, IndexInput::Kind::kSort}, shape);
  const ValueId is_group_end = registry_.AddIndexValue({index_id, IndexInput::Kind::kIsGroupEnd}, shape);
  const ValueId compaction = registry_.AddIndexValue({index_id, IndexInput::Kind::kCompaction}, shape);
  return {context_.GetBuilder(), sort, is_group_end, compaction, layouts.size()};
}

SecretTable LocalTables::ShareByIndex(const KeyedRelation& relation, const PlannedIndex& planned) {
  const BuiltIndex& built = GetIndex(planned);
  SecretTable table{.index = built.index};
  for (const ColumnId column : relation.key) table.key_columns.push_back({column});
  KeyedRelation remaining_rows = relation;
  const std::vector<PlanPtr> key_lists = relation.GetKeyLists();
  for (size_t index = 0; index < key_lists.size(); ++index) {
    if (index > 0) remaining_rows = RemoveListedKeys(remaining_rows, key_lists[index - 1]);
    const OwnerBlockBuilder block_builder(context_, registry_, remaining_rows, relation.plan);
    for (const size_t layout : AddIndexLayouts(key_lists[index], built.partitioning)) {
      if (!analyzer_.GetProperties(relation.plan).owners.contains(registry_.GetPlan().layouts[layout].owner))
        continue;
      for (Block& block : block_builder.BuildBlocks(layout)) {
        block.space = std::ranges::find(built.layouts, layout) - built.layouts.begin();
        for (size_t position = 0; position < relation.key.size(); ++position) {
          SecretValue& key = block.columns[relation.key[position]];
          // An aggregate uses the index only if the whole key is secret.
          if (!key.constant || relation.key.size() > 1) key = built.index->GetKey(block.space, position);
        }
        table.blocks.push_back(std::move(block));
      }
    }
  }
  return table;
}

SecretTable LocalTables::ShareRows(const PlanPtr& plan) {
  if (const std::optional<SortedLayout> sorted = ChooseSortedLayout(context_, plan))
    return {.blocks = ShareBlocks(sorted->relation, plan, {sorted->partition_count}),
            .sorted_columns = sorted->columns};
  const std::optional<Copartitioning> by_join_key =
      FindCopartitioning(analyzer_, context_.GetResultRows(), plan, partition_rows_);
  if (!by_join_key) {
    const std::vector<ColumnId> run_key = ChooseRunKey(context_, plan, planned_indexes_);
    if (!run_key.empty()) return ShareInRuns(plan, run_key);
  }
  const KeyedRelation relation = by_join_key ? by_join_key->relation : LayOutRows(analyzer_, plan);
  Partitioning partitioning{ChoosePartitionCount(CountListedKeys(analyzer_, plan), partition_rows_)};
  if (by_join_key)
    partitioning = {by_join_key->partition_count,
                    {by_join_key->partitioning.key.size(), by_join_key->max_rows_per_key},
                    by_join_key->is_assumed};
  SecretTable table{.blocks = ShareBlocks(relation, plan, partitioning)};
  if (partitioning.is_assumed) {
    context_.AddAssumption(fmt::format("more than {} rows per join key", by_join_key->max_rows_per_key));
  }
  if (by_join_key) table.join_partitioning = by_join_key->partitioning;
  return table;
}

std::vector<Block> LocalTables::ShareBlocks(const KeyedRelation& relation, const PlanPtr& plan,
                                            const Partitioning& partitioning) {
  const OwnerBlockBuilder block_builder(context_, registry_, relation, plan);
  std::vector<Block> blocks;
  for (const size_t layout : AddLayouts(relation.key_list, plan, partitioning))
    std::ranges::move(block_builder.BuildBlocks(layout), std::back_inserter(blocks));
  return blocks;
}

SecretTable LocalTables::ShareInRuns(const PlanPtr& plan, const std::vector<ColumnId>& key) {
  const auto [rows, runs, is_run_end] = LayOutInRuns(analyzer_, plan, key);
  const size_t partition_count =
      ChoosePartitionCount(CountListedKeys(analyzer_, plan) / kPrefixPartitionFactor, partition_rows_);
  const std::vector<size_t> row_layouts =
      AddLayouts(rows.key_list, plan, {partition_count, {runs.key.size(), kMaxRunRows}});
  const std::vector<size_t> run_layouts =
      AddLayouts(runs.key_list, plan, {partition_count, {runs.key.size()}},
                 [&](const std::string& owner) { return CountRuns(analyzer_, plan, key, owner); });
  const OwnerBlockBuilder row_builder(context_, registry_, rows, plan);
  const OwnerBlockBuilder run_builder(context_, registry_, runs, runs.plan);
  ProgramBuilder& builder = context_.GetBuilder();
  SecretTable table;
  for (size_t owner = 0; owner < row_layouts.size(); ++owner) {
    const size_t layout = row_layouts[owner];
    const Block& row_block = table.blocks.emplace_back(row_builder.BuildBlocks(layout).front());
    const Block run_block = run_builder.BuildBlocks(run_layouts[owner]).front();
    const ColumnInput input{layout, registry_.GetPlan().layouts[layout].keys, is_run_end};
    const ValueId run_ends = *ShareColumn(context_, registry_, MakePresenceInput(input)).bits;
    owner_groupings_.AddTable(runs.plan, {.blocks = {run_block}});
    owner_groupings_.AddRuns(
        row_block, run_block, key,
        {builder, std::nullopt, run_ends, BuildCompaction(builder, run_ends), kMaxRunRows});
  }
  context_.AddStep(fmt::format("local: order the rows in runs of equal {}",
                               FormatColumns(plan, key, analyzer_.GetCatalog().federation)));
  return table;
}

void LocalTables::DescribeRelation(const PlanPtr& plan, const SecretTable& table) {
  context_.AddStep(fmt::format("local at {}: share {} padded rows in {} blocks of\n{}",
                               fmt::join(analyzer_.GetProperties(plan).owners, ", "), CountRows(table.blocks),
                               table.blocks.size(),
                               FormatPlan(plan, InferColumnNames(plan, analyzer_.GetCatalog().federation))));
}

}  // namespace tercet
