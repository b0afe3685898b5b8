// Complete steps of a stream, and the global arrays that their versions form. rostrum/client.h
// describes the handles, and the errors that any call can return.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "rostrum/client.h"

namespace rostrum {

struct GetStepOptions {
  std::optional<int64_t> step;  // Defaults to the newest complete one.
  bool wait = false;            // Waits for a step that is not complete yet.
  // The number of names in a complete step. A stream that has had a run ignores it.
  std::optional<uint64_t> name_count;
};

// One of `size` processes that all read every step. Ranks count from 0.
struct CollectiveReader {
  uint32_t rank = 0;
  uint32_t size = 1;
};

struct SubscribeStepsOptions {
  std::string group;  // Its members share the steps, unless they are collective readers.
  std::optional<CollectiveReader> reader;
  std::optional<uint64_t> name_count;  // As in GetStepOptions.
};

// The arrays of one name in all versions of a step. Blocks lie where their geometry says. Plain
// arrays are joined along their first axis, in the order of Step::GetVersions.
struct GlobalArray {
  // Without its ghost cells.
  struct Block {
    std::string name;  // Of the version.
    std::vector<uint64_t> start;
    std::vector<uint64_t> shape;
  };

  ArrayView layout;  // It has no data, and is column-major if every block is.
  std::vector<Block> blocks;
};

// A box of a global array, for Step::Read.
struct ArrayRead {
  std::string array;  // Empty for versions that are one array.
  Selection selection;
  std::optional<Payload> out;  // As in GetOptions.
  // One element, for the selected ones that no block covers. Without it, those are an error.
  std::optional<std::vector<std::byte>> fill_value;
  // If set, `selection` applies to only this one of GlobalArray::blocks, as an array of its own.
  // That also works if the blocks form no global array.
  std::optional<uint64_t> block_index;
};

// One version of each name of a complete step, all of one run. It does not keep them from retiring.
class ROSTRUM_EXPORT Step {
 public:
  class Impl;
  explicit Step(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

  // These four do not block or fail.
  int64_t GetNumber() const;
  RunId GetRun() const;
  uint64_t GetEpoch() const;  // Like Backlog::epoch, for the step's versions.
  // In the natural order of the names, in which "a/2" precedes "a/10". A lost version has only its
  // name, number, step and run.
  const std::vector<VersionInfo>& GetVersions() const;

  // Returns the sorted names of the global arrays. Fails with kLost if any version is lost.
  Result<std::vector<std::string>> ListArrays(const CallOptions& call = {});
  // Returns the layout of `array`, which is valid while any copy of the Step exists. Errors:
  //   kInvalidArgument: the step has no such array, or its blocks overlap, or disagree in dtype or
  //     global shape.
  //   kLost: any version of the step is lost.
  Result<const GlobalArray*> GetArray(std::string_view array, const CallOptions& call = {});
  // Returns the selected elements as one verified array. Only their bytes move. After an error, the
  // contents of `read.out` are unspecified. Errors:
  //   kInvalidArgument: as for GetArray; the selection, `out` or `fill_value` does not match the
  //     array; or the blocks do not cover the selection, and `fill_value` is absent.
  //   kLost: the selection may need a lost version. `fill_value` never hides one.
  //   kRetired: a version that it needs has retired.
  Result<Object> Read(const ArrayRead& read, const CallOptions& call = {});
  // Like Read for each of `reads`, with few requests to each holder. Any failure fails the call.
  Result<std::vector<Object>> ReadMany(std::span<const ArrayRead> reads,
                                       const CallOptions& call = {});
  // Like Client::Get for this step's version of `name`. Fails with kNotFound if the step lacks
  // `name`, and with kInvalidArgument if `options` selects a version or an epoch.
  Result<Object> Get(std::string_view name, const GetOptions& options = {},
                     const CallOptions& call = {});

  // Acknowledges every version for the subscription's group, or for this collective reader. Does
  // nothing without a group. Idempotent. Fails with kNotFound if the stream has been deleted, and
  // with kFenced if a later subscription has replaced this collective reader.
  Status Ack(const CallOptions& call = {});

 private:
  std::shared_ptr<Impl> impl_;
};

// A step that a subscription has passed without delivering it.
struct SkippedStep {
  int64_t step = 0;
  bool is_incomplete = false;  // Otherwise it was complete, and versions of it have retired.
};

// Destroying its last handle and the Steps that it has returned closes it.
class ROSTRUM_EXPORT StepSubscription {
 public:
  class Impl;
  explicit StepSubscription(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

  // Returns the next step, or none at the timeout or once HasEnded is true. Fails with
  // kInvalidArgument as Client::GetStep does.
  Result<std::optional<Step>> Poll(const CallOptions& call = {});
  // True after Close, and once the stream is deleted, or closed and fully delivered.
  bool HasEnded() const;
  // The number of complete steps that Poll has skipped, because versions of them had retired.
  uint64_t GetRetiredCount() const;
  // The number of a run's steps that Poll has skipped, because they never complete.
  uint64_t GetIncompleteCount() const;
  // The last 4,096 steps of these two counts, in the order in which Poll has skipped them.
  std::vector<SkippedStep> ListSkippedSteps() const;
  // Hands the member's unacknowledged steps to the other members. Idempotent.
  void Close();

 private:
  std::shared_ptr<Impl> impl_;
};

}  // namespace rostrum
