// Compiles each query alone in a child process, before a node compiles it in its own.
#pragma once

#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "compiler/compilation_size.h"
#include "server/api/compile_input.h"
#include "server/isolation/isolated_call.h"

namespace tercet {

inline constexpr IsolationLimits kCompilationLimits{.cpu_time = std::chrono::seconds(20)};

// A disclosure beside the cost of a plan without its guard.
inline constexpr std::string_view kUnguardedCostNote =
    "The cost shown applies only if all owners allow detail.";

struct ScreenedQuery {
  std::optional<std::string> refusal;
  std::vector<std::string> tables;  // as in QueryPlan
  bool is_fatal = false;            // the child process died or was killed, so no node may compile the query
  std::vector<std::string> disclosures;  // as in QueryPlan
  bool is_detail = false;
  std::set<std::string> feedback_recipients;  // as in BatchQuery
  bool has_few_owners = false;
  bool has_guard = false;  // CompileOptions::guarded_queries changes its plan
  CompilationSize size;
  QueryCost cost;
};

// Every node compiles all queries of a batch in its own process, so their sizes have a common limit.
class BatchSizeLimit {
 public:
  static constexpr uint64_t kMaxConstantBytes = uint64_t{256} << 20;
  static constexpr uint64_t kMaxOperationCount = 4'000'000;
  static constexpr uint64_t kMaxGateCount = 120'000'000;  // of distinct circuits, at 12 bytes each

  // Counts a query of `size`, or returns its refusal if it does not fit beside the counted ones.
  std::optional<std::string> AddQuery(const CompilationSize& size);

 private:
  CompilationSize total_;
};

extern const IsolatedFunction kScreenQuery;

std::string DescribeFatalQuery(const IsolatedCallError& error);

// Parallel to `queries`. Thread-safe. Throws EnvironmentError.
std::vector<ScreenedQuery> ScreenQueries(const Catalog& catalog, const std::vector<QueryText>& queries,
                                         const CompileOptions& options,
                                         const std::stop_token& stop_token = {});

// `results` are those of ScreenQueries without guards. Screens again, with its guard, each query of
// `options.guarded_queries` that has one and is not refused, and updates its refusal, disclosures, size and
// cost.
void ScreenGuardedQueries(const Catalog& catalog, const std::vector<QueryText>& queries,
                          const CompileOptions& options, std::vector<ScreenedQuery>& results,
                          const std::stop_token& stop_token = {});

// ScreenQueries, then ScreenGuardedQueries for all of `queries`. `options` must guard none.
std::vector<ScreenedQuery> ScreenWithGuards(const Catalog& catalog, const std::vector<QueryText>& queries,
                                            CompileOptions options, const std::stop_token& stop_token = {});

// CompileBatch, which also refuses the queries that ScreenQueries finds fatal or that exceed the
// BatchSizeLimit, and clears their texts.
BatchPlan CompileScreenedBatch(const Catalog& catalog, std::vector<QueryText>& queries,
                               const CompileOptions& options, const std::stop_token& stop_token = {});

}  // namespace tercet
