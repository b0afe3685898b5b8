# Each source file is a benchmark of one component. `rostrum bench` measures whole clusters.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE rostrum_test_support rostrum_launch CLI11::CLI11)
endforeach()
target_link_libraries(operations_benchmark PRIVATE rostrum_bench)
