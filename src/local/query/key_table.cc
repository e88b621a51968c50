#include "local/query/key_table.h"

#include <xxhash.h>

#include <utility>

#include "common/error.h"

namespace tercet {

uint32_t KeyTable::InsertKey(std::string_view key) {
  const auto hash = static_cast<uint32_t>(XXH3_64bits(key.data(), key.size()));
  const size_t mask = slots_.size() - 1;
  size_t position = hash & mask;
  for (; slots_[position].index != kNoIndex; position = (position + 1) & mask) {
    const Slot& slot = slots_[position];
    if (slot.hash == hash && GetKey(slot.index) == key) return slot.index;
  }
  Check(GetKeyCount() < kNoIndex / 2, "a KeyTable holds fewer than 2^31 keys");
  const auto index = static_cast<uint32_t>(GetKeyCount());
  slots_[position] = {hash, index};
  bytes_.append(key);
  offsets_.push_back(bytes_.size());
  if (2 * GetKeyCount() > slots_.size()) DoubleSlots();
  return index;
}

void KeyTable::DoubleSlots() {
  const size_t mask = 2 * slots_.size() - 1;
  for (const Slot& slot : std::exchange(slots_, std::vector<Slot>(mask + 1))) {
    if (slot.index == kNoIndex) continue;
    size_t position = slot.hash & mask;
    while (slots_[position].index != kNoIndex) position = (position + 1) & mask;
    slots_[position] = slot;
  }
}

}  // namespace tercet
