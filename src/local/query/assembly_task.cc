#include "local/query/assembly_task.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/encoding.h"
#include "local/query/layout_encoder.h"
#include "local/query/relation_errors.h"
#include "local/query/sparse_column.h"

namespace tercet {
namespace {

struct RowPosition {
  uint32_t partition = 0;  // relative to the task's first
  uint32_t row = 0;
};

// The section that GetSubpartitionSection names.
struct Subpartition {
  std::vector<uint32_t> keys;  // indexes in the assembler's KeyTable
  std::vector<std::string_view> columns;
};

class LayoutAssembler {
 public:
  LayoutAssembler(const StagePlan& plan, size_t layout, IndexRange partitions, const RelationErrors& errors)
      : layout_(plan.batch.layouts[layout]),
        columns_(plan.layout_columns.at(layout)),
        first_partition_(partitions.first),
        errors_(errors.SelectRelations(GetLayoutRelations(layout_, columns_))),
        partition_keys_(partitions.count) {}

  // `content` must outlive the assembler.
  void AddSubpartition(std::string_view content) {
    if (errors_.HasError(layout_.keys)) return;
    BinaryReader reader(content);
    Subpartition& subpartition = subpartitions_.emplace_back();
    subpartition.keys.resize(reader.ReadInteger());
    for (uint32_t& key : subpartition.keys) {
      key = keys_.InsertKey(reader.ReadString());
      const uint64_t partition = reader.ReadInteger();
      if (partition != kUnlistedKey) partition_keys_.at(partition - first_partition_).push_back(key);
    }
    while (!reader.IsAtEnd()) subpartition.columns.push_back(reader.ReadString());
  }

  std::vector<Bundle> BuildPartitions() {
    std::vector<Bundle> bundles(partition_keys_.size());
    positions_.resize(keys_.GetKeyCount());
    for (uint32_t partition = 0; partition < bundles.size(); ++partition) {
      std::vector<uint32_t>& keys = partition_keys_[partition];
      std::ranges::sort(keys, {}, [&](uint32_t key) { return keys_.GetKey(key); });
      keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
      RelationErrors errors = errors_;
      if (keys.size() > layout_.shape.row_count) {
        spdlog::warn("event=partition_overflow key_count={} capacity={}", keys.size(),
                     layout_.shape.row_count);
        errors.AddError({layout_.keys}, layout_.has_assumed_bound ? ErrorClass::kBoundExceeded
                                                                  : ErrorClass::kPartitionOverflow);
        keys.clear();
      }
      errors.WriteSection(bundles[partition]);
      for (uint32_t row = 0; row < keys.size(); ++row) positions_[keys[row]] = {partition, row};
    }
    for (size_t column = 0; column < columns_.size(); ++column) AlignColumn(column, bundles);
    return bundles;
  }

 private:
  void AlignColumn(size_t column, std::vector<Bundle>& bundles) const {
    const ColumnInput& input = *columns_[column].input;
    std::vector<std::string> aligned(bundles.size());
    const size_t byte_width = ValueEncoder(input.value->type, input.bounds).GetByteWidth();
    for (const Subpartition& subpartition : subpartitions_) {
      if (errors_.HasError(input.relation)) break;
      VisitSparseValues(subpartition.columns.at(column), byte_width,
                        [&](uint32_t key, std::string_view value) {
                          if (const auto& position = positions_[subpartition.keys.at(key)])
                            AppendSparseValue(aligned[position->partition], position->row, value);
                        });
    }
    for (size_t i = 0; i < bundles.size(); ++i)
      bundles[i].emplace(columns_[column].section, PackSparseColumn(aligned[i], byte_width));
  }

  const RowLayout& layout_;
  const std::vector<LayoutColumn>& columns_;
  size_t first_partition_;
  RelationErrors errors_;
  KeyTable keys_;
  std::vector<std::optional<RowPosition>> positions_;  // parallel to keys_
  std::vector<std::vector<uint32_t>> partition_keys_;
  std::vector<Subpartition> subpartitions_;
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
  size_t output = 0;
  for (const size_t layout : stage.layouts) {
    ThrowIfStopped(stop_token);
    LayoutAssembler assembler(plan, layout, GetAssembledPartitions(stage, task), errors);
    for (const Bundle& input : inputs) {
      for (auto [section, end] = input.equal_range(GetSubpartitionSection(layout)); section != end; ++section)
        assembler.AddSubpartition(section->second);
    }
    for (const Bundle& bundle : assembler.BuildPartitions())
      WriteBundle(GetOutputPath(files.output_directory, output++), bundle);
  }
}

}  // namespace tercet
