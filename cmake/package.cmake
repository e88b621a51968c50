# The relocatable archive: bin/tercet, and in lib/ every library that it needs except the system's glibc.
install(CODE "cmake_policy(SET CMP0207 NEW)")
install(TARGETS tercet RUNTIME_DEPENDENCIES
        PRE_EXCLUDE_REGEXES "^ld-linux" "^lib(c|m|dl|rt|pthread|resolv|util)\\.so"
        RUNTIME DESTINATION bin
        LIBRARY DESTINATION lib)
set_target_properties(tercet PROPERTIES INSTALL_RPATH "$ORIGIN/../lib" BUILD_WITH_INSTALL_RPATH ON)
# The compiler appends the environment's own directory to that rpath, which only the build tree may keep.
install(CODE [[file(RPATH_SET FILE "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/bin/tercet" NEW_RPATH "$ORIGIN/../lib")]])
install(FILES README.md DESTINATION share/tercet OPTIONAL)
install(DIRECTORY packaging/systemd packaging/prometheus DESTINATION share/tercet USE_SOURCE_PERMISSIONS)
install(DIRECTORY docs examples src/connectors DESTINATION share/tercet PATTERN __pycache__ EXCLUDE PATTERN expected EXCLUDE)

set(CPACK_GENERATOR TGZ)
set(CPACK_SOURCE_GENERATOR "")
set(CPACK_PACKAGE_FILE_NAME tercet-${PROJECT_VERSION}-linux-x86_64)
include(CPack)
