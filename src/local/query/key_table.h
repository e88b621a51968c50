// Numbers distinct byte strings in the order of their first insertion.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace tercet {

// An open-addressing hash table over one buffer, so that a key costs no allocation. Not thread-safe.
class KeyTable {
 public:
  // Returns the index of `key`, which is the previous GetKeyCount() if the key is new.
  uint32_t InsertKey(std::string_view key);

  size_t GetKeyCount() const { return offsets_.size() - 1; }
  // Valid until the next InsertKey.
  std::string_view GetKey(uint32_t index) const {
    return {bytes_.data() + offsets_[index], offsets_[index + 1] - offsets_[index]};
  }

 private:
  static constexpr uint32_t kNoIndex = UINT32_MAX;

  struct Slot {
    uint32_t hash = 0;
    uint32_t index = kNoIndex;
  };

  void DoubleSlots();

  std::vector<Slot> slots_ = std::vector<Slot>(16);  // a power of two, at most half of them used
  std::string bytes_;
  std::vector<size_t> offsets_ = {0};  // in bytes_: the start of each key, and the end of the last
};

}  // namespace tercet
