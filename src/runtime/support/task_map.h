// A map by task index, stored as an array.
//
// Each scheduling pass builds, compares and searches several maps with an entry for most of a batch's tasks.
// With std::map, that took most of a coordinator's time (journal/link_utilization.md).
#pragma once

#include <algorithm>
#include <cstddef>
#include <initializer_list>
#include <iterator>
#include <optional>
#include <utility>
#include <vector>

#include "common/error.h"

namespace tercet {

// A subset of std::map's interface. Inserting a key above all earlier ones invalidates references.
// NOLINTBEGIN(readability-identifier-naming)
template <typename Value>
class TaskMap {
 public:
  using key_type = size_t;
  using mapped_type = Value;
  using value_type = std::pair<size_t, Value>;

  class const_iterator {
   public:
    using value_type = TaskMap::value_type;
    using difference_type = ptrdiff_t;

    const_iterator() = default;
    const_iterator(const std::optional<value_type>* slot, const std::optional<value_type>* end)
        : slot_(slot), end_(end) {
      while (slot_ != end_ && !*slot_) ++slot_;
    }

    const value_type& operator*() const { return **slot_; }
    const value_type* operator->() const { return &**slot_; }
    const_iterator& operator++() { return *this = const_iterator(slot_ + 1, end_); }
    const_iterator operator++(int) { return std::exchange(*this, const_iterator(slot_ + 1, end_)); }
    bool operator==(const const_iterator&) const = default;

   private:
    const std::optional<value_type>* slot_ = nullptr;
    const std::optional<value_type>* end_ = nullptr;
  };

  TaskMap() = default;
  TaskMap(std::initializer_list<value_type> entries) {
    for (const auto& [task, value] : entries) (*this)[task] = value;
  }

  const_iterator begin() const { return lower_bound(0); }
  const_iterator end() const { return lower_bound(slots_.size()); }
  const_iterator lower_bound(size_t task) const {
    return {slots_.data() + std::min(task, slots_.size()), slots_.data() + slots_.size()};
  }
  const_iterator find(size_t task) const { return contains(task) ? lower_bound(task) : end(); }
  bool contains(size_t task) const { return task < slots_.size() && slots_[task].has_value(); }
  bool operator==(const TaskMap& other) const { return std::ranges::equal(*this, other); }

  // Throws EnvironmentError if `task` is too large for any plan, because it may come from another node.
  Value& operator[](size_t task) {
    if (task >= kMaxTaskCount) throw EnvironmentError("a task index exceeds the limit of 2^24");
    if (task >= slots_.size()) slots_.resize(task + 1);
    if (!slots_[task]) slots_[task].emplace().first = task;
    return slots_[task]->second;
  }
  void erase(size_t task) {
    if (contains(task)) slots_[task].reset();
  }
  void clear() { slots_.clear(); }
  void reserve(size_t task_count) { slots_.reserve(task_count); }

 private:
  static constexpr size_t kMaxTaskCount = size_t{1} << 24;

  std::vector<std::optional<value_type>> slots_;
};
// NOLINTEND(readability-identifier-naming)

}  // namespace tercet
