// Turns a query's opened output into rows.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "mpc/clear_column.h"
#include "plan/batch_plan.h"

namespace tercet {

struct Answer {
  std::optional<std::string> error;  // describes the secret error word; `rows` then has no rows
  RowSet rows;
};

// The recipient holds an answer, or one partition of a feedback part, in memory and sends it as one message.
inline constexpr uint64_t kMaxAnswerBytes = uint64_t{512} << 20;

// An upper bound of the bytes of one row in PackedRows. The shares can be far smaller, since they hold only
// the index of a string in its domain.
uint64_t GetMaxRowBytes(const std::vector<OutputColumn>& columns);

// Passes the rows of DecodeAnswer to `visit` one at a time, until it returns false. Returns Answer::error.
std::optional<std::string> VisitAnswerRows(const std::vector<OutputColumn>& columns,
                                           const ClearColumn& output,
                                           const std::function<bool(SqlRow)>& visit);
Answer DecodeAnswer(const std::vector<OutputColumn>& columns, const ClearColumn& output);
// `fields` are the opened FeedbackPlan::outputs in the rows of one part and partition.
Answer DecodeFeedback(const std::vector<OutputColumn>& columns, const std::vector<ClearColumn>& fields);

}  // namespace tercet
