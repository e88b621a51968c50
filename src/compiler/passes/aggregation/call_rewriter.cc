#include "compiler/passes/aggregation/call_rewriter.h"

#include "compiler/passes/aggregation/remove_distinct.h"
#include "plan/canonical_plan.h"
#include "plan/expression_traits.h"

namespace tercet {

PlanPtr CallRewriter::RewriteCalls(const PlanPtr& plan, PassContext& context, const Rewrite& rewrite) {
  return RewriteAllCalls(
      plan, context, [&](const AggregateCall& call, const SqlType& type, CallRewriter& rewriter) {
        return context.IsSecret(rewriter.GetNode()) ? rewrite(call, type, rewriter) : nullptr;
      });
}

PlanPtr CallRewriter::RewriteAllCalls(const PlanPtr& plan, PassContext& context, const Rewrite& rewrite) {
  return TransformBottomUp(plan, [&](const PlanPtr& node) {
    const bool has_calls = node->GetIf<Aggregate>() != nullptr || node->GetIf<Window>() != nullptr;
    return has_calls ? CallRewriter(node, context).RewriteNode(rewrite) : node;
  });
}

CallRewriter::CallRewriter(PlanPtr plan, PassContext& context)
    : plan_(std::move(plan)), context_(context), input_(plan_->inputs.front()), aggregate_(context) {}

bool CallRewriter::CoversPartition() const {
  return !frame_.excludes_current_row && !frame_.start &&
         (!frame_.end || (frame_.is_range && window_.order.empty()));
}

bool CallRewriter::HasSmallFrame() const {
  if (frame_.is_range || !frame_.start || !frame_.end) return false;
  const BigInt row_count = BigInt(*frame_.end) - *frame_.start + (frame_.excludes_current_row ? 0 : 1);
  return row_count >= 1 && row_count <= kMaxListedFrameRows && *frame_.end < INT64_MAX;
}

std::vector<ExpressionPtr> CallRewriter::ListFrameValues(const ExpressionPtr& value) {
  std::vector<ExpressionPtr> values;
  for (int64_t offset = frame_.start.value(); offset <= frame_.end.value(); ++offset) {
    if (offset == 0 && frame_.excludes_current_row) continue;
    window_.calls.push_back({{offset < 0 ? Function::kLag : Function::kLead,
                              {value, MakeInteger(std::abs(offset)), MakeConstant({}, value->type)}}});
    values.push_back(MakeColumn(window_outputs_.emplace_back(context_.MakeFreshColumn(value->type))));
  }
  return values;
}

bool CallRewriter::IsLocal(const ExpressionPtr& expression) const {
  return std::ranges::any_of(ListNodes(input_), [&](const PlanPtr& node) {
    return context_.IsLocal(node) && ReadsOnly(expression, GetColumns(node));
  });
}

uint64_t CallRewriter::GetPartitionSizeBound() const {
  return context_.analyzer.GetGroupSizeBound(plan_->inputs.front(), GetPlainColumns(window_.partitions));
}

ExpressionPtr CallRewriter::AddCall(AggregateCall call, const SqlType& type) {
  if (IsWindow()) {
    window_.calls.push_back({std::move(call), frame_});
    return MakeColumn(window_outputs_.emplace_back(context_.MakeFreshColumn(type)));
  }
  call.is_distinct = call.is_distinct && !AreArgumentsDistinct(call, plan_, context_);
  return aggregate_.AddCall(std::move(call), type);
}

std::vector<ExpressionPtr> CallRewriter::AddInputWindow(const std::vector<ExpressionPtr>& subpartitions,
                                                        std::vector<SortKey> order,
                                                        std::vector<WindowCall> calls,
                                                        const std::vector<SqlType>& types,
                                                        std::vector<double> quantile_fractions) {
  Window window{window_.partitions, std::move(order), std::move(calls), false, std::move(quantile_fractions)};
  window.partitions.insert(window.partitions.end(), subpartitions.begin(), subpartitions.end());
  std::vector<ExpressionPtr>& outputs = input_windows_[GetFingerprint(MakeNode(window, {}, {}))];
  if (!outputs.empty()) return outputs;
  std::vector<PlanColumn> columns = input_->columns;
  for (const SqlType& type : types)
    outputs.push_back(MakeColumn(columns.emplace_back(context_.MakeFreshColumn(type))));
  input_ = MakeNode(std::move(window), {input_}, std::move(columns));
  return outputs;
}

ExpressionPtr CallRewriter::AddPosition(const std::vector<ExpressionPtr>& subpartitions,
                                        std::vector<SortKey> order) {
  return AddInputWindow(subpartitions, std::move(order), {{.call = {Function::kRowNumber}}}, {kBigintType})
      .front();
}

PlanPtr CallRewriter::RewriteNode(const Rewrite& rewrite) {
  std::vector<WindowCall> calls;
  const auto* aggregate = plan_->GetIf<Aggregate>();
  if (aggregate != nullptr) {
    aggregate_.AddGroupsOf(plan_, aggregate->groups);
    window_.partitions = aggregate->groups;
    for (const AggregateCall& call : aggregate->calls) calls.push_back({call, kWholePartition});
  } else {
    window_ = *plan_->GetIf<Window>();
    calls = std::exchange(window_.calls, {});
  }
  Substitution results;
  bool is_rewritten = false;
  size_t index = plan_->columns.size() - calls.size();
  for (const auto& [call, frame] : calls) {
    frame_ = frame;
    const PlanColumn& column = plan_->columns[index++];
    const ExpressionPtr result = rewrite(call, column.type, *this);
    is_rewritten = is_rewritten || result != nullptr;
    results[column.id] = result != nullptr ? MakeCast(result, column.type) : AddCall(call, column.type);
  }
  if (!is_rewritten) return plan_;
  if (aggregate != nullptr)
    return MakeProjection(aggregate_.Build(input_, aggregate->is_per_owner), plan_->columns, results);
  std::vector<PlanColumn> columns = input_->columns;
  columns.insert(columns.end(), window_outputs_.begin(), window_outputs_.end());
  return MakeProjection(MakeNode(window_, {input_}, std::move(columns)), plan_->columns, results);
}

}  // namespace tercet
