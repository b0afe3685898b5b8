find_package(Python 3.10 REQUIRED COMPONENTS Interpreter Development.Module)
execute_process(COMMAND ${Python_EXECUTABLE} -m nanobind --cmake_dir
                OUTPUT_VARIABLE nanobind_ROOT OUTPUT_STRIP_TRAILING_WHITESPACE)
find_package(nanobind CONFIG REQUIRED)

file(GLOB native_sources CONFIGURE_DEPENDS native/*.cc)
nanobind_add_module(_native NOMINSIZE NB_SUPPRESS_WARNINGS ${native_sources})
target_compile_definitions(_native PRIVATE ROSTRUM_VERSION="${PROJECT_VERSION}")
target_link_libraries(_native PRIVATE rostrum_client)
target_link_options(_native PRIVATE LINKER:--exclude-libs,ALL)
if(SKBUILD)
  file(GLOB nanobind_license ${nanobind_DIR}/../../nanobind-*.dist-info/licenses/LICENSE)
  install(FILES ${nanobind_license} DESTINATION ${SKBUILD_METADATA_DIR}/licenses/nanobind)
endif()

# With links to the sources, <build directory>/python works as PYTHONPATH without an installation.
set(package_directory ${CMAKE_CURRENT_BINARY_DIR}/rostrum)
set_target_properties(_native PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${package_directory})
file(MAKE_DIRECTORY ${package_directory})
file(GLOB python_sources CONFIGURE_DEPENDS rostrum/*.py)
foreach(source IN LISTS python_sources)
  cmake_path(GET source FILENAME file_name)
  file(CREATE_LINK ${source} ${package_directory}/${file_name} SYMBOLIC)
endforeach()
