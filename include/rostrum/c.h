/* The C API of Rostrum, over the client of rostrum/client.h, which documents the operations.
 *
 * Functions are thread-safe. They never abort, install signal handlers or call MPI, and print only
 * the failure of an asynchronous put that no call has returned. On failure they return an error
 * code and leave their results unchanged. A pointer may be NULL only where that is stated; NULL
 * options select the defaults. Timeouts are in seconds.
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

/* `count` indexes of one axis from `start`, which counts from 0. `step` may be negative, but not 0.
 */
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
  int64_t
      accept_loss; /* Skips a lost step although its holders may still return. It then retires. */
} rostrum_run_options;
#define ROSTRUM_RUN_OPTIONS_INIT \
  { sizeof(rostrum_run_options), 0 }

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

/* Describes this thread's last error. Valid until its next error. */
const char* rostrum_get_error_message(void);
/* For language bindings that detect an error themselves. */
void rostrum_set_error_message(const char* message);

/* `space` and `node` may be NULL. */
rostrum_status rostrum_connect(const char* space, const char* node, double timeout,
                               rostrum_client** client);
/* Waits for asynchronous puts and frees the client. Like every function that frees, it ignores NULL
 * and must not overlap another call on the same handle. */
void rostrum_close_client(rostrum_client* client);
/* Waits for asynchronous puts, and returns the earliest failure that no call has returned yet. */
rostrum_status rostrum_flush_puts(rostrum_client* client, double timeout);

rostrum_status rostrum_create_stream(rostrum_client* client, const char* stream,
                                     const rostrum_stream_options* options, double timeout);
/* Replaces all options of the stream. */
rostrum_status rostrum_update_stream(rostrum_client* client, const char* stream,
                                     const rostrum_stream_options* options, double timeout);
rostrum_status rostrum_get_stream(rostrum_client* client, const char* stream, double timeout,
                                  rostrum_stream_info** info);
void rostrum_free_stream_info(rostrum_stream_info* info);
rostrum_status rostrum_close_stream(rostrum_client* client, const char* stream, double timeout);
rostrum_status rostrum_reopen_stream(rostrum_client* client, const char* stream, double timeout);
rostrum_status rostrum_delete_stream(rostrum_client* client, const char* stream, double timeout);

/* In the functions that commit, `version` may be NULL. */
rostrum_status rostrum_put(rostrum_client* client, const char* name, const rostrum_payload* payload,
                           const rostrum_put_options* options, double timeout, int64_t* version);
rostrum_status rostrum_put_async(rostrum_client* client, const char* name,
                                 const rostrum_payload* payload, const rostrum_put_options* options,
                                 double timeout, rostrum_future** future);
rostrum_status rostrum_wait_for_future(rostrum_future* future, double timeout, int64_t* version);
void rostrum_free_future(rostrum_future* future);

/* Reserves a contiguous array in shared memory. `data` is valid until rostrum_free_writer, which
 * aborts an uncommitted put. */
rostrum_status rostrum_allocate(rostrum_client* client, const char* name,
                                const rostrum_array* layout, const rostrum_put_options* options,
                                double timeout, rostrum_writer** writer, void** data);
rostrum_status rostrum_commit_writer(rostrum_writer* writer, double timeout, int64_t* version);
void rostrum_free_writer(rostrum_writer* writer);

rostrum_status rostrum_get(rostrum_client* client, const char* name,
                           const rostrum_get_options* options, double timeout,
                           rostrum_object** object);
/* Sets one element of `objects` for each key, and uses only the `copy` of `options`. If `statuses`
 * is NULL, the failure of any key fails the call. Otherwise it receives each key's status, the
 * object of a failed key is NULL, and the error message describes the first of those. */
rostrum_status rostrum_get_many(rostrum_client* client, const rostrum_key* keys, uint64_t key_count,
                                const rostrum_get_options* options, double timeout,
                                rostrum_object** objects, rostrum_status* statuses);
/* Uses only the version, step and newer_than of `options`. */
rostrum_status rostrum_stat(rostrum_client* client, const char* name,
                            const rostrum_get_options* options, double timeout,
                            rostrum_object** object);
/* `name` is NULL for the array of a ROSTRUM_ARRAY payload. */
rostrum_status rostrum_find_array(const rostrum_object* object, const char* name,
                                  const rostrum_array** array);
/* Copies an array of an object that was not read into `options.out` to writable memory with the
 * same dtype and shape, and any strides. */
rostrum_status rostrum_copy_array(const rostrum_array* array, const rostrum_array* out);
void rostrum_free_object(rostrum_object* object);
/* Creates a second object over the same memory. Each is freed separately. */
rostrum_status rostrum_share_object(const rostrum_object* object, rostrum_object** copy);
/* For language bindings: an id is never 0 and never reused, and finds NULL once it is freed. */
int64_t rostrum_get_object_id(const rostrum_object* object);
rostrum_object* rostrum_find_object(int64_t id);

rostrum_status rostrum_list(rostrum_client* client, const char* pattern,
                            rostrum_name_iterator** iterator);
/* Sets `object` to NULL after the last name. */
rostrum_status rostrum_get_next_name(rostrum_name_iterator* iterator, double timeout,
                                     rostrum_object** object);
void rostrum_free_name_iterator(rostrum_name_iterator* iterator);

rostrum_status rostrum_list_versions(rostrum_client* client, const char* pattern,
                                     rostrum_version_iterator** iterator);
/* Sets `object` to NULL after the last version. */
rostrum_status rostrum_get_next_version(rostrum_version_iterator* iterator, double timeout,
                                        rostrum_object** object);
void rostrum_free_version_iterator(rostrum_version_iterator* iterator);

rostrum_status rostrum_subscribe(rostrum_client* client, const char* const* patterns,
                                 uint64_t pattern_count, const rostrum_subscribe_options* options,
                                 double timeout, rostrum_subscription** subscription);
/* Sets `event` to NULL at the timeout, and once the subscription has ended. */
rostrum_status rostrum_poll_event(rostrum_subscription* subscription, double timeout,
                                  rostrum_object** event);
int rostrum_has_subscription_ended(const rostrum_subscription* subscription);
rostrum_status rostrum_ack_event(rostrum_subscription* subscription, const rostrum_object* event,
                                 double timeout);
/* Has the event delivered again, to any member, followed by its name's later unacknowledged
 * versions. */
rostrum_status rostrum_nack_event(rostrum_subscription* subscription, const rostrum_object* event,
                                  double timeout);
/* Starts an acknowledgement, which commits in a batch with others. Closing the subscription waits
 * for it, and so does rostrum_flush_puts, which returns its failure. `future` may be NULL. */
rostrum_status rostrum_ack_event_async(rostrum_subscription* subscription,
                                       const rostrum_object* event, double timeout,
                                       rostrum_ack_future** future);
rostrum_status rostrum_wait_for_ack(rostrum_ack_future* future, double timeout);
void rostrum_free_ack_future(rostrum_ack_future* future);
/* Acknowledges events of any of the client's subscriptions, with one request to each shard. One
 * that fails does not affect the others. */
rostrum_status rostrum_ack_many(rostrum_client* client, const rostrum_object* const* events,
                                uint64_t event_count, double timeout);
void rostrum_close_subscription(rostrum_subscription* subscription);

rostrum_status rostrum_ack(rostrum_client* client, const char* name, int64_t version,
                           const char* group, double timeout);
rostrum_status rostrum_retire(rostrum_client* client, const char* name, int64_t version,
                              double timeout);
/* `retired_count` may be NULL. */
rostrum_status rostrum_retire_all(rostrum_client* client, const char* pattern, double timeout,
                                  int64_t* retired_count);
/* Sets `step` to the step to resume from, or to ROSTRUM_NONE at a first start. */
rostrum_status rostrum_begin_run(rostrum_client* client, const char* stream, int64_t name_count,
                                 double timeout, int64_t* run, int64_t* step);
rostrum_status rostrum_begin_run_with_options(rostrum_client* client, const char* stream,
                                              int64_t name_count,
                                              const rostrum_run_options* options, double timeout,
                                              int64_t* run, int64_t* step);
/* Sets `run` to the current run, or to 0 before the first, and `newest_complete_step` to a step
 * that may have retired, or to ROSTRUM_NONE. */
rostrum_status rostrum_get_run(rostrum_client* client, const char* stream, double timeout,
                               int64_t* run, int64_t* newest_complete_step);
/* Sets `step` to ROSTRUM_NONE if no step is complete. */
rostrum_status rostrum_find_complete_step(rostrum_client* client, const char* pattern,
                                          int64_t name_count, double timeout, int64_t* step);
rostrum_status rostrum_retire_after_step(rostrum_client* client, const char* pattern, int64_t step,
                                         double timeout);

/* rostrum/step.h documents the following operations. */
rostrum_status rostrum_get_step(rostrum_client* client, const char* stream,
                                const rostrum_get_step_options* options, double timeout,
                                rostrum_step** step);
void rostrum_free_step(rostrum_step* step);
/* Each result may be NULL. */
rostrum_status rostrum_describe_step(rostrum_step* step, int64_t* number, int64_t* run,
                                     int64_t* name_count);
/* Describes a version without its payload. Sets `object` to NULL after the last `index`. */
rostrum_status rostrum_get_step_version(rostrum_step* step, int64_t index, rostrum_object** object);
rostrum_status rostrum_get_step_object(rostrum_step* step, const char* name,
                                       const rostrum_get_options* options, double timeout,
                                       rostrum_object** object);
/* The payload of `object` describes the global `array`, or all of them if that is NULL. It has no
 * data. */
rostrum_status rostrum_list_step_arrays(rostrum_step* step, const char* array, double timeout,
                                        rostrum_object** object);
/* Sets the name of `block` to NULL after the last `index`. */
rostrum_status rostrum_get_step_block(rostrum_step* step, const char* array, int64_t index,
                                      double timeout, rostrum_step_block* block);
/* Sets one element of `objects` for each read. It may be NULL if every read has an `out`. */
rostrum_status rostrum_read_step(rostrum_step* step, const rostrum_array_read* reads,
                                 uint64_t read_count, double timeout, rostrum_object** objects);
rostrum_status rostrum_ack_step(rostrum_step* step, double timeout);

rostrum_status rostrum_subscribe_steps(rostrum_client* client, const char* stream,
                                       const rostrum_subscribe_steps_options* options,
                                       double timeout, rostrum_step_subscription** subscription);
/* Sets `step` to NULL at the timeout, and once the subscription has ended. */
rostrum_status rostrum_poll_step(rostrum_step_subscription* subscription, double timeout,
                                 rostrum_step** step);
int rostrum_has_step_subscription_ended(const rostrum_step_subscription* subscription);
int64_t rostrum_count_retired_steps(const rostrum_step_subscription* subscription);
void rostrum_close_step_subscription(rostrum_step_subscription* subscription);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
