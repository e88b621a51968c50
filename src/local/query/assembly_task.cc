#include "local/query/assembly_task.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <unordered_map>

#include "local/binary_format.h"
#include "local/query/key_encoding.h"
#include "local/query/layout_encoder.h"
#include "local/query/relation_errors.h"
#include "local/query/sparse_column.h"

namespace tercet {
namespace {

struct RowPosition {
  uint32_t partition = 0;  // relative to the task's first
  uint32_t row = 0;
};

// Views of the section that GetCellSection names.
struct Cell {
  std::vector<std::string_view> keys;
  std::vector<std::string_view> columns;
  std::vector<std::optional<RowPosition>> positions;  // parallel to keys
};

class LayoutAssembler {
 public:
  LayoutAssembler(const StagePlan& plan, size_t layout, size_t first_partition, size_t partition_count,
                  const RelationErrors& errors)
      : hash_seed_(plan.batch.hash_seed),
        layout_(plan.batch.layouts[layout]),
        columns_(plan.layout_columns.at(layout)),
        first_partition_(first_partition),
        errors_(errors.SelectRelations(GetLayoutRelations(layout_, columns_))),
        partition_keys_(partition_count) {}

  // `content` must outlive the assembler.
  void AddCell(std::string_view content) {
    if (errors_.HasError(layout_.keys)) return;
    BinaryReader reader(content);
    Cell& cell = cells_.emplace_back();
    cell.keys.resize(reader.ReadInteger());
    for (std::string_view& key : cell.keys) {
      const std::string_view flagged_key = reader.ReadString();
      key = flagged_key.substr(1);
      if (flagged_key[0] == 0) continue;
      partition_keys_.at(GetKeyPartition(key, hash_seed_, layout_.shape.partition_count) - first_partition_)
          .push_back(key);
    }
    while (!reader.IsAtEnd()) cell.columns.push_back(reader.ReadString());
  }

  std::vector<Bundle> BuildPartitions() {
    std::vector<Bundle> bundles(partition_keys_.size());
    std::unordered_map<std::string_view, RowPosition> positions;
    for (uint32_t partition = 0; partition < bundles.size(); ++partition) {
      std::vector<std::string_view>& keys = partition_keys_[partition];
      std::ranges::sort(keys);
      keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
      RelationErrors errors = errors_;
      if (keys.size() > layout_.shape.row_count) {
        spdlog::warn("{} keys exceed a partition's capacity of {}", keys.size(), layout_.shape.row_count);
        errors.AddError({layout_.keys}, ErrorClass::kPartitionOverflow);
        keys.clear();
      }
      errors.WriteSection(bundles[partition]);
      for (uint32_t row = 0; row < keys.size(); ++row) positions[keys[row]] = {partition, row};
    }
    for (Cell& cell : cells_) {
      for (const std::string_view key : cell.keys) {
        const auto found = positions.find(key);
        cell.positions.push_back(found == positions.end() ? std::nullopt : std::optional(found->second));
      }
    }
    for (size_t column = 0; column < columns_.size(); ++column) AlignColumn(column, bundles);
    return bundles;
  }

 private:
  void AlignColumn(size_t column, std::vector<Bundle>& bundles) const {
    const ColumnInput& input = *columns_[column].input;
    std::vector<std::string> aligned(bundles.size());
    const size_t byte_width = ValueEncoder(input.value->type, input.bounds).GetByteWidth();
    for (const Cell& cell : cells_) {
      if (errors_.HasError(input.relation)) break;
      VisitSparseValues(cell.columns.at(column), byte_width, [&](uint32_t key, std::string_view value) {
        if (const auto& position = cell.positions.at(key))
          AppendSparseValue(aligned[position->partition], position->row, value);
      });
    }
    for (size_t i = 0; i < bundles.size(); ++i)
      bundles[i].emplace(columns_[column].section, std::move(aligned[i]));
  }

  uint64_t hash_seed_;
  const RowLayout& layout_;
  const std::vector<LayoutColumn>& columns_;
  size_t first_partition_;
  RelationErrors errors_;
  std::vector<std::vector<std::string_view>> partition_keys_;
  std::vector<Cell> cells_;
};

}  // namespace

void RunAssemblyTask(const StagePlan& plan, const LocalStage& stage, size_t task, const LocalTaskFiles& files,
                     const std::stop_token& stop_token) {
  std::vector<Bundle> inputs;
  RelationErrors errors;
  for (const auto& path : files.inputs) {
    ThrowIfStopped(stop_token);
    errors.MergeSection(inputs.emplace_back(ReadBundle(path)));
  }
  GetSystemFileSystem().CreateDirectories(files.output_directory);
  const size_t partition_count = plan.batch.layouts[stage.layouts[0]].shape.partition_count;
  const size_t first_partition = GetFirstPartition(task, stage.task_count, partition_count);
  const size_t end_partition = GetFirstPartition(task + 1, stage.task_count, partition_count);
  size_t output = 0;
  for (const size_t layout : stage.layouts) {
    ThrowIfStopped(stop_token);
    LayoutAssembler assembler(plan, layout, first_partition, end_partition - first_partition, errors);
    for (const Bundle& input : inputs) {
      if (const auto cell = input.find(GetCellSection(layout)); cell != input.end())
        assembler.AddCell(cell->second);
    }
    for (const Bundle& bundle : assembler.BuildPartitions())
      WriteBundle(GetOutputPath(files.output_directory, output++), bundle);
  }
}

}  // namespace tercet
