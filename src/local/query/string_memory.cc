#include "local/query/string_memory.h"

#include <algorithm>
#include <limits>
#include <regex>

#include "local/query/regex_rescans.h"
#include "plan/analysis/overflow.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

constexpr double kVectorRows = 2048;
// A vector of such strings has 32 MiB.
constexpr double kMaxUnmeasuredLength = 16 << 10;
// Of all unmeasured calls of a statement, whose vectors DuckDB holds at once.
constexpr double kMaxUnmeasuredTotalLength = 4 * kMaxUnmeasuredLength;
// Of the text of a number or a date.
constexpr double kMaxScalarLength = 64;
constexpr double kUnboundedLength = std::numeric_limits<double>::infinity();
constexpr double kMaxNarrowWidth = 10'000;
// Of a DOUBLE with all its digits and separators, and a precision below 100.
constexpr double kMaxPlainNumberLength = 512;
// std::regex recurses once per byte of a match.
constexpr size_t kMaxInspectedFormatLength = 1024;
// DuckDB cannot be interrupted within a vector. These limit the product of two operands' lengths, summed over
// a vector, so that a call returns within minutes.
constexpr double kMaxSearchedBytePairs = 0x1p40;
constexpr double kMaxEditDistanceBytePairs = 0x1p36;
constexpr double kMaxRescannedBytePairs = 0x1p36;  // of a text and itself, see regex_rescans.h
// The bytes per cell of the matrix of damerau_levenshtein.
constexpr double kMatrixCellBytes = 8;

bool HasVariableLength(const SqlType& type) {
  return type.kind == TypeKind::kVarchar || type.kind == TypeKind::kOther;
}

bool IsFormatting(const ExpressionPtr& call) {
  return IsCallOf(call, {Function::kFormat, Function::kPrintf});
}

// Match a specifier whose width or precision has three or more digits, has five or more, or is an argument.
struct SpecifierPatterns {
  std::string long_width;
  std::string wide;
  std::string dynamic;
  std::regex long_width_regex;
  std::regex wide_or_dynamic_regex;
};

SpecifierPatterns MakeSpecifierPatterns(const std::string& prefix, const std::string& dynamic) {
  const std::string long_width = prefix + "[0-9]{3}";
  const std::string wide = prefix + "[0-9]{5}";
  return {long_width, wide, dynamic, std::regex(long_width), std::regex(wide + "|" + dynamic)};
}

// A doubled opening character is literal text.
const SpecifierPatterns& GetSpecifierPatterns(const ExpressionPtr& call) {
  static const SpecifierPatterns kOfPrintf =
      MakeSpecifierPatterns("(^|[^%])(%%)*%[^a-zA-Z%]*", R"((^|[^%])(%%)*%[^a-zA-Z%]*\*)");
  static const SpecifierPatterns kOfFormat =
      MakeSpecifierPatterns(R"((^|[^{])(\{\{)*\{([^{}][^}]*)?)", R"((^|[^{])(\{\{)*\{[^{}][^}]*\{)");
  return call->function == Function::kPrintf ? kOfPrintf : kOfFormat;
}

// Infinite unless the time of `call` can grow with the product of the lengths of its first two operands.
double GetMaxBytePairs(const ExpressionPtr& call) {
  using enum Function;
  if (IsCallOf(call, {kLevenshtein, kDamerauLevenshtein})) return kMaxEditDistanceBytePairs;
  const bool is_search =
      IsCallOf(call, {kContains, kInstr, kReplace, kStringSplit, kJaroSimilarity, kJaroWinklerSimilarity}) ||
      IsCallOf(call, {kLike, kNotLike, kIlike, kNotIlike, kGlob, kLikeEscape, kNotLikeEscape, kIlikeEscape,
                      kNotIlikeEscape}) ||
      IsCallOf(call, {kRegexpMatches, kRegexpFullMatch, kRegexpReplace, kRegexpExtract, kRegexpExtractAll,
                      kStringSplitRegex});
  return is_search ? kMaxSearchedBytePairs : kUnboundedLength;
}

// Whether `call` needs a measurement of its byte pairs, if its operands have at most `lengths` bytes.
bool CanCompareTooManyBytes(const ExpressionPtr& call, const std::vector<double>& lengths) {
  if (lengths.size() < 2) return false;
  const double pair_count = lengths[0] * lengths[1];
  return pair_count * kVectorRows > GetMaxBytePairs(call) ||
         (lengths[0] * lengths[0] * kVectorRows > kMaxRescannedBytePairs &&
          TestRegexRescans(call) != nullptr) ||
         (IsCallOf(call, {Function::kDamerauLevenshtein}) &&
          pair_count * kMatrixCellBytes > kMaxUnmeasuredLength * kVectorRows);
}

// The result of a call has at most (its operands' bytes + 1) * (constant + the operand of `index`) bytes.
// That operand counts with its length, or with its value if it is a number.
struct Growth {
  double constant = 1;
  std::optional<size_t> index;
};

Growth GetGrowth(const ExpressionPtr& call) {
  if (IsCallOf(call, {Function::kRepeat})) return {0, 1};
  if (IsCallOf(call, {Function::kLpad, Function::kRpad})) return {4, 1};
  if (IsCallOf(call, {Function::kReplace, Function::kRegexpReplace})) return {1, 2};
  if (IsFormatting(call)) return {1, 0};
  if (IsCallOf(call, {Function::kConcatWs})) return {static_cast<double>(call->arguments.size())};
  // A list holds 16 bytes per element.
  if (IsCallOf(call, {Function::kStringSplit, Function::kStringSplitRegex, Function::kRegexpExtractAll}))
    return {17};
  const bool is_escaping = call->kind == ExpressionKind::kCast || IsCallOf(call, {Function::kHex});
  return {is_escaping ? 2.0 : 1.0};
}

ExpressionPtr MakeReal(double value) { return MakeConstant(value, kDoubleType); }

ExpressionPtr Apply(Function function, const ExpressionPtr& left, const ExpressionPtr& right) {
  return MakeFunction(function, {left, right}, kDoubleType);
}

// The bytes of `operand`, or the magnitude of a number. 0 for NULL, and in a row in which it fails.
ExpressionPtr MeasureOperand(const ExpressionPtr& operand) {
  const ExpressionPtr size =
      HasVariableLength(operand->type)
          ? MakeFunction(Function::kStrlen, {MakeCast(operand, kVarcharType)}, kBigintType)
          : operand;
  const ExpressionPtr magnitude = MakeFunction(Function::kAbs, {MakeCast(size, kDoubleType)}, kDoubleType);
  return Apply(Function::kCoalesce, SuppressErrors(magnitude), MakeReal(0));
}

// An upper bound on the bytes that the widths in the format of `call` add.
ExpressionPtr MeasurePadding(const ExpressionPtr& call) {
  const std::vector<ExpressionPtr>& operands = call->arguments;
  const SpecifierPatterns& patterns = GetSpecifierPatterns(call);
  const auto has_specifier = [&](const std::string& pattern) {
    return SuppressErrors(
        MakePredicate(Function::kRegexpMatches, {operands[0], MakeConstant(pattern, kVarcharType)}));
  };
  const auto field_count = static_cast<double>(operands.size() - 1);
  const ExpressionPtr narrow_widths =
      MakeCase({has_specifier(patterns.long_width), MakeReal(kMaxNarrowWidth * field_count),
                MakeReal(kMaxPlainNumberLength * field_count)});
  ExpressionPtr dynamic_widths = narrow_widths;
  // The last operand of printf is no width.
  for (size_t index = 1; index + (call->function == Function::kPrintf ? 1 : 0) < operands.size(); ++index) {
    if (operands[index]->type.kind == TypeKind::kInteger)
      dynamic_widths = Apply(Function::kAdd, dynamic_widths, MeasureOperand(operands[index]));
  }
  return MakeCase({has_specifier(patterns.wide), MakeReal(kUnboundedLength), has_specifier(patterns.dynamic),
                   dynamic_widths, narrow_widths});
}

// An upper bound on the bytes by which the result of `call` exceeds its operands. Null if only Growth has
// one.
ExpressionPtr MeasureAddedBytes(const ExpressionPtr& call) {
  using enum Function;
  const auto measure_operand = [&](size_t index) { return MeasureOperand(call->arguments[index]); };
  if (IsCallOf(call, {kLpad, kRpad}))
    return Apply(kMultiply, measure_operand(1), MakeReal(GetGrowth(call).constant));
  if (IsCallOf(call, {kConcatWs}))
    return Apply(kMultiply, measure_operand(0), MakeReal(GetGrowth(call).constant));
  if (!IsCallOf(call, {kReplace, kRegexpReplace})) return nullptr;
  const ExpressionPtr match_count =
      call->function == kReplace
          ? Apply(kDivide, measure_operand(0), Apply(kGreatest, measure_operand(1), MakeReal(1)))
          : Apply(kAdd, measure_operand(0), MakeReal(1));
  return Apply(kMultiply, match_count, measure_operand(2));
}

// An upper bound on the bytes of the result of `call`, which does not evaluate `call` itself.
ExpressionPtr MeasureResult(const ExpressionPtr& call) {
  ExpressionPtr bytes = MakeReal(1);
  for (const ExpressionPtr& operand : call->arguments) {
    if (HasVariableLength(operand->type)) bytes = Apply(Function::kAdd, bytes, MeasureOperand(operand));
  }
  if (const ExpressionPtr added_bytes = MeasureAddedBytes(call))
    return Apply(Function::kAdd, bytes, added_bytes);
  auto [constant, index] = GetGrowth(call);
  if (const auto* format = std::get_if<std::string>(&call->arguments.front()->value);
      format != nullptr && IsFormatting(call)) {
    constant +=
        static_cast<double>(std::ranges::count(*format, call->function == Function::kFormat ? '{' : '%'));
    index.reset();
  }
  const ExpressionPtr factor =
      index ? Apply(Function::kAdd, MakeReal(constant), MeasureOperand(call->arguments[*index]))
            : MakeReal(constant);
  bytes = Apply(Function::kMultiply, bytes, factor);
  return IsFormatting(call) ? Apply(Function::kAdd, bytes, MeasurePadding(call)) : bytes;
}

bool ContainsAny(const ExpressionPtr& expression, const std::vector<ExpressionPtr>& calls) {
  return ContainsEqual(calls, expression) ||
         std::ranges::any_of(expression->arguments,
                             [&](const ExpressionPtr& operand) { return ContainsAny(operand, calls); });
}

// FALSE where a CASE keeps `expression` from evaluating `call`. It evaluates none of `long_calls`, and reads
// only `columns`.
ExpressionPtr TestEvaluation(const ExpressionPtr& expression, const ExpressionPtr& call,
                             const std::vector<ExpressionPtr>& long_calls, const ColumnSet& columns) {
  if (!ContainsAny(expression, {call})) return MakeBoolean(false);
  if (AreEqual(expression, call)) return MakeBoolean(true);
  const std::vector<ExpressionPtr>& operands = expression->arguments;
  std::vector<ExpressionPtr> tests;
  std::vector<ExpressionPtr> branches;
  for (size_t index = 0; index < operands.size(); ++index) {
    const ExpressionPtr& operand = operands[index];
    // Any other condition of a CASE counts as both true and false.
    const bool is_evaluable_condition = expression->kind == ExpressionKind::kCase && index % 2 == 0 &&
                                        index + 1 < operands.size() && ReadsOnly(operand, columns) &&
                                        !ContainsAny(operand, long_calls) &&
                                        !ContainsCallOf(operand, Function::kError);
    if (is_evaluable_condition) {
      branches.push_back(SuppressErrors(operand));
    } else {
      (branches.size() % 2 == 1 ? branches : tests)
          .push_back(TestEvaluation(operand, call, long_calls, columns));
    }
  }
  if (!branches.empty()) {
    branches.push_back(tests.back());  // the test of ELSE
    tests.back() = MakeCase(std::move(branches));
  }
  return tests.size() == 1 ? tests.front() : MakePredicate(Function::kOr, tests);
}

// The rows on which `node` can evaluate `call`, which is one of `long_calls`.
PlanPtr SelectEvaluatedRows(const PlanPtr& node, const ExpressionPtr& call,
                            const std::vector<ExpressionPtr>& long_calls) {
  for (const PlanPtr& input : node->inputs) {
    if (ReadsOnly(call, GetColumns(input))) return input;
  }
  const Join& join = std::get<Join>(node->op);
  EquiJoinKeys keys = GetEquiJoinKeys(join.condition, node->inputs[0], node->inputs[1]);
  // An inner join evaluates its comparisons of the two inputs before its other conjuncts.
  for (const ExpressionPtr& conjunct : SplitConjunction(join.condition)) {
    if (!IsOrderComparison(conjunct) || ContainsAny(conjunct, long_calls) ||
        (join.type != JoinType::kInner && HasVariableLength(call->type)))
      continue;
    for (const size_t side : {0, 1}) {
      if (ReadsOnly(conjunct->arguments[0], GetColumns(node->inputs[side])) &&
          ReadsOnly(conjunct->arguments[1], GetColumns(node->inputs[1 - side])))
        keys.conjuncts.push_back(conjunct);
    }
  }
  return MakeJoin(JoinType::kInner, node->inputs[0], node->inputs[1], MakeConjunction(keys.conjuncts));
}

// One row, with a bound on the sum of `bytes` over any `row_count` of `rows`.
PlanPtr MakeMeasurementPlan(const PlanPtr& rows, const ExpressionPtr& bytes, double row_count) {
  const ColumnId id = GetUnusedColumnId(rows);
  const std::vector<PlanColumn> totals = {{id, kDoubleType}, {id + 1, kDoubleType}};
  const ExpressionPtr held_bytes =
      Apply(Function::kLeast, MakeColumn(totals[0]),
            Apply(Function::kMultiply, MakeColumn(totals[1]), MakeReal(row_count)));
  return MakeNode(
      Project{{Apply(Function::kCoalesce, held_bytes, MakeReal(0))}},
      {MakeNode(Aggregate{.calls = {{Function::kSum, {bytes}}, {Function::kMax, {bytes}}}}, {rows}, totals)},
      {{id + 2, kDoubleType}});
}

// Infinite bytes if the sum of `pair_count` over a vector of `rows` can exceed `limit`, and otherwise 0.
PlanPtr LimitBytePairs(const PlanPtr& rows, const ExpressionPtr& pair_count, double limit) {
  const PlanPtr total = MakeMeasurementPlan(rows, pair_count, kVectorRows);
  const ExpressionPtr exceeds_limit =
      MakePredicate(Function::kGreater, {MakeColumn(total->columns[0]), MakeReal(limit)});
  return MakeNode(Project{{MakeCase({exceeds_limit, MakeReal(kUnboundedLength), MakeReal(0)})}}, {total},
                  {{GetUnusedColumnId(total), kDoubleType}});
}

// Infinite bytes if `call` compares too many pairs of bytes, and otherwise those of its matrix.
std::vector<PlanPtr> MeasureBytePairs(const PlanPtr& rows, const ExpressionPtr& call,
                                      const ExpressionPtr& is_evaluated) {
  const auto count_pairs = [&](const ExpressionPtr& condition, size_t index) {
    return MakeCase({condition,
                     Apply(Function::kMultiply, MeasureOperand(call->arguments[0]),
                           MeasureOperand(call->arguments[index])),
                     MakeReal(0)});
  };
  const ExpressionPtr pair_count = count_pairs(is_evaluated, 1);
  std::vector<PlanPtr> plans;
  plans.push_back(LimitBytePairs(rows, pair_count, GetMaxBytePairs(call)));
  if (const ExpressionPtr rescans = TestRegexRescans(call)) {
    plans.push_back(
        LimitBytePairs(rows, MakeCase({is_evaluated, count_pairs(SuppressErrors(rescans), 0), MakeReal(0)}),
                       kMaxRescannedBytePairs));
  }
  if (call->function == Function::kDamerauLevenshtein) {
    plans.push_back(
        MakeMeasurementPlan(rows, Apply(Function::kMultiply, pair_count, MakeReal(kMatrixCellBytes)), 1));
  }
  return plans;
}

// The least GetMaxBytePairs of the calls in `expression`.
double GetLeastBytePairLimit(const ExpressionPtr& expression) {
  double limit = GetMaxBytePairs(expression);
  for (const ExpressionPtr& operand : expression->arguments)
    limit = std::min(limit, GetLeastBytePairLimit(operand));
  return limit;
}

// A CASE that returns the leading operands of `coalesce` without a call of the least `limit`, if one is not
// NULL.
ExpressionPtr GuardCoalesce(const ExpressionPtr& coalesce, double limit) {
  std::vector<ExpressionPtr> branches;
  for (const ExpressionPtr& operand : coalesce->arguments) {
    if (GetLeastBytePairLimit(operand) == limit) break;
    branches.push_back(MakePredicate(Function::kIsNotNull, {operand}));
    branches.push_back(operand);
  }
  branches.push_back(coalesce);
  return MakeCase(std::move(branches));
}

// If `is_filter`, the result may be FALSE instead of NULL.
ExpressionPtr GuardOperands(const ExpressionPtr& expression, bool is_filter) {
  const double limit = GetLeastBytePairLimit(expression);
  if (limit == kUnboundedLength) return expression;
  const bool is_connective = IsCallOf(expression, {Function::kAnd, Function::kOr});
  ExpressionPtr result = MapArguments(expression, [&](const ExpressionPtr& operand) {
    return GuardOperands(operand, is_filter && is_connective);
  });
  if (IsCallOf(result, {Function::kCoalesce})) return GuardCoalesce(result, limit);
  if (!is_connective) return result;
  const bool is_or = expression->function == Function::kOr;
  std::vector<ExpressionPtr> branches;
  for (const ExpressionPtr& operand : expression->arguments) {
    if (GetLeastBytePairLimit(operand) == limit || ContainsCallOf(operand, Function::kError)) continue;
    const Function comparison =
        is_filter && !is_or ? Function::kIsDistinctFrom : Function::kIsNotDistinctFrom;
    branches.push_back(MakePredicate(comparison, {SuppressErrors(operand), MakeBoolean(is_or || is_filter)}));
    branches.push_back(MakeBoolean(is_or));
  }
  if (branches.empty()) return result;
  branches.push_back(std::move(result));
  return MakeCase(std::move(branches));
}

// DuckDB evaluates the arguments of an aggregate call also in the rows that its FILTER excludes.
Operator GuardFilteredArguments(Operator op) {
  const auto guard_call = [](AggregateCall& call) {
    // The filter of a positional call stands for IGNORE NULLS.
    if (!call.filter || HasProperty(call.function, FunctionProperty::kPositional)) return;
    for (ExpressionPtr& argument : call.arguments) {
      if (GetLeastBytePairLimit(argument) < kUnboundedLength)
        argument = MakeCase({call.filter, argument, MakeConstant({}, argument->type)});
    }
  };
  if (auto* aggregate = std::get_if<Aggregate>(&op)) std::ranges::for_each(aggregate->calls, guard_call);
  if (auto* window = std::get_if<Window>(&op))
    std::ranges::for_each(window->calls, guard_call, &WindowCall::call);
  return op;
}

}  // namespace

PlanPtr GuardQuadraticCalls(const PlanPtr& plan, const std::function<bool(const PlanPtr&)>& is_stored) {
  std::map<PlanPtr, PlanPtr> results;
  const PlanMapper guard_node = [&](const PlanPtr& node) -> PlanPtr {
    if (is_stored(node)) return node;
    if (results.contains(node)) return results.at(node);
    const auto guard_expression = [&](const ExpressionPtr& expression) {
      if (node->GetIf<Join>() == nullptr) return GuardOperands(expression, node->GetIf<Filter>() != nullptr);
      // The other conjuncts stay outside the CASE too, where DuckDB uses them as join keys.
      ExpressionPtr guarded = GuardOperands(expression, false);
      if (AreEqual(guarded, expression)) return expression;
      std::vector<ExpressionPtr> conjuncts = SplitConjunction(expression);
      std::erase_if(conjuncts, [](const ExpressionPtr& conjunct) {
        return GetLeastBytePairLimit(conjunct) < kUnboundedLength;
      });
      conjuncts.push_back(std::move(guarded));
      return MakeConjunction(std::move(conjuncts));
    };
    const PlanPtr mapped = MapInputs(node, guard_node);
    const Operator op = MapExpressions(GuardFilteredArguments(mapped->op), guard_expression);
    const bool is_unchanged = std::ranges::equal(
        GetExpressions(op), GetExpressions(mapped->op),
        [](const ExpressionPtr& left, const ExpressionPtr& right) { return AreEqual(left, right); });
    return results[node] = is_unchanged ? mapped : RebuildNode(mapped, op, mapped->inputs);
  };
  return guard_node(plan);
}

std::vector<PlanPtr> StringMeasurements::ListPlans(const PlanPtr& node) {
  std::vector<ExpressionPtr> long_calls;
  for (const ExpressionPtr& expression : GetExpressions(node->op)) BoundLength(expression, long_calls);
  std::vector<PlanPtr> plans;
  for (const ExpressionPtr& call : long_calls) {
    // DuckDB refuses TRY around error().
    if (ContainsCallOf(call, Function::kError)) continue;
    const PlanPtr rows = SelectEvaluatedRows(node, call, long_calls);
    if (HasVariableLength(call->type))
      plans.push_back(MakeMeasurementPlan(rows, MeasureResult(call), kVectorRows));
    if (GetMaxBytePairs(call) == kUnboundedLength) continue;
    std::vector<ExpressionPtr> tests = {MakeBoolean(false)};
    for (const ExpressionPtr& expression : GetExpressions(node->op))
      FindOrAppend(tests, TestEvaluation(expression, call, long_calls, GetColumns(rows)));
    std::ranges::copy(MeasureBytePairs(rows, call, MakePredicate(Function::kOr, tests)),
                      std::back_inserter(plans));
  }
  BoundOutputs(node);
  return plans;
}

double StringMeasurements::BoundLength(const ExpressionPtr& expression,
                                       std::vector<ExpressionPtr>& long_calls) {
  std::vector<double> lengths;
  double total_length = 1;
  for (const ExpressionPtr& operand : expression->arguments) {
    lengths.push_back(BoundLength(operand, long_calls));
    if (HasVariableLength(operand->type)) total_length += lengths.back();
  }
  if (CanCompareTooManyBytes(expression, lengths)) FindOrAppend(long_calls, expression);
  if (!HasVariableLength(expression->type)) return kMaxScalarLength;
  if (const auto* text = std::get_if<std::string>(&expression->value))
    return static_cast<double>(text->size());
  // Rows that an earlier statement has stored may have strings of any length.
  if (IsColumn(expression))
    return lengths_.contains(expression->column) ? lengths_.at(expression->column) : kMaxUnmeasuredLength;
  if (lengths.empty()) return 0;
  const double max_length = std::ranges::max(lengths);
  const auto [constant, index] = GetGrowth(expression);
  const bool joins_operands =
      IsCallOf(expression, {Function::kConcat, Function::kConcatOperator, Function::kListValue});
  if (constant == 1 && !index && !joins_operands) return max_length;
  double factor = constant;
  if (index) {
    const ExpressionPtr& operand = expression->arguments[*index];
    const auto* count = std::get_if<BigInt>(&operand->value);
    factor += HasVariableLength(operand->type) ? lengths[*index]
              : count != nullptr               ? std::abs(count->get_d())
                                               : kUnboundedLength;
  }
  double length = std::max(total_length * factor, max_length);
  double counted_length = length;  // omits widths below 100
  if (IsFormatting(expression)) {
    const SpecifierPatterns& patterns = GetSpecifierPatterns(expression);
    const auto* format = std::get_if<std::string>(&expression->arguments[0]->value);
    const bool is_narrow = format != nullptr && format->size() <= kMaxInspectedFormatLength &&
                           !std::regex_search(*format, patterns.wide_or_dynamic_regex);
    length =
        is_narrow ? length + kMaxNarrowWidth * static_cast<double>(lengths.size() - 1) : kUnboundedLength;
    if (is_narrow && std::regex_search(*format, patterns.long_width_regex)) counted_length = length;
  }
  if (unmeasured_calls_.contains(expression)) return length;
  if (length > kMaxUnmeasuredLength || unmeasured_length_ + counted_length > kMaxUnmeasuredTotalLength) {
    FindOrAppend(long_calls, expression);
  } else {
    unmeasured_calls_.insert(expression);
    unmeasured_length_ += counted_length;
  }
  return length;
}

void StringMeasurements::BoundOutputs(const PlanPtr& node) {
  const auto set_length = [&](const PlanColumn& column, double length) {
    lengths_[column.id] = std::max(lengths_[column.id], length);
  };
  if (const auto* scan = node->GetIf<Scan>()) {
    const auto snapshot = data_.snapshots.find(scan->table);
    for (size_t index = 0; snapshot != data_.snapshots.end() && index < node->columns.size(); ++index) {
      const std::vector<ColumnSummary>& columns = snapshot->second.columns;
      if (scan->column_indexes[index] < columns.size())
        set_length(node->columns[index],
                   static_cast<double>(columns[scan->column_indexes[index]].max_length));
    }
  } else if (node->GetIf<Project>() != nullptr || node->GetIf<Aggregate>() != nullptr) {
    std::vector<ExpressionPtr> measured_calls;
    for (const auto& [column, definition] : GetDefinitions(node))
      set_length(FindColumn(node, column), BoundLength(definition, measured_calls));
  }
}

}  // namespace tercet
