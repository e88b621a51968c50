// A statement with parameters, and the tables against which a child process binds it.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "plan/public_database.h"
#include "server/api/released_report.h"
#include "server/isolation/isolated_call.h"

namespace tercet::postgres {

struct BindingInput {
  std::string sql;
  nlohmann::json tables;  // for CreateBindingDatabase
  bool is_local = false;  // `sql` names none of `tables`

  // For a child process that binds `sql` with several choices of literals.
  IsolationLimits SelectLimits() const;
};

// Whether a token of `sql` is the name of one of the federation's tables.
bool NamesFederationTable(const Federation& federation, const std::string& sql);

BindingInput MakeBindingInput(const Federation& federation, const std::string& sql);
// For a statement on the answer tables of `reports`.
BindingInput MakeBindingInput(const std::vector<ReleasedReport>& reports, const std::string& sql);
// `input` with the types that results show for its answer tables. std::nullopt if those are their types.
std::optional<BindingInput> ReplaceTypesShownAsText(BindingInput input);
PublicDatabase CreateBindingDatabase(const nlohmann::json& tables);

}  // namespace tercet::postgres
