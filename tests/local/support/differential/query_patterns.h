// Draws texts from a grammar of named patterns.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "tests/local/support/differential/random_source.h"

namespace tercet {

using QueryPatterns = std::map<std::string, std::vector<std::string>>;

// Replaces each `<name>` in `text` by a random one of the patterns of that name, recursively.
inline std::string ExpandPattern(RandomSource& random, const QueryPatterns& patterns, std::string text) {
  for (size_t start = text.find('<'); start != std::string::npos; start = text.find('<', start + 1)) {
    const size_t end = text.find('>', start);
    const auto options = patterns.find(text.substr(start + 1, end - start - 1));
    if (options != patterns.end())
      text.replace(start, end - start + 1,
                   ExpandPattern(random, patterns, random.DrawOption(options->second)));
  }
  return text;
}

}  // namespace tercet
