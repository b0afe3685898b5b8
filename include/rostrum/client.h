// The Rostrum client. All classes are thread-safe and stay usable after any error and after fork.
#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "rostrum/object.h"
#include "rostrum/selection.h"
#include "rostrum/status.h"
#include "rostrum/types.h"

// The names of the exported functions do not reveal the layout of std::string, so this would link.
#if defined(_GLIBCXX_DEBUG) || !defined(__GLIBCXX__) || !_GLIBCXX_USE_CXX11_ABI
#error \
    "rostrum/client.h needs libstdc++ with _GLIBCXX_USE_CXX11_ABI=1 and no _GLIBCXX_DEBUG; use rostrum/c.h"
#endif

namespace rostrum {
namespace client {
struct NameStateAccess;
}  // namespace client

// rostrum/step.h defines these.
class Step;
class StepSubscription;
struct GetStepOptions;
struct SubscribeStepsOptions;

inline constexpr Duration kDefaultTimeout = std::chrono::seconds(60);
inline constexpr Duration kNoTimeout = Duration::max();

// The bytes that a put or a get has copied. A retry counts them again.
struct TransferProgress {
  std::atomic<uint64_t> copied_bytes = 0;
  std::atomic<uint64_t> object_bytes = 0;
};

// Bounds one blocking call.
struct CallOptions {
  Duration timeout = kDefaultTimeout;
  // If set, the calling thread evaluates it about every 100 ms while it blocks. The call returns
  // kCancelled once it is true.
  std::function<bool()> is_interrupted;
  TransferProgress* progress = nullptr;  // If set, Put and Get update it while they run.
};

struct ConnectOptions {
  std::string space;  // The space directory. Defaults to $ROSTRUM_SPACE.
  std::string node;   // A node name. Defaults to a node on this host, otherwise any node.
  bool use_shared_memory = true;  // If false, the client uses TCP, as if no node were on this host.
};

struct PutOptions {
  std::optional<int64_t> step;
  std::string attributes;            // A JSON object, or empty.
  std::optional<Sequence> sequence;  // Makes the put safe to repeat; see kAlreadyExists.
  // Lets the version have one replica while its recipe is verified and has enough workers.
  std::optional<Lineage> lineage;
  std::optional<RunId> run;  // Defaults to the run that $ROSTRUM_RUN gives for the stream.
  // If set, it is called with the object's checksum once the payload has been copied, and an error
  // aborts the put. It serves a payload that another process can change, such as a mapped file.
  std::function<Status(uint64_t checksum)> verify_source;
};

// Selects one of an object's named arrays, elements of an array, or a range of a bytes object. Only
// those bytes move, and they are verified. The result's `info` still describes the whole version.
struct ObjectPart {
  std::optional<std::string> array;
  std::optional<uint64_t> offset;
  std::optional<uint64_t> length;      // Defaults to the rest of the object.
  std::optional<Selection> selection;  // Of `array`, or of an object that is one array.

  bool IsWholeObject() const { return !array && !offset && !length && !selection; }
};

struct GetOptions {
  VersionSelector selector;
  bool wait = false;  // Waits for a version that has not been published yet.
  bool copy = true;   // If false, the object is a read-only view of shared memory.
  // If set, receives the bytes or the elements. It must be writable and match the object's layout.
  std::optional<Payload> out;
  ObjectPart part;
  // If set, the get fails with kNotFound if the stream was deleted after this Backlog::epoch.
  std::optional<uint64_t> epoch;
};

// GetOptions describes `copy` and `epoch`.
struct GetManyOptions {
  bool copy = true;
  std::optional<uint64_t> epoch;
  // For a caller that cannot choose a timeout by the objects' size. It then bounds each wait for a
  // shard or a holder, and not the call, which continues while it makes progress.
  bool extends_timeout = false;
};

struct SubscribeOptions {
  std::string group;  // Empty for a subscriber that receives every matching name.
  StartPosition start = StartPosition::kEarliest;
  bool copy = true;
  bool complete_steps = false;  // Delivers a version only once its step is complete.
  // These need a group, and are unlimited by default.
  std::optional<uint32_t> max_in_flight;   // Events that are delivered and not acknowledged.
  std::optional<Duration> ack_timeout;     // After it, an event is delivered again, to any member.
  std::optional<uint32_t> max_deliveries;  // After this many in vain, a version is parked.
};

struct Event {
  EventKind kind = EventKind::kData;
  std::string name;
  Version version = 0;  // The event covers version..last_version.
  Version last_version = 0;
  std::optional<Object> object;  // Set for kData.
  // For kRollback, the last step that remains, if any; `name` is then the stream. For kData and
  // kIncomplete, the version's step.
  std::optional<int64_t> step;
  // Set for kData: the PutOptions::sequence of an output that is computed from `object`.
  std::optional<Sequence> sequence;
  uint64_t epoch = 0;  // See Backlog::epoch.
  // For kRollback: if it is not empty, only the names that match it were rolled back.
  std::string pattern;
  // Those of the subscription, which Client::AckMany needs.
  std::string group;
  uint64_t space_id = 0;
  uint32_t delivery_count = 1;  // To any member of the group. A lower bound after a failover.
};

// The retained versions, lost ones included, that a group has not acknowledged.
struct Backlog {
  struct Range {
    std::string name;
    Version version = 0;
    Version last_version = 0;
  };

  std::vector<Range> ranges;      // In the order of names and versions.
  bool is_stream_closed = false;  // If true, no further version can appear.
  // A deleted stream's version numbers are reused. With this epoch, Get and Ack cannot reach a
  // version of the stream's successor.
  uint64_t epoch = 0;
  uint64_t deletion_epoch = 0;  // The versions of a backlog with a lower `epoch` are unreachable.
  // The live versions whose step is not complete yet, and those whose step never will be.
  std::vector<Range> pending_ranges;
  std::vector<Range> incomplete_ranges;
};

// The pending acknowledgement of Client::PutAsync. Destroying it does not cancel the put.
class ROSTRUM_EXPORT PutFuture {
 public:
  class Impl;
  explicit PutFuture(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

  bool IsDone() const;
  // Returns kOutcomeUnknown if the put is still running at the timeout. May be called again.
  Result<VersionInfo> Wait(const CallOptions& call = {kNoTimeout, {}}) const;

 private:
  std::shared_ptr<Impl> impl_;
};

// The pending result of Subscription::AckAsync. Destroying it does not cancel the acknowledgement.
class ROSTRUM_EXPORT AckFuture {
 public:
  class Impl;
  explicit AckFuture(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

  bool IsDone() const;
  // Returns kOutcomeUnknown if it is still running at the timeout. May be called again.
  Status Wait(const CallOptions& call = {kNoTimeout, {}}) const;

 private:
  std::shared_ptr<Impl> impl_;
};

// A contiguous array that the caller fills in shared memory. Destroying the last copy of an
// uncommitted Writer aborts the put.
class ROSTRUM_EXPORT Writer {
 public:
  class Impl;
  explicit Writer(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

  // Stays mapped while the Writer exists. Stores after Commit or Abort do not change the object.
  std::span<std::byte> GetData() const;
  Result<VersionInfo> Commit(const CallOptions& call = {});
  void Abort();

 private:
  std::shared_ptr<Impl> impl_;
};

class ROSTRUM_EXPORT Subscription {
 public:
  class Impl;
  explicit Subscription(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

  // Returns the next event, or no event at the timeout or once HasEnded is true.
  Result<std::optional<Event>> Poll(const CallOptions& call = {});
  // True after Close, or once every subscribed stream is closed and fully delivered.
  bool HasEnded() const;
  // Commits the group's acknowledgement of the event's range. Does nothing without a group.
  Status Ack(const Event& event, const CallOptions& call = {});
  // Starts an Ack, which commits in a batch with others. Close, Client::Flush and Client::Close
  // wait for it, and the latter two report a failure that its future has not returned.
  Result<AckFuture> AckAsync(const Event& event, const CallOptions& call = {});
  // Has the event delivered again, to any member, followed by its name's later unacknowledged
  // versions. Does nothing if it is acknowledged, or has gone to another member already.
  Status Nack(const Event& event, const CallOptions& call = {});
  void Close();

 private:
  std::shared_ptr<Impl> impl_;
};

// Iterates lazily, in name order, over the latest version of each matching name.
class ROSTRUM_EXPORT NameIterator {
 public:
  class Impl;
  explicit NameIterator(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

  // Returns no value after the last name.
  Result<std::optional<VersionInfo>> GetNext(const CallOptions& call = {});

 private:
  std::shared_ptr<Impl> impl_;
};

// Iterates lazily over the retained versions of the matching names, lost ones included, in the
// order of their names and numbers.
class ROSTRUM_EXPORT VersionIterator {
 public:
  class Impl;
  explicit VersionIterator(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

  // Returns an empty page after the last version.
  Result<std::vector<VersionInfo>> GetNextPage(const CallOptions& call = {});
  // Like Backlog::epoch, for the listed versions. It is 0 before the first page.
  uint64_t GetEpoch() const;

 private:
  std::shared_ptr<Impl> impl_;
};

struct RecipeTask {
  std::vector<Object> inputs;  // In the order of Lineage::inputs.
  std::string parameters;
};

// Computes the output of `task`, and returns the result of passing it to `submit_output`.
using RecipeFunction = std::function<Status(
    const RecipeTask& task, const std::function<Status(const Payload&)>& submit_output)>;

// A registration that lasts until Client::Close. Its owner runs one task at a time.
class ROSTRUM_EXPORT RecipeWorker {
 public:
  class Impl;
  explicit RecipeWorker(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

  // Waits without a timeout. Fails with kCancelled once the client is closed.
  Result<RecipeTask> TakeTask();
  // One of these must follow each task. Further calls have no effect.
  Status SubmitOutput(const Payload& output);
  void ReportFailure(std::string_view message);

 private:
  friend class Client;

  std::shared_ptr<Impl> impl_;
};

// A connection to a space. Copies of a Client share the connection.
class ROSTRUM_EXPORT Client {
 public:
  class Impl;
  explicit Client(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

  // Waits for a space or node that is still starting.
  static Result<Client> Connect(const ConnectOptions& options = {}, const CallOptions& call = {});
  // Waits for asynchronous puts, within the bounds of `call`, then cancels every running call.
  // Later calls return kCancelled. Destroying a client's last handle closes it too. A failed put
  // that neither its future nor Flush has returned is printed on standard error, here or at exit.
  void Close(const CallOptions& call = {kNoTimeout, {}});
  // Waits for the asynchronous puts that have started. Returns the earliest failure that neither
  // its future nor an earlier Flush has returned, or kOutcomeUnknown at the timeout.
  Status Flush(const CallOptions& call = {kNoTimeout, {}});

  // Stream calls return once every directory shard has applied them. CreateStream is idempotent,
  // and returns kAlreadyExists unless the stream has `options` or was created with them.
  Status CreateStream(std::string_view stream, const StreamOptions& options = {},
                      const CallOptions& call = {});
  // Without `update.force`, returns kInvalidArgument if removing a group or a condition, or adding
  // a first condition, would let a retained version retire that otherwise would not.
  Status UpdateStream(std::string_view stream, const StreamUpdate& update,
                      const CallOptions& call = {});
  // These three return kNotFound for a stream that has neither been created nor put to.
  Result<StreamInfo> GetStream(std::string_view stream, const CallOptions& call = {});
  Status CloseStream(std::string_view stream, const CallOptions& call = {});
  Status ReopenStream(std::string_view stream, const CallOptions& call = {});
  Status DeleteStream(std::string_view stream, const CallOptions& call = {});

  // Returns once the version is protected and committed.
  Result<VersionInfo> Put(std::string_view name, const Payload& payload,
                          const PutOptions& options = {}, const CallOptions& call = {});
  // Returns once the memory of `payload` is reusable. `call.timeout` bounds the whole put.
  Result<PutFuture> PutAsync(std::string_view name, const Payload& payload,
                             const PutOptions& options = {}, const CallOptions& call = {});
  // Uses the dtype, item_size, shape and order of `layout`.
  Result<Writer> Allocate(std::string_view name, const ArrayView& layout,
                          const PutOptions& options = {}, const CallOptions& call = {});

  Result<Object> Get(std::string_view name, const GetOptions& options = {},
                     const CallOptions& call = {});
  // Returns for each key what Get would, with few requests to each shard and holder. It fails as a
  // whole only for an invalid key, or with kCancelled.
  Result<std::vector<Result<Object>>> GetMany(std::span<const VersionKey> keys,
                                              const GetManyOptions& options = {},
                                              const CallOptions& call = {});
  Result<VersionInfo> Stat(std::string_view name, const VersionSelector& selector = {},
                           const CallOptions& call = {});
  // The pattern "*" lists every stream.
  Result<NameIterator> List(std::string_view pattern);
  Result<VersionIterator> ListVersions(std::string_view pattern);

  Result<Subscription> Subscribe(const std::vector<std::string>& patterns,
                                 const SubscribeOptions& options = {},
                                 const CallOptions& call = {});
  Status Ack(std::string_view name, Version version, std::string_view group,
             const CallOptions& call = {});
  // Like Ack, but fails with kNotFound if the stream was deleted after the Backlog::epoch `epoch`.
  Status AckInEpoch(std::string_view name, Version version, std::string_view group, uint64_t epoch,
                    const CallOptions& call = {});
  // These two use one request for each shard. One that fails does not affect the others, and the
  // call returns the first failure. A version in `ranges` that is lost now counts as skipped.
  Status AckMany(std::span<const Event> events, const CallOptions& call = {});
  Status AckRanges(std::span<const Backlog::Range> ranges, std::string_view group, uint64_t epoch,
                   const CallOptions& call = {});

  Result<Backlog> ListUnacknowledged(std::string_view pattern, std::string_view group,
                                     const CallOptions& call = {});

  Status Retire(std::string_view name, Version version, const CallOptions& call = {});
  // Retires every matching version that committed before the call, and returns their count, which
  // is a lower bound after a failover. After an error, some may have retired.
  Result<uint64_t> RetireAll(std::string_view pattern, const CallOptions& call = {});

  // Fences the stream's earlier runs, finds its newest complete and readable step, and retires what
  // follows it. A step of the new run is complete when `name_count` names have it. If steps were
  // complete but none is readable, fails with kLost or kRetired, and retires nothing.
  Result<Run> BeginRun(std::string_view stream, uint64_t name_count, const CallOptions& call = {});
  Result<Run> BeginRun(std::string_view stream, uint64_t name_count, const BeginRunOptions& options,
                       const CallOptions& call);
  // Fails with kFenced, and has no effect, unless `previous_run` is the current run.
  Result<Run> BeginRun(std::string_view stream, uint64_t name_count, RunId previous_run,
                       const CallOptions& call);
  Result<RunStatus> GetRun(std::string_view stream, const CallOptions& call = {});
  // Returns the newest step that is readable for at least `name_count` matching names. Fails with
  // kLost if only lost versions prevent that, or if the holders of a newer step may still have it.
  Result<std::optional<int64_t>> FindCompleteStep(std::string_view pattern, uint64_t name_count,
                                                  const CallOptions& call = {});
  // Retires every matching version whose step is higher than `step`.
  Status RetireAfterStep(std::string_view pattern, int64_t step, const CallOptions& call = {});

  // These two need a stream that has had a run, or a `name_count`. GetStep fails with kNotFound
  // unless the step is complete, and with kRetired if any of its versions has retired.
  Result<Step> GetStep(std::string_view stream, const GetStepOptions& options,
                       const CallOptions& call = {});
  // Delivers the complete steps in order.
  Result<StepSubscription> SubscribeSteps(std::string_view stream,
                                          const SubscribeStepsOptions& options,
                                          const CallOptions& call = {});

  // Serves `recipe` on a background thread. `function` must be deterministic. Close waits until no
  // version relies on this worker and `function` has returned, for at most 60 s.
  Status RegisterRecipe(std::string_view recipe, RecipeFunction function,
                        const CallOptions& call = {});
  // Like RegisterRecipe, for a caller that runs the tasks on its own thread.
  Result<RecipeWorker> StartWorker(std::string_view recipe, const CallOptions& call = {});

 private:
  friend struct client::NameStateAccess;

  std::shared_ptr<Impl> impl_;
};

}  // namespace rostrum
