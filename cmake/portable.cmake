# The C++ libraries of a portable wheel. Their shared builds need a newer libstdc++ than
# manylinux_2_28 has, so they are compiled from their headers, and libstdc++ is linked statically.
# Its symbols stay private, so an application can use another version. libgcc_s stays shared,
# because a process needs one unwinder.

add_link_options(-static-libstdc++)
find_path(header_directory fmt/core.h REQUIRED)

# conda's specs file would leave the toolchain's directory in the run path of each installed binary.
# Only the build's binaries get it, so that the libraries which they bundle are the toolchain's.
execute_process(COMMAND ${CMAKE_CXX_COMPILER} -dumpspecs
                OUTPUT_FILE ${PROJECT_BINARY_DIR}/builtin.specs COMMAND_ERROR_IS_FATAL ANY)
add_link_options(-specs=${PROJECT_BINARY_DIR}/builtin.specs)
cmake_path(REPLACE_FILENAME header_directory lib OUTPUT_VARIABLE CMAKE_BUILD_RPATH)

foreach(library IN ITEMS fmt spdlog tomlplusplus)
  add_library(${library}::${library} INTERFACE IMPORTED)
  target_include_directories(${library}::${library} INTERFACE ${header_directory})
endforeach()
target_compile_definitions(fmt::fmt INTERFACE FMT_HEADER_ONLY)
target_compile_definitions(spdlog::spdlog INTERFACE SPDLOG_FMT_EXTERNAL)

install(DIRECTORY ${ROSTRUM_BUNDLED_LICENSES}/ DESTINATION ${SKBUILD_METADATA_DIR}/licenses)
