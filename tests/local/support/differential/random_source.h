// Seeded choices that are the same on every platform.
#pragma once

#include <cstdint>
#include <random>
#include <vector>

namespace tercet {

class RandomSource {
 public:
  explicit RandomSource(uint64_t seed) : engine_(seed) {}

  uint64_t DrawBelow(uint64_t bound) { return engine_() % bound; }
  uint64_t DrawBetween(uint64_t minimum, uint64_t maximum) {
    return minimum + DrawBelow(maximum - minimum + 1);
  }
  bool DrawPercent(uint64_t percent) { return DrawBelow(100) < percent; }

  template <typename Option>
  Option DrawOption(const std::vector<Option>& options) {
    return options[DrawBelow(options.size())];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace tercet
