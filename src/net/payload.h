// The bulk bytes of a message.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "common/error.h"

namespace tercet {

// Immutable bytes with shared ownership: copying a Payload copies no bytes. Thread-safe.
// A received payload is aligned to 16 bytes.
class Payload {
 public:
  Payload() = default;
  // `bytes` must stay valid and unchanged as long as `owner` lives.
  Payload(std::string_view bytes, std::shared_ptr<const void> owner)
      : bytes_(bytes), owner_(std::move(owner)) {}
  explicit Payload(std::string bytes) { Adopt(std::move(bytes)); }
  template <typename T, typename Allocator>
    requires std::is_trivially_copyable_v<T>
  explicit Payload(std::vector<T, Allocator> values) {
    Adopt(std::move(values));
  }

  std::string_view GetBytes() const { return bytes_; }
  size_t size() const { return bytes_.size(); }

  // The bytes as an array of T. Throws EnvironmentError if a peer sent a size that is no multiple of T's.
  template <typename T>
  std::span<const T> GetValues() const {
    if (size() % sizeof(T) != 0) throw EnvironmentError("the payload's size is not a multiple of its type's");
    Check(reinterpret_cast<uintptr_t>(bytes_.data()) % alignof(T) == 0, "the payload is misaligned");
    return {reinterpret_cast<const T*>(bytes_.data()), size() / sizeof(T)};
  }

  // A subrange that shares this payload's storage.
  Payload GetSlice(size_t offset, size_t byte_count) const {
    Check(offset <= size() && byte_count <= size() - offset, "the slice exceeds the payload");
    return {bytes_.substr(offset, byte_count), owner_};
  }

 private:
  template <typename Container>
  void Adopt(Container container) {
    const auto owner = std::make_shared<const Container>(std::move(container));
    bytes_ = {reinterpret_cast<const char*>(owner->data()), owner->size() * sizeof(*owner->data())};
    owner_ = owner;
  }

  std::string_view bytes_;
  std::shared_ptr<const void> owner_;
};

}  // namespace tercet
