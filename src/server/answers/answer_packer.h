// Decodes an opened output into the form in which it is stored, without holding its rows as SqlValues.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "plan/answer.h"
#include "server/answers/packed_rows.h"

namespace tercet {

// An Answer, with the same serialization.
struct PackedAnswer {
  std::optional<std::string> error;
  PackedRows rows;
};

// The rows of DecodeAnswer. If they exceed `max_bytes`, the answer is an error instead, and they are not
// allocated. `before_growth` gets the byte count before the rows grow to it, and may block.
PackedAnswer PackAnswer(const std::vector<OutputColumn>& columns, const ClearColumn& output,
                        uint64_t max_bytes, const std::function<void(uint64_t)>& before_growth);

}  // namespace tercet
