// Which column of an earlier answer continues each column of an answer table.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "server/api/released_report.h"

namespace tercet::postgres {

// Ignores letter case.
std::optional<size_t> FindColumn(const std::vector<std::string>& names, const std::string& name);

// By column of `report`: its index in `names`, the columns of `answer`. An output of a template that has no
// alias is named after its expression, which contains the arguments, so two names may differ in those.
std::vector<std::optional<size_t>> MatchColumns(const ReleasedReport& report, const DatedAnswer& answer,
                                                const std::vector<std::string>& names);

}  // namespace tercet::postgres
