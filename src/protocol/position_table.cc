#include "protocol/position_table.h"

#include <algorithm>
#include <iterator>
#include <span>
#include <utility>
#include <vector>

#include "protocol/codec.h"

namespace rostrum {
namespace {

constexpr size_t kMaxRecentCount = 4096;
constexpr size_t kMaxBlockSize = 48;

using NamePosition = std::pair<std::string, Version>;

Bytes EncodeBlock(std::span<const NamePosition> entries) {
  Bytes block;
  Encoder encoder(block);
  encoder.Write(entries.size());
  std::string_view previous_name;
  for (const auto& [name, position] : entries) {
    const size_t shared_length = std::ranges::mismatch(name, previous_name).in1 - name.begin();
    encoder.Write(shared_length);
    encoder.Write(name.substr(shared_length));
    encoder.Write(position);
    previous_name = name;
  }
  block.shrink_to_fit();
  return block;
}

// Visits the names in order.
template <typename Visitor>
void VisitBlock(const Bytes& block, Visitor visit) {
  Decoder decoder(block);
  std::string name;
  for (auto count = decoder.ReadValue<size_t>(); count > 0; --count) {
    name.resize(decoder.ReadValue<size_t>());
    name += decoder.ReadValue<std::string>();
    visit(name, decoder.ReadValue<Version>());
  }
}

}  // namespace

Version PositionTable::GetPosition(std::string_view name) const {
  const auto recent = recent_positions_.find(name);
  if (recent != recent_positions_.end()) return recent->second;
  if (blocks_.empty()) return 0;
  Version result = 0;
  VisitBlock(std::prev(blocks_.upper_bound(name))->second,
             [&](const std::string& other_name, Version position) {
               if (other_name == name) result = position;
             });
  return result;
}

void PositionTable::SetPosition(const std::string& name, Version position) {
  recent_positions_[name] = position;
  if (recent_positions_.size() > kMaxRecentCount) CompactPositions();
}

void PositionTable::CompactPositions() {
  if (blocks_.empty()) blocks_.emplace("", EncodeBlock({}));
  const auto next_block = blocks_.upper_bound(recent_positions_.begin()->first);
  const auto block = std::prev(next_block);
  std::vector<NamePosition> entries;
  VisitBlock(block->second, [&](const std::string& name, Version position) {
    entries.emplace_back(name, position);
  });
  for (size_t count = 0; count < kMaxBlockSize; ++count) {
    const auto& [name, position] = *recent_positions_.begin();
    if (next_block != blocks_.end() && name >= next_block->first) break;
    auto entry = std::ranges::lower_bound(entries, name, {}, &NamePosition::first);
    if (entry == entries.end() || entry->first != name) entry = entries.emplace(entry, name, 0);
    entry->second = position;
    recent_positions_.erase(recent_positions_.begin());
  }
  std::erase_if(entries, [](const NamePosition& entry) { return entry.second == 0; });
  const size_t kept_count = entries.size() > kMaxBlockSize ? entries.size() / 2 : entries.size();
  block->second = EncodeBlock(std::span(entries).first(kept_count));
  if (kept_count < entries.size()) {
    blocks_.emplace(entries[kept_count].first, EncodeBlock(std::span(entries).subspan(kept_count)));
  } else if (entries.empty() && block != blocks_.begin()) {
    blocks_.erase(block);
  }
}

std::map<std::string, Version> PositionTable::ReadPage(std::string_view start_after,
                                                       size_t max_count) const {
  std::map<std::string, Version> page;
  for (auto recent = recent_positions_.upper_bound(start_after);
       recent != recent_positions_.end() && page.size() < max_count; ++recent) {
    if (recent->second != 0) page.insert(page.end(), *recent);
  }
  const size_t max_candidate_count = page.size() + max_count;
  for (auto block = blocks_.empty() ? blocks_.end() : std::prev(blocks_.upper_bound(start_after));
       block != blocks_.end() && page.size() < max_candidate_count; ++block) {
    VisitBlock(block->second, [&](const std::string& name, Version position) {
      if (name > start_after && !recent_positions_.contains(name)) page.emplace(name, position);
    });
  }
  while (page.size() > max_count) page.erase(std::prev(page.end()));
  return page;
}

}  // namespace rostrum
