# add_module(NAME LIBRARY...) builds src/NAME/ as the library tercet_NAME, and tests/NAME/ as the
# test executable NAME_test. Files of tests/NAME/support/ form the library tercet_NAME_support, which
# the tests of later modules link too.
function(add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${name}/*.cc src/${name}/*.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  if(NOT sources MATCHES "\\.cc")
    add_library(tercet_${name} INTERFACE)
    target_link_libraries(tercet_${name} INTERFACE ${ARGN})
    target_include_directories(tercet_${name} INTERFACE src)
  else()
    add_library(tercet_${name} STATIC ${sources})
    target_link_libraries(tercet_${name} PUBLIC ${ARGN})
    target_include_directories(tercet_${name} PUBLIC src)
  endif()

  file(GLOB_RECURSE support_sources CONFIGURE_DEPENDS tests/${name}/support/*.cc)
  set(support_dependencies ${ARGN})
  list(FILTER support_dependencies INCLUDE REGEX "^tercet_")
  list(TRANSFORM support_dependencies APPEND _support)
  if(support_sources)
    add_library(tercet_${name}_support STATIC ${support_sources})
    set(scope PUBLIC)
  else()
    add_library(tercet_${name}_support INTERFACE)
    set(scope INTERFACE)
  endif()
  target_link_libraries(tercet_${name}_support ${scope} tercet_${name} ${support_dependencies} GTest::gmock)
  target_include_directories(tercet_${name}_support ${scope} ${PROJECT_SOURCE_DIR})
  target_compile_definitions(tercet_${name}_support ${scope} TERCET_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")

  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS tests/${name}/*_test.cc)
  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE tercet_${name}_support GTest::gmock_main)
    # Shards let ctest run one executable's tests in parallel.
    set(shard_count 16)
    math(EXPR last_shard "${shard_count} - 1")
    foreach(shard RANGE ${last_shard})
      add_test(NAME ${name}.${shard} COMMAND ${name}_test --gtest_brief=1)
      set_tests_properties(${name}.${shard} PROPERTIES TIMEOUT 3600
                           ENVIRONMENT "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${shard}")
    endforeach()
  endif()
endfunction()

# add_build_id(TARGET) adds to TARGET the definition of GetBuildId(), which follows every source file.
function(add_build_id target)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/*.cc src/*.h)
  set(output ${PROJECT_BINARY_DIR}/build_id.cc)
  add_custom_command(
    OUTPUT ${output}
    COMMAND ${CMAKE_COMMAND} -DOUTPUT=${output} -DVERSION=${PROJECT_VERSION}
            -DSOURCE_DIRECTORY=${PROJECT_SOURCE_DIR}/src -P ${PROJECT_SOURCE_DIR}/cmake/build_id.cmake
    DEPENDS ${sources} cmake/build_id.cmake)
  target_sources(${target} PRIVATE ${output})
  add_custom_target(build_id DEPENDS ${output})
  add_dependencies(${target} build_id)
endfunction()
