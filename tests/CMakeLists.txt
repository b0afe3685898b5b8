find_package(GTest REQUIRED)
include(GoogleTest)

# The simulated clock, network and disks, and other code that several test programs share.
file(GLOB support_sources CONFIGURE_DEPENDS support/*.cc support/*.h)
rostrum_batch_sources(support_sources ${CMAKE_CURRENT_SOURCE_DIR} 10 ${support_sources})
add_library(rostrum_test_support STATIC ${support_sources})
target_include_directories(rostrum_test_support PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(rostrum_test_support PUBLIC rostrum_node rostrum_client GTest::gmock)

add_custom_target(test_programs)

# Defines the GoogleTest program <name>_test from the sources in <directory>.
function(rostrum_add_test name directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc)
  rostrum_batch_sources(sources ${CMAKE_CURRENT_SOURCE_DIR} 5 ${sources})
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE rostrum_test_support GTest::gtest_main ${ARGN})
  # The tests' own code compiles about 13% faster. The libraries under test keep their options.
  target_compile_options(${name}_test PRIVATE -O1)
  add_dependencies(test_programs ${name}_test)
  if(name MATCHES simulation)
    set(properties PROPERTIES COST 100)  # CTest starts these long tests first.
  endif()
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST ${properties})
endfunction()

file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(module IN LISTS modules)
  rostrum_add_test(${module} unit/${module} rostrum_${module})
endforeach()
rostrum_add_test(raft_simulation simulation/raft)
rostrum_add_test(run_simulation simulation/runs)
rostrum_add_test(system_simulation simulation/system)
rostrum_add_test(golden golden)
target_compile_definitions(golden_test PRIVATE
                           ROSTRUM_GOLDEN_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/golden")
add_subdirectory(fuzz)
