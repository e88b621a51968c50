# embed_web_assets(TARGET DIRECTORY) adds to TARGET the definition of GetWebAssets(), which returns the text
# files of DIRECTORY. A change of one of them configures the build again.
function(embed_web_assets target directory)
  file(GLOB paths CONFIGURE_DEPENDS ${directory}/*)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${paths})
  set(entries "")
  foreach(path IN LISTS paths)
    cmake_path(GET path FILENAME name)
    file(READ ${path} content)
    string(APPEND entries "      {\"${name}\", R\"asset(${content})asset\"},\n")
  endforeach()
  file(CONFIGURE OUTPUT web_assets.cc @ONLY CONTENT [[
#include "server/monitoring/web_assets.h"

const std::map<std::string_view, std::string_view>& tercet::GetWebAssets() {
  static const std::map<std::string_view, std::string_view> kAssets = {
@entries@  };
  return kAssets;
}
]])
  target_sources(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/web_assets.cc)
endfunction()
