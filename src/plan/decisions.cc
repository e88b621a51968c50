#include "plan/decisions.h"

#include "common/crypto.h"

namespace tercet {

size_t Decisions::Choose(Decision decision) {
  return decision.alternative_count < 2 ? 0 : GetAlternative(history_.emplace_back(std::move(decision)));
}

size_t Decisions::GetAlternative(const Decision& decision) const {
  const size_t alternative_count = decision.alternative_count;
  const DecisionId& id = decision.id;
  if (const auto found = alternatives_.find(id); found != alternatives_.end())
    return found->second % alternative_count;
  if (!random_seed_) return 0;
  return static_cast<uint8_t>(ComputeSha256(std::to_string(*random_seed_) + id.name).front()) %
         alternative_count;
}

bool Decisions::ChooseBoolean(DecisionId id, bool default_value) {
  return (Choose({std::move(id)}) == 0) == default_value;
}

}  // namespace tercet
