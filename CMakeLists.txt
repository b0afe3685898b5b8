cmake_minimum_required(VERSION 3.25)
project(rostrum VERSION 0.5.0 LANGUAGES C CXX)

option(ROSTRUM_BUILD_TESTS "Build the C++ tests" ON)
option(ROSTRUM_UNITY_BUILD "Compile the sources of a directory in batches" ON)
option(ROSTRUM_WARNINGS_AS_ERRORS "Fail the build on compiler warnings" OFF)
# With glibc's allocator, nodes commit a fifth fewer small puts (journal/small-put-rate.md).
option(ROSTRUM_USE_JEMALLOC "Link the executable to jemalloc" ON)
set(ROSTRUM_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")
set(ROSTRUM_BUNDLED_LICENSES "" CACHE PATH "Build a portable wheel, with the licences in this directory")

include(GNUInstallDirs)
include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/unity.cmake)

add_subdirectory(src)
add_subdirectory(fortran)

# The Python package is built for a wheel, and for the development environment of `make deps`. A
# sanitized module could not be loaded by an ordinary interpreter.
file(GLOB development_python CONFIGURE_DEPENDS .venv/bin/python)
if(SKBUILD)
  add_subdirectory(python)
elseif(development_python AND NOT ROSTRUM_SANITIZERS)
  set(Python_EXECUTABLE ${development_python})
  add_subdirectory(python)
endif()

include(cmake/install.cmake)
if(ROSTRUM_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(benchmarks)
endif()
