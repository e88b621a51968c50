#include "server/coordinator/approvals/template_review.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/error.h"
#include "compiler/disclosures.h"
#include "server/plans/query_screen.h"
#include "server/sql/template_meaning.h"
#include "server/sql/template_parser.h"

namespace tercet {
namespace {

constexpr size_t kMaxSampleCount = 16;

// "The answer's rows are not grouped by a key", which another argument's warning must not stand beside.
bool IsReassurance(const std::string& disclosure) { return disclosure.starts_with(kCoarseRowsPrefix); }

// Of a range: its ends, and the values that make a divisor or a width smallest.
std::vector<std::string> ListSampleValues(const QueryTemplate& query_template, const std::string& name) {
  const QueryParameter& parameter = query_template.parameters.at(name);
  std::vector<std::string> values = parameter.values;
  if (!parameter.is_range) return values;
  for (const char* value : {"1", "0", "-1"}) {
    try {
      const std::string canonical =
          query_template.SelectArguments(query_template.AddExampleArguments({{name, value}})).at(name);
      if (std::ranges::count(values, canonical) == 0) values.push_back(canonical);
    } catch (const UserError&) {
      continue;  // it is not permitted
    }
  }
  return values;
}

struct ArgumentSample {
  std::vector<QueryArguments> bindings;
  bool is_complete = true;
};

// The example arguments come first, then all first values, the changes of one argument, and so on.
ArgumentSample SampleArguments(const QueryTemplate& query_template) {
  ArgumentSample sample{{query_template.AddExampleArguments()}};
  const auto add_binding = [&](QueryArguments arguments) {
    if (std::ranges::count(sample.bindings, arguments) > 0) return;
    sample.is_complete &= sample.bindings.size() < kMaxSampleCount;
    if (sample.bindings.size() < kMaxSampleCount) sample.bindings.push_back(std::move(arguments));
  };
  QueryArguments first_values;
  std::map<std::string, std::vector<std::string>> values;
  for (const auto& [name, parameter] : query_template.parameters) {
    first_values[name] = parameter.values.front();
    values[name] = ListSampleValues(query_template, name);
    sample.is_complete &= !parameter.is_range;
  }
  add_binding(first_values);
  for (size_t index = 0; index < sample.bindings.size(); ++index) {
    for (size_t rank = 0; rank <= kMaxSampleCount; ++rank) {
      for (const auto& [name, candidates] : values) {
        if (rank >= candidates.size()) continue;
        QueryArguments arguments = sample.bindings[index];
        arguments[name] = candidates[rank];
        add_binding(std::move(arguments));
      }
    }
  }
  return sample;
}

std::string FormatArguments(const QueryArguments& arguments) {
  std::vector<std::string> phrases;
  for (const auto& [name, value] : arguments) phrases.push_back(fmt::format("${} = {}", name, value));
  return fmt::format("{}", fmt::join(phrases, ", "));
}

// A permitted value of the DECIMAL `parameter` with the most digits after its point.
std::string FindFinestValue(const QueryParameter& parameter) {
  std::vector<std::string> values = parameter.values;
  if (parameter.is_range && values.front() != values.back()) {
    std::string digits = values.front();
    std::erase(digits, '.');
    values.push_back(FormatScaledInteger(BigInt(digits, 10) + 1, ParseType(parameter.type).scale));
  }
  return std::ranges::max(values, {}, CountFractionDigits);
}

// Appends a warning if a run refuses the permitted arguments with the most digits.
void AddRoundingWarning(const Federation& federation, const QueryTemplate& query_template,
                        std::vector<std::string>& disclosures) {
  QueryArguments arguments = query_template.AddExampleArguments();
  for (const auto& [name, parameter] : query_template.parameters) {
    if (ParseType(parameter.type).kind == TypeKind::kDecimal) arguments[name] = FindFinestValue(parameter);
  }
  try {
    CheckArgumentDigits(federation, query_template, arguments);
  } catch (const UserError& error) {
    disclosures.push_back(
        fmt::format("A run with {} is refused: {}.", FormatArguments(arguments), error.what()));
  }
}

}  // namespace

void AddArgumentDisclosures(const Catalog& catalog, const QueryTemplate& query_template,
                            CompileOptions options, const std::stop_token& stop_token,
                            std::vector<std::string>& disclosures) {
  const ArgumentSample sample = SampleArguments(query_template);
  std::vector<QueryText> queries;
  for (size_t index = 1; index < sample.bindings.size(); ++index)
    queries.push_back({"sample", query_template.BindArguments(sample.bindings[index])});
  options.defers_plan_refusals = true;  // other snapshots may permit the plan
  const std::vector<ScreenedQuery> results = ScreenQueries(catalog, queries, options, stop_token);
  std::set<std::string> stated(disclosures.begin(), disclosures.end());
  std::vector<std::string> additions;
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index].refusal) continue;
    // What a report states for the template must hold for every argument.
    for (std::string& disclosure : disclosures) {
      if (stated.contains(disclosure) && std::ranges::count(results[index].disclosures, disclosure) == 0)
        disclosure = IsReassurance(disclosure)
                         ? ""
                         : fmt::format("With {}: {}", FormatArguments(sample.bindings[0]), disclosure);
    }
    for (const std::string& disclosure : results[index].disclosures) {
      if (stated.insert(disclosure).second && !IsReassurance(disclosure))
        additions.push_back(
            fmt::format("With {}: {}", FormatArguments(sample.bindings[index + 1]), disclosure));
    }
  }
  std::erase(disclosures, "");
  std::ranges::move(additions, std::back_inserter(disclosures));
  AddRoundingWarning(catalog.federation, query_template, disclosures);
  if (sample.is_complete) return;
  disclosures.push_back(fmt::format(
      "This report covers {} of the permitted sets of arguments. Another one can make the rows or the "
      "selection finer, down to "
      "individuals, wherever the policy allows that. To have all covered, list at most {} with IN.",
      sample.bindings.size(), kMaxSampleCount));
}

}  // namespace tercet
