# Run as a script: writes to OUTPUT the definition of GetBuildId(), from VERSION and the sources below
# SOURCE_DIRECTORY. It leaves OUTPUT as it is if the ID is unchanged.
file(GLOB_RECURSE paths RELATIVE ${SOURCE_DIRECTORY} ${SOURCE_DIRECTORY}/*.cc ${SOURCE_DIRECTORY}/*.h)
set(hashes "")
foreach(path IN LISTS paths)
  file(SHA256 ${SOURCE_DIRECTORY}/${path} hash)
  string(APPEND hashes ${hash})
endforeach()
string(SHA256 hash "${hashes}")
string(SUBSTRING ${hash} 0 12 hash)
file(CONFIGURE OUTPUT ${OUTPUT} @ONLY CONTENT [[
#include "common/build_id.h"

std::string tercet::GetBuildId() { return "@VERSION@+@hash@"; }
]])
