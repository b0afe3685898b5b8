/* The C API of Rostrum. Each function names the call of rostrum/client.h or rostrum/step.h that it
 * wraps, whose contract applies, with ROSTRUM_NOT_FOUND for kNotFound and so on. The comments here
 * list the errors that are particular to a call. Any call that contacts the space can also return
 * ROSTRUM_UNAVAILABLE, ROSTRUM_LOST, ROSTRUM_CANCELLED or ROSTRUM_PERMISSION_DENIED, as client.h
 * describes. Any call can return ROSTRUM_IO_ERROR if a system call or an allocation fails, and
 * ROSTRUM_INVALID_ARGUMENT for a malformed argument, a forbidden NULL or a freed opaque handle.
 *
 * Functions are thread-safe. They never abort, install signal handlers or call MPI, and print only
 * the failure of an asynchronous put that no call has returned. On failure they return an error
 * code and leave their results unchanged. A pointer may be NULL only where that is stated; NULL
 * options select the defaults. Timeouts are in seconds, or ROSTRUM_NO_TIMEOUT. The caller owns each
 * handle and object that it receives, and releases it with its rostrum_free_ or rostrum_close_
 * function.
 *
 * The ABI is stable: handles are opaque, and structs that begin with struct_size only grow at their
 * end. Initialize those with their _INIT macro. */
#pragma once

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

/* The value of an absent int64_t field. */
#define ROSTRUM_NONE INT64_MIN
#define ROSTRUM_NO_TIMEOUT (-1.0)

typedef enum rostrum_status {
  ROSTRUM_OK = 0,
  ROSTRUM_NOT_FOUND = 1,
  ROSTRUM_RETIRED = 2,
  ROSTRUM_LOST = 3,
  ROSTRUM_BACKPRESSURE = 4,
  ROSTRUM_UNAVAILABLE = 5,
  ROSTRUM_OUTCOME_UNKNOWN = 6,
  ROSTRUM_ALREADY_EXISTS = 7,
  ROSTRUM_STALE_SEQUENCE = 8,
  ROSTRUM_INVALID_ARGUMENT = 9,
  ROSTRUM_PERMISSION_DENIED = 10,
  ROSTRUM_CANCELLED = 11,
  ROSTRUM_IO_ERROR = 12,
  ROSTRUM_FENCED = 15
} rostrum_status;

enum rostrum_payload_kind { ROSTRUM_BYTES, ROSTRUM_ARRAY, ROSTRUM_NAMED_ARRAYS };
enum rostrum_event_kind {
  ROSTRUM_EVENT_DATA,
  ROSTRUM_EVENT_RETIRED,
  ROSTRUM_EVENT_LOST,
  ROSTRUM_EVENT_ROLLBACK,
  ROSTRUM_EVENT_INCOMPLETE
};

typedef struct rostrum_client rostrum_client;
typedef struct rostrum_future rostrum_future;
typedef struct rostrum_ack_future rostrum_ack_future;
typedef struct rostrum_writer rostrum_writer;
typedef struct rostrum_subscription rostrum_subscription;
typedef struct rostrum_name_iterator rostrum_name_iterator;
typedef struct rostrum_version_iterator rostrum_version_iterator;
typedef struct rostrum_step rostrum_step;
typedef struct rostrum_step_subscription rostrum_step_subscription;

typedef struct rostrum_array {
  const char* name;  /* May be NULL unless the array is one of several named arrays. */
  const char* dtype; /* A NumPy type string, such as "<f8". */
  uint64_t item_size;
  uint64_t dimension_count;
  const uint64_t* shape;
  const int64_t* strides; /* In bytes. NULL means contiguous in the storage order. */
  const void* data;
  int64_t is_column_major; /* The storage order: if not 0, the first index varies fastest. */
} rostrum_array;

typedef struct rostrum_payload {
  int64_t kind; /* A rostrum_payload_kind. */
  const void* bytes;
  uint64_t byte_count;
  const rostrum_array* arrays;
  uint64_t array_count;
} rostrum_payload;

/* Identifies an event's version and group. Copy it as a whole. It is absent if all fields are 0. */
typedef struct rostrum_sequence {
  uint64_t source;
  uint64_t origin;
  uint64_t number;
} rostrum_sequence;

/* A version, or a subscription's event. Only the library allocates it. Its pointers are valid until
 * rostrum_free_object. */
typedef struct rostrum_object {
  int64_t event_kind; /* A rostrum_event_kind. Only data events have a payload. */
  const char* name;
  int64_t version;
  int64_t last_version; /* An event covers version..last_version. */
  int64_t step;
  uint64_t size;
  uint64_t checksum;
  const char* attributes;  /* A JSON object, or "". */
  rostrum_payload payload; /* Empty after rostrum_stat and in a listing. */
  int64_t run;
  rostrum_sequence sequence; /* Of a data event: the event_sequence for its outputs. */
  const char* pattern;    /* Of a rollback event: unless it is "", only these names are affected. */
  int64_t delivery_count; /* To any member of the group. A lower bound after a failover. */
} rostrum_object;

typedef struct rostrum_stream_options {
  uint64_t struct_size;
  const char* const* until_consumed;
  uint64_t group_count;
  int64_t keep_last;
  double min_age; /* In seconds. Negative if absent. */
  int64_t tolerated_failures;
  int64_t is_durable_on_disk;
  int64_t max_bytes;
  int64_t keep_steps;
  int64_t force; /* Lets rostrum_update_stream release retained versions. */
} rostrum_stream_options;
#define ROSTRUM_STREAM_OPTIONS_INIT                                                             \
  {                                                                                             \
    sizeof(rostrum_stream_options), NULL, 0, ROSTRUM_NONE, -1.0, ROSTRUM_NONE, 0, ROSTRUM_NONE, \
        ROSTRUM_NONE, 0                                                                         \
  }

/* Only the library allocates it. Its pointers are valid until rostrum_free_stream_info. */
typedef struct rostrum_stream_info {
  const rostrum_stream_options* options;
  int64_t is_closed;
} rostrum_stream_info;

/* Where an array lies in a global array. Each field has one element for each axis. */
typedef struct rostrum_block {
  const uint64_t* start; /* Of the first element that is no ghost cell. NULL for a plain array. */
  const uint64_t* global_shape;
  const uint64_t* ghost_before; /* These two may be NULL. */
  const uint64_t* ghost_after;
} rostrum_block;

typedef struct rostrum_put_options {
  uint64_t struct_size;
  int64_t step;
  int64_t sequence;
  const char* attributes;          /* A JSON object, or NULL. */
  int64_t run;                     /* If absent, $ROSTRUM_RUN gives it. */
  rostrum_sequence event_sequence; /* Instead of `sequence`: commits once, in any order. */
  const rostrum_block* blocks;     /* NULL, or one for each array. Blocks may share a name. */
} rostrum_put_options;
#define ROSTRUM_PUT_OPTIONS_INIT \
  { sizeof(rostrum_put_options), ROSTRUM_NONE, ROSTRUM_NONE, NULL, ROSTRUM_NONE, {0, 0, 0}, NULL }

/* `count` indexes of one axis from the 0-based `start`. `step` may be negative, but not 0. */
typedef struct rostrum_range {
  int64_t start;
  int64_t count;
  int64_t step;
} rostrum_range;

typedef struct rostrum_key {
  const char* name;
  int64_t version; /* If absent, the latest. */
} rostrum_key;

typedef struct rostrum_get_options {
  uint64_t struct_size;
  int64_t version;
  int64_t step;
  int64_t newer_than;
  int64_t wait;
  int64_t copy;               /* If 0, the payload is a read-only view of shared memory. */
  const rostrum_payload* out; /* Writable memory that receives the payload, or NULL. */
  const char* array;          /* Reads only this one of the named arrays, unless NULL. */
  int64_t offset;             /* Reads only a range of a bytes object, unless both are absent. */
  int64_t length;
  /* Unless NULL, reads only this box of `array`, or of an object that is one array. It has one
   * range for each of the first axes, and the others are read whole. */
  const rostrum_range* selection;
  uint64_t range_count;
} rostrum_get_options;
#define ROSTRUM_GET_OPTIONS_INIT                                                             \
  {                                                                                          \
    sizeof(rostrum_get_options), ROSTRUM_NONE, ROSTRUM_NONE, ROSTRUM_NONE, 0, 1, NULL, NULL, \
        ROSTRUM_NONE, ROSTRUM_NONE, NULL, 0                                                  \
  }

typedef struct rostrum_subscribe_options {
  uint64_t struct_size;
  const char* group; /* May be NULL. */
  int64_t start_at_latest;
  int64_t copy;
  int64_t complete_steps;
  /* These need a group. They are unlimited if absent, or for `ack_timeout`, if negative. */
  int64_t max_in_flight;  /* Events that are delivered and not acknowledged. */
  double ack_timeout;     /* After these seconds, an event is delivered again, to any member. */
  int64_t max_deliveries; /* After this many without an acknowledgement, a version is parked. */
} rostrum_subscribe_options;
#define ROSTRUM_SUBSCRIBE_OPTIONS_INIT \
  { sizeof(rostrum_subscribe_options), NULL, 0, 1, 0, ROSTRUM_NONE, -1.0, ROSTRUM_NONE }

typedef struct rostrum_run_options {
  uint64_t struct_size;
  int64_t accept_loss;  /* Skips and retires a lost step, although its holders may return. */
  int64_t previous_run; /* These two are as in BeginRunOptions, and may be ROSTRUM_NONE. */
  int64_t max_kept_step;
} rostrum_run_options;
#define ROSTRUM_RUN_OPTIONS_INIT \
  { sizeof(rostrum_run_options), 0, ROSTRUM_NONE, ROSTRUM_NONE }

typedef struct rostrum_get_step_options {
  uint64_t struct_size;
  int64_t step; /* If absent, the newest complete one. */
  int64_t wait;
  int64_t name_count; /* For a stream that has had no run. */
} rostrum_get_step_options;
#define ROSTRUM_GET_STEP_OPTIONS_INIT \
  { sizeof(rostrum_get_step_options), ROSTRUM_NONE, 0, ROSTRUM_NONE }

typedef struct rostrum_subscribe_steps_options {
  uint64_t struct_size;
  const char* group;   /* May be NULL. */
  int64_t reader_rank; /* Unless these two are absent, every reader receives every step. */
  int64_t reader_size;
  int64_t name_count; /* For a stream that has had no run. */
} rostrum_subscribe_steps_options;
#define ROSTRUM_SUBSCRIBE_STEPS_OPTIONS_INIT \
  { sizeof(rostrum_subscribe_steps_options), NULL, ROSTRUM_NONE, ROSTRUM_NONE, ROSTRUM_NONE }

/* A box of a global array. Every pointer may be NULL. */
typedef struct rostrum_array_read {
  const char* array;              /* NULL for versions that are one array. */
  const rostrum_range* selection; /* As in rostrum_get_options. */
  uint64_t range_count;
  const rostrum_array* out; /* Writable memory with the array's dtype and the box's shape. */
  const void* fill_value;   /* One element, for those that no block covers. */
  uint64_t fill_value_size;
  const uint64_t* block_index; /* Applies `selection` to only this block, even if blocks overlap. */
} rostrum_array_read;

/* A part of a global array, without its ghost cells. Its pointers are valid until
 * rostrum_free_step. */
typedef struct rostrum_step_block {
  const char* name; /* Of the version. */
  const uint64_t* start;
  const uint64_t* shape;
} rostrum_step_block;

/* Describes this thread's last error, or is "". The text is never NULL, and valid until the
 * thread's next error. */
const char* rostrum_get_error_message(void);
/* Replaces that text with the first 2,047 bytes of `message`, for language bindings that detect an
 * error themselves. */
void rostrum_set_error_message(const char* message);

/* Client::Connect. A NULL `space` selects $ROSTRUM_SPACE, and a NULL `node` one on this host.
 * Returns ROSTRUM_UNAVAILABLE if no node has answered by the timeout. */
rostrum_status rostrum_connect(const char* space, const char* node, double timeout,
                               rostrum_client** client);
/* Client::Close: waits for asynchronous puts, and frees the client. Like every function that frees,
 * it ignores NULL and must not overlap another call on the same handle. */
void rostrum_close_client(rostrum_client* client);
/* Client::Flush: waits for asynchronous puts and acknowledgements. Returns the earliest failure
 * that no call has returned yet, or ROSTRUM_OUTCOME_UNKNOWN at the timeout. */
rostrum_status rostrum_flush_puts(rostrum_client* client, double timeout);

/* Client::CreateStream. Idempotent. Returns ROSTRUM_ALREADY_EXISTS if the stream neither has
 * `options` nor was created with them. */
rostrum_status rostrum_create_stream(rostrum_client* client, const char* stream,
                                     const rostrum_stream_options* options, double timeout);
/* Client::UpdateStream, which here replaces all options. Returns ROSTRUM_NOT_FOUND if the stream
 * has not been created, and ROSTRUM_INVALID_ARGUMENT if the update needs `force`. */
rostrum_status rostrum_update_stream(rostrum_client* client, const char* stream,
                                     const rostrum_stream_options* options, double timeout);
/* Client::GetStream. Returns ROSTRUM_NOT_FOUND for a stream that has neither been created nor put
 * to, as do rostrum_close_stream and rostrum_reopen_stream. */
rostrum_status rostrum_get_stream(rostrum_client* client, const char* stream, double timeout,
                                  rostrum_stream_info** info);
void rostrum_free_stream_info(rostrum_stream_info* info);
/* Client::CloseStream: refuses further puts, and ends subscriptions after the last version. */
rostrum_status rostrum_close_stream(rostrum_client* client, const char* stream, double timeout);
/* Client::ReopenStream: accepts puts again. */
rostrum_status rostrum_reopen_stream(rostrum_client* client, const char* stream, double timeout);
/* Client::DeleteStream: removes everything of the stream, and succeeds if it does not exist. */
rostrum_status rostrum_delete_stream(rostrum_client* client, const char* stream, double timeout);

/* Client::Put: returns once the version is protected and committed. In the functions that commit,
 * `version` may be NULL. After ROSTRUM_OUTCOME_UNKNOWN, repeat the put with the same sequence.
 * After ROSTRUM_BACKPRESSURE, ROSTRUM_UNAVAILABLE, ROSTRUM_ALREADY_EXISTS, ROSTRUM_STALE_SEQUENCE
 * and ROSTRUM_FENCED, it has committed nothing. */
rostrum_status rostrum_put(rostrum_client* client, const char* name, const rostrum_payload* payload,
                           const rostrum_put_options* options, double timeout, int64_t* version);
/* Client::PutAsync: returns once the memory of `payload` is reusable. `timeout` bounds the whole
 * put. Either this call or the future returns an error of rostrum_put. */
rostrum_status rostrum_put_async(rostrum_client* client, const char* name,
                                 const rostrum_payload* payload, const rostrum_put_options* options,
                                 double timeout, rostrum_future** future);
/* PutFuture::Wait: returns the put's result, or ROSTRUM_OUTCOME_UNKNOWN if it is still running at
 * the timeout. May be called again. */
rostrum_status rostrum_wait_for_future(rostrum_future* future, double timeout, int64_t* version);
/* Does not cancel the put. */
void rostrum_free_future(rostrum_future* future);

/* Client::Allocate: reserves a contiguous array in shared memory, or returns ROSTRUM_BACKPRESSURE.
 * `data` is valid until rostrum_free_writer, which aborts an uncommitted put. */
rostrum_status rostrum_allocate(rostrum_client* client, const char* name,
                                const rostrum_array* layout, const rostrum_put_options* options,
                                double timeout, rostrum_writer** writer, void** data);
/* Writer::Commit, with the errors of rostrum_put. A second call returns
 * ROSTRUM_INVALID_ARGUMENT. */
rostrum_status rostrum_commit_writer(rostrum_writer* writer, double timeout, int64_t* version);
void rostrum_free_writer(rostrum_writer* writer);

/* Client::Get: returns one verified version. It fails with ROSTRUM_NOT_FOUND, ROSTRUM_RETIRED or
 * ROSTRUM_LOST, after which the contents of `options->out` are unspecified. */
rostrum_status rostrum_get(rostrum_client* client, const char* name,
                           const rostrum_get_options* options, double timeout,
                           rostrum_object** object);
/* Client::GetMany: sets one element of `objects` for each key, and uses only the `copy` of
 * `options`. If `statuses` is NULL, the failure of any key fails the call. Otherwise it receives
 * each key's status, the object of a failed key is NULL, and the error message describes the first
 * of those. */
rostrum_status rostrum_get_many(rostrum_client* client, const rostrum_key* keys, uint64_t key_count,
                                const rostrum_get_options* options, double timeout,
                                rostrum_object** objects, rostrum_status* statuses);
/* Client::Stat: like rostrum_get without the payload. Uses only the version, step and newer_than of
 * `options`. */
rostrum_status rostrum_stat(rostrum_client* client, const char* name,
                            const rostrum_get_options* options, double timeout,
                            rostrum_object** object);
/* Finds the first array of `object` with `name`, which is NULL for a ROSTRUM_ARRAY payload. The
 * result is valid while `object` is. Returns ROSTRUM_INVALID_ARGUMENT if there is none. */
rostrum_status rostrum_find_array(const rostrum_object* object, const char* name,
                                  const rostrum_array** array);
/* Copies an array of an object that was not read into `options.out` to writable memory with any
 * strides. Returns ROSTRUM_INVALID_ARGUMENT unless `out` has the same dtype and shape. */
rostrum_status rostrum_copy_array(const rostrum_array* array, const rostrum_array* out);
/* An object stays valid until this call, also after its version retires or its client closes. */
void rostrum_free_object(rostrum_object* object);
/* Creates a second object over the same memory. Each is freed separately. */
rostrum_status rostrum_share_object(const rostrum_object* object, rostrum_object** copy);
/* For language bindings: an id is never 0 and never reused, and finds NULL once it is freed. */
int64_t rostrum_get_object_id(const rostrum_object* object);
rostrum_object* rostrum_find_object(int64_t id);

/* Client::List: iterates in name order over the latest version of each matching name. Only the
 * iterator contacts the space. */
rostrum_status rostrum_list(rostrum_client* client, const char* pattern,
                            rostrum_name_iterator** iterator);
/* NameIterator::GetNext. Sets `object` to NULL after the last name. */
rostrum_status rostrum_get_next_name(rostrum_name_iterator* iterator, double timeout,
                                     rostrum_object** object);
void rostrum_free_name_iterator(rostrum_name_iterator* iterator);

/* Client::ListVersions: like rostrum_list for every retained version, lost ones included. */
rostrum_status rostrum_list_versions(rostrum_client* client, const char* pattern,
                                     rostrum_version_iterator** iterator);
/* VersionIterator::GetNextPage, one version at a time. Sets `object` to NULL after the last. */
rostrum_status rostrum_get_next_version(rostrum_version_iterator* iterator, double timeout,
                                        rostrum_object** object);
void rostrum_free_version_iterator(rostrum_version_iterator* iterator);

/* Client::Subscribe: delivers each matching name's versions in order, without gaps. */
rostrum_status rostrum_subscribe(rostrum_client* client, const char* const* patterns,
                                 uint64_t pattern_count, const rostrum_subscribe_options* options,
                                 double timeout, rostrum_subscription** subscription);
/* Subscription::Poll. Sets `event` to NULL at the timeout, and once the subscription has ended. A
 * retired or lost version is an event, and no error. */
rostrum_status rostrum_poll_event(rostrum_subscription* subscription, double timeout,
                                  rostrum_object** event);
/* Returns 1 if no further event can arrive or `subscription` is no open handle, and otherwise 0. */
int rostrum_has_subscription_ended(const rostrum_subscription* subscription);
/* Subscription::Ack. Idempotent, and does nothing without a group. Returns ROSTRUM_NOT_FOUND if the
 * event's stream has been deleted. */
rostrum_status rostrum_ack_event(rostrum_subscription* subscription, const rostrum_object* event,
                                 double timeout);
/* Subscription::Nack: has the event delivered again, to any member, followed by its name's later
 * unacknowledged versions. Returns ROSTRUM_INVALID_ARGUMENT without a group. */
rostrum_status rostrum_nack_event(rostrum_subscription* subscription, const rostrum_object* event,
                                  double timeout);
/* Subscription::AckAsync: starts an acknowledgement, which commits in a batch with others. Closing
 * the subscription waits for it, and so does rostrum_flush_puts, which returns its failure. `event`
 * may be freed at once, and `future` may be NULL. */
rostrum_status rostrum_ack_event_async(rostrum_subscription* subscription,
                                       const rostrum_object* event, double timeout,
                                       rostrum_ack_future** future);
/* AckFuture::Wait: returns the result of the acknowledgement, or ROSTRUM_OUTCOME_UNKNOWN if it is
 * still running at the timeout. May be called again. */
rostrum_status rostrum_wait_for_ack(rostrum_ack_future* future, double timeout);
/* Does not cancel the acknowledgement. */
void rostrum_free_ack_future(rostrum_ack_future* future);
/* Client::AckMany: acknowledges events of any of the client's subscriptions, with one request to
 * each shard. One that fails does not affect the others, and the call returns the first failure. */
rostrum_status rostrum_ack_many(rostrum_client* client, const rostrum_object* const* events,
                                uint64_t event_count, double timeout);
/* Subscription::Close, which also frees the handle. The group's other members receive the
 * unacknowledged versions. */
void rostrum_close_subscription(rostrum_subscription* subscription);

/* Client::Ack. Idempotent. Returns ROSTRUM_NOT_FOUND if the version has not been published. */
rostrum_status rostrum_ack(rostrum_client* client, const char* name, int64_t version,
                           const char* group, double timeout);
/* Client::Retire: retires one version, whatever the stream's retention. Idempotent. Returns
 * ROSTRUM_NOT_FOUND if the version has not been published. */
rostrum_status rostrum_retire(rostrum_client* client, const char* name, int64_t version,
                              double timeout);
/* Client::RetireAll. After an error, some versions may have retired. `retired_count` may be
 * NULL. */
rostrum_status rostrum_retire_all(rostrum_client* client, const char* pattern, double timeout,
                                  int64_t* retired_count);
/* Client::BeginRun: fences the earlier runs, and sets `step` to the step to resume from, or to
 * ROSTRUM_NONE at a first start. Returns ROSTRUM_LOST or ROSTRUM_RETIRED, and retires nothing, if
 * steps were complete but none is readable. It also returns ROSTRUM_LOST if the holders of a newer,
 * lost step may still have it. */
rostrum_status rostrum_begin_run(rostrum_client* client, const char* stream, int64_t name_count,
                                 double timeout, int64_t* run, int64_t* step);
/* Like rostrum_begin_run, but with `options`. */
rostrum_status rostrum_begin_run_with_options(rostrum_client* client, const char* stream,
                                              int64_t name_count,
                                              const rostrum_run_options* options, double timeout,
                                              int64_t* run, int64_t* step);
/* Client::GetRun. Sets `run` to the current run, or to 0 before the first, and
 * `newest_complete_step` to a step that may have retired, or to ROSTRUM_NONE. */
rostrum_status rostrum_get_run(rostrum_client* client, const char* stream, double timeout,
                               int64_t* run, int64_t* newest_complete_step);
/* Client::FindCompleteStep. Sets `step` to ROSTRUM_NONE if no step is complete. Returns
 * ROSTRUM_LOST if the answer depends on lost versions. */
rostrum_status rostrum_find_complete_step(rostrum_client* client, const char* pattern,
                                          int64_t name_count, double timeout, int64_t* step);
/* Client::RetireAfterStep: retires every matching version whose step is higher than `step`. */
rostrum_status rostrum_retire_after_step(rostrum_client* client, const char* pattern, int64_t step,
                                         double timeout);

/* Client::GetStep. Returns ROSTRUM_NOT_FOUND unless the step is complete, and ROSTRUM_RETIRED if
 * one of its versions has retired. */
rostrum_status rostrum_get_step(rostrum_client* client, const char* stream,
                                const rostrum_get_step_options* options, double timeout,
                                rostrum_step** step);
void rostrum_free_step(rostrum_step* step);
/* Does not block. Each result may be NULL. */
rostrum_status rostrum_describe_step(rostrum_step* step, int64_t* number, int64_t* run,
                                     int64_t* name_count);
/* Describes a version without its payload. Sets `object` to NULL after the last `index`. */
rostrum_status rostrum_get_step_version(rostrum_step* step, int64_t index, rostrum_object** object);
/* Step::Get: like rostrum_get for this step's version of `name`, so `options` must not select a
 * version. Returns ROSTRUM_NOT_FOUND if the step lacks `name`. */
rostrum_status rostrum_get_step_object(rostrum_step* step, const char* name,
                                       const rostrum_get_options* options, double timeout,
                                       rostrum_object** object);
/* Step::ListArrays and Step::GetArray. The payload of `object` describes the global `array`, or all
 * of them if that is NULL, and has no data. Returns ROSTRUM_INVALID_ARGUMENT if the array is absent
 * or its blocks conflict, and ROSTRUM_LOST if any version of the step is lost. */
rostrum_status rostrum_list_step_arrays(rostrum_step* step, const char* array, double timeout,
                                        rostrum_object** object);
/* Describes one block of `array`, with the errors of rostrum_list_step_arrays. Sets the name of
 * `block` to NULL after the last `index`. */
rostrum_status rostrum_get_step_block(rostrum_step* step, const char* array, int64_t index,
                                      double timeout, rostrum_step_block* block);
/* Step::ReadMany: sets one element of `objects` for each read. It may be NULL if every read has an
 * `out`. Returns ROSTRUM_LOST or ROSTRUM_RETIRED for a version that a read needs, and
 * ROSTRUM_INVALID_ARGUMENT for elements that neither a block nor a `fill_value` covers. */
rostrum_status rostrum_read_step(rostrum_step* step, const rostrum_array_read* reads,
                                 uint64_t read_count, double timeout, rostrum_object** objects);
/* Step::Ack. Does nothing without a group. Returns ROSTRUM_NOT_FOUND if the stream has been
 * deleted, and ROSTRUM_FENCED if a later subscription has replaced this reader. */
rostrum_status rostrum_ack_step(rostrum_step* step, double timeout);

/* Client::SubscribeSteps: delivers the complete steps in order. */
rostrum_status rostrum_subscribe_steps(rostrum_client* client, const char* stream,
                                       const rostrum_subscribe_steps_options* options,
                                       double timeout, rostrum_step_subscription** subscription);
/* StepSubscription::Poll. Sets `step` to NULL at the timeout, and once the subscription has
 * ended. */
rostrum_status rostrum_poll_step(rostrum_step_subscription* subscription, double timeout,
                                 rostrum_step** step);
/* Returns 1 if no further step can arrive or `subscription` is no open handle, and otherwise 0. */
int rostrum_has_step_subscription_ended(const rostrum_step_subscription* subscription);
/* Returns the number of complete steps that were skipped, because versions of them had retired. */
int64_t rostrum_count_retired_steps(const rostrum_step_subscription* subscription);
/* Returns the number of a run's steps that were skipped, because they never complete. */
int64_t rostrum_count_incomplete_steps(const rostrum_step_subscription* subscription);
/* StepSubscription::Close, which also frees the handle. */
void rostrum_close_step_subscription(rostrum_step_subscription* subscription);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
