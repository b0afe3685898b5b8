# Defines the static library rostrum_<module> from the sources in src/<module>.
function(rostrum_add_module module)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${module}/*.cc ${module}/*.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  rostrum_batch_sources(sources ${CMAKE_CURRENT_SOURCE_DIR} 10 ${sources})
  add_library(rostrum_${module} STATIC ${sources})
  set_target_properties(rostrum_${module} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(rostrum_${module} PUBLIC ${PROJECT_SOURCE_DIR}/include
                                                      ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(rostrum_${module} PUBLIC ${ARGN})
endfunction()

# It includes <linux/tcp.h>, which conflicts with <netinet/tcp.h>.
set_source_files_properties(net/socket.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

# A module depends only on the modules above it.
rostrum_add_module(base Boost::headers fmt::fmt PkgConfig::isal Threads::Threads)
rostrum_add_module(protocol rostrum_base PkgConfig::sodium tomlplusplus::tomlplusplus
                   nlohmann_json::nlohmann_json)
rostrum_add_module(net rostrum_protocol)
rostrum_add_module(client rostrum_net)
rostrum_add_module(c_api rostrum_client)
rostrum_add_module(raft rostrum_net)
rostrum_add_module(store rostrum_protocol)
rostrum_add_module(transfer rostrum_net rostrum_store)
rostrum_add_module(cluster rostrum_raft)
rostrum_add_module(directory rostrum_cluster)
rostrum_add_module(archive rostrum_client rostrum_directory)
rostrum_add_module(node rostrum_directory rostrum_transfer spdlog::spdlog)
rostrum_add_module(console rostrum_base CLI11::CLI11)
rostrum_add_module(launch rostrum_client rostrum_console rostrum_store)
rostrum_add_module(bench rostrum_launch)
rostrum_add_module(cli rostrum_archive rostrum_bench rostrum_node)

# `rostrum adios2 build` compiles adios2_engine against the installation that the executable belongs
# to. With these links, the build directory has the layout of one.
target_compile_definitions(rostrum_cli PRIVATE ROSTRUM_LIBRARY_DIRECTORY="${CMAKE_INSTALL_LIBDIR}")
function(rostrum_link_directory source destination)
  cmake_path(GET destination PARENT_PATH parent)
  file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/${parent})
  file(CREATE_LINK ${source} ${PROJECT_BINARY_DIR}/${destination} SYMBOLIC)
endfunction()
rostrum_link_directory(${CMAKE_CURRENT_SOURCE_DIR}/adios2_engine share/rostrum/adios2_engine)
rostrum_link_directory(${PROJECT_SOURCE_DIR}/include include)
rostrum_link_directory(${CMAKE_CURRENT_BINARY_DIR} ${CMAKE_INSTALL_LIBDIR})

add_executable(rostrum_executable cli/main.cc)
set_target_properties(rostrum_executable PROPERTIES OUTPUT_NAME rostrum)
target_compile_definitions(rostrum_executable PRIVATE ROSTRUM_VERSION="${PROJECT_VERSION}")
target_link_libraries(rostrum_executable PRIVATE rostrum_cli)
# A sanitizer has its own allocator, and the client library uses that of the application.
if(ROSTRUM_USE_JEMALLOC AND NOT ROSTRUM_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(rostrum_executable PRIVATE PkgConfig::jemalloc)
  target_sources(rostrum_executable PRIVATE ${PROJECT_SOURCE_DIR}/cmake/jemalloc_aligned_alloc.cc)
endif()

# The client library that applications link.
add_library(rostrum SHARED $<TARGET_OBJECTS:rostrum_client> $<TARGET_OBJECTS:rostrum_c_api>)
add_library(rostrum::rostrum ALIAS rostrum)
set(export_list ${PROJECT_SOURCE_DIR}/cmake/rostrum.map)
set_target_properties(rostrum PROPERTIES VERSION ${PROJECT_VERSION} LINK_DEPENDS ${export_list}
                                         SOVERSION ${PROJECT_VERSION_MAJOR})
target_compile_features(rostrum INTERFACE cxx_std_20)
target_include_directories(rostrum INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(rostrum PRIVATE rostrum_client)
# The library's threads and fork handlers outlive dlclose, hence nodelete.
target_link_options(rostrum PRIVATE LINKER:--version-script=${export_list},-z,defs,-z,nodelete)
