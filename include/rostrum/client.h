// The Rostrum client. All classes are thread-safe and stay usable after any error and after fork.
// They are handles: a copy is cheap, and refers to the same state. No call keeps a reference to an
// argument after it returns, except the function of RegisterRecipe, and GetOptions::out in the
// returned Object.
//
// Each call lists its own errors. In addition, any call that contacts the space can fail with:
//   kInvalidArgument: a name, pattern or option is malformed, or beyond docs/limits.md.
//   kUnavailable: the required nodes did not answer before the timeout. A put has not committed.
//     Any other change may still take effect, and is safe to repeat.
//   kLost: a required directory shard has lost a majority of its voters; see docs/recovery.md.
//   kCancelled: CallOptions::is_interrupted returned true, the client is closed, or its space was
//     deleted. An interrupted put may still commit.
//   kPermissionDenied: the space's token is unreadable or wrong.
//   kIoError: a system call failed in this process.
//
// A pattern is a name, or a prefix within one stream followed by '*', such as "snapshot/*".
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
  Duration timeout = kDefaultTimeout;  // Or kNoTimeout.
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
  std::optional<int64_t> step;       // The caller's label of the version. A run requires it.
  std::string attributes;            // A JSON object, or empty.
  std::optional<Sequence> sequence;  // Makes the put safe to repeat; see kAlreadyExists.
  std::optional<Lineage> lineage;    // Recorded with the version; see `single_replica`.
  std::optional<RunId> run;          // Defaults to the run that $ROSTRUM_RUN gives for the stream.
  // If set, it is called with the object's checksum once the payload has been copied, and an error
  // aborts the put. It serves a payload that another process can change, such as a mapped file.
  std::function<Status(uint64_t checksum)> verify_source;
  // Lets `lineage` replace all replicas but one. The version then survives its holder only if the
  // recipe is deterministic, and a worker survives or restarts. See docs/lineage.md.
  bool single_replica = false;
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
  VersionSelector selector;  // Defaults to the latest version.
  bool wait = false;         // Waits for a version that has not been published yet.
  bool copy = true;          // If false, the object is a read-only view of shared memory.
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
  bool copy = true;             // As in GetOptions.
  bool complete_steps = false;  // Delivers a version only once its step is complete.
  // These need a group, and are unlimited by default.
  std::optional<uint32_t> max_in_flight;   // Events that are delivered and not acknowledged.
  std::optional<Duration> ack_timeout;     // After it, an event is delivered again, to any member.
  std::optional<uint32_t> max_deliveries;  // After this many, a version is parked.
};

// One delivery of a subscription. See EventKind.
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

  // Returns true once the put has committed or failed. Does not block.
  bool IsDone() const;
  // Returns what Client::Put would. Fails with kOutcomeUnknown if the put is still running at the
  // timeout, or runs in the parent of this forked process. May be called again.
  Result<VersionInfo> Wait(const CallOptions& call = {kNoTimeout, {}}) const;

 private:
  std::shared_ptr<Impl> impl_;
};

// The pending result of Subscription::AckAsync. Destroying it does not cancel the acknowledgement.
class ROSTRUM_EXPORT AckFuture {
 public:
  class Impl;
  explicit AckFuture(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

  // Returns true once the acknowledgement has committed or failed. Does not block.
  bool IsDone() const;
  // Returns what Subscription::Ack would. Fails with kOutcomeUnknown as PutFuture::Wait does. May
  // be called again.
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

  // Returns the elements, whose initial values are unspecified. They stay mapped while the Writer
  // exists. Stores after Commit or Abort do not change the object.
  std::span<std::byte> GetData() const;
  // Publishes the array, with the result and the errors of Client::Put. It ends the put, also if it
  // fails. Fails with kInvalidArgument after Commit or Abort, and in a forked child.
  Result<VersionInfo> Commit(const CallOptions& call = {});
  // Releases the reserved capacity without publishing. Does nothing after Commit.
  void Abort();

 private:
  std::shared_ptr<Impl> impl_;
};

// Delivers the versions of each matching name in increasing order, without gaps. Names have no
// order among each other. Destroying its last copy closes it.
class ROSTRUM_EXPORT Subscription {
 public:
  class Impl;
  explicit Subscription(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

  // Returns the next event, or no event at the timeout or once HasEnded is true. A version that
  // cannot be read is an event of kind kRetired or kLost, and no error. Concurrent callers receive
  // different events. Fails with kInvalidArgument if `complete_steps` meets a step of a stream that
  // has had no run.
  Result<std::optional<Event>> Poll(const CallOptions& call = {});
  // True after Close, or once every subscribed stream is deleted, or closed and fully delivered.
  bool HasEnded() const;
  // Commits the group's acknowledgement of the event's range. Idempotent, and also valid after
  // Close. Does nothing without a group, or for a kRollback event. Fails with kNotFound if the
  // event's stream has been deleted.
  Status Ack(const Event& event, const CallOptions& call = {});
  // Starts an Ack, which commits in a batch with others within `call.timeout`. Close, Client::Flush
  // and Client::Close wait for it, and the latter two report a failure that its future has not
  // returned. Fails with kUnavailable if the client's queue of acknowledgements stays full.
  Result<AckFuture> AckAsync(const Event& event, const CallOptions& call = {});
  // Has the event delivered again, to any member, followed by its name's later unacknowledged
  // versions. Does nothing if it is acknowledged, or has gone to another member already. Fails with
  // kInvalidArgument without a group, and for a kRollback event.
  Status Nack(const Event& event, const CallOptions& call = {});
  // For an event whose object the caller cannot decode. With `max_deliveries`, this is Nack.
  // Otherwise it stays unacknowledged, but neither counts against `max_in_flight` nor delays the
  // end.
  Status ReportUndecodable(const Event& event, const CallOptions& call = {});
  // Waits for the results of AckAsync, and leaves the group, whose other members receive the
  // unacknowledged versions. A running Poll returns no event. Idempotent.
  void Close();

 private:
  std::shared_ptr<Impl> impl_;
};

// Iterates lazily, in name order, over the latest version of each matching name. It omits a name
// whose latest version has retired, and is no snapshot.
class ROSTRUM_EXPORT NameIterator {
 public:
  class Impl;
  explicit NameIterator(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

  // Returns no value after the last name. After an error, the next call continues at the same name.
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

  // Returns an empty page after the last version. After an error, the next call continues at the
  // same version. One that commits or retires during the listing may or may not appear.
  Result<std::vector<VersionInfo>> GetNextPage(const CallOptions& call = {});
  // Like Backlog::epoch, for the listed versions. It is 0 before the first page.
  uint64_t GetEpoch() const;

 private:
  std::shared_ptr<Impl> impl_;
};

// One request to compute a version again. See docs/lineage.md.
struct RecipeTask {
  std::vector<Object> inputs;  // In the order of Lineage::inputs.
  std::string parameters;
};

// Computes the output of `task`, and returns the result of passing it to `submit_output`. An error
// or an exception fails the task, and the worker continues.
using RecipeFunction = std::function<Status(
    const RecipeTask& task, const std::function<Status(const Payload&)>& submit_output)>;

// A registration that lasts until Client::Close. Its owner runs one task at a time.
class ROSTRUM_EXPORT RecipeWorker {
 public:
  class Impl;
  explicit RecipeWorker(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

  // Waits without a timeout for a task, and reads its inputs. SubmitOutput or ReportFailure must
  // follow. Fails with kCancelled once the client is closed, or its space is deleted.
  Result<RecipeTask> TakeTask();
  // Ends the task. Fails only for a malformed `output`, with kInvalidArgument. An output that
  // differs from the original is reported to the space, not to the caller. Does nothing without a
  // task.
  Status SubmitOutput(const Payload& output);
  // Ends the task without an output. The space receives the first 1,024 bytes of `message`. Does
  // nothing without a task.
  void ReportFailure(std::string_view message);

 private:
  friend class Client;

  std::shared_ptr<Impl> impl_;
};

// A connection to a space. Copies of a Client share the connection. If its node fails, it continues
// through another one.
class ROSTRUM_EXPORT Client {
 public:
  class Impl;
  explicit Client(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

  // Waits for a space or node that is still starting, so a wrong `space` or `node` fails with
  // kUnavailable at the timeout. Fails with kInvalidArgument if neither `space` nor $ROSTRUM_SPACE
  // is set.
  static Result<Client> Connect(const ConnectOptions& options = {}, const CallOptions& call = {});
  // Waits for asynchronous puts and acknowledgements, within the bounds of `call`, then cancels
  // every running call. Later calls that contact the space return kCancelled. Destroying a client's
  // last handle closes it too. A failed put that neither its future nor Flush has returned is
  // printed on standard error, here or at exit.
  void Close(const CallOptions& call = {kNoTimeout, {}});
  // Waits for the asynchronous puts and acknowledgements that have started. Returns the earliest
  // failure that neither its future nor an earlier Flush has returned, or kOutcomeUnknown at the
  // timeout. kAlreadyExists comes last, and once for all repeated puts.
  Status Flush(const CallOptions& call = {kNoTimeout, {}});

  // Declares the retention and protection of `stream`. Like the calls below that change a stream,
  // it returns once every directory shard has applied the change. Idempotent. Errors:
  //   kAlreadyExists: the stream neither has `options` nor was created with them.
  //   kInvalidArgument: `tolerated_failures` exceeds the space's, or the conditions would at once
  //     retire a version that was put before the call.
  Status CreateStream(std::string_view stream, const StreamOptions& options = {},
                      const CallOptions& call = {});
  // Changes the options that `update` sets. Errors:
  //   kNotFound: the stream has not been created.
  //   kInvalidArgument: `update.force` is false, and removing a group or a condition, or adding a
  //     first condition, would let a retained version retire that otherwise would not.
  Status UpdateStream(std::string_view stream, const StreamUpdate& update,
                      const CallOptions& call = {});
  // Returns the current options. Fails with kNotFound for a stream that has neither been created
  // nor put to, as do CloseStream and ReopenStream.
  Result<StreamInfo> GetStream(std::string_view stream, const CallOptions& call = {});
  // Waits for this client's asynchronous puts to the stream, and then refuses further puts. Its
  // subscriptions end after the last version. Idempotent.
  Status CloseStream(std::string_view stream, const CallOptions& call = {});
  // Accepts puts again. A subscription that has ended stays ended. Idempotent.
  Status ReopenStream(std::string_view stream, const CallOptions& call = {});
  // Waits like CloseStream, and then removes the stream's versions, names, sequences,
  // acknowledgements and options. Version numbers restart at 1. Succeeds if the stream does not
  // exist.
  Status DeleteStream(std::string_view stream, const CallOptions& call = {});

  // Publishes the next version of `name`, and returns once it is protected and committed. One
  // client's puts to a name commit in call order. `payload` must not change during the call. Only
  // after kOutcomeUnknown or kCancelled may a failed put have committed. Errors:
  //   kBackpressure: the space or the stream's `max_bytes` had no capacity before the timeout.
  //   kOutcomeUnknown: the version is whole or absent. Repeat the put with the same `sequence`.
  //   kAlreadyExists: `sequence`, or this step of the name in its run, has committed.
  //   kStaleSequence: `sequence` is too old to check, or is an integer below the highest one and
  //     has not committed.
  //   kFenced: `run` is not the stream's current run.
  //   kInvalidArgument: the stream is closed, the object exceeds `max_bytes`, or `step` breaks the
  //     rules of the run (docs/runs.md).
  Result<VersionInfo> Put(std::string_view name, const Payload& payload,
                          const PutOptions& options = {}, const CallOptions& call = {});
  // Starts a Put, and returns once the memory of `payload` is reusable. `call.timeout` bounds the
  // whole put. Either this call or the future returns an error of Put, and only the future's
  // success means that the version is saved. Waits while the client has 256 puts running, unless
  // fewer than 16 are to this stream, and fails with kBackpressure at the timeout.
  Result<PutFuture> PutAsync(std::string_view name, const Payload& payload,
                             const PutOptions& options = {}, const CallOptions& call = {});
  // Reserves an array that the caller fills and then commits, which avoids the copy of Put. Ignores
  // the `data` and `strides` of `layout`. Fails with kBackpressure as Put does.
  Result<Writer> Allocate(std::string_view name, const ArrayView& layout,
                          const PutOptions& options = {}, const CallOptions& call = {});

  // Returns the selected version, verified against the producer's checksum. The latest version is
  // at least as new as any that was acknowledged or read before the call. After an error, the
  // contents of `options.out` are unspecified. Errors:
  //   kNotFound: the version has not been published; with `options.wait`, not by the timeout.
  //   kRetired: it has retired. The latest version does not fall back to an older one.
  //   kLost: all its holders have failed. It is readable again if one of them returns.
  //   kInvalidArgument: `options.out` or `options.part` does not match the object.
  Result<Object> Get(std::string_view name, const GetOptions& options = {},
                     const CallOptions& call = {});
  // Returns for each key what Get would, in the order of `keys`, with few requests to each shard
  // and holder. The results are no snapshot. It fails as a whole only for an invalid key, or with
  // kCancelled.
  Result<std::vector<Result<Object>>> GetMany(std::span<const VersionKey> keys,
                                              const GetManyOptions& options = {},
                                              const CallOptions& call = {});
  // Describes a version without moving its payload. Fails with kNotFound, kRetired or kLost as Get
  // does.
  Result<VersionInfo> Stat(std::string_view name, const VersionSelector& selector = {},
                           const CallOptions& call = {});
  // These two check only the syntax of `pattern`, and leave all requests to the iterator. The
  // pattern "*" lists every stream.
  Result<NameIterator> List(std::string_view pattern);
  Result<VersionIterator> ListVersions(std::string_view pattern);

  // Subscribes to the names that match any of `patterns`, also to those that do not exist yet. The
  // members of a group share the names, and the group receives each version at least once. Fails
  // with kInvalidArgument if `patterns` is empty, an option needs a group, or the client has 1,024
  // subscriptions.
  Result<Subscription> Subscribe(const std::vector<std::string>& patterns,
                                 const SubscribeOptions& options = {},
                                 const CallOptions& call = {});
  // Commits the acknowledgement of one version by `group`, which needs no subscription. Idempotent,
  // also for a retired version. Fails with kNotFound if the version has not been published.
  Status Ack(std::string_view name, Version version, std::string_view group,
             const CallOptions& call = {});
  // Like Ack, but fails with kNotFound if the stream was deleted after the Backlog::epoch `epoch`.
  Status AckInEpoch(std::string_view name, Version version, std::string_view group, uint64_t epoch,
                    const CallOptions& call = {});
  // Like Subscription::Ack for `events` of any subscriptions, with one request for each shard. One
  // that fails does not affect the others, and the call returns the first failure. Fails with
  // kInvalidArgument, and acknowledges nothing, if an event comes from another space.
  Status AckMany(std::span<const Event> events, const CallOptions& call = {});
  // Like AckMany, for the `ranges` and `epoch` of a Backlog. A version that is lost now counts as
  // skipped, so the group receives it if it returns.
  Status AckRanges(std::span<const Backlog::Range> ranges, std::string_view group, uint64_t epoch,
                   const CallOptions& call = {});

  // Returns the matching versions that `group` has not acknowledged, for a consumer that reads them
  // with Get. The shards are read at different times.
  Result<Backlog> ListUnacknowledged(std::string_view pattern, std::string_view group,
                                     const CallOptions& call = {});

  // Retires one version, whatever the stream's retention. Idempotent. Fails with kNotFound if the
  // version has not been published.
  Status Retire(std::string_view name, Version version, const CallOptions& call = {});
  // Waits for this client's asynchronous puts to the matching names. Then retires every matching
  // version that has committed, and returns their count, which is a lower bound after a failover.
  // After an error, some may have retired.
  Result<uint64_t> RetireAll(std::string_view pattern, const CallOptions& call = {});

  // Fences the stream's earlier runs, finds its newest complete and readable step, and retires what
  // follows it. One process calls it at each start of the stage. A step of the new run is complete
  // when `name_count` names have it. After kLost, kRetired or a timeout, the previous run stays
  // fenced until a call succeeds. See docs/runs.md. Errors, after which nothing has retired:
  //   kLost: each complete step has a lost version, or the holders of a newer, lost step may still
  //     have it (see LossPolicy).
  //   kRetired: each complete step has a retired version.
  //   kInvalidArgument: `name_count` is 0, or the stream's puts have the sequences of events.
  Result<Run> BeginRun(std::string_view stream, uint64_t name_count, const CallOptions& call = {});
  Result<Run> BeginRun(std::string_view stream, uint64_t name_count, const BeginRunOptions& options,
                       const CallOptions& call);
  // Fails with kFenced, and has no effect, unless `previous_run` is the current run.
  Result<Run> BeginRun(std::string_view stream, uint64_t name_count, RunId previous_run,
                       const CallOptions& call);
  // Returns the stream's current run, whose id is 0 if it has had none or does not exist.
  Result<RunStatus> GetRun(std::string_view stream, const CallOptions& call = {});
  // Returns the newest step that is readable for at least `name_count` matching names, or no value
  // if there is none. Fails with kLost if only lost versions prevent a result, or if the holders of
  // a newer, lost step may still have it.
  Result<std::optional<int64_t>> FindCompleteStep(std::string_view pattern, uint64_t name_count,
                                                  const CallOptions& call = {});
  // Retires every matching version whose step is higher than `step`, after waiting for this
  // client's asynchronous puts of such versions. Subscribers receive a kRollback event. Unlike
  // BeginRun, it fences no producer.
  Status RetireAfterStep(std::string_view pattern, int64_t step, const CallOptions& call = {});

  // Returns a complete step. Errors:
  //   kNotFound: the step is not complete; with `options.wait`, not by the timeout.
  //   kRetired: one of its versions has retired.
  //   kInvalidArgument: the stream has steps but has had no run, and `options.name_count` is
  //     absent.
  Result<Step> GetStep(std::string_view stream, const GetStepOptions& options,
                       const CallOptions& call = {});
  // Delivers the complete steps in order. Like GetStep, it needs a run or a `name_count`. Fails
  // with kInvalidArgument if `options.reader` lacks a group, or its rank is not below its size.
  Result<StepSubscription> SubscribeSteps(std::string_view stream,
                                          const SubscribeStepsOptions& options,
                                          const CallOptions& call = {});

  // Serves `recipe` on a background thread until Close. `function` must be deterministic. Close
  // waits until no version relies on this worker and `function` has returned, for at most 60 s.
  // Fails with kBackpressure beyond the limits on recipes and workers in docs/lineage.md.
  Status RegisterRecipe(std::string_view recipe, RecipeFunction function,
                        const CallOptions& call = {});
  // Like RegisterRecipe, for a caller that runs the tasks on its own thread.
  Result<RecipeWorker> StartWorker(std::string_view recipe, const CallOptions& call = {});

 private:
  friend struct client::NameStateAccess;

  std::shared_ptr<Impl> impl_;
};

}  // namespace rostrum
