// Finds the values of a PIVOT that name the columns of a report.
#pragma once

#include <string>
#include <vector>

namespace tercet {

// The tokens of the IN lists of each FOR or ON clause that follows a PIVOT in `sql`.
std::vector<std::string> ListPivotLabels(const std::string& sql);

}  // namespace tercet
