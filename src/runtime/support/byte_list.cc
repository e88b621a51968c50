#include "runtime/support/byte_list.h"

#include "common/encoding.h"

namespace tercet {

void AppendToByteList(std::string_view element, std::string& list) { AppendString(list, element); }

std::vector<Payload> SplitByteList(const Payload& list) {
  std::vector<Payload> elements;
  for (BinaryReader reader(list.GetBytes()); !reader.IsAtEnd();) {
    const std::string_view element = reader.ReadString();
    elements.push_back(list.GetSlice(element.data() - list.GetBytes().data(), element.size()));
  }
  return elements;
}

}  // namespace tercet
