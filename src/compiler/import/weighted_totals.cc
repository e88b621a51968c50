#include "compiler/import/weighted_totals.h"

#include <algorithm>
#include <map>
#include <set>

#include "compiler/import/linear_dependence.h"
#include "compiler/import/summand_terms.h"
#include "compiler/lineage/divisions.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

using enum Function;

constexpr uint64_t kMinCommonRowCount = 5;

// What a summed value is computed from, also below inner aggregates and unions.
struct ValueSources {
  ColumnSet private_columns;             // outside of conditions
  std::vector<ExpressionPtr> functions;  // the outermost parts that are no polynomials of private columns
  bool has_private_function = false;     // one of `functions` computes with a private column
};

class SourceTracer {
 public:
  SourceTracer(const PlanPtr& plan, const Federation& federation) {
    std::set<PlanPtr> private_nodes;
    for (const PlanPtr& node : ListNodes(plan)) {
      const auto* scan = node->GetIf<Scan>();
      if (scan != nullptr && federation.tables.contains(scan->table) &&
          !federation.tables.at(scan->table).is_public) {
        private_nodes.insert(node);
        private_columns_.merge(GetColumns(node));
      }
      for (const PlanPtr& input : node->inputs) {
        if (!private_nodes.contains(input)) continue;
        private_nodes.insert(node);
        for (size_t index = 0; node->GetIf<Union>() != nullptr && index < node->columns.size(); ++index)
          definitions_[node->columns[index].id].push_back(MakeColumn(input->columns[index]));
      }
      if (private_nodes.contains(node)) AddDefinitions(node);
    }
  }

  ValueSources TraceValue(const ExpressionPtr& value) const {
    Trace trace;
    VisitValue(value, /*is_factor=*/false, /*is_operand=*/false, trace);
    return trace.sources;
  }

 private:
  struct Trace {
    ValueSources sources;
    std::set<std::tuple<ExpressionPtr, bool, bool>> visited;  // definitions share their operands
  };

  void AddDefinitions(const PlanPtr& node) {
    if (node->GetIf<Project>() == nullptr && node->GetIf<Aggregate>() == nullptr) return;
    for (const auto& [column, definition] : GetDefinitions(node)) {
      if (!IsColumn(definition) || definition->column != column) definitions_[column].push_back(definition);
    }
    for (const auto& [call, column] : ListCalls(node)) {
      if (IsCount(call)) {
        private_columns_.insert(column.id);
      } else {
        definitions_[column.id].push_back(call.arguments.front());
      }
    }
  }

  // The conditions of a whole summand form cells, but those of a factor or term are a weight. `is_operand`
  // holds within a function.
  void VisitValue(const ExpressionPtr& expression, bool is_factor, bool is_operand, Trace& trace) const {
    if (!trace.visited.emplace(expression, is_factor, is_operand).second) return;
    const auto add_function = [&](const ExpressionPtr& function) {
      if (!is_operand) FindOrAppend(trace.sources.functions, function);
    };
    const Summand summand = ParseSummand(expression);
    if (is_factor && !summand.conditions.empty()) add_function(expression);
    const ExpressionPtr& value = summand.value;
    if (!value || value->type == kBooleanType) return;
    if (!IsColumn(value)) {
      const bool is_polynomial =
          IsNumberType(value->type) && IsCallOf(value, {kAdd, kSubtract, kMultiply, kDivide});
      if (!is_polynomial) add_function(value);
      for (size_t index = 0; index < value->arguments.size(); ++index) {
        const ExpressionPtr& argument = value->arguments[index];
        const bool is_divisor = IsCallOf(value, {kDivide}) && index == 1 && !GetColumns(argument).empty();
        if (is_divisor) add_function(argument);
        VisitValue(argument, /*is_factor=*/true, is_operand || is_divisor || !is_polynomial, trace);
      }
    } else if (definitions_.contains(value->column)) {
      for (const ExpressionPtr& definition : definitions_.at(value->column))
        VisitValue(definition, is_factor, is_operand, trace);
    } else if (private_columns_.contains(value->column)) {
      trace.sources.private_columns.insert(value->column);
      trace.sources.has_private_function |= is_operand;
    } else {
      add_function(value);
    }
  }

  ColumnSet private_columns_;
  std::map<ColumnId, std::vector<ExpressionPtr>> definitions_;  // a union has several
};

// One value, or the count of rows, with the conditions under which the calls total it.
struct BaseTotal {
  ExpressionPtr value;  // null for the count
  std::vector<ExpressionPtr> conditions;
};

std::vector<BaseTotal> ListBaseTotals(const std::vector<AggregateCall>& calls,
                                      const Substitution& definitions) {
  std::vector<BaseTotal> totals;
  for (const AggregateCall& call : calls) {
    for (const Summand& summand : ListSummands(call, definitions, {})) {
      if (summand.value && !IsNumberType(summand.value->type)) continue;
      auto total = std::ranges::find_if(totals, [&](const BaseTotal& other) {
        return other.value && summand.value ? AreEqual(other.value, summand.value)
                                            : other.value == summand.value;
      });
      if (total == totals.end()) total = totals.insert(total, {summand.value});
      FindOrAppend(total->conditions, CombineConditions(summand.conditions));
    }
  }
  return totals;
}

// `value`, or 1 if it is null, in the rows that satisfy one of `conditions`. 0 in the others, and for NULL.
ExpressionPtr MakeRowValue(const ExpressionPtr& value, const std::vector<ExpressionPtr>& conditions) {
  const ExpressionPtr zero = MakeZero(kDoubleType);
  ExpressionPtr result = value ? MakeFunction(kCoalesce, {MakeCast(value, kDoubleType), zero}, kDoubleType)
                               : MakeConstant(1.0, kDoubleType);
  if (ContainsEqual(conditions, MakeBoolean(true))) return result;
  return MakeCase({conditions.size() == 1 ? conditions[0] : MakePredicate(kOr, conditions), result, zero});
}

// The values of `totals` that are totaled under each of `conditions`.
std::vector<ExpressionPtr> ListTotaledValues(const std::vector<BaseTotal>& totals,
                                             const std::vector<ExpressionPtr>& conditions) {
  std::vector<ExpressionPtr> values;
  for (const BaseTotal& total : totals) {
    const auto is_totaled = [&](const ExpressionPtr& condition) {
      return ContainsEqual(total.conditions, condition);
    };
    if (total.value && std::ranges::all_of(conditions, is_totaled)) values.push_back(total.value);
  }
  return values;
}

class PairLister {
 public:
  PairLister(const Aggregate& aggregate, const PlanPtr& input, const PlanPtr& scan,
             const Substitution& definitions, const Federation& federation)
      : definitions_(definitions), scan_(scan), tracer_(input, federation) {
    std::vector<AggregateCall> calls = aggregate.calls;
    std::erase_if(calls, [](const AggregateCall& call) {
      return call.is_distinct || (call.function != kSum && call.function != kAvg && !IsCount(call));
    });
    totals_ = ListBaseTotals(calls, definitions);
  }

  std::vector<TotalPair> ListPairs(const Substitution& unrounded_columns) {
    for (const BaseTotal& total : totals_) {
      if (!total.value) continue;
      AppendPairs(total, total.value);
      // The rounding errors would give each contributor its own ratio.
      if (IsRounding(total.value)) AppendPairs(total, total.value->arguments[0]);
      if (IsColumn(total.value) && unrounded_columns.contains(total.value->column))
        AppendPairs(total, unrounded_columns.at(total.value->column));
    }
    return pairs_;
  }

 private:
  // `value` is that of `total`, possibly without its rounding, or without terms that other totals give.
  void AppendPairs(const BaseTotal& total, const ExpressionPtr& value) {
    const ValueSources sources = tracer_.TraceValue(value);
    if (!IsNumberType(value->type) || sources.functions.empty() ||
        (!sources.private_columns.empty() && !Intersects(sources.private_columns, GetColumns(scan_))))
      return;
    std::vector<BaseTotal> bases;
    std::ranges::copy_if(totals_, std::back_inserter(bases),
                         [&](const BaseTotal& other) { return other.value != total.value; });
    const ExpressionPtr sum = ParseSummand(value, definitions_).value;
    if (sum && IsCallOf(sum, {kAdd, kSubtract}) && sum->arguments.size() == 2) {
      const LinearSpan span(ListTotaledValues(bases, total.conditions), definitions_);
      for (const size_t index : {0, 1}) {
        if (span.ContainsValue(sum->arguments[index])) AppendPairs(total, sum->arguments[1 - index]);
      }
    }
    std::vector<std::vector<ExpressionPtr>> row_sets;  // those of each subtotal, and of all together
    row_sets.reserve(total.conditions.size() + 1);
    for (const ExpressionPtr& condition : total.conditions) row_sets.push_back({condition});
    if (row_sets.size() > 1 && !ContainsEqual(total.conditions, MakeBoolean(true)))
      row_sets.push_back(total.conditions);
    for (const std::vector<ExpressionPtr>& conditions : row_sets) {
      for (const BaseTotal& base : bases) AppendPair(value, conditions, sources, base);
      if (const ExpressionPtr factor = FindComputableFactor(value, conditions, bases))
        AppendPair(value, conditions, sources, {factor, conditions});
    }
  }

  void AppendPair(const ExpressionPtr& value, const std::vector<ExpressionPtr>& conditions,
                  const ValueSources& sources, const BaseTotal& base) {
    const ValueSources base_sources = base.value ? tracer_.TraceValue(base.value) : ValueSources();
    if (std::ranges::is_permutation(sources.functions, base_sources.functions, AreEqual)) return;
    const bool has_known_ratio = !sources.has_private_function && !sources.private_columns.empty() &&
                                 sources.private_columns == base_sources.private_columns;
    TotalPair pair{.weighted_value = MakeRowValue(value, conditions),
                   .base_value = MakeRowValue(base.value, base.conditions),
                   .min_row_count = has_known_ratio ? 1 : kMinCommonRowCount};
    for (const ExpressionPtr& base_condition : base.conditions) {
      if (base.conditions.size() > 1 && !IsConstant(base_condition))
        pair.predicates.push_back(MakePredicate(kCoalesce, {base_condition, MakeBoolean(false)}));
    }
    const auto is_mirrored = [&](const TotalPair& other) {
      return other.predicates.empty() && AreEqual(other.weighted_value, pair.base_value) &&
             AreEqual(other.base_value, pair.weighted_value);
    };
    if (!pair.predicates.empty() || std::ranges::none_of(pairs_, is_mirrored))
      pairs_.push_back(std::move(pair));
  }

  // The operand of the product `value` that is a combination of several `bases` under `conditions`, such as
  // x + y beside sum(x) and sum(y). Null if it has none.
  ExpressionPtr FindComputableFactor(const ExpressionPtr& value, const std::vector<ExpressionPtr>& conditions,
                                     const std::vector<BaseTotal>& bases) const {
    const ExpressionPtr product = ParseSummand(value, definitions_).value;
    if (!product || !IsCallOf(product, {kMultiply, kDivide})) return nullptr;
    const std::vector<ExpressionPtr> values = ListTotaledValues(bases, conditions);
    const LinearSpan span(values, definitions_);
    for (const ExpressionPtr& operand : product->arguments) {
      const ExpressionPtr factor = ParseSummand(operand, definitions_).value;
      if (factor && IsNumberType(factor->type) && IsCallOf(factor, {kAdd, kSubtract, kMultiply}) &&
          !ContainsEqual(values, factor) && span.ContainsValue(factor))
        return operand;
    }
    return nullptr;
  }

  const Substitution& definitions_;
  const PlanPtr scan_;
  const SourceTracer tracer_;
  std::vector<BaseTotal> totals_;
  std::vector<TotalPair> pairs_;
};

}  // namespace

std::vector<TotalPair> ListTotalPairs(const Aggregate& aggregate, const PlanPtr& input, const PlanPtr& scan,
                                      const Substitution& definitions, const Substitution& unrounded_columns,
                                      const Federation& federation) {
  return PairLister(aggregate, input, scan, definitions, federation).ListPairs(unrounded_columns);
}

}  // namespace tercet
