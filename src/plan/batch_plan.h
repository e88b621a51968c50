// The compiled form of a batch: what each owner computes and shares, and the program on those shares.
// It is a function of the catalog, the query texts, the recipient and the hash seed.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "mpc/program.h"
#include "mpc/vectors/tile_routing.h"
#include "plan/plan.h"
#include "plan/value_bounds.h"

namespace tercet {

// Data-dependent errors. Each is one plane of a secret error word (I6).
enum class ErrorClass {
  kOutOfRange,         // overflow, a failed cast, or any other error of a SQL function
  kTooManyRows,        // more than limits.max_result_rows
  kPartitionOverflow,  // a padded partition was too small; a new hash seed helps
  kBoundExceeded,      // a value lies outside the bounds that the plan assumed, such as a string length
  kInternal,           // DuckDB rejected generated SQL, or failed an assertion
  kWithheld,           // a value rests on a single row, and an owner has not allowed detail
};
inline constexpr size_t kErrorClassCount = 6;
// An output, which is a stored format, has a plane for each class before kInternal. The others set two
// planes.
inline constexpr size_t kOutputErrorPlaneCount = 4;
inline constexpr uint64_t kInternalErrorPlanes =
    1U << static_cast<int>(ErrorClass::kOutOfRange) | 1U << static_cast<int>(ErrorClass::kBoundExceeded);
inline constexpr uint64_t kWithheldErrorPlanes =
    1U << static_cast<int>(ErrorClass::kOutOfRange) | 1U << static_cast<int>(ErrorClass::kTooManyRows);

// A plan of Placement::kLocal, which an owner evaluates on its own part of each table. Its first
// `key_count` columns are its key. Relations are canonical and carry few columns, so that equal work of
// different queries is one relation and an error affects only the queries that cause it. The local
// stage merges relations to share scans.
struct LocalRelation {
  PlanPtr plan;
  size_t key_count = 0;
};

// The rows in which an owner shares values. Each row of the relation `keys`, which has only key columns and
// no duplicates, goes to the partition given by a hash of the key (see local/query/key_partitioning.h); equal
// keys of equal types get the same partition at every owner. A partition lists its keys in ascending order,
// NULL first, then padding. A key of no columns has at most one row.
struct RowLayout {
  std::string owner;
  size_t keys = 0;  // index in BatchPlan::relations
  Shape shape;
  size_t hashed_key_count = 0;     // if not 0, only this many leading key columns determine the partition
  bool has_assumed_bound = false;  // an overflow is an ErrorClass::kBoundExceeded, which no hash seed avoids
};

// For each row of `layout`: `value`, encoded by `bounds`, of the one row of `relation` that has an equal
// key (NULLs counting as equal) and satisfies `selector`. Zero for NULL, for padding, and if there is no
// such row. `selector` and `value` are expressions over the relation's columns that raise no errors.
struct ColumnInput {
  size_t layout = 0;
  size_t relation = 0;
  ExpressionPtr selector;
  ExpressionPtr value;
  ValueBounds bounds;
};

// One row per partition of `layout`: the error word of the layout's keys and of the ColumnInputs that read
// `relations` in it. The inputs of a failed relation are zero only in the partitions that report the error.
struct ErrorInput {
  size_t layout = 0;
  std::vector<size_t> relations;
};

// Keys that owners send in cleartext to `organization`, which the annotations permit (I3).
struct HybridIndex {
  struct Part {
    size_t layout = 0;
    // Encodings of the unfiltered key, read from the layout's `keys` relation. Equal in width across parts.
    // The owner sends each distinct row of these columns once, then padding.
    std::vector<ColumnInput> key_columns;
    std::vector<size_t> bit_widths;
  };

  std::string organization;
  std::vector<Part> parts;
};

// A value that a HybridIndex's organization derives, per partition, from the concatenated rows of the
// parts. Rows that agree on all key columns form a group.
struct IndexInput {
  enum class Kind {
    kSort,            // the permutation that sorts the rows stably by key
    kIsGroupEnd,      // in sorted order, one plane: the row is the last of its group
    kCompaction,      // the permutation that moves the group ends first, keeping the order of both classes
    kKey,             // in the rows of one part: parts[part].key_columns[column], as Boolean shares
    kSlotRouting,     // the permutation that moves each row to its TileRouting::slot_destinations
    kProductRouting,  // likewise for TileRouting::product_destinations
  };

  size_t index = 0;  // in BatchPlan::hybrid_indexes
  Kind kind = Kind::kSort;
  size_t part = 0;
  size_t column = 0;
  // Of a routing: the tiles, and the offset of each of their parts in the concatenated rows.
  TileLayout tile_layout;
  std::vector<size_t> first_rows;
};

// The grouping of rows of one owner by columns that this owner supplies, and therefore knows.
// A seeded hash assigns each group to a target partition. A source partition sends each target partition a
// subpartition of `subpartition_rows` rows: one row per group that the two have in common, padding, and a
// last row that belongs to no group. Both `source` and `target` are layouts that hold only GroupingInputs.
// Several groupings may have one target, which then receives their subpartitions in the order of their
// indexes.
struct OwnerGrouping {
  // `keys` and `filters` are indexes in BatchPlan::inputs of ColumnInputs of `layout`. Rows that agree on
  // `keys` form a group. A row in which one of `filters` is zero belongs to no group.
  struct Part {
    size_t layout = 0;
    std::vector<size_t> keys;
    std::vector<size_t> filters;
  };

  std::vector<Part> parts;  // equal in their partition counts and in the encodings of their keys
  size_t subpartition_rows = 0;
  size_t source = 0;  // the rows of the parts, then one separator row per target partition
  size_t target = 0;  // one row per group, then padding
};

// A value that an owner derives for one partition of `layout`, the source or the target of an OwnerGrouping.
// The input rows of a source partition are its own, and those of a target partition are the received
// subpartitions.
struct GroupingInput {
  enum class Kind {
    // The permutation that brings each group's input rows together. Rows without a group come last, except
    // that each separator follows the groups of its subpartition.
    kSort,
    kIsGroupEnd,  // in sorted order, one plane: the next row does not belong to the same group
    // The permutation that moves each group's last sorted row to the group's row in the subpartitions or in
    // the target, and each separator to its subpartition's last row. Sorted rows are padded to at least that
    // many
    // rows.
    kCompaction,
    kOverflow,  // one row and plane: a subpartition or the target partition was too small, and lacks groups
    kIsGroup,   // target only, one plane: the row is not padding
    kKey,       // target only: key column `key` of each group
  };

  size_t grouping = 0;  // in BatchPlan::owner_groupings
  size_t layout = 0;
  Kind kind = Kind::kSort;
  size_t key = 0;
};

using InputSource = std::variant<ColumnInput, ErrorInput, IndexInput, GroupingInput>;

struct OutputColumn {
  std::string name;
  SqlType type;
  ValueBounds bounds;
  bool is_nan_negative = false;  // see nan_sign.h
};

struct QueryCost {
  uint64_t shared_rows = 0;  // padded rows that enter secret stages
  uint64_t bytes = 0;        // between organizations
  uint64_t rounds = 0;
};

// A node of a query's physical plan: a secret operator, a shared local subplan or a key index.
struct PhysicalOperator {
  size_t depth = 0;  // its inputs follow it, with the next higher depth
  std::string description;
  std::vector<std::string> steps;  // its methods
  uint64_t row_count = 0;          // of its output, padding included
  uint64_t bytes = 0;              // an operation that several nodes need counts for the first
};

// The rows of each partition of a feedback report that go to `owner`. They lie in that owner's own layouts.
struct FeedbackPart {
  std::string owner;
  size_t first_row = 0;
  size_t row_count = 0;
};

// The rows of a feedback report (docs/feedback.md).
struct FeedbackPlan {
  std::set<std::string> recipients;
  std::optional<std::string> few_owners_cause;  // why it can show one other owner's value, and the fix
  // Indexes in Program::outputs of the fields: values of one shape whose concatenated bits are laid out as
  // QueryPlan::output describes, except that invalid rows may precede valid ones.
  std::vector<size_t> outputs;
  std::vector<FeedbackPart> parts;  // one per recipient
};

struct QueryPlan {
  std::string name;
  // Why the query is refused, with the fix. A refused query has no other field.
  std::optional<std::string> refusal;
  std::vector<std::string> tables;  // every table that the query reads
  // Index in Program::outputs. The planes, least significant first: the error word; the validity bit; for
  // each column a not-NULL bit and the encoded value. Valid rows come first; other rows are zero but for
  // the error word, and an error leaves no valid row.
  size_t output = 0;
  std::vector<OutputColumn> columns;
  QueryCost cost;                           // as if the query ran alone
  std::vector<std::string> disclosures;     // who learns what, one sentence each
  std::vector<std::string> steps;           // for explain: each operator's location and method
  std::vector<PhysicalOperator> operators;  // in preorder
  // Empty unless the query is detail: which outputs can show which columns' single values, and why.
  std::string detail;
  std::optional<FeedbackPlan> feedback;  // if set, `output` has only the error word
};

struct BatchPlan {
  std::string recipient;
  uint64_t hash_seed = 0;
  std::vector<LocalRelation> relations;
  std::vector<RowLayout> layouts;
  std::vector<HybridIndex> hybrid_indexes;
  std::vector<OwnerGrouping> owner_groupings;
  // Indexed by the input_id of ProgramBuilder::AddInput. Only the inputs that `program` contains are
  // computed, and only the relations, layouts and indexes that those refer to.
  std::vector<InputSource> inputs;
  Program program;
  std::vector<QueryPlan> queries;
  QueryCost cost;
  std::string hash;  // SHA-256, in hexadecimal; organizations compare it before they run the plan
};

// The layout whose partition file holds `input`, which is not an IndexInput.
size_t GetInputLayout(const InputSource& input);
// The indexes in Program::outputs of the accepted `query`.
std::vector<size_t> ListOutputs(const QueryPlan& query);
// The organization that supplies `plan.inputs[input_id]`.
const std::string& GetSupplier(const BatchPlan& plan, size_t input_id);

}  // namespace tercet
