// ASCII case conversion, as SQL applies it to keywords and identifiers. It ignores the locale.
#pragma once

#include <string>

namespace tercet {

constexpr char ConvertLetterToLowerCase(char character) {
  return character >= 'A' && character <= 'Z' ? static_cast<char>(character - 'A' + 'a') : character;
}

inline std::string ConvertToLowerCase(std::string text) {
  for (char& character : text) character = ConvertLetterToLowerCase(character);
  return text;
}

}  // namespace tercet
