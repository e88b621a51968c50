// One compilation of one query alone, with given alternatives, down to a program with an exact cost.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "compiler/lowering/batch_lowering.h"
#include "compiler/passes/optimizer.h"

namespace tercet {

struct Trial {
  Decisions decisions;
  KeyedQuery query;
  std::unique_ptr<BatchLowering> lowering;
  LoweredQuery lowered;
  Program program;
  std::optional<QueryCost> cost;  // unset if there is no program
  // Why there is no program, or which of the federation's limits it exceeds.
  std::optional<std::string> refusal;
  // A deterministic measure of the time that the trial took, in units of about a microsecond.
  uint64_t work = 0;
};

// `earlier` is another trial of `imported` whose circuits are reused, or null.
Trial RunTrial(PlanAnalyzer& analyzer, const Query& imported, const ScannedColumns& read_columns,
               const CompileOptions& options, Alternatives alternatives, const Trial* earlier,
               PassCache& pass_cache);

// The refusal of a plan with `cost` and `steps`, if any. While a party is replaced, CompileBatch leaves this
// check to the admission of new queries, so that an accepted query survives its costlier second plan.
std::optional<std::string> FindExceededLimit(const Limits& limits, const QueryCost& cost,
                                             const std::vector<std::string>& steps);

// Runs `step`, and returns the message of its user error or broken invariant. Compilation reads public
// metadata only, so the message may be shown to anyone.
std::optional<std::string> CatchRefusal(const std::function<void()>& step);

}  // namespace tercet
