#include "runtime/support/byte_list.h"

#include <bit>
#include <cstring>

namespace tercet {

static_assert(std::endian::native == std::endian::little);

void AppendToByteList(std::string_view element, std::string& list) {
  const uint64_t length = element.size();
  list.append(reinterpret_cast<const char*>(&length), sizeof(length));
  list.append(element);
}

std::vector<Payload> SplitByteList(const Payload& list) {
  std::vector<Payload> elements;
  for (size_t offset = 0; offset < list.size();) {
    uint64_t length = 0;
    if (list.size() - offset < sizeof(length)) throw EnvironmentError("a byte list ends inside a length");
    std::memcpy(&length, list.GetBytes().data() + offset, sizeof(length));
    offset += sizeof(length);
    if (list.size() - offset < length) throw EnvironmentError("a byte list ends inside an element");
    elements.push_back(list.GetSlice(offset, length));
    offset += length;
  }
  return elements;
}

}  // namespace tercet
