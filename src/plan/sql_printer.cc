#include "plan/sql_printer.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <limits>

#include "common/reproducible_aggregates.h"
#include "common/row_literal.h"
#include "common/wide_integers.h"
#include "plan/analysis/overflow.h"
#include "plan/ordered_call.h"
#include "plan/signed_zero.h"
#include "plan/wide_integer_printer.h"

namespace tercet {
namespace {

using Strings = std::vector<std::string>;

std::string JoinWithCommas(const Strings& items) { return fmt::format("{}", fmt::join(items, ", ")); }

Strings PrintExpressions(const std::vector<ExpressionPtr>& expressions) {
  Strings items;
  std::ranges::transform(expressions, std::back_inserter(items), PrintExpression);
  return items;
}

Strings PrintColumns(const std::vector<PlanColumn>& columns) {
  Strings names;
  for (const PlanColumn& column : columns) names.push_back(PrintExpression(MakeColumn(column)));
  return names;
}

std::string PrintPosition(size_t index) { return fmt::format("#{}", index + 1); }

// "SELECT" with `items`, cast to the types of `columns` and named after them.
std::string PrintSelectList(const Strings& items, const std::vector<PlanColumn>& columns) {
  if (columns.empty()) return "SELECT TRUE AS \"placeholder\"";
  Strings outputs = PrintColumns(columns);
  for (size_t index = 0; index < columns.size(); ++index) {
    if (items.at(index) == outputs[index]) continue;
    outputs[index] =
        fmt::format("CAST({} AS {}) AS {}", items[index], columns[index].type.name, outputs[index]);
  }
  return "SELECT " + JoinWithCommas(outputs);
}

// Takes the first columns of `source`, whatever their names.
std::string PrintRenaming(const std::string& source, const std::vector<PlanColumn>& columns) {
  Strings positions;
  for (size_t index = 0; index < columns.size(); ++index) positions.push_back(PrintPosition(index));
  return fmt::format("{} FROM {}", PrintSelectList(positions, columns), source);
}

// DuckDB restores a value that is a sort key from that key, which has lost the sign of -0.0.
std::string PrintSortKey(const ExpressionPtr& key) {
  const std::string text = PrintExpression(key);
  if (IsFloatingPointType(key->type)) return fmt::format("({} + 0)", text);
  return key->type.name.ends_with("[]") && !AreEqualValuesIdentical(key->type)
             ? fmt::format("COALESCE({}, NULL)", text)
             : text;
}

// The keys of a call with DISTINCT must be its arguments.
std::string PrintOrder(const std::vector<SortKey>& keys, bool is_distinct = false) {
  Strings items;
  for (const SortKey& key : keys) {
    items.push_back(fmt::format("{} {} NULLS {}",
                                is_distinct ? PrintExpression(key.expression) : PrintSortKey(key.expression),
                                key.is_descending ? "DESC" : "ASC", key.are_nulls_first ? "FIRST" : "LAST"));
  }
  return items.empty() ? "" : " ORDER BY " + JoinWithCommas(items);
}

// Of the rows that tie, the smallest value counts, as on shares.
std::string PrintArgumentOfExtreme(const AggregateCall& call) {
  std::vector<ExpressionPtr> conditions = {MakePredicate(Function::kIsNotNull, {call.arguments[1]})};
  if (call.filter) conditions.push_back(call.filter);
  return fmt::format(
      "arg_min({0}, create_sort_key({1}, '{2} NULLS LAST', {0}, 'ASC NULLS LAST')) FILTER (WHERE {3})",
      PrintExpression(call.arguments[0]), PrintExpression(call.arguments[1]),
      call.function == Function::kArgMax ? "DESC" : "ASC", PrintExpression(MakeConjunction(conditions)));
}

// Whether `call` is printed without ORDER BY, for which DuckDB allocates up to 2,048 values per key and
// group.
bool UsesSortKey(const AggregateCall& call) {
  return !call.is_distinct && (call.function == Function::kFirst || call.function == Function::kList ||
                               call.function == Function::kStringAgg);
}

// The SQL of the parts of a call for which UsesSortKey holds.
struct SortedCall {
  std::string key;
  std::string value;
  std::string filter;
};

SortedCall PrintSortedCall(AggregateCall call) {
  Strings items;
  for (const SortKey& key : DetachOrder(call)) {
    items.push_back(fmt::format("{}, '{} NULLS {}'", PrintExpression(key.expression),
                                key.is_descending ? "DESC" : "ASC", key.are_nulls_first ? "FIRST" : "LAST"));
  }
  return {items.empty() ? "0" : fmt::format("create_sort_key({})", JoinWithCommas(items)),
          PrintExpression(call.arguments.front()),
          call.filter ? fmt::format(" FILTER (WHERE {})", PrintExpression(call.filter)) : ""};
}

// The result of the ordered `call`, whose values are `field` of the sorted list `rows`.
std::string PrintListResult(const AggregateCall& call, const std::string& rows, const std::string& field) {
  std::string list = fmt::format("list_transform({}, lambda e: e.{})", rows, field);
  if (call.function == Function::kList) return list;
  return fmt::format(
      "list_aggregate({}, '{}'{})", list, GetFunctionName(call.function),
      call.function == Function::kStringAgg ? ", " + PrintExpression(call.arguments.at(1)) : "");
}

std::string PrintWithSortKey(const AggregateCall& call) {
  const auto [key, value, filter] = PrintSortedCall(call);
  if (call.function == Function::kFirst) {
    // arg_min_null drops the sign of a FLOAT -0.0. The select list casts the result back.
    const bool is_float = call.arguments.front()->type.name == "FLOAT";
    return fmt::format("arg_min_null({}, {}){}", is_float ? fmt::format("CAST({} AS DOUBLE)", value) : value,
                       key, filter);
  }
  return PrintListResult(call, fmt::format("list_sort(list({{k: {}, v: {}}}){})", key, value, filter), "v");
}

// Calls with one order have the values of all in their sort key, so separate states would take quadratic
// memory. For each such set of `calls`, this replaces the first one's item by an aggregate of all their
// values, and the others' by NULL. It replaces their `results`, which name the items, by their values.
void MergeSortedCalls(const std::map<size_t, const AggregateCall*>& calls, Strings& items, Strings& results) {
  std::map<std::tuple<bool, std::string, std::string>, std::vector<size_t>> sets;
  for (const auto& [index, call] : calls) {
    const SortedCall sorted = PrintSortedCall(*call);
    sets[{call->function == Function::kFirst, sorted.key, sorted.filter}].push_back(index);
  }
  for (const auto& [common, indexes] : sets) {
    if (indexes.size() < 2) continue;
    const auto& [is_first, key, filter] = common;
    const std::string name = results[indexes.front()];
    Strings fields;
    for (const size_t index : indexes) {
      const ExpressionPtr& value = calls.at(index)->arguments.front();
      const std::string field = fmt::format("v{}", index);
      // Within a struct, arg_min_null drops the sign of -0.0 and of NaN. The select list casts the bits back.
      const bool needs_bits = is_first && IsFloatingPointType(value->type);
      const std::string text = PrintExpression(value);
      fields.push_back(fmt::format(
          "{}: {}", field,
          needs_bits ? fmt::format("CAST(CAST({} AS {}) AS BIT)", text, value->type.name) : text));
      items[index] = "NULL";
      results[index] = is_first ? fmt::format("struct_extract({}, '{}')", name, field)
                                : PrintListResult(*calls.at(index), name, field);
    }
    items[indexes.front()] =
        is_first ? fmt::format("arg_min_null({{{}}}, {}){}", JoinWithCommas(fields), key, filter)
                 : fmt::format("list_sort(list({{k: {}, {}}}){})", key, JoinWithCommas(fields), filter);
  }
}

std::string PrintWithOrderBy(AggregateCall call) {
  if (HasProperty(call.function, FunctionProperty::kArgumentOfExtreme) && call.arguments.size() == 2)
    return PrintArgumentOfExtreme(call);
  if (call.filter && (call.function == Function::kFirstValue || call.function == Function::kLastValue))
    return fmt::format("{}({} IGNORE NULLS)", GetFunctionName(call.function),
                       PrintExpression(call.arguments.front()));
  std::vector<SortKey> keys = DetachOrder(call);
  if (call.is_reproducible) {
    for (const ExpressionPtr& argument : call.arguments) keys.push_back({argument});
  }
  const std::string order = PrintOrder(keys, call.is_distinct);
  std::string text = call.function == Function::kCountStar
                         ? "count(*)"
                         : fmt::format("{}({}{})", QuoteIdentifier(GetFunctionName(call.function)),
                                       call.is_distinct ? "DISTINCT " : "",
                                       JoinWithCommas(PrintExpressions(call.arguments)) + order);
  if (call.filter) text += fmt::format(" FILTER (WHERE {})", PrintExpression(call.filter));
  return text;
}

std::string PrintSortedListResult(const AggregateCall& call) {
  const auto [key, value, filter] = PrintSortedCall(call);
  return PrintListResult(call,
                         fmt::format("list_sort(list({}{{k: {}, v: {}}}){})",
                                     call.is_distinct ? "DISTINCT " : "", key, value, filter),
                         "v");
}

// DuckDB accepts no ORDER BY for such a call.
bool IsDistinctWithOtherKey(AggregateCall call) {
  if (!call.is_distinct || (call.function != Function::kStringAgg && call.function != Function::kList))
    return false;
  const std::vector<SortKey> keys = DetachOrder(call);
  return !keys.empty() && !AreEqual(keys.front().expression, call.arguments.front());
}

std::string PrintCall(const AggregateCall& call) {
  if (IsWideSum(call)) return PrintWideSum(call);
  if (IsDistinctWithOtherKey(call)) return PrintSortedListResult(call);
  return UsesSortKey(call) ? PrintWithSortKey(call) : PrintWithOrderBy(call);
}

std::string PrintOverSortedList(const AggregateCall& call) {
  return fmt::format("list_aggregate(list_sort(list({}{}) FILTER (WHERE {})), '{}')",
                     call.is_distinct ? "DISTINCT " : "", PrintExpression(call.arguments.front()),
                     call.filter ? PrintExpression(call.filter) : "TRUE", GetFunctionName(call.function));
}

bool IsExtremeOfVariableLength(const AggregateCall& call) {
  return (call.function == Function::kMin || call.function == Function::kMax) &&
         (call.arguments.front()->type == kVarcharType ||
          call.arguments.front()->type.kind == TypeKind::kOther);
}

bool IsQuantileOrMedian(const AggregateCall& call) {
  return HasProperty(call.function, FunctionProperty::kQuantile) || call.function == Function::kMedian;
}

// Whether DuckDB's state of `call` owns heap memory.
bool HasHeapState(const AggregateCall& call) {
  if (UsesSortKey(call)) return false;
  return call.is_reproducible || HasProperty(call.function, FunctionProperty::kDependsOnRowOrder) ||
         IsQuantileOrMedian(call) || call.function == Function::kMad || IsExtremeOfVariableLength(call) ||
         IsWideSum(call);
}

// DuckDB 1.5.1 leaks the heap states of the groups that a failed statement leaves unread, but keeps those of
// list and arg_min in an arena. This is `call` in terms of those; std::nullopt if it has no heap state of
// DuckDB's.
std::optional<std::string> PrintWithArenaState(const AggregateCall& call) {
  if (!HasHeapState(call)) return std::nullopt;
  const auto [key, value, filter] = PrintSortedCall(call);
  const std::string name = GetFunctionName(call.function);
  const char* distinct = call.is_distinct ? "DISTINCT " : "";
  if (call.function == Function::kFirst) return PrintWithSortKey(call);
  if (IsExtremeOfVariableLength(call)) {
    const std::string& type = call.arguments.front()->type.name;
    if (type != "VARCHAR" && type != "BLOB" && !type.ends_with(']') && !type.ends_with(')'))
      return std::nullopt;
    return fmt::format("arg_{0}({1}, {1}){2}", name, value, filter);
  }
  if (HasProperty(call.function, FunctionProperty::kDependsOnRowOrder)) return PrintSortedListResult(call);
  if (!IsQuantileOrMedian(call) && call.function != Function::kMad) return std::nullopt;
  Strings arguments = PrintExpressions(call.arguments);
  arguments.front() = QuoteString(name);
  return fmt::format("list_aggregate(list({}{}){}, {})", distinct, value, filter, JoinWithCommas(arguments));
}

std::string PrintFrameBound(std::optional<int64_t> offset, const char* unbounded) {
  if (!offset) return unbounded;
  if (*offset == 0) return "CURRENT ROW";
  return fmt::format("{} {}", std::abs(*offset), *offset < 0 ? "PRECEDING" : "FOLLOWING");
}

// The calls of one Window, and the columns that they need in addition to those of its input.
class WindowCallPrinter {
 public:
  explicit WindowCallPrinter(const Window& window) : window_(window) {
    // Without both clauses, DuckDB 1.5.1 streams the window and repeats rows of a UNION ALL (its issue
    // 25995).
    Strings keys;
    std::ranges::transform(window.partitions, std::back_inserter(keys), PrintSortKey);
    if (keys.empty()) keys.emplace_back("TRUE");
    partitions_ = "PARTITION BY " + JoinWithCommas(keys);
  }

  std::string PrintWindowCall(const WindowCall& window_call) {
    const auto& [call, frame] = window_call;
    // If a frame starts after its end, DuckDB 1.5.1 gives a negative count(*), and reads a quantile from
    // uninitialized memory.
    if (frame.start && frame.end && *frame.start > *frame.end) {
      // Its parser refuses such a frame with CURRENT ROW. All empty frames give the same result.
      if (GetDefinition(call.function).kind != FunctionKind::kAggregate)
        return PrintCall(call) + " " + PrintClause(partitions_, window_.order, {false, 2, 1});
      AggregateCall empty_call = call;
      empty_call.filter = MakeBoolean(false);
      return PrintWindowCall({empty_call, {.is_range = false, .start = 0, .end = 0}});
    }
    // With FILTER, DuckDB counts the rows of each frame anew, which takes quadratic time.
    if (call.function == Function::kCountStar && call.filter) {
      const ExpressionPtr value = MakeCase({call.filter, MakeBoolean(true), MakeConstant({}, kBooleanType)});
      return PrintWindowCall({{.function = Function::kCount, .arguments = {value}}, frame});
    }
    if (IsWideSum(call)) return PrintWideWindowSum(call, frame);
    const std::string clause = PrintClause(partitions_, window_.order, frame);
    if (call.function == Function::kStringAgg) return PrintStringAggregate(window_call, clause);
    const bool covers_partition = !frame.excludes_current_row &&
                                  ((!frame.start && !frame.end) || (frame.is_range && window_.order.empty()));
    if (call.is_reproducible && call.is_distinct && (covers_partition || (frame.is_range && !frame.start)))
      return PrintWindowCall({SelectFirstOccurrences(call), frame});
    if (call.is_reproducible && !call.is_distinct && !covers_partition) return PrintProduct(call, clause);
    return frame.excludes_current_row ? PrintWithoutCurrentRow(window_call, clause)
                                      : PrintCall(call) + " " + clause;
  }

  // The FROM item of the printed calls.
  std::string PrintSource(const std::string& input) const {
    return PrintAddedColumns(added_columns_, PrintAddedColumns(first_occurrence_columns_, input));
  }

 private:
  using AddedColumns = std::map<std::string, ColumnId>;  // by definition

  static constexpr size_t kMaxSortedPartitionRows = 64;

  static std::string PrintAddedColumns(const AddedColumns& columns, const std::string& input) {
    Strings items = {"*"};
    for (const auto& [definition, column] : columns)
      items.push_back(fmt::format("{} AS {}", definition, GetSqlColumnName(column)));
    return columns.empty() ? input : fmt::format("(SELECT {} FROM {})", JoinWithCommas(items), input);
  }

  static std::string PrintClause(const std::string& partitions, const std::vector<SortKey>& order,
                                 const WindowFrame& frame) {
    return fmt::format("OVER ({}{} {} BETWEEN {} AND {}{})", partitions, PrintOrder(order),
                       frame.is_range ? "RANGE" : "ROWS", PrintFrameBound(frame.start, "UNBOUNDED PRECEDING"),
                       PrintFrameBound(frame.end, "UNBOUNDED FOLLOWING"),
                       frame.excludes_current_row ? " EXCLUDE CURRENT ROW" : "");
  }

  // Avoids a frame with two unbounded ends (common/duckdb_functions.h), and the leak of
  // PrintWithoutCurrentRow.
  std::string PrintWideWindowSum(const AggregateCall& call, WindowFrame frame) const {
    constexpr int64_t kMaxRowOffset = int64_t{1} << 48;
    if (frame.is_range && (window_.order.empty() || (!frame.start && !frame.end)))
      frame = {.is_range = false, .end = std::nullopt, .excludes_current_row = frame.excludes_current_row};
    if (!frame.start && !frame.end) frame.end = kMaxRowOffset;
    frame.excludes_current_row &= frame.start.value_or(0) <= 0 && frame.end.value_or(0) >= 0;
    if (!frame.excludes_current_row || frame.is_range || call.is_distinct)
      return PrintCall(call) + " " + PrintClause(partitions_, window_.order, frame);
    const std::string before = frame.start == 0 ? "NULL" : PrintWideWindowSum(call, {false, frame.start, -1});
    const std::string after = frame.end == 0 ? "NULL" : PrintWideWindowSum(call, {false, 1, frame.end});
    return fmt::format("COALESCE({0}({1}, {2}), {1}, {2})", kWideAddName, before, after);
  }

  // With EXCLUDE, the segment tree of DuckDB 1.5.1 leaks one heap state per row.
  std::string PrintWithoutCurrentRow(const WindowCall& window_call, const std::string& clause) const {
    auto [call, frame] = window_call;
    if (IsExtremeOfVariableLength(call)) {
      Strings extremes = {"NULL"};
      for (const WindowFrame& part :
           {WindowFrame{false, frame.start, -1}, WindowFrame{false, 1, frame.end}}) {
        if (part.start != 0 && part.end != 0)
          extremes.push_back(PrintCall(call) + " " + PrintClause(partitions_, window_.order, part));
      }
      return fmt::format("{}({})", call.function == Function::kMin ? "least" : "greatest",
                         JoinWithCommas(extremes));
    }
    // The quantile of an integer uses no segment tree.
    if (IsQuantileOrMedian(call) && call.arguments.front()->type == kBooleanType) {
      call.arguments.front() = MakeCast(call.arguments.front(), kBigintType);
      if (call.function == Function::kMedian) call.arguments.push_back(MakeConstant(0.5, kDoubleType));
      call.function = Function::kQuantileDisc;
    }
    return PrintCall(call) + " " + clause;
  }

  // The arguments of `call`, which are all NULL in the rows that do not count.
  static Strings PrintCountedValues(const AggregateCall& call) {
    std::vector<ExpressionPtr> conditions;
    if (call.filter) conditions.push_back(call.filter);
    for (const ExpressionPtr& argument : call.arguments)
      conditions.push_back(MakePredicate(Function::kIsNotNull, {argument}));
    Strings values;
    for (const ExpressionPtr& argument : call.arguments)
      values.push_back(PrintExpression(
          MakeCase({MakeConjunction(conditions), argument, MakeConstant({}, argument->type)})));
    return values;
  }

  ColumnId DefineColumn(AddedColumns& columns, const std::string& definition) {
    return columns.try_emplace(definition, next_column_--).first->second;
  }

  std::string AddColumn(const std::string& definition) {
    return GetSqlColumnName(DefineColumn(added_columns_, definition));
  }

  // DuckDB sorts each frame of a call with ORDER BY anew, which takes quadratic time. If that order only
  // breaks the ties of the window's, a RANGE frame is a ROWS frame in it that extends to the outermost peers.
  std::string PrintStringAggregate(const WindowCall& window_call, const std::string& clause) {
    auto [call, frame] = window_call;
    const std::vector<SortKey> order = DetachOrder(call);
    const std::string window_order = PrintOrder(window_.order);
    if (!frame.is_range || (!frame.start && !frame.end) || window_order.empty() ||
        !PrintOrder(order).starts_with(window_order))
      return PrintWithOrderBy(window_call.call) + " " + clause;
    const std::string position =
        AddColumn(fmt::format("row_number() OVER ({}{})", partitions_, PrintOrder(order)));
    const auto print_bound = [&](bool ends_at_peer, const char* function, const char* direction) {
      if (!ends_at_peer) return fmt::format("UNBOUNDED {}", direction);
      const std::string peer = AddColumn(fmt::format("{} OVER ({}{})", function, partitions_, window_order));
      return fmt::format("abs({} - {}) {}", peer, position, direction);
    };
    const std::string start = print_bound(frame.start.has_value(), "rank()", "PRECEDING");
    const std::string end = print_bound(frame.end.has_value(), "count(*)", "FOLLOWING");
    return fmt::format("{} OVER ({} ORDER BY {} ROWS BETWEEN {} AND {})", PrintWithOrderBy(call), partitions_,
                       position, start, end);
  }

  // Replaces DISTINCT, with which DuckDB evaluates an ordered call anew for each row, by a filter.
  AggregateCall SelectFirstOccurrences(AggregateCall call) {
    const std::string is_first =
        fmt::format("row_number() OVER ({}, {}{}) = 1", partitions_, JoinWithCommas(PrintCountedValues(call)),
                    PrintOrder(window_.order));
    const ExpressionPtr condition =
        MakeColumn(DefineColumn(first_occurrence_columns_, is_first), kBooleanType);
    call.filter = call.filter ? MakeConjunction({call.filter, condition}) : condition;
    call.is_distinct = false;
    return call;
  }

  // DuckDB evaluates a call with ORDER BY anew for each frame, which takes quadratic time if the frames grow
  // with the partition. So only a small partition multiplies its values in ascending order.
  std::string PrintProduct(const AggregateCall& call, const std::string& clause) {
    const std::string is_small =
        AddColumn(fmt::format("count(*) OVER ({}) <= {}", partitions_, kMaxSortedPartitionRows));
    return fmt::format(
        "CASE WHEN {2} THEN list_aggregate(list_sort(list({0}) FILTER (WHERE {2}) {1}), 'product') ELSE "
        "{3}({0}) {1} END",
        PrintCountedValues(call).front(), clause, is_small, kReproducibleProductName);
  }

  const Window& window_;
  std::string partitions_;
  AddedColumns first_occurrence_columns_;
  AddedColumns added_columns_;                                   // may read first_occurrence_columns_
  ColumnId next_column_ = std::numeric_limits<ColumnId>::max();  // descends, so that no plan has these IDs
};

// DuckDB's filter pushdown takes exponential time on the nested unions and joins of an unrolled recursion.
constexpr size_t kMaxInlinedJoinDepth = 3;
// It visits the input of each window and aggregate twice.
constexpr size_t kMaxInlinedGroupingDepth = 5;

class PlanPrinter {
 public:
  explicit PlanPrinter(const SqlSources& sources) : sources_(sources) {}

  std::string PrintStatement(const PlanPtr& plan) {
    CountParents(plan);
    const bool is_materialized =
        plan->GetIf<Aggregate>() != nullptr && states_.at(plan.get()).is_materialized;
    const std::string body = is_materialized ? "SELECT * FROM " + PrintInput(plan) : PrintNode(plan);
    return definitions_.empty() ? body : fmt::format("WITH {} {}", JoinWithCommas(definitions_), body);
  }

 private:
  struct NodeState {
    size_t parent_count = 0;
    size_t join_depth = 0;      // the most joins on a path down to a leaf or a materialized node
    size_t grouping_depth = 0;  // likewise the most windows and aggregates
    bool has_union = false;
    bool is_materialized = false;
    std::optional<std::string> replacement;
    std::string shared_name;
  };

  bool ForcesOrderBy(const AggregateCall& call) const {
    return sources_.uses_order_by_in_lists &&
           (call.function == Function::kList || call.function == Function::kStringAgg);
  }

  void CountParents(const PlanPtr& plan) {
    NodeState& state = states_[plan.get()];
    if (state.parent_count++ > 0) return;
    if (sources_.get_replacement) state.replacement = sources_.get_replacement(plan);
    if (state.replacement) return;
    for (const PlanPtr& input : plan->inputs) {
      CountParents(input);
      state.join_depth = std::max(state.join_depth, states_.at(input.get()).join_depth);
      state.grouping_depth = std::max(state.grouping_depth, states_.at(input.get()).grouping_depth);
      state.has_union |= states_.at(input.get()).has_union;
    }
    if (const auto* join = plan->GetIf<Join>()) {
      ++state.join_depth;
      // DuckDB 1.5.1 cannot decorrelate an EXISTS whose FROM item has certain semi and anti joins.
      NodeState& build = states_.at(plan->inputs.back().get());
      build.is_materialized |= join->type == JoinType::kMark && build.join_depth > 0;
    }
    // The DISTINCT of each step of a recursion with UNION costs as much as a join.
    if (plan->GetIf<Aggregate>() != nullptr && state.has_union) ++state.join_depth;
    state.has_union |= plan->GetIf<Union>() != nullptr;
    state.is_materialized = plan->GetIf<Union>() != nullptr && state.join_depth >= kMaxInlinedJoinDepth;
    if (plan->GetIf<Window>() != nullptr || plan->GetIf<Aggregate>() != nullptr) ++state.grouping_depth;
    state.is_materialized |= state.grouping_depth >= kMaxInlinedGroupingDepth;
    // DuckDB 1.5.1 leaks the heap states of the groups that a LIMIT, an empty join or an error leaves unread.
    if (const auto* aggregate = plan->GetIf<Aggregate>();
        aggregate != nullptr && !aggregate->groups.empty()) {
      state.is_materialized |= std::ranges::any_of(aggregate->calls, [this](const AggregateCall& call) {
        return HasHeapState(call) || ForcesOrderBy(call);
      });
    }
    if (state.is_materialized) state.join_depth = state.grouping_depth = 0;
  }

  // A FROM item. A node with several parents becomes a common table expression.
  std::string PrintInput(const PlanPtr& plan) {
    NodeState& state = states_.at(plan.get());
    if (state.parent_count == 1 && !state.is_materialized) return "(" + PrintNode(plan) + ")";
    if (state.shared_name.empty()) {
      const std::string body = PrintNode(plan);
      state.shared_name = QuoteIdentifier(fmt::format("shared node {}", definitions_.size()));
      definitions_.push_back(
          fmt::format("{} AS {}({})", state.shared_name, state.is_materialized ? "MATERIALIZED " : "", body));
    }
    return state.shared_name;
  }

  std::string PrintNode(const PlanPtr& plan) {
    if (const auto& replacement = states_.at(plan.get()).replacement)
      return PrintRenaming(*replacement, plan->columns);
    Strings inputs;
    for (const PlanPtr& input : plan->inputs) inputs.push_back(PrintInput(input));
    return std::visit([&](const auto& op) { return PrintOperator(op, *plan, inputs); }, plan->op);
  }

  static std::string PrintPassThrough(const PlanNode& node) {
    return PrintSelectList(PrintColumns(node.columns), node.columns);
  }

  std::string PrintOperator(const Scan& scan, const PlanNode& node, const Strings& /*inputs*/) const {
    Strings positions;
    std::ranges::transform(scan.column_indexes, std::back_inserter(positions), PrintPosition);
    return fmt::format(
        "{} FROM {}", PrintSelectList(positions, node.columns),
        sources_.get_table_source ? sources_.get_table_source(scan.table) : QuoteIdentifier(scan.table));
  }

  static std::string PrintOperator(const Values& values, const PlanNode& node, const Strings& /*inputs*/) {
    if (node.columns.empty()) return PrintRenaming(fmt::format("range({})", values.rows.size()), {});
    std::vector<SqlType> types;
    std::ranges::transform(node.columns, std::back_inserter(types), &PlanColumn::type);
    return PrintRenaming("(" + FormatRowsLiteral(types, values.rows) + ")", node.columns);
  }

  static std::string PrintOperator(const Filter& filter, const PlanNode& node, const Strings& inputs) {
    const auto print_filter = [&](const std::string& rows, const ExpressionPtr& predicate) {
      return fmt::format("{} FROM {} WHERE {}", PrintPassThrough(node), rows, PrintExpression(predicate));
    };
    PlanPtr source = node.inputs.front();
    while (source->GetIf<Project>() != nullptr) source = PlanPtr(source->inputs.front());
    if (source->inputs.empty() || !CanRaiseError(filter.predicate))
      return print_filter(inputs[0], filter.predicate);
    // OFFSET keeps DuckDB from pushing a conjunct that can fail below the operators that remove rows.
    std::vector<ExpressionPtr> safe_conjuncts;
    std::vector<ExpressionPtr> failing_conjuncts;
    for (const ExpressionPtr& conjunct : SplitConjunction(filter.predicate))
      (CanRaiseError(conjunct) ? failing_conjuncts : safe_conjuncts).push_back(conjunct);
    return print_filter(
        fmt::format("({} OFFSET 0)", print_filter(inputs[0], MakeConjunction(safe_conjuncts))),
        MakeConjunction(failing_conjuncts));
  }

  static std::string PrintOperator(const Project& project, const PlanNode& node, const Strings& inputs) {
    return fmt::format("{} FROM {}", PrintSelectList(PrintExpressions(project.expressions), node.columns),
                       inputs[0]);
  }

  static std::string PrintOperator(const Join& join, const PlanNode& node, const Strings& inputs) {
    static const std::map<JoinType, std::string> kKeywords = {{JoinType::kInner, "INNER"},
                                                              {JoinType::kLeft, "LEFT"},
                                                              {JoinType::kFull, "FULL"},
                                                              {JoinType::kSemi, "SEMI"},
                                                              {JoinType::kAnti, "ANTI"}};
    const std::string condition = PrintExpression(join.condition);
    if (join.type != JoinType::kMark) {
      return fmt::format("{} FROM {} AS l {} JOIN {} AS r ON {}", PrintPassThrough(node), inputs[0],
                         kKeywords.at(join.type), inputs[1], condition);
    }
    Strings items = PrintColumns(node.columns);
    items.back() = fmt::format("EXISTS (SELECT 1 FROM {} AS r WHERE {})", inputs[1], condition);
    return fmt::format("{} FROM {} AS l", PrintSelectList(items, node.columns), inputs[0]);
  }

  std::string PrintOperator(const Aggregate& aggregate, const PlanNode& node, const Strings& inputs) const {
    if (node.columns.empty()) return PrintSelectList({}, {});
    Strings items = PrintExpressions(aggregate.groups);
    Strings ordinals;
    for (size_t index = 0; index < items.size(); ++index) ordinals.push_back(std::to_string(index + 1));
    std::string source = inputs[0];
    std::map<size_t, const AggregateCall*> sorted_calls;  // by index in `items`
    for (const AggregateCall& call : aggregate.calls) {
      if (UsesSortKey(call) && !ForcesOrderBy(call)) sorted_calls[items.size()] = &call;
      if (ForcesOrderBy(call)) {
        items.push_back(PrintWithOrderBy(call));
      } else if (const auto text = PrintWithArenaState(call);
                 text && !aggregate.groups.empty() && !sources_.uses_order_by_in_lists) {
        items.push_back(*text);
      } else if (!sources_.uses_sorted_lists || !call.is_reproducible || aggregate.groups.empty()) {
        items.push_back(PrintCall(call));
      } else {
        items.push_back(PrintOverSortedList(call));
      }
    }
    const std::string clauses =
        fmt::format("FROM {} GROUP BY {}", source, ordinals.empty() ? "()" : JoinWithCommas(ordinals));
    Strings names(items.size());
    for (size_t index = 0; index < names.size(); ++index) names[index] = fmt::format("item{}", index);
    Strings results = names;
    MergeSortedCalls(sorted_calls, items, results);
    if (results == names) return fmt::format("{} {}", PrintSelectList(items, node.columns), clauses);
    return fmt::format("{} FROM (SELECT {} {}) AS l({})", PrintSelectList(results, node.columns),
                       JoinWithCommas(items), clauses, JoinWithCommas(names));
  }

  static std::string PrintOperator(const Window& window, const PlanNode& node, const Strings& inputs) {
    WindowCallPrinter printer(window);
    Strings items = PrintColumns(node.inputs[0]->columns);
    for (const WindowCall& call : window.calls) items.push_back(printer.PrintWindowCall(call));
    return fmt::format("{} FROM {}", PrintSelectList(items, node.columns), printer.PrintSource(inputs[0]));
  }

  static std::string PrintOperator(const Union& /*op*/, const PlanNode& node, const Strings& inputs) {
    return PrintRenaming(fmt::format("(SELECT * FROM {})", fmt::join(inputs, " UNION ALL SELECT * FROM ")),
                         node.columns);
  }

  static std::string PrintOperator(const Sort& sort, const PlanNode& node, const Strings& inputs) {
    if (sort.barrier_id) return fmt::format("{} FROM {}", PrintPassThrough(node), inputs[0]);
    // If the first key is a column, DuckDB 1.5.1 skips row groups by it, even below an outer join or a LIMIT.
    std::vector<SortKey> keys = sort.keys;
    if (sort.limit && !keys.empty()) {
      ExpressionPtr& key = keys.front().expression;
      key = MakeFunction(Function::kCoalesce, {key, MakeConstant({}, key->type)}, key->type);
    }
    std::string text = fmt::format("{} FROM {}{}", PrintPassThrough(node), inputs[0], PrintOrder(keys));
    if (sort.limit) text += fmt::format(" LIMIT {}", *sort.limit);
    if (sort.offset > 0) text += fmt::format(" OFFSET {}", sort.offset);
    return text;
  }

  const SqlSources& sources_;
  std::map<const PlanNode*, NodeState> states_;
  Strings definitions_;
};

}  // namespace

std::string PrintPlan(const PlanPtr& plan, const SqlSources& sources) {
  return PlanPrinter(sources).PrintStatement(plan);
}

}  // namespace tercet
