#include "directory/state/delta_coded_map.h"

#include <algorithm>
#include <utility>

namespace rostrum {
namespace {

using Block = DeltaCodedMap::Block;
using Entry = DeltaCodedMap::Entry;

// A difference is a sequence of one-byte operations, each with a count, on the previous string.
enum Operation : uint8_t {
  kKeep = 0x00,       // With the count 0, it keeps the rest and ends the difference.
  kOverwrite = 0x40,  // The new bytes follow.
  kInsert = 0x80,     // The new bytes follow.
  kDelete = 0xc0,
};
constexpr size_t kMaxCount = 0x3f;

void AppendOperation(std::string& output, Operation operation, std::string_view bytes) {
  while (!bytes.empty()) {
    const size_t count = std::min(bytes.size(), kMaxCount);
    output.push_back(static_cast<char>(operation | count));
    if (operation == kOverwrite || operation == kInsert) output.append(bytes.substr(0, count));
    bytes.remove_prefix(count);
  }
}

void AppendDifference(std::string& output, std::string_view previous, std::string_view next) {
  while (!previous.empty() && !next.empty() && previous.back() == next.back()) {
    previous.remove_suffix(1);
    next.remove_suffix(1);
  }
  const size_t common_size = std::min(previous.size(), next.size());
  // Keeping a single byte would cost more than overwriting it.
  const auto starts_match = [&](size_t index) {
    return index + 1 < common_size && previous[index] == next[index] &&
           previous[index + 1] == next[index + 1];
  };
  for (size_t start = 0, end = 0; start < common_size; start = end) {
    const bool is_match = starts_match(start);
    while (end < common_size && (is_match ? previous[end] == next[end] : !starts_match(end))) ++end;
    AppendOperation(output, is_match ? kKeep : kOverwrite, next.substr(start, end - start));
  }
  AppendOperation(output, kInsert, next.substr(common_size));
  AppendOperation(output, kDelete, previous.substr(common_size));
  output.push_back(kKeep);
}

// Returns false if `input` is malformed.
bool ApplyDifference(std::string_view& input, std::string& text) {
  for (size_t offset = 0; !input.empty();) {
    const auto code = static_cast<uint8_t>(input.front());
    input.remove_prefix(1);
    if (code == kKeep) return true;
    const size_t count = code & kMaxCount;
    const auto operation = static_cast<Operation>(code - count);
    const bool has_bytes = operation == kOverwrite || operation == kInsert;
    if ((has_bytes && count > input.size()) ||
        (operation != kInsert && offset + count > text.size())) {
      return false;
    }
    if (operation == kDelete) {
      text.erase(offset, count);
      continue;
    }
    if (operation == kOverwrite) input.copy(&text[offset], count);
    if (operation == kInsert) text.insert(offset, input.substr(0, count));
    if (has_bytes) input.remove_prefix(count);
    offset += count;
  }
  return false;
}

void AppendEntry(Block& block, const Entry& previous, const Entry& entry) {
  AppendDifference(block.data, previous.key, entry.key);
  AppendDifference(block.data, previous.value, entry.value);
  ++block.entry_count;
}

// Replaces `entry` by its successor. Returns false at the end of `input`, or if that is malformed.
bool ReadEntry(std::string_view& input, Entry& entry) {
  return ApplyDifference(input, entry.key) && ApplyDifference(input, entry.value);
}

// Builds new blocks from the entries of one block. It encodes only those whose predecessor changes.
class BlockEditor {
 public:
  explicit BlockEditor(Block block)
      : input_(std::move(block.data)),
        remaining_input_(input_),
        remaining_count_(block.entry_count) {
    ReadNextEntry();
  }

  bool IsBefore(std::string_view key) const { return has_entry_ && entry_.key < key; }

  void CopyEntry() {
    if (has_same_predecessor_) {
      output_.data.append(encoded_entry_);
      ++output_.entry_count;
      ReadEntry(encoded_entry_, last_output_);
    } else {
      AddEntry(entry_);
      has_same_predecessor_ = true;
    }
    ReadNextEntry();
  }

  void SkipEntry() {
    has_same_predecessor_ = false;
    ReadNextEntry();
  }

  void AddEntry(const Entry& entry) {
    AppendEntry(output_, last_output_, entry);
    last_output_ = entry;
    has_same_predecessor_ = false;
  }

  // Further entries start another block.
  Block TakeOutput() {
    last_output_ = {};
    has_same_predecessor_ = false;
    return std::exchange(output_, {});
  }

  // Copies the entries that are left, and returns the output.
  Block Finish() {
    if (!has_entry_) return TakeOutput();
    AddEntry(entry_);
    output_.data.append(remaining_input_);
    output_.entry_count += remaining_count_;
    return TakeOutput();
  }

 private:
  void ReadNextEntry() {
    encoded_entry_ = remaining_input_;
    has_entry_ = ReadEntry(remaining_input_, entry_);
    if (has_entry_) --remaining_count_;
    encoded_entry_.remove_suffix(remaining_input_.size());
  }

  const std::string input_;
  std::string_view remaining_input_;
  uint32_t remaining_count_;  // The entries in `remaining_input_`.
  Entry entry_;
  std::string_view encoded_entry_;
  bool has_entry_ = false;
  bool has_same_predecessor_ = true;  // `entry_` followed `last_output_` in the input too.
  Entry last_output_;
  Block output_;
};

// Includes the index's node, the table's row and the allocator's rounding.
uint64_t EstimateMemory(std::string_view first_key, const Block& block) {
  return 128 + first_key.size() + block.data.size() * 9 / 8;
}

}  // namespace

DeltaCodedMap::Iterator::Iterator(const DeltaCodedMap& map, BlockIndex::const_iterator block)
    : map_(map), block_(block) {
  EnterBlock();
}

void DeltaCodedMap::Iterator::EnterBlock() {
  if (!IsValid()) return;
  remaining_data_ = map_.blocks_.GetRow(block_->second).data;
  entry_ = {};
  ReadEntry(remaining_data_, entry_);
}

void DeltaCodedMap::Iterator::Advance() {
  if (ReadEntry(remaining_data_, entry_)) return;
  ++block_;
  EnterBlock();
}

DeltaCodedMap::Iterator DeltaCodedMap::FindLowerBound(std::string_view key) const {
  Iterator iterator(*this, FindBlock(key));
  while (iterator.IsValid() && iterator.entry().key < key) iterator.Advance();
  return iterator;
}

std::optional<std::string> DeltaCodedMap::FindValue(std::string_view key) const {
  const Iterator iterator = FindLowerBound(key);
  if (!iterator.IsValid() || iterator.entry().key != key) return std::nullopt;
  return iterator.entry().value;
}

void DeltaCodedMap::InsertEntry(const Entry& entry, uint32_t max_entry_count) {
  BlockEditor editor(index_.empty() ? Block() : TakeBlock(FindBlock(entry.key)));
  while (editor.IsBefore(entry.key)) editor.CopyEntry();
  editor.AddEntry(entry);
  Block block = editor.Finish();
  if (block.entry_count <= max_entry_count) return AddBlock(std::move(block));
  const uint32_t first_count = block.entry_count / 2;
  BlockEditor splitter(std::move(block));
  for (uint32_t count = 0; count < first_count; ++count) splitter.CopyEntry();
  AddBlock(splitter.TakeOutput());
  AddBlock(splitter.Finish());
}

bool DeltaCodedMap::EraseFromFirstBlock(std::string_view min_key, std::string_view end_key) {
  const Iterator first = FindLowerBound(min_key);
  if (!first.IsValid() || first.entry().key >= end_key) return false;
  BlockEditor editor(TakeBlock(first.block_));
  while (editor.IsBefore(min_key)) editor.CopyEntry();
  while (editor.IsBefore(end_key)) editor.SkipEntry();
  if (Block block = editor.Finish(); block.entry_count > 0) AddBlock(std::move(block));
  return true;
}

bool DeltaCodedMap::RestoreBlock(BlockId id, Block block) {
  std::string_view input = block.data;
  Entry entry;
  for (uint32_t count = 0; count < block.entry_count; ++count) {
    if (!ReadEntry(input, entry)) return false;
  }
  return input.empty() && block.entry_count > 0 && blocks_.RestoreRow(id, std::move(block)) &&
         IndexBlock(id);
}

DeltaCodedMap::BlockIndex::const_iterator DeltaCodedMap::FindBlock(std::string_view key) const {
  const auto next = index_.upper_bound(key);
  return next == index_.begin() ? next : std::prev(next);
}

void DeltaCodedMap::AddBlock(Block block) {
  block.data.shrink_to_fit();
  ROSTRUM_CHECK(IndexBlock(blocks_.InsertRow(std::move(block))));
}

bool DeltaCodedMap::IndexBlock(BlockId id) {
  const Block& block = blocks_.GetRow(id);
  std::string_view input = block.data;
  std::string first_key;
  ApplyDifference(input, first_key);
  size_ += block.entry_count;
  memory_bytes_ += EstimateMemory(first_key, block);
  return index_.emplace(std::move(first_key), id).second;
}

DeltaCodedMap::Block DeltaCodedMap::TakeBlock(BlockIndex::const_iterator position) {
  Block block = blocks_.EraseRow(position->second);
  size_ -= block.entry_count;
  memory_bytes_ -= EstimateMemory(position->first, block);
  index_.erase(position);
  return block;
}

}  // namespace rostrum
