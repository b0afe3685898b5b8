cmake_minimum_required(VERSION 3.25)
project(rostrum VERSION 0.1.0 LANGUAGES C CXX)

option(ROSTRUM_BUILD_TESTS "Build the C++ tests" ON)
option(ROSTRUM_WARNINGS_AS_ERRORS "Fail the build on compiler warnings" OFF)
set(ROSTRUM_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)

add_subdirectory(src)
if(ROSTRUM_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
