# libFuzzer programs for the parsers of network and disk input. `make fuzz` builds and runs them.

# Lists every message type for message_fuzzer.cc, so that a new message needs no registration.
file(GLOB_RECURSE headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.h)
foreach(header IN LISTS headers)
  file(READ ${header} text)
  string(REPLACE ";" "" text "${text}")
  string(REGEX MATCHALL "\nstruct [A-Za-z]+ {[^{}]*MessageType kType[^,]*" definitions "${text}")
  foreach(definition IN LISTS definitions)
    string(REGEX REPLACE "^\nstruct ([A-Za-z]+) .*" "\\1" type "${definition}")
    if(definition MATCHES "Plane::kSession")
      string(PREPEND type session::)
    elseif(header MATCHES "/src/raft/")
      string(PREPEND type raft::)
    endif()
    list(APPEND message_types ${type})
  endforeach()
  if(definitions)
    string(APPEND includes "#include \"${header}\"\n")
  endif()
endforeach()
list(JOIN message_types ", " message_types)
file(CONFIGURE OUTPUT message_types.h
     CONTENT "${includes}#define ROSTRUM_MESSAGE_TYPES ${message_types}\n")

# Only the parsers are compiled, which takes a small fraction of the time of their modules.
set(parser_sources base/errors.cc base/notifier.cc base/task.cc client/memory/object_encoding.cc
    net/bulk_frame.cc net/frame.cc net/frame_parser.cc net/handshake.cc protocol/codec.cc
    protocol/names.cc protocol/records.cc raft/log_file.cc raft/record_file.cc raft/types.cc
    store/aligned_memory.cc store/spill_format.cc client/memory/block_geometry.cc
    client/memory/portable_dtype.cc)
list(TRANSFORM parser_sources PREPEND ${PROJECT_SOURCE_DIR}/src/)
add_library(rostrum_parsers STATIC EXCLUDE_FROM_ALL ${parser_sources} fuzz_target.cc
            ../support/simulated_disk.cc ../support/simulated_loop.cc)
target_include_directories(rostrum_parsers PUBLIC .. ${CMAKE_CURRENT_BINARY_DIR}
                           ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(rostrum_parsers PUBLIC Boost::headers fmt::fmt PkgConfig::sodium)
# The linker discards the other functions of those files, and with them their undefined references.
target_compile_options(rostrum_parsers PUBLIC -ffunction-sections)
target_link_options(rostrum_parsers PUBLIC -fsanitize=fuzzer LINKER:--gc-sections,-z,start-stop-gc)

add_custom_target(fuzzers)
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${name} PRIVATE rostrum_parsers)
  add_dependencies(fuzzers ${name})
endforeach()
