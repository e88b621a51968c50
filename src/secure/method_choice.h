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
  explicit MethodChoice(SecureContext& context) : context_(context) {}

  // `name` is a string literal, by which tests force the method.
  void AddOption(std::string_view name, Cost cost, Method method) {
    options_.push_back({name, cost});
    methods_.push_back(std::move(method));
  }

  // The option that SecureContext::ChooseMethod selects. Needs at least one.
  Method TakeBest() { return std::move(methods_.at(context_.ChooseMethod(options_))); }

 private:
  SecureContext& context_;
  std::vector<MethodOption> options_;
  std::vector<Method> methods_;
};

}  // namespace tercet
