#include "secure/operators/measure.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/error.h"
#include "mpc/planning/converted_bits.h"
#include "secure/operators/saturating_sum.h"

namespace tercet {
namespace {

// RestartRing costs about 8 words per output row and 10 rounds, and often saves a fifth of a word per
// operation on the input rows.
constexpr size_t kMinimumRestartRows = size_t{1} << 22;
constexpr size_t kMinimumReduction = 1024;

MeasureKind GetMeasureKind(const AggregateCall& call, const SqlType& type) {
  const Function function = call.function;
  const bool is_boolean = type.kind == TypeKind::kBoolean;
  if (!call.is_distinct) {
    if (HasProperty(function, FunctionProperty::kCountsRows)) return MeasureKind::kCount;
    if (function == Function::kSum && IsExactType(type)) return MeasureKind::kSum;
    if (function == Function::kProduct) return MeasureKind::kCombining;
    if (function == Function::kBoolOr || function == Function::kMax || function == Function::kAnyValue)
      return is_boolean ? MeasureKind::kAny : MeasureKind::kCombining;
    if (function == Function::kBoolAnd || function == Function::kMin)
      return is_boolean ? MeasureKind::kAll : MeasureKind::kCombining;
  }
  throw UserError(fmt::format(
      "the aggregate {}{} is not supported on the rows of several owners, or not over this window frame; "
      "compute it per owner "
      "(group by the owner column), or use an aggregate that docs/sql.md lists for shares, over the whole "
      "partition or a ROWS frame of at most 32 rows",
      GetFunctionName(function), call.is_distinct ? "(DISTINCT ...)" : ""));
}

// Keeps only the Boolean form, which each step of a chain of comparisons would otherwise recompute.
SecretValue KeepBits(const RowOperations& rows, SecretValue value) {
  if (value.constant) return value;
  value.bits = rows.GetBits(value);
  value.arithmetic.reset();
  return value;
}

bool HasFewOutputRows(const Summation& summation) {
  size_t row_count = 0;
  for (const Summation::Input& input : summation.inputs) row_count += input.shape.GetTotalRowCount();
  return std::max(row_count, summation.table_row_count) >= kMinimumRestartRows &&
         summation.output_shape.GetTotalRowCount() <= row_count / kMinimumReduction;
}

// The total of the one input of `summation`, as a count per plane of a narrow `value`; std::nullopt unless
// that is cheaper. A plane costs about 7 bits per row, and a mask of the arithmetic form two words of the
// total's ring.
std::optional<ValueId> SumByPlanes(const SecureContext& context, const SecretValue& value,
                                   const Summation& summation) {
  constexpr size_t kMaxBitWidth = 8;
  ProgramBuilder& builder = context.GetBuilder();
  const Summation::Input& input = summation.inputs.front();
  const Condition counts = Conjoin(input.counts, value.not_null);
  if (summation.inputs.size() > 1 || summation.output_shape != Shape{} ||
      input.shape.GetTotalRowCount() < kMinimumCountedRows || !value.bits ||
      builder.GetBitWidth(*value.bits) > kMaxBitWidth ||
      GetMissingTerms(counts, value.zero_unless).terms.empty())
    return std::nullopt;
  const RowOperations rows = context.GetRows(input.shape);
  const ValueId planes = builder.AddMask(rows.GetBit(counts), *value.bits);
  std::vector<std::pair<BigInt, ValueId>> terms(builder.GetBitWidth(planes));
  for (size_t plane = 0; plane < terms.size(); ++plane) {
    terms[plane] = {GetPowerOfTwo(plane),
                    summation.sum({builder.AddArithmetic(rows.SliceBits(planes, plane, 1), false)})};
  }
  if (value.bounds.range.IsSigned()) terms.back().first *= -1;
  return builder.AddLinear(terms);
}

SecretValue SumWithSaturation(const SecureContext& context, const Measure& measure,
                              std::vector<SecretValue> values, const Summation& summation) {
  for (size_t index = 0; index < values.size(); ++index) {
    const Summation::Input& input = summation.inputs[index];
    values[index] = SaturateSummand(context.GetRows(input.shape), values[index], input.counts);
    values[index].type = measure.column.type;
  }
  const Combiner add = [&](Shape shape, const SecretValue& earlier, const SecretValue& later) {
    return AddSaturated(context.GetRows(shape), earlier, later);
  };
  return SaturateSummand(context.GetRows(summation.output_shape), summation.combine(values, add), {});
}

}  // namespace

SecretValue RestartRing(const RowOperations& rows, const SecretValue& value) {
  SecretValue result = KeepBits(rows, value);
  result.arithmetic = rows.GetArithmetic(result);
  return result;
}

Measure MakeMeasure(const AggregateCall& call, const PlanColumn& column, const ValueBounds& bounds) {
  return {GetMeasureKind(call, column.type), call.function, column, bounds};
}

SecretValue EvaluateContribution(SecureContext& context, const Block& block, const AggregateCall& call,
                                 const Measure& measure) {
  const RowOperations rows = context.GetRows(block.shape);
  Condition counts = call.filter ? rows.TestTrue(context.Evaluate(block, call.filter)) : Condition{};
  SecretValue value = MakeConstantValue(BigInt(1), measure.column.type);
  if (!call.arguments.empty()) {
    const SecretValue argument = context.Evaluate(block, call.arguments.front());
    if (measure.kind == MeasureKind::kCount) {
      counts = Conjoin(counts, argument.not_null);
    } else {
      value = measure.kind == MeasureKind::kCombining ? KeepBits(rows, argument) : argument;
    }
  }
  return rows.Restrict(value, counts);
}

Combiner MakeCombiner(SecureContext& context, const Measure& measure) {
  const SqlType& type = measure.column.type;
  const std::vector<ExpressionPtr> operands = {MakeColumn(0, type), MakeColumn(1, type)};
  std::vector<ExpressionPtr> arguments = operands;
  if (measure.function == Function::kProduct)
    arguments.insert(arguments.begin(), MakeFunction(Function::kMultiply, operands, type));
  if (measure.function == Function::kLastValue) std::swap(arguments[0], arguments[1]);
  const Function function = measure.function == Function::kMin   ? Function::kLeast
                            : measure.function == Function::kMax ? Function::kGreatest
                                                                 : Function::kCoalesce;
  const ExpressionPtr expression = MakeFunction(function, arguments, type);
  return [&context, expression](Shape shape, const SecretValue& earlier, const SecretValue& later) {
    const Block block{.shape = shape, .columns = {{0, earlier}, {1, later}}};
    return KeepBits(context.GetRows(shape), context.Evaluate(block, expression));
  };
}

ValueId GetSummand(const SecureContext& context, Shape shape, const SecretValue& value,
                   const Condition& condition) {
  const Condition counts = Conjoin(condition, value.not_null);
  if (counts.is_false) return context.GetIndicator(shape, counts);
  if (value.bounds.range.minimum == value.bounds.range.maximum) {
    return context.GetBuilder().AddLinear(
        {{value.bounds.range.minimum, context.GetIndicator(shape, counts)}});
  }
  const RowOperations rows = context.GetRows(shape);
  return rows.GetArithmetic(rows.Mask(value, condition));
}

Condition Summation::TestAny(const SecureContext& context, const std::vector<Condition>& conditions) const {
  if (std::ranges::all_of(conditions, &Condition::is_false)) return kFalseCondition;
  if (disjoin) {
    std::vector<Condition> counted = conditions;
    for (size_t index = 0; index < inputs.size(); ++index)
      counted[index] = Conjoin(inputs[index].counts, counted[index]);
    if (const std::optional<Condition> result = disjoin(counted)) return *result;
  }
  // An OR costs less than an indicator, so aligned inputs get one indicator together.
  std::vector<std::vector<Condition>> alternatives(inputs.size());
  for (size_t index = 0; index < inputs.size(); ++index) {
    alternatives[is_row_by_row ? 0 : inputs[index].first_aligned_input].push_back(
        Conjoin(inputs[index].counts, conditions[index]));
  }
  if (is_row_by_row) return context.GetRows(output_shape).Disjoin(alternatives.front());
  std::vector<ValueId> indicators;
  indicators.reserve(inputs.size());
  for (size_t index = 0; index < inputs.size(); ++index) {
    const Shape shape = inputs[index].shape;
    indicators.push_back(context.GetIndicator(shape, context.GetRows(shape).Disjoin(alternatives[index])));
  }
  const size_t max_count =
      has_one_row_per_input
          ? std::ranges::count_if(
                alternatives,
                [](const auto& members) { return !std::ranges::all_of(members, &Condition::is_false); })
          : max_row_count;
  return context.GetRows(output_shape).TestNonzero(sum(indicators), {0, max_count});
}

SecretValue SumMeasure(const SecureContext& context, const Measure& measure,
                       const std::vector<SecretValue>& contributions, const Summation& summation,
                       bool has_rows) {
  const bool is_logical = measure.kind == MeasureKind::kAny || measure.kind == MeasureKind::kAll;
  const bool saturates = measure.may_saturate && summation.combine;
  std::vector<Condition> not_nulls;
  std::vector<Condition> witnesses;  // rows that decide kAny or kAll
  std::vector<ValueId> summands;
  for (size_t input = 0; input < contributions.size(); ++input) {
    const SecretValue& value = contributions[input];
    const RowOperations rows = context.GetRows(summation.inputs[input].shape);
    not_nulls.push_back(value.not_null);
    if (is_logical) {
      const Condition is_true = rows.TestTrue(value);
      witnesses.push_back(measure.kind == MeasureKind::kAny ? is_true
                                                            : Conjoin(value.not_null, rows.Negate(is_true)));
    } else if (!saturates) {
      summands.push_back(
          GetSummand(context, summation.inputs[input].shape, value, summation.inputs[input].counts));
    }
  }
  SecretValue result;
  if (is_logical) {
    const Condition has_witness = summation.TestAny(context, witnesses);
    result = MakeBooleanValue(context.GetBuilder(),
                              measure.kind == MeasureKind::kAny
                                  ? has_witness
                                  : context.GetRows(summation.output_shape).Negate(has_witness));
  } else if (saturates) {
    result = SumWithSaturation(context, measure, contributions, summation);
  } else {
    const std::optional<ValueId> total = measure.kind == MeasureKind::kSum
                                             ? SumByPlanes(context, contributions.front(), summation)
                                             : std::nullopt;
    result = MakeArithmeticValue(total ? *total : summation.sum(summands), measure.column.type,
                                 measure.bounds.range);
    result.bounds.domain = measure.bounds.domain;
    if (HasFewOutputRows(summation)) result = RestartRing(context.GetRows(summation.output_shape), result);
  }
  if (measure.kind == MeasureKind::kCount ||
      (has_rows && std::ranges::all_of(not_nulls, &Condition::IsTrue))) {
    return result;
  }
  const Condition has_values = summation.TestAny(context, not_nulls);
  if (!is_logical) result.zero_unless = has_values;
  return context.GetRows(summation.output_shape).Restrict(result, has_values);
}

}  // namespace tercet
