# Defines rostrum::rostrum for C and C++, and rostrum::fortran if the project has enabled Fortran.
include(${CMAKE_CURRENT_LIST_DIR}/rostrum-targets.cmake)

if(CMAKE_Fortran_COMPILER_LOADED AND NOT TARGET rostrum_fortran)
  get_target_property(rostrum_include_directory rostrum::rostrum INTERFACE_INCLUDE_DIRECTORIES)
  set(rostrum_module_directory ${CMAKE_CURRENT_BINARY_DIR}/rostrum_modules)
  add_library(rostrum_fortran STATIC EXCLUDE_FROM_ALL
              ${rostrum_include_directory}/rostrum/rostrum.f90)
  add_library(rostrum::fortran ALIAS rostrum_fortran)
  set_target_properties(rostrum_fortran PROPERTIES POSITION_INDEPENDENT_CODE ON
                        Fortran_MODULE_DIRECTORY ${rostrum_module_directory})
  target_include_directories(rostrum_fortran INTERFACE ${rostrum_module_directory})
  target_link_libraries(rostrum_fortran PUBLIC rostrum::rostrum)
endif()
