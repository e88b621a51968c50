// Reduces the messages of one batch to what must follow from public metadata (I2, I6).
#pragma once

#include <set>
#include <string>
#include <vector>

#include "tests/leakage/support/tapped_deployment.h"

namespace tercet {

// One line, with the link and the size, for each distinct message of shares, keys or output shares. Omits the
// rounds of stages with a comparison sort, whose sizes depend on its shuffle.
std::set<std::string> ListDataMessageSizes(const std::vector<LinkMessage>& messages, const Program& program);

// The bytes of the annotated columns, by link, index and part.
std::map<std::string, std::string> ListAnnotatedColumns(const std::vector<LinkMessage>& messages);

// The number of control messages depends on timing, so the next two functions examine their content.

// Each record that was appended to the log, without random IDs, log indexes and measured rounds.
std::set<std::string> ListLoggedRecords(const std::vector<LinkMessage>& messages);

// Describes each control message of an unknown type, and each value in a scheduling message that a batch
// without faults does not explain.
std::set<std::string> ListUnexplainedControlValues(const std::vector<LinkMessage>& messages,
                                                   const Program& program);

}  // namespace tercet
