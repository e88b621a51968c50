#include "local/query/relation_errors.h"

#include "common/encoding.h"

namespace tercet {

void RelationErrors::AddError(const std::set<size_t>& relations, ErrorClass error_class) {
  for (const size_t relation : relations) words_[relation] |= uint64_t{1} << static_cast<int>(error_class);
}

uint64_t RelationErrors::GetErrorWord(size_t relation) const {
  return HasError(relation) ? words_.at(relation) : 0;
}

RelationErrors RelationErrors::SelectRelations(const std::set<size_t>& relations) const {
  RelationErrors selected = *this;
  std::erase_if(selected.words_, [&](const auto& entry) { return !relations.contains(entry.first); });
  return selected;
}

void RelationErrors::WriteSection(Bundle& bundle) const {
  std::string content;
  for (const auto& [relation, word] : words_) {
    AppendInteger(content, relation);
    AppendInteger(content, word);
  }
  bundle.emplace(kSection, std::move(content));
}

void RelationErrors::MergeSection(const Bundle& bundle) {
  for (BinaryReader reader(GetSection(bundle, kSection)); !reader.IsAtEnd();) {
    const size_t relation = reader.ReadInteger();
    words_[relation] |= reader.ReadInteger();
  }
}

}  // namespace tercet
