// Log commands and archives embed message types, so a change to a message can change a stored
// format. This test fails unless every stored field of each release is still at its position.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <set>
#include <string>

#include "archive/archive_file.h"
#include "cluster/controller_state.h"
#include "directory/state/shard_snapshot.h"
#include "protocol/codec.h"
#include "store/spill_format.h"

namespace rostrum {
namespace {

using FieldSet = std::set<std::string>;

template <typename T>
void ListFields(const std::string& path, FieldSet& fields);

template <template <size_t, typename> typename Element, typename T, size_t... kIndexes>
void ListElements(const std::string& prefix, FieldSet& fields,
                  std::index_sequence<kIndexes...> /*indexes*/) {
  (ListFields<std::remove_cv_t<typename Element<kIndexes, T>::type>>(
       prefix + std::to_string(kIndexes), fields),
   ...);
}

// Adds the path and the encoding of each scalar in T.
template <typename T>
void ListFields(const std::string& path, FieldSet& fields) {
  if constexpr (std::is_enum_v<T>) {
    ListFields<std::underlying_type_t<T>>(path, fields);
  } else if constexpr (std::is_integral_v<T> || std::is_same_v<T, Duration>) {
    fields.insert(path + (std::is_unsigned_v<T> ? " unsigned" : " signed"));
  } else if constexpr (std::is_same_v<T, Status>) {
    fields.insert(path + " status");
  } else if constexpr (codec_internal::ByteString<T>) {
    fields.insert(path + " string");
  } else if constexpr (codec_internal::kIsInstance<T, std::optional>) {
    ListFields<typename T::value_type>(path + "?", fields);
  } else if constexpr (codec_internal::kIsInstance<T, std::variant>) {
    ListElements<std::variant_alternative, T>(path + "|", fields,
                                              std::make_index_sequence<std::variant_size_v<T>>());
  } else if constexpr (codec_internal::TupleLike<T>) {
    ListElements<std::tuple_element, T>(path + ",", fields,
                                        std::make_index_sequence<std::tuple_size_v<T>>());
  } else if constexpr (codec_internal::Container<T>) {
    ListFields<typename T::value_type>(path + "[]", fields);
  } else if constexpr (!std::is_empty_v<T>) {
    ListElements<boost::pfr::tuple_element, T>(
        path + ".", fields, std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  }
}

FieldSet ListStoredFields() {
  FieldSet fields;
  ListFields<ArchiveManifest>("archive", fields);
  ListFields<ControllerCommand>("controller_command", fields);
  ListFields<ControllerState>("controller_state", fields);
  ListFields<raft::LogWrite>("log_write", fields);
  ListFields<raft::SnapshotMetadata>("snapshot_metadata", fields);
  ListFields<ShardLogEntry>("shard_entry", fields);
  ListFields<NameRow>("name_row", fields);
  ListFields<VersionRow>("version_row", fields);
  ListFields<PutHistory::Row>("put_row", fields);
  ListFields<DroppedReplica>("drop_row", fields);
  ListFields<OutputRow>("output_row", fields);
  ListFields<PinRow>("pin_row", fields);
  ListFields<BlockHeader>("spill_header", fields);
  return fields;
}

TEST(StoredSchemaTest, KeepsEveryReleasedField) {
  const FieldSet fields = ListStoredFields();
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the test has one thread.
  if (const char* output_path = std::getenv("ROSTRUM_SCHEMA_OUTPUT")) {
    std::ofstream output(output_path);
    for (const std::string& field : fields) output << field << '\n';
  }
  size_t released_field_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(ROSTRUM_GOLDEN_DIRECTORY)) {
    if (entry.path().extension() != ".schema") continue;
    std::ifstream input(entry.path());
    for (std::string field; std::getline(input, field); ++released_field_count) {
      EXPECT_TRUE(fields.contains(field)) << field << " of " << entry.path() << " has changed";
    }
  }
  EXPECT_GT(released_field_count, 0);
}

}  // namespace
}  // namespace rostrum
