include(CMakePackageConfigHelpers)

# Dependencies outside the system's directories, as in a conda environment, stay reachable.
set_target_properties(rostrum rostrum_executable PROPERTIES INSTALL_RPATH_USE_LINK_PATH ON)
install(TARGETS rostrum_executable RUNTIME_DEPENDENCY_SET dependencies)
install(TARGETS rostrum EXPORT rostrum RUNTIME_DEPENDENCY_SET dependencies
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/rostrum TYPE INCLUDE)
install(DIRECTORY src/adios2_engine DESTINATION share/rostrum)

set(config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/rostrum)
install(EXPORT rostrum NAMESPACE rostrum:: FILE rostrum-targets.cmake
        DESTINATION ${config_directory})
write_basic_package_version_file(rostrum-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES cmake/rostrum-config.cmake ${PROJECT_BINARY_DIR}/rostrum-config-version.cmake
        DESTINATION ${config_directory})

file(RELATIVE_PATH prefix_from_pkgconfig ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
     ${CMAKE_INSTALL_PREFIX})
configure_file(cmake/rostrum.pc.in rostrum.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/rostrum.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

# In a wheel, the package directory is the prefix, and it holds every library except the C and C++
# runtimes.
if(SKBUILD)
  set_target_properties(rostrum rostrum_executable PROPERTIES INSTALL_RPATH $ORIGIN/../lib
                                                              INSTALL_RPATH_USE_LINK_PATH OFF)
  set_target_properties(_native PROPERTIES INSTALL_RPATH $ORIGIN/lib)
  install(TARGETS _native RUNTIME_DEPENDENCY_SET dependencies LIBRARY DESTINATION .)
  install(FILES python/rostrum_executable.py DESTINATION ${SKBUILD_PLATLIB_DIR})
  install(RUNTIME_DEPENDENCY_SET dependencies
          PRE_EXCLUDE_REGEXES "^ld-linux" "^lib(c|m|dl|rt|pthread|gcc_s|stdc\\+\\+)\\.so")
endif()
