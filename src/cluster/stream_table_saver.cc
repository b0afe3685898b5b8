#include "cluster/stream_table_saver.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/log.h"

namespace rostrum {

StreamTableSaver::StreamTableSaver(Rpc& rpc, ClusterView& view, SeedSource& seeds,
                                   uint64_t space_directory_id)
    : loop_(rpc.loop()),
      view_(view),
      seeds_(seeds),
      space_directory_id_(space_directory_id),
      handlers_(rpc.dispatcher()) {
  handlers_.Register(this, &StreamTableSaver::HandleAwait);
  handlers_.Register(this, &StreamTableSaver::HandleLoad);
  follow_task_.Spawn(FollowMap());
}

Task<> StreamTableSaver::FollowMap() {
  while (true) {
    co_await view_.WaitForChange();
    if (LeadsController()) StartSaving();
  }
}

void StreamTableSaver::StartSaving() {
  if (save_task_.GetTaskCount() == 0 && saved_.epoch != view_.map().epoch)
    save_task_.Spawn(SaveLatestTable());
}

Task<> StreamTableSaver::SaveLatestTable() {
  const Duration failure_timeout = view_.settings().failure_timeout;
  for (bool has_failed = false; saved_.epoch != view_.map().epoch;) {
    StreamTable table{view_.map().epoch, view_.map().streams, view_.map().forgotten_deletion_epoch};
    Status status;
    if (table.streams != saved_.streams || has_failed) {
      stall_time_ = std::min(stall_time_, loop_.MakeDeadline(failure_timeout));
      auto write = seeds_.SaveStreamTable(table);
      status = co_await write;
    }
    attempted_epoch_ = table.epoch;
    if (status.ok()) saved_ = std::move(table);
    stall_time_ = kNoDeadline;
    write_ended_.NotifyAll();
    if (status.ok()) continue;
    if (!std::exchange(has_failed, true)) {
      Log(LogLevel::kWarning, "cannot save the stream settings for `rostrum recover`: {}",
          status.message());
    }
    // A refusal at the epoch of the newest saved table has not marked that one.
    const TimePoint retry_time = loop_.MakeDeadline(failure_timeout);
    while (awaited_epoch_ <= attempted_epoch_ && !loop_.HasPassed(retry_time))
      co_await write_requested_.Wait(retry_time);
    if (awaited_epoch_ <= attempted_epoch_ && !LeadsController()) break;
  }
}

Task<Result<EmptyReply>> StreamTableSaver::HandleAwait(AwaitStreamTableRequest request) {
  const TimePoint deadline = loop_.MakeDeadline(view_.settings().failure_timeout);
  while (view_.map().epoch < request.epoch && !loop_.HasPassed(deadline))
    co_await view_.WaitForChange(deadline);
  awaited_epoch_ = std::max(awaited_epoch_, std::min(request.epoch, view_.map().epoch));
  write_requested_.NotifyAll();
  StartSaving();  // This node may have lost the leadership since the commit.
  while (attempted_epoch_ < request.epoch && !loop_.HasPassed(std::min(deadline, stall_time_)))
    co_await write_ended_.Wait(std::min(deadline, stall_time_));
  co_return EmptyReply{};
}

Task<Result<SavedStreamTable>> StreamTableSaver::HandleLoad(LoadStreamTableRequest /*request*/) {
  Result<StreamTable> table = co_await seeds_.LoadStreamTable();
  ROSTRUM_CO_RETURN_IF_ERROR(table);
  co_return SavedStreamTable{std::move(*table), space_directory_id_};
}

}  // namespace rostrum
