// Rebuilds a secret Aggregate or Window call by call, so that one rewrite of a call serves both operators.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "compiler/passes/aggregation/aggregate_algebra.h"

namespace tercet {

inline const WindowFrame kWholePartition{.is_range = false, .end = std::nullopt};

// A quantile compares all pairs of rows of a moving frame.
inline constexpr int64_t kMaxListedFrameRows = 32;

// For an Aggregate, each group counts as a partition, and as the frame of its calls.
class CallRewriter {
 public:
  // Returns the value of `call`, of `type`, in terms of what it adds to `rewriter`. Null keeps the call.
  using Rewrite =
      std::function<ExpressionPtr(const AggregateCall& call, const SqlType& type, CallRewriter& rewriter)>;

  // Applies `rewrite` to each call of each secret Aggregate and Window of `plan`.
  static PlanPtr RewriteCalls(const PlanPtr& plan, PassContext& context, const Rewrite& rewrite);
  // Also rewrites the calls that run in cleartext.
  static PlanPtr RewriteAllCalls(const PlanPtr& plan, PassContext& context, const Rewrite& rewrite);

  const PlanPtr& GetNode() const { return plan_; }
  PlanAnalyzer& GetAnalyzer() const { return context_.analyzer; }
  bool IsWindow() const { return plan_->GetIf<Window>() != nullptr; }
  const WindowFrame& GetFrame() const { return frame_; }
  const std::vector<SortKey>& GetOrder() const { return window_.order; }
  bool CoversPartition() const;
  // True for a ROWS frame of 1 to kMaxListedFrameRows rows.
  bool HasSmallFrame() const;

  // Of an expression over the operator's input.
  ValueBounds GetBounds(const ExpressionPtr& expression) const {
    return context_.analyzer.GetBounds(input_, expression);
  }
  uint64_t GetPartitionSizeBound() const;
  // True if one local subplan has all columns that `expression` reads.
  bool IsLocal(const ExpressionPtr& expression) const;

  // Adds `call` over the current frame, and returns its output.
  ExpressionPtr AddCall(AggregateCall call, const SqlType& type);
  // `value` in each row of the current frame, and NULL for a row outside the partition. Requires
  // HasSmallFrame().
  std::vector<ExpressionPtr> ListFrameValues(const ExpressionPtr& value);
  // Adds a Window below the operator, within its partitions and `subpartitions`, and returns the outputs of
  // `calls`. Equal requests share one Window.
  std::vector<ExpressionPtr> AddInputWindow(const std::vector<ExpressionPtr>& subpartitions,
                                            std::vector<SortKey> order, std::vector<WindowCall> calls,
                                            const std::vector<SqlType>& types,
                                            std::vector<double> quantile_fractions = {});
  // A Window with only row_number().
  ExpressionPtr AddPosition(const std::vector<ExpressionPtr>& subpartitions, std::vector<SortKey> order);

 private:
  CallRewriter(PlanPtr plan, PassContext& context);
  PlanPtr RewriteNode(const Rewrite& rewrite);

  PlanPtr plan_;
  PassContext& context_;
  PlanPtr input_;
  AggregateBuilder aggregate_;
  Window window_;  // for an Aggregate, only its groups as partitions
  std::vector<PlanColumn> window_outputs_;
  WindowFrame frame_ = kWholePartition;
  std::map<std::string, std::vector<ExpressionPtr>> input_windows_;  // by fingerprint
};

}  // namespace tercet
