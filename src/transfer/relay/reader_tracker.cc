#include "transfer/relay/reader_tracker.h"

#include <algorithm>
#include <random>

namespace rostrum {
namespace {

// Per generation. With one reader per object, that is about 3 MB.
constexpr size_t kMaxRegistrationCount = 32768;

}  // namespace

ReaderTracker::ReaderTracker(Rpc& rpc, Duration retention_time)
    : loop_(rpc.loop()), retention_time_(retention_time), handlers_(rpc.dispatcher()) {
  handlers_.Register(this, &ReaderTracker::RegisterReader);
}

ReaderList ReaderTracker::RegisterReader(const RegisterReaderRequest& request) {
  std::vector<NodeId>& readers = GetReaders(request.object);
  auto position = std::ranges::find(readers, request.reader);
  if (position == readers.end()) {
    if (readers.size() == kMaxTrackedReaders) readers.erase(readers.begin());
    position = readers.insert(readers.end(), request.reader);
    ++current_reader_count_;
  }
  ReaderList list{.reader_count = static_cast<uint32_t>(readers.size()),
                  .position = static_cast<uint32_t>(position - readers.begin())};
  std::ranges::sample(readers, std::back_inserter(list.readers), request.sample_size,
                      std::minstd_rand(loop_.GenerateRandom()));
  return list;
}

std::vector<NodeId>& ReaderTracker::GetReaders(ObjectId object) {
  if (loop_.HasPassed(rotation_time_) || current_reader_count_ >= kMaxRegistrationCount) {
    previous_ = std::exchange(current_, {});
    if (loop_.HasPassed(rotation_time_ + retention_time_)) previous_.clear();
    current_reader_count_ = 0;
    rotation_time_ = loop_.MakeDeadline(retention_time_);
  }
  std::vector<NodeId>& readers = current_[object];
  if (const auto entry = previous_.find(object); entry != previous_.end()) {
    readers = std::move(entry->second);
    current_reader_count_ += readers.size();
    previous_.erase(entry);
  }
  return readers;
}

}  // namespace rostrum
