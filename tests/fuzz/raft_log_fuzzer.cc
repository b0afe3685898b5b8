// Truncating a log segment to its valid size, as a restart does, keeps the state that it replays
// to.

#include "fuzz/fuzz_target.h"
#include "protocol/codec.h"
#include "raft/log_file.h"
#include "raft/record_file.h"

namespace rostrum {

void FuzzParser(ByteView input) {
  // The first `record_count` records are well framed, so that mutations reach their contents.
  Bytes segment;
  const int record_count = ConsumeValue<uint8_t>(input) % 8;
  if (record_count > 0) raft::AppendFileHeader("rostrum-raft-log", segment);
  for (int index = 1; index < record_count; ++index) {
    const size_t max_size = ConsumeValue<uint8_t>(input);
    const ByteView payload = input.first(std::min(max_size, input.size()));
    raft::AppendRecord(payload, segment);
    input = input.subspan(payload.size());
  }
  segment.insert(segment.end(), input.begin(), input.end());

  raft::StoredGroup stored;
  const Result<raft::SegmentSummary> summary = raft::ReplaySegment(segment, stored);
  if (!summary.ok()) return;
  ROSTRUM_CHECK(summary->valid_size <= segment.size());
  segment.resize(summary->valid_size);
  raft::StoredGroup truncated;
  ROSTRUM_CHECK(raft::ReplaySegment(segment, truncated)->valid_size == segment.size());
  ROSTRUM_CHECK(Encode(truncated) == Encode(stored));

  stored.snapshot.position = ConsumeValue<raft::LogPosition>(input);
  stored.TrimToSnapshot();
  ROSTRUM_CHECK(stored.Contains(stored.snapshot.position));
}

}  // namespace rostrum
