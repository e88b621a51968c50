// Runs seeded random batches on shares, compares them with plain DuckDB, and prints each wrong answer and
// crash, then the number of queries by outcome and by cause of refusal. tests/sql/README.md shows how to use
// it.
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <map>
#include <nlohmann/json.hpp>
#include <regex>

#include "common/error.h"
#include "common/files.h"
#include "tests/local/support/differential/scenario.h"
#include "tests/runtime/support/warm_cache_batch.h"

namespace tercet {
namespace {

struct Options {
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  size_t job_count = 1;
  unsigned timeout_seconds = 300;
  bool warms_cache = false;
  std::optional<ScenarioKind> kind;
  std::optional<size_t> query_index;
  std::optional<std::string> sql;
  std::filesystem::path output_directory;
};

// The start of a refusal, without the names, expressions and numbers that vary between queries.
std::string GetRefusalCause(const std::string& refusal) {
  static const std::regex kVariableParts(R"(join on .* is |^.* would share |\(.*\)|[0-9]+)");
  return std::regex_replace(refusal.substr(0, refusal.find_first_of(";\n")), kVariableParts, "_")
      .substr(0, 120);
}

// Runs each scenario in a child process, so that a signal or a timeout ends only that one.
class Tester {
 public:
  explicit Tester(Options options) : options_(std::move(options)) {}

  // Returns true if there was no wrong answer and no crash.
  bool RunSeeds() {
    for (uint64_t seed = options_.first_seed; seed < options_.first_seed + options_.seed_count; ++seed) {
      if (children_.size() == options_.job_count) CollectChild();
      StartChild(seed);
    }
    while (!children_.empty()) CollectChild();
    for (const auto& [label, count] : counts_) {
      fmt::print("{:7} {:6.2f}%  {}\n", count,
                 100.0 * static_cast<double>(count) / static_cast<double>(query_count_), label);
    }
    fmt::print("{:7} queries\n", query_count_);
    return !has_failure_;
  }

 private:
  Scenario MakeScenario(uint64_t seed) const {
    Scenario scenario = GenerateScenario(seed, options_.kind.value_or(GetDefaultKind(seed)));
    if (options_.query_index)
      scenario.queries = {options_.sql.value_or(scenario.queries.at(*options_.query_index))};
    return scenario;
  }

  std::filesystem::path GetResultPath(uint64_t seed) const {
    return directory_.GetPath() / fmt::format("{}.json", seed);
  }

  void StartChild(uint64_t seed) {
    static_cast<void>(std::fflush(stdout));
    const pid_t child = fork();
    if (child < 0) throw EnvironmentError("fork failed");
    children_[child] = seed;
    if (child > 0) return;
    alarm(options_.timeout_seconds);
    setenv("TMPDIR", directory_.GetPath().c_str(), 1);  // so that the parent removes what a crash leaves
    nlohmann::json results;
    for (const auto& [verdict, detail] :
         RunScenario(MakeScenario(seed), options_.warms_cache ? RunWarmCacheBatch : RunSqlBatch))
      results.push_back({verdict, detail});
    WriteFileAtomically(GetResultPath(seed),
                        results.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
    _exit(0);
  }

  void CollectChild() {
    int status = 0;
    const uint64_t seed = children_.extract(wait(&status)).mapped();
    const size_t query_count = options_.query_index ? 1 : kScenarioQueryCount;
    query_count_ += query_count;
    if (status != 0) {
      const std::string label = WTERMSIG(status) == SIGALRM ? "TIMEOUT of the batch" : "CRASH of the batch";
      counts_[label] += query_count;
      ReportFailure(MakeScenario(seed), seed,
                    fmt::format("{}: seed {}, wait status {}", label, seed, status));
      return;
    }
    const nlohmann::json results = nlohmann::json::parse(ReadFile(GetResultPath(seed)));
    for (size_t index = 0; index < results.size(); ++index) {
      const QueryOutcome outcome{results[index][0].get<Verdict>(), results[index][1].get<std::string>()};
      const std::string label = GetLabel(outcome);
      ++counts_[label];
      if (outcome.verdict != Verdict::kWrongAnswer && outcome.verdict != Verdict::kCrash) continue;
      const Scenario scenario = MakeScenario(seed);
      ReportFailure(
          scenario, seed,
          fmt::format("{}: seed {}, query {}\n{}\n{}", label, seed, options_.query_index.value_or(index),
                      scenario.queries[index], outcome.detail));
    }
  }

  static std::string GetLabel(const QueryOutcome& outcome) {
    switch (outcome.verdict) {
      case Verdict::kEqual:
        return "equal: " + outcome.detail;
      case Verdict::kRefused:
        return "refused: " + GetRefusalCause(outcome.detail);
      case Verdict::kReferenceFailed:
        return "not compared: " + outcome.detail;

      case Verdict::kWrongAnswer:
        return "WRONG ANSWER";
      case Verdict::kCrash:
        break;
    }
    return "CRASH";
  }

  void ReportFailure(const Scenario& scenario, uint64_t seed, const std::string& text) {
    has_failure_ = true;
    fmt::print("{}\n\n", text);
    if (!options_.output_directory.empty())
      WriteScenario(scenario, options_.output_directory / std::to_string(seed));
  }

  Options options_;
  TemporaryDirectory directory_;
  std::map<pid_t, uint64_t> children_;  // their seeds
  std::map<std::string, size_t> counts_;
  size_t query_count_ = 0;
  bool has_failure_ = false;
};

}  // namespace
}  // namespace tercet

int main(int argc, char** argv) {
  tercet::Options options;
  CLI::App app(
      fmt::format("Compares Tercet with DuckDB on {} random queries per seed", tercet::kScenarioQueryCount));
  app.add_option("--first-seed", options.first_seed);
  app.add_option("--seed-count", options.seed_count);
  app.add_option("--jobs", options.job_count, "Seeds to run at once")->check(CLI::PositiveNumber);
  app.add_option("--timeout-seconds", options.timeout_seconds, "Per seed");
  app.add_flag("--warm-cache", options.warms_cache,
               "Use the distributed runtime, and run each query in an earlier batch too");
  using enum tercet::ScenarioKind;
  const std::map<std::string, tercet::ScenarioKind> kinds = {
      {"secret", kSecret},       {"one-owner", kOneOwner},       {"large", kLarge},
      {"invariant", kInvariant}, {"cached-index", kCachedIndex}, {"terms", kTerms},
      {"order", kOrder}};
  app.add_option("--kind", options.kind, "Of every seed; by default, 6 of 10 seeds are secret")
      ->transform(CLI::CheckedTransformer(kinds));
  app.add_option("--query", options.query_index, "Run only the query with this index")
      ->check(CLI::Range(size_t{0}, tercet::kScenarioQueryCount - 1));
  app.add_option("--sql", options.sql, "Replaces the text of that query, to reduce a failure")
      ->needs("--query");
  app.add_option("--output-directory", options.output_directory,
                 "Receives the data set and queries of each failing seed");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::err);
  return tercet::Tester(options).RunSeeds() ? 0 : 1;
}
