// The choice among the methods that apply to one operator.
#pragma once

#include <string_view>
#include <utility>
#include <vector>

#include "secure/secure_context.h"

namespace tercet {

// `Method` is whatever emits the operations. `context` must outlive the object.
template <typename Method>
class MethodChoice {
 public:
  // The plan search also tries the options whose estimate is at most `max_error_percent` above the lowest.
  // The default suits estimates that ignore what a computing party knows, and what later operators need.
  explicit MethodChoice(SecureContext& context, uint64_t max_error_percent = 300)
      : context_(context), max_error_percent_(max_error_percent) {}

  // `name` is a string literal, by which tests force the method.
  void AddOption(std::string_view name, Cost cost, Method method) {
    options_.push_back({name, cost});
    methods_.push_back(std::move(method));
  }

  // The option that SecureContext::ChooseMethod selects. Needs at least one.
  Method TakeBest() { return std::move(methods_.at(context_.ChooseMethod(options_, max_error_percent_))); }

 private:
  SecureContext& context_;
  uint64_t max_error_percent_;
  std::vector<MethodOption> options_;
  std::vector<Method> methods_;
};

}  // namespace tercet
