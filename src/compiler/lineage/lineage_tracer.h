// The state of TraceOutputs. Its methods are defined in one file per kind of operator.
#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "compiler/lineage/group_size.h"
#include "compiler/lineage/join_links.h"
#include "compiler/lineage/joined_calendar.h"
#include "compiler/lineage/source_graph.h"
#include "plan/column_definitions.h"
#include "plan/plan_rewriting.h"

namespace tercet::lineage {

// Whether the result of `call` is the argument's value in one of the rows, or lies between two adjacent ones.
bool PicksValue(const AggregateCall& call);
// The FILTER of `call`, and the condition of each argument that is a CASE with one.
std::vector<ExpressionPtr> ListCallConditions(const AggregateCall& call);
bool ListsValues(const AggregateCall& call);
bool PicksSameRowInEachFrame(const WindowCall& window_call);
// Whether a limit leaves `plan` at most kMaxExposedRowCount rows.
bool KeepsVeryFewRows(const PlanPtr& plan);

// The grouping expressions that read one releasable scan.
struct ScanLabels {
  std::string table;  // empty for constant rows
  std::set<size_t> columns;
  std::set<double> result_counts;  // of each expression, at most
  double combination_count = 1;    // at most
  double row_count = 1;            // of the scan, at most
  bool has_known_rows = false;
  bool has_unknown_count = false;  // an expression reads a private column without a small domain
  bool has_many_values = false;    // one of `columns` has

  // Of a calendar: the combinations within kAssumedDayCount days.
  double EstimatePeriodCount() const;
};

// The grouping expressions that read one hidden date, or a calendar that is joined to it.
struct DateGroups {
  std::vector<ExpressionPtr> groups;
  double result_count = 1;                       // of all `groups` together, at most
  Resolution resolution;                         // of the buckets and low-order parts
  bool has_exact_date = false;                   // one of `groups` is an exact function of the date alone
  std::map<ColumnId, JoinedCalendar> calendars;  // by scan ID
};

struct TracedGroup {
  Sources sources;
  double result_count = 1;  // at most
  bool reads_united_constants = false;
  ExpressionPtr expression;
};

// What a row number counts.
struct RowNumbering {
  std::set<ColumnId> scans;      // the hidden scans whose single rows it numbers
  std::set<std::string> tables;  // of `scans`
  std::set<Origin> partition;
  std::set<Source> keys;                   // the columns of `partition` that can name an entity
  std::set<Origin> operands;               // that expressions combine the number with
  std::set<ColumnReference> sort_columns;  // of the partition and the order
  bool can_merge_keys = false;             // the partition is a function of a key
  std::set<Origin> picked_values;          // that its call copies from one row to the whole partition
  bool has_variable_offset = false;
  std::set<double> offsets;  // of the rows that its call reads
};

// A call of an aggregate, or of a window over whole partitions.
struct GroupedCall {
  std::vector<TracedGroup> groups;
  bool lists_values = false;
};

// The row of each group or frame whose value a call returns.
struct PickedRow {
  std::set<Origin> values;  // the exact sources of its argument
  Sources partition;
  Function function = Function::kNone;
  bool is_moving = false;  // each row of a window's partition can get another row's value
  bool is_extreme = true;  // among all rows of the partition, or among all on one side of the current row
  std::set<Origin>
      sort_keys;  // of a moving pick: the partition, and the order up to a column that CanOrderRows
};

// The first or the last row of each partition of `numbering`.
struct ExtremeRows {
  RowNumbering numbering;
  ColumnReference column;      // whose value in those rows is an ordinary extreme
  bool is_single_row = false;  // of the whole table
  // An anti join tests these columns in its matching rows. Unless conditions test them in these rows too, any
  // number of rows can lack a match.
  std::set<Source> required_selectors;
  // It has a row for each value of these, such as the hidden left operand of an ASOF join.
  Sources thresholds;
};

// An inequality between `threshold` and a value of `column`.
struct ThresholdTest {
  Origin column;
  ExpressionPtr threshold;
  const PickedRow* neighbor = nullptr;  // the row that has the value; null for the current one
  bool is_upper_bound = false;          // whether the inequality holds for values below `threshold`
};

// The indexes of the ExtremeRows that a value separates from the other rows, by its result in them. A number
// counts as true unless it is zero.
struct ExtremeRowTests {
  std::set<size_t> if_true;
  std::set<size_t> if_false;
  std::set<size_t> if_null;

  void Merge(const ExtremeRowTests& other);
};

// Which partitions of a row number the groups of an aggregate tell apart, by increasing strictness.
enum class PartitionExposure {
  kNone,         // each group has the rows of many keys
  kCategory,     // the partitions are large
  kPossibleKey,  // the partitions are keys, and a group may be a label of one
  kSmallKey,     // each group lies in one partition, of a key with few values
  kKey,
};

// The scans of which each group of an aggregate or a window holds a single row, or a single protected value.
struct IdentifiedScans {
  bool includes_all = false;
  std::set<ColumnId> grouped;
  std::set<Source> causes;  // the grouping columns that identify those
  GroupSize group_size = GroupSize::kLarge;
  Sources group_sources;
  // The hidden columns whose values the groups' labels separate, with the size of those groups.
  std::map<Source, GroupSize> labeled_sources;
  PlanPtr input;
  std::vector<TracedGroup> groups;
};

// Works on a tree in which each column is defined once.
class LineageTracer {
 public:
  LineageTracer(const Federation& federation, const LineageOptions& options)
      : graph_(federation, options), options_(options), links_(graph_) {}

  // Returns the grouping columns of the rows of `plan`.
  std::set<Source> TracePlan(const PlanPtr& plan);
  // An output that equals a protected column, by a join or a subquery, carries its values too. `all_sources`
  // are those of all outputs, which can together give an exact value.
  std::set<OutputSource> ListOutputSources(const PlanColumn& column, const Sources& all_sources);
  Sources TraceColumns(const PlanPtr& plan);
  std::map<ColumnReference, Selectivity> ListSelectedColumns();
  std::set<ColumnReference> ListPubliclySelectedColumns(const std::vector<ExpressionPtr>& outputs);
  const std::set<ColumnReference>& GetSeparatedDates() const { return separated_dates_; }

 private:
  struct Leaf {
    std::set<Source> columns;
    double row_count = 0;  // at most
    PlanPtr plan;
  };

  // lineage_tracer.cc

  // Each row of `plan` stands for one group of each of its inputs.
  void InheritRowGroups(const PlanPtr& plan);
  // Adds the outputs of `plan` to `hidden_results_`, `united_constants_` and `call_columns_`.
  void ClassifyOutputs(const PlanPtr& plan);
  // The results of aggregate and window calls that `expression` is computed from.
  ColumnSet ListCallColumns(const ExpressionPtr& expression);
  // Whether an output of `aggregate` can hold a list of values, its own or one of its input.
  bool OutputsList(const Aggregate& aggregate);
  void TraceLeaf(const PlanPtr& plan);
  // The recipient may know an identifier, and divide by it.
  Factor DescribeHiddenFactor(const Origin& origin, const SqlType& type) const;
  void TraceProjection(const PlanPtr& plan);
  Sources TraceValue(const ExpressionPtr& expression);
  Sources TraceValues(const std::vector<ExpressionPtr>& expressions);
  // What `call` does to `source`, which its argument `index` reads.
  Scaling FindScaling(const ExpressionPtr& call, size_t index, const Source& source);
  ComparedOperand ClassifyOperand(const ExpressionPtr& operand, const Origin& compared);
  void AddSelectors(const std::vector<PlanColumn>& columns, const std::vector<ExpressionPtr>& expressions);

  // condition_tracing.cc

  // An EXISTS tests the groups of its subquery's rows by the operands of its equalities.
  void TraceExistence(const PlanPtr& plan, const Join& join);
  // If `count` is a count that is now known to be very small, the other calls of its aggregate hold row
  // values.
  void ExposeSingleRows(ColumnId count);
  // The columns to which `condition` leaves one value in a group of `grouping`.
  std::set<Source> ListFixedSources(const ExpressionPtr& condition, const std::set<Source>& grouping);
  void RecordPartialEqualities(const ExpressionPtr& expression);
  // Each pair of exact sources of the two operands that belong to different scans, in both orders.
  std::set<std::pair<Origin, Source>> PairSources(const ExpressionPtr& left_operand,
                                                  const ExpressionPtr& right_operand);
  // Two inequalities between the same columns can confine one to a narrow band around the other.
  void RecordBands(const ExpressionPtr& condition);
  // Whether `expression` is a product of factors that each lack either protected amounts or releasable
  // columns. With `requires_many_values`, a releasable column with few values counts as a constant.
  bool IsSeparable(const ExpressionPtr& expression, bool requires_many_values);
  // Whether `call` is like pow(1 + rate, days), exp(-rate * days) or greatest(amount * rate, 0), in which no
  // label sets a threshold.
  bool IsFreeOfThresholds(const ExpressionPtr& call);
  // Does nothing if `call` is linear in each of its arguments.
  void RecordNonlinearCall(const ExpressionPtr& call);
  void RecordCondition(const ExpressionPtr& condition);

  // group_tracing.cc

  GroupingShape DescribeGrouping(const PlanPtr& input, const std::vector<ExpressionPtr>& groups,
                                 const std::set<Source>& grouping);
  // The sources of `group`. A result of an aggregate or a window with many values separates the rows as the
  // groups that it was computed from do.
  Sources ExpandSummaries(const PlanPtr& input, const ExpressionPtr& group);
  // The sources of `group` that the recipient knows or chooses.
  Sources ListLabels(const PlanPtr& input, const ExpressionPtr& group);
  // Adds to `grouping` the protected columns whose digits several labels with few values can be.
  void TraceDigitLabels(const PlanPtr& input, const std::vector<ExpressionPtr>& groups,
                        std::set<Source>& grouping);
  // Finds the hidden columns that `groups` separate by labels of releasable tables, and adds the protected
  // ones to `grouping`.
  std::map<Source, GroupSize> TraceLabels(const PlanPtr& input, const std::vector<ExpressionPtr>& groups,
                                          std::set<Source>& grouping);
  // Whether conditions equate `source` with a column of a releasable scan.
  bool EqualsReleasableColumn(const Source& source) const;
  // `grouping`, all that equals it, and the columns of each releasable scan of which it identifies a row.
  std::set<Source> AddDeterminedSources(std::set<Source> grouping) const;
  // Adds to `grouping` those of `separated` for which the repeated date `label` is a threshold or a code.
  void TraceChosenDate(const Source& label, const std::set<Source>& separated,
                       std::set<Source>& grouping) const;
  // The author of a number chooses its unit, so no width makes a bucket of it coarse.
  bool HasManyLabels(const PlanPtr& input, const ExpressionPtr& group, const Origin& label,
                     const Resolution& resolution) const;
  // Whether the row number `number` and the other sources of `grouping` can tell all rows apart.
  bool NumbersAllRows(const Origin& number, std::set<Source> grouping);
  IdentifiedScans IdentifyScans(const PlanPtr& input, std::vector<ExpressionPtr> groups);
  // The scans of which `call` reads one row, because conditions fix their unique key.
  std::set<ColumnId> ListSingleRowScans(const AggregateCall& call, std::set<Source> grouping);
  // Whether conditions, groups and the operands of `call` can confine a group to a few rows of the scan of
  // `value`.
  bool CanSelectFewRows(const AggregateCall& call, const Sources& group_sources, const Origin& value);
  // How many rows of the scan of `value` remain per value of another scan's grouping column.
  GroupSize EstimateJoinedGroupSize(const IdentifiedScans& scans, const Origin& value) const;
  bool HasEntityKey(const std::set<Source>& grouping) const;
  bool HasManyValuedKey(const std::set<Source>& grouping) const;
  TracedGroup DescribeGroup(const PlanPtr& input, const ExpressionPtr& group);
  bool HasHiddenCause(const IdentifiedScans& scans) const;
  // An exact function of a protected column is a bucket if it has few results.
  Sources TraceGroup(const PlanPtr& input, const ExpressionPtr& group);

  // label_counts.cc

  // A bound on the rows of the scan `scan_id` that pass the conditions of `input` on that scan alone.
  double CountFilteredRows(const PlanPtr& input, ColumnId scan_id) const;
  // Whether those conditions leave few values of the time `group`, which reads `label`, at least a bucket
  // apart.
  bool HasFewSpacedTimes(const PlanPtr& input, const ExpressionPtr& group, const Origin& label) const;
  // By scan ID.
  std::map<ColumnId, ScanLabels> ListScanLabels(const PlanPtr& input,
                                                const std::vector<ExpressionPtr>& groups);
  // Counts the labels that a join matches with protected columns like buckets of those columns.
  void AddLabelClasses(const PlanPtr& input, const std::vector<ExpressionPtr>& groups, bool has_key,
                       GroupingShape& shape);
  // How many offsets of `value` in the sum `shift` the other `groups` can tell apart.
  double CountOffsets(const PlanPtr& input, const std::vector<ExpressionPtr>& groups,
                      const ExpressionPtr& shift, const Source& value);
  // Adds to `grouping` the protected columns whose buckets with different offsets are together too narrow.
  void TraceShiftedBuckets(const PlanPtr& input, const std::vector<ExpressionPtr>& groups,
                           std::set<Source>& grouping);
  // The groups of the series below a union that no test links to a private table. The union can add another
  // number of rows to each, and so move a quantile.
  double CountUnitedSeriesValues(const IdentifiedScans& scans) const;
  // Whether the filters in `input` leave few combinations of the releasable rows that nonlinear calls read.
  bool HasFewNonlinearOperands(const PlanPtr& input) const;

  // date_tracing.cc

  // Replaces each of `groups` that is a calendar's day by its FindEquivalentPeriod, if it has one.
  std::vector<ExpressionPtr> ReplaceDaysByPeriods(const PlanPtr& input, std::vector<ExpressionPtr> groups);
  // Whether the exact value of the hidden `date` chooses the rows of the releasable scan `scan_id`.
  bool IsCalendar(ColumnId scan_id, const Source& date, bool has_key) const;
  // The columns of scans whose values in one row of `input` can decide `group`.
  Sources TraceDateOperands(const PlanPtr& input, const ExpressionPtr& group);
  // A bound on the values of the scan column `origin`.
  double CountColumnValues(const Origin& origin) const;
  // Whether `groups` are releasable, and each is a bucket or has few values, as the month of a calendar has.
  bool AreLabelGroups(const Sources& groups) const;
  // A label of a releasable scan other than `calendar_scans` stands for the buckets and the few-valued
  // columns that the scan is joined by. Adds those to `operands`.
  void AddLookupOperands(Sources& operands, const std::set<ColumnId>& calendar_scans) const;
  DateGroups CollectDateGroups(const PlanPtr& input, const std::vector<ExpressionPtr>& groups,
                               const Source& date, bool has_key);
  // With `is_per_key`, even a few days count unless they are a bucket apart.
  bool NamesSingleDays(const PlanPtr& input, const DateGroups& date_groups, const Source& date,
                       bool is_per_key);
  // The hidden dates whose single days `groups` can name, although they are not among `grouping`.
  std::set<Source> ListSeparatedDates(const PlanPtr& input, const std::vector<ExpressionPtr>& groups,
                                      const std::set<Source>& grouping);

  // aggregate_tracing.cc

  // `sources` after grouping: those of other scans than `scans` get `summary_use`, or vanish if they select.
  static Sources SummarizeSources(const Sources& sources, const IdentifiedScans& scans,
                                  SourceUse summary_use);
  // The protected values in the first argument of `call`. Coarse ones count only if the outputs together are
  // exact.
  Sources TraceProtectedValues(const AggregateCall& call);
  // The values of single rows that `call` returns, or that its groups are too small to hide.
  Sources TracePickedValues(const AggregateCall& call, const IdentifiedScans& scans);
  // That of the most exact column with many values among `sources`.
  Resolution MergeExactResolutions(const Sources& sources) const;
  void AddSummary(ColumnId column, const Resolution& resolution, const Sources& group_sources,
                  Sources& sources);
  void AddRowNumber(ColumnId column, const Resolution& resolution, const std::set<Source>& partition,
                    Sources& sources);
  // Adds to `sources` how the result `column` of `call` tells its groups apart.
  void TraceSummary(const AggregateCall& call, ColumnId column, const IdentifiedScans& scans,
                    Sources& sources);
  // A bound on the rows of the scan `scan_id` that equalities match with one row of each of `other_scans`.
  double CountMatchingRows(ColumnId scan_id, const std::set<ColumnId>& other_scans) const;
  // Records that the result `column` of `call` is a label of the releasable rows that it summarizes.
  void TraceSummaryLabels(const AggregateCall& call, ColumnId column, const IdentifiedScans& scans);
  // Records the quantile of `value` that `call` picks. Returns whether the query's quantiles can together be
  // most rows of a group.
  bool RecordQuantile(const AggregateCall& call, const IdentifiedScans& scans, const Origin& value);
  // That of a count, or of a sum that counts each row with a weight.
  Resolution GetCountResolution(const AggregateCall& call);
  PickedRow& RecordPickedRow(const AggregateCall& call, ColumnId column, const Sources& partition);
  Sources TraceCall(const AggregateCall& call, ColumnId column, const IdentifiedScans& scans);
  // The difference of two calls has the rows between their conditions.
  void RecordCallConditions(const AggregateCall& call);
  // An outer aggregate can sum the results of `plan` over `groups`, as it would those of least(amount, k).
  void RecordNonlinearResults(const PlanPtr& plan, const std::vector<ExpressionPtr>& groups);
  bool CountsRows(const AggregateCall& call);
  std::set<Source> TraceAggregate(const PlanPtr& plan, const Aggregate& aggregate);

  // row_number_tracing.cc

  // `column` numbers the rows of `input` that have equal values of `partition`.
  RowNumbering& DefineNumbering(ColumnId column, const PlanPtr& input, const Sources& partition);
  void SetPartition(RowNumbering& numbering, const Sources& partition) const;
  // The positions of `number` that `call` separates, given those of its argument `argument_index`.
  PositionSelection TracePositions(const ExpressionPtr& call, size_t argument_index, const Origin& number,
                                   const PositionSelection& argument);
  // `scans`, and the scans that are joined to them by their own unique key.
  std::set<ColumnId> AddLookupScans(std::set<ColumnId> scans) const;
  // Whether `group` reads anything but the numbered rows.
  bool IsLabel(const TracedGroup& group, const RowNumbering& numbering) const;
  // How many values of a threshold the groups can tell apart.
  double CountOperandValues(const RowNumbering& numbering, const IdentifiedScans& scans);
  // The partition of `numbering`, without the columns that are constant or that a lookup by its keys gives.
  std::set<Origin> ListIndependentColumns(const RowNumbering& numbering) const;
  PartitionExposure ClassifyPartitions(const RowNumbering& numbering, const IdentifiedScans& scans,
                                       const Sources& call_sources) const;
  // The combinations of the groups that read `number`; with `counts_labels`, also of all labels.
  double CountGroupsOfNumber(const Source& number, const IdentifiedScans& scans, bool counts_labels);
  // `uses` are the sources of the conditions, groups and arguments.
  bool HasNarrowPositions(const Source& number, const Sources& uses, const IdentifiedScans& scans,
                          PartitionExposure exposure);
  // Whether the groups stand for single positions of a row number, by functions or by labels of it.
  bool GroupsByPositions(const IdentifiedScans& scans);
  // Whether the uses of row numbers can confine `call` to a few rows of `value` in a group.
  bool CanSelectFewPositions(const AggregateCall& call, const IdentifiedScans& scans, const Origin& value);

  // repeated_value_tracing.cc

  // Adds the outputs of `plan` to `definitions_` and `repeated_calls_`.
  void InheritRepeatedCalls(const PlanPtr& plan);
  // Follows a column through its copies to the expression or the column that defines it.
  ExpressionPtr FindDefinition(ExpressionPtr expression) const;
  // Whether each group of `outer_groups` lies within one of `inner_groups`, given that each of `constants`
  // has one value.
  bool CoversGroups(const std::vector<TracedGroup>& outer_groups,
                    const std::vector<TracedGroup>& inner_groups,
                    const std::vector<ExpressionPtr>& constants) const;
  // Whether all row values that `call` reads in a group come from one result of an inner call, or from the
  // rows that a small limit leaves, so that it summarizes nothing.
  bool RepeatsRowValue(const AggregateCall& call, const IdentifiedScans& scans);

  // extreme_row_tracing.cc

  // Returns the index of the new entry of `extreme_rows_`.
  size_t AddExtremeRows(const Sources& partition, std::set<ColumnId> scans, ColumnReference column);
  // Whether few rows of a key are assumed to share a value of `source`.
  bool CanOrderRows(const Source& source) const;
  // The argument `pick_index` of `comparison` reads the result of `pick`.
  ExtremeRowTests TraceExtremeComparison(const ExpressionPtr& comparison, size_t pick_index,
                                         const PickedRow& pick);
  ExtremeRowTests TraceExtremeCase(const ExpressionPtr& expression);
  ExtremeRowTests TraceExtremeRows(const ExpressionPtr& expression);
  // The ExtremeRows among the rows of `left_sources` that `condition` finds no match for, within `partition`.
  std::set<size_t> ListUnmatchedExtremes(const ExpressionPtr& condition, const std::set<Source>& left_sources,
                                         const Sources& partition);
  // The same among the left rows of `plan`.
  std::set<size_t> ListUnmatchedExtremes(const PlanPtr& plan, const Join& join);
  // The ExtremeRows that remain of the scan of `kept` without those rows whose value of it occurs as
  // `excluded` in `exclusions`.
  std::set<size_t> ListRemainingExtremes(const Origin& kept, const Origin& excluded,
                                         const PlanPtr& exclusions);
  // The same for each pair of sources of the two keys that are one column of a table.
  std::set<size_t> ListRemainingExtremes(const ExpressionPtr& kept_key, const ExpressionPtr& excluded_key,
                                         const PlanPtr& exclusions);
  // Does nothing unless the Aggregate `plan` implements EXCEPT or INTERSECT.
  void RecordSetDifference(const PlanPtr& plan, const Aggregate& aggregate);
  void RecordExtremeRows(const PlanPtr& plan);
  // `window_call`, whose result is `column`, picks a value in a moving frame of `window`.
  void RecordPickedNeighbor(const Window& window, const WindowCall& window_call, ColumnId column,
                            const Sources& partition);
  // Whether each group lies in one partition of `numbering`, or of the same columns of another scan.
  bool GroupsByPartition(const RowNumbering& numbering, const IdentifiedScans& scans) const;
  // Whether `call` can read `value` in only the first or the last row of the key of each group.
  bool SelectsExtremeRows(const AggregateCall& call, const IdentifiedScans& scans, const Origin& value);

  // neighbor_tracing.cc

  // The lag, lead or similar call from which `operand` reads the sort key `column`, or null.
  const PickedRow* FindNeighbor(const ExpressionPtr& operand, const Origin& column);
  // The rows at which a sort key differs from its value in the neighbor that argument `index` reads.
  ExtremeRowTests TraceKeyChange(const ExpressionPtr& comparison, size_t index);
  // The rows in which a sort key, which argument `index` reads, and its neighbor enclose the other argument.
  ExtremeRowTests TraceValidityInterval(const ExpressionPtr& comparison, size_t index);

  // window_tracing.cc

  bool IsMovingPick(ColumnId call_column) const;
  // Counts in `shape` the values that `groups` read from other rows of a window.
  void AddNeighborValues(const PlanPtr& input, const std::vector<ExpressionPtr>& groups,
                         GroupingShape& shape);
  // The columns with many values by which `window` itself is partitioned.
  std::set<Source> ListPartitionKeys(const Window& window);
  // The buckets that make the result of `call` over a moving frame coarse.
  Resolution GetWindowResolution(const WindowCall& window_call, const PlanColumn& column);
  PositionSelection GetWindowPositions(const WindowCall& window_call);
  // A result over a moving frame tells all rows apart, unless it is shown to be coarser.
  void TraceMovingCall(const PlanPtr& plan, const WindowCall& window_call, const PlanColumn& column);
  void TraceWindow(const PlanPtr& plan, const Window& window);

  SourceGraph graph_;
  const LineageOptions& options_;
  JoinLinks links_;
  FactorTracer factors_;
  KnownValueTracer known_values_;
  std::map<ColumnId, Leaf> leaves_;               // by scan ID
  ColumnSet hidden_results_;                      // of the calls whose input reads a hidden table
  ColumnSet united_constants_;                    // the columns that are computed from a union of literals
  std::map<ColumnId, ColumnSet> call_columns_;    // ListCallColumns of each column
  std::map<ColumnId, PickedRow> picked_rows_;     // by call
  std::vector<ExpressionPtr> fixed_expressions_;  // equal to a literal
  Substitution definitions_;                      // of projections and groups
  std::map<ColumnId, GroupedCall> grouped_calls_;
  std::map<ColumnId, ColumnSet> repeated_calls_;  // of those, the ones that give a column all its row values
  std::set<ColumnId> limited_scans_;              // of which a limit leaves very few rows
  std::set<Origin> asof_keys_;                    // that an ASOF join equates with a hidden column
  std::vector<ExtremeRows> extreme_rows_;
  std::vector<ThresholdTest> threshold_tests_;
  std::set<size_t> selected_extreme_rows_;  // by filters and joins
  std::map<ColumnId, ExtremeRowTests> extreme_row_columns_;
  std::map<ExpressionPtr, ExtremeRowTests> extreme_row_expressions_;
  std::vector<ExpressionPtr> private_conjuncts_;  // of the conditions on rows of private tables
  // By window call over releasable rows: the sources that decide its result, besides its arguments.
  std::map<ColumnId, Sources> window_keys_;
  std::map<Origin, RowNumbering> numberings_;
  std::map<Origin, Sources> summary_labels_;  // by summary
  // The fractions of all quantiles, by column and by whether the groups have a key.
  std::map<std::pair<ColumnReference, bool>, std::set<double>> quantile_fractions_;
  std::map<ColumnId, Sources> sources_;
  std::map<ExpressionPtr, Sources> expression_sources_;  // expressions share their arguments
  // A row number's partition columns with many values.
  std::map<Origin, std::set<Source>> numbered_partitions_;
  std::set<Origin> running_totals_;                      // the row numbers that need not count from 1
  std::map<Origin, std::set<ColumnId>> numbered_scans_;  // by row number without partitions
  std::map<PlanPtr, Sources> row_groups_;                // of the nodes whose rows are groups of several rows
  std::map<Origin, Sources> summarized_groups_;          // by summary
  std::map<ColumnId, PlanColumn> counts_;                // of the rows of a group
  Substitution count_functions_;                         // the columns that one of `counts_` determines
  // By each of those: the arguments of its aggregate's calls.
  std::map<ColumnId, std::map<ColumnId, Sources>> counted_values_;
  std::set<std::pair<Origin, Source>> compared_sources_;  // by an inequality
  std::set<Source> fixed_sources_;                        // equal to a constant
  std::set<ColumnReference> separated_dates_;
  Sources selectors_;  // of all conditions, and of the orders of limits and windows
};

}  // namespace tercet::lineage
