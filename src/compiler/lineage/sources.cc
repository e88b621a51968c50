#include "compiler/lineage/sources.h"

namespace tercet::lineage {

void MergeSources(Sources& sources, const Sources& added) {
  for (const auto& [source, resolution] : added) sources[source].Merge(resolution);
}

std::set<Source> ListExactSources(const Sources& sources) {
  std::set<Source> exact;
  for (const auto& [source, resolution] : sources) {
    if (source.IsDirect() && resolution.IsExact()) exact.insert(source);
  }
  return exact;
}

}  // namespace tercet::lineage
