#include "compiler/import/bound_groups.h"

#include <algorithm>
#include <charconv>
#include <map>
#include <set>
#include <vector>

namespace tercet::importer {
namespace {

bool IsReference(const Json& json) {
  return json.is_object() && json.contains("expression_class") && json.at("expression_class") == "BOUND_REF";
}

bool IsReferenceTo(const Json& json, size_t index) { return IsReference(json) && json.at("index") == index; }

template <typename Predicate>
bool ContainsNode(const Json& json, const Predicate& predicate) {
  return json.is_structured() && (predicate(json) || std::ranges::any_of(json, [&](const Json& member) {
                                    return ContainsNode(member, predicate);
                                  }));
}

// `expression` without the members that depend on its spelling, and with each reference replaced by the
// element of `inputs` that it names, if there is one.
Json NormalizeExpression(const Json& expression, const Json& inputs = Json::array()) {
  if (IsReference(expression) && expression.at("index") < inputs.size())
    return NormalizeExpression(inputs.at(expression.at("index").get<size_t>()));
  if (!expression.is_structured()) return expression;
  Json result = expression;
  if (result.contains("expression_class")) {
    result.erase("alias");
    result.erase("query_location");
  }
  for (Json& member : result) member = NormalizeExpression(member, inputs);
  return result;
}

// The operators of one SELECT from its aggregate to its select list. All keep the aggregate's column indexes.
struct GroupedSelect {
  Json& aggregate;
  const Json& select_list;
  std::vector<Json*> readers;  // the expressions between the two that can read the aggregate's columns
};

// The binder makes each column that HAVING reads outside an aggregate a key of GROUP BY ALL, also inside an
// expression that is a key itself. Only the references to those keys have no alias.
class HavingRewriter {
 public:
  explicit HavingRewriter(Json& groups) : groups_(groups) {}

  void RemoveAddedKeys(const std::vector<Json*>& readers) {
    for (const Json* reader : readers) FindAddedKeys(*reader);
    if (added_keys_.empty()) return;
    for (size_t index = 0; index < groups_.size(); ++index) {
      if (!added_keys_.contains(index)) selected_keys_.emplace(NormalizeExpression(groups_.at(index)), index);
    }
    for (Json* reader : readers) ReadSelectedKeys(*reader);
    // A duplicate of a selected key keeps the column indexes, and splits no group.
    for (const size_t index : added_keys_) groups_.at(index) = groups_.at(selected_keys_.begin()->second);
  }

 private:
  void FindAddedKeys(const Json& json) {
    if (IsReference(json) && !HasValue(json, "alias") && json.at("index") < groups_.size())
      added_keys_.insert(json.at("index").get<size_t>());
    if (!json.is_structured()) return;
    for (const Json& member : json) FindAddedKeys(member);
  }

  bool IsAddedKey(const Json& json) const {
    return IsReference(json) && added_keys_.contains(json.at("index").get<size_t>());
  }

  void ReadSelectedKeys(Json& json) const {
    if (!ContainsNode(json, [&](const Json& node) { return IsAddedKey(node); })) return;
    const auto reads_other_column = [&](const Json& node) {
      return IsReference(node) && node.at("index") >= groups_.size();
    };
    if (json.contains("expression_class") && !ContainsNode(json, reads_other_column)) {
      if (const auto key = selected_keys_.find(NormalizeExpression(json, groups_));
          key != selected_keys_.end()) {
        const Json boolean_type = {{"id", "BOOLEAN"}, {"type_info", nullptr}};
        json = {{"expression_class", "BOUND_REF"},
                {"type", "BOUND_REF"},
                {"index", key->second},
                {"return_type", json.value("return_type", boolean_type)}};
        return;
      }
    }
    if (IsAddedKey(json)) {
      RefuseConstruct("column " + groups_.at(json.at("index").get<size_t>()).value("alias", "") +
                          " in HAVING, which is no key of GROUP BY ALL,",
                      "list the keys in GROUP BY, or move the condition into WHERE");
    }
    for (Json& member : json) ReadSelectedKeys(member);
  }

  Json& groups_;
  std::set<size_t> added_keys_;
  std::map<Json, size_t> selected_keys_;
};

// The binder replaces the second mention of an item of the select list with the constant 42.
bool IsRepeatedKey(const GroupedSelect& select, size_t index, std::string_view sql) {
  const Json& key = select.aggregate.at("groups").at(index);
  if (key.at("expression_class") != "BOUND_CONSTANT" || HasValue(key, "alias") ||
      key.at("value").value("value", Json()) != 42)
    return false;
  // The key is the user's own constant if it is the position of an item that outputs it.
  const std::string_view text = sql.substr(std::min(key.at("query_location").get<size_t>(), sql.size()));
  size_t position = 0;
  std::from_chars(text.data(), text.data() + text.size(), position);
  return position == 0 || position > select.select_list.size() ||
         !IsReferenceTo(select.select_list.at(position - 1), index);
}

// A repeated key is harmless if nothing reads it, and there is one grouping set.
void CheckRepeatedKeys(const GroupedSelect& select, std::string_view sql) {
  for (size_t index = 0; index < select.aggregate.at("groups").size(); ++index) {
    if (!IsRepeatedKey(select, index, sql)) continue;
    const auto reads_key = [&](const Json* reader) {
      return ContainsNode(*reader, [&](const Json& node) { return IsReferenceTo(node, index); });
    };
    if (select.aggregate.at("grouping_sets").size() > 1 || reads_key(&select.select_list) ||
        std::ranges::any_of(select.readers, reads_key)) {
      RefuseConstruct("a GROUP BY that names one column both by its position and by its alias",
                      "name it in the same way everywhere");
    }
  }
}

// The binder identifies keys by their spelling. Equal keys stay apart only if the select list outputs each.
void MergeEqualKeys(const GroupedSelect& select) {
  if (select.aggregate.at("grouping_sets").size() < 2) return;
  const Json& groups = select.aggregate.at("groups");
  const auto is_output = [&](size_t index) {
    return std::ranges::any_of(select.select_list,
                               [&](const Json& item) { return IsReferenceTo(item, index); });
  };
  std::map<Json, size_t> first_keys;
  for (size_t index = 0; index < groups.size(); ++index) {
    if (is_output(index)) first_keys.emplace(NormalizeExpression(groups.at(index)), index);
  }
  std::vector<size_t> representatives;
  representatives.reserve(groups.size());
  for (size_t index = 0; index < groups.size(); ++index) {
    representatives.push_back(
        is_output(index) ? index
                         : first_keys.emplace(NormalizeExpression(groups.at(index)), index).first->second);
  }
  for (Json& set : select.aggregate.at("grouping_sets")) {
    std::set<size_t> members;
    for (const Json& index : set) members.insert(representatives.at(index.get<size_t>()));
    set = Json::array();
    for (size_t index = 0; index < groups.size(); ++index) {
      if (members.contains(representatives[index])) set.push_back(index);
    }
  }
}

void CorrectSelect(Json& projection, std::string_view sql) {
  static const std::set<std::string> kColumnPreservingOperators = {
      "LOGICAL_FILTER",        "LOGICAL_WINDOW",          "LOGICAL_UNNEST",
      "LOGICAL_CROSS_PRODUCT", "LOGICAL_COMPARISON_JOIN", "LOGICAL_DELIM_JOIN"};
  std::vector<Json*> readers;
  std::vector<Json*> having_readers;
  Json* node = &projection.at("children").at(0);
  for (; kColumnPreservingOperators.contains(GetString(*node, "type")); node = &node->at("children").at(0)) {
    if (HasValue(*node, "expressions")) readers.push_back(&node->at("expressions"));
    if (node->at("type") == "LOGICAL_FILTER") having_readers.push_back(&node->at("expressions"));
    if (HasValue(*node, "duplicate_eliminated_columns"))
      readers.push_back(&node->at("duplicate_eliminated_columns"));
    if (!HasValue(*node, "conditions")) continue;
    for (Json& condition : node->at("conditions")) {
      readers.push_back(&condition.at("left"));
      if (condition.at("comparison") != "COMPARE_NOT_DISTINCT_FROM") having_readers.push_back(readers.back());
    }
  }
  if (node->at("type") != "LOGICAL_AGGREGATE_AND_GROUP_BY" || !HasValue(*node, "groups")) return;
  const GroupedSelect select{*node, projection.at("expressions"), std::move(readers)};
  HavingRewriter(node->at("groups")).RemoveAddedKeys(having_readers);
  CheckRepeatedKeys(select, sql);
  MergeEqualKeys(select);
}

}  // namespace

void CorrectGroupKeys(Json& plan, std::string_view sql) {
  for (Json& child : plan.at("children")) CorrectGroupKeys(child, sql);
  if (plan.at("type") == "LOGICAL_PROJECTION") CorrectSelect(plan, sql);
}

}  // namespace tercet::importer
