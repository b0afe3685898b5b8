# Builds against an installed Rostrum: cmake -S examples -B build/examples -DCMAKE_PREFIX_PATH=PREFIX
cmake_minimum_required(VERSION 3.20)
project(rostrum_examples LANGUAGES C CXX Fortran)

find_package(rostrum REQUIRED)

add_executable(c_example c/put_and_get.c)
target_link_libraries(c_example PRIVATE rostrum::rostrum)

add_executable(cpp_example cpp/put_and_get.cc)
target_link_libraries(cpp_example PRIVATE rostrum::rostrum)

add_executable(fortran_example fortran/put_and_get.f90)
target_link_libraries(fortran_example PRIVATE rostrum::fortran)
