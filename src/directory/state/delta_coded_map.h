#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "directory/state/snapshot_table.h"

namespace rostrum {

// A sorted map of byte strings, for keys and values that resemble their neighbours. A block stores
// each entry as its difference from the previous one; docs/formats/directory.md has the encoding.
// The division into blocks depends only on the keys and the order of the calls.
class DeltaCodedMap {
 public:
  // An operation decodes half a block on average, and a block has a fixed cost of about 250 bytes.
  static constexpr uint32_t kMaxBlockEntryCount = 128;

  enum class BlockId : uint32_t {};
  struct Block {
    uint32_t entry_count = 0;
    std::string data;
  };
  using BlockTable = SnapshotTable<BlockId, Block>;

  struct Entry {
    std::string key;
    std::string value;
  };

 private:
  using BlockIndex = std::map<std::string, BlockId, std::less<>>;  // By first key.

 public:
  // Any change of the map invalidates it.
  class Iterator {
   public:
    bool IsValid() const { return block_ != map_.index_.end(); }
    const Entry& entry() const { return entry_; }
    void Advance();

   private:
    friend class DeltaCodedMap;
    Iterator(const DeltaCodedMap& map, BlockIndex::const_iterator block);
    void EnterBlock();

    const DeltaCodedMap& map_;
    BlockIndex::const_iterator block_;
    std::string_view remaining_data_;
    Entry entry_;
  };

  const BlockTable& blocks() const { return blocks_; }
  uint64_t size() const { return size_; }
  uint64_t memory_bytes() const { return memory_bytes_; }

  // Returns the first entry whose key is at least `key`.
  Iterator FindLowerBound(std::string_view key) const;
  std::optional<std::string> FindValue(std::string_view key) const;

  // Requires that the key is absent. Halves the entry's block if that then exceeds
  // `max_entry_count`.
  void InsertEntry(const Entry& entry, uint32_t max_entry_count = kMaxBlockEntryCount);
  // Erases the keys from `min_key` up to, but excluding, `end_key` that share a block with the
  // lowest of them. Returns false if the range had no key.
  bool EraseFromFirstBlock(std::string_view min_key, std::string_view end_key);
  void EraseKey(std::string_view key) { EraseFromFirstBlock(key, std::string(key) + '\0'); }

  // Returns false for an inconsistent block.
  bool RestoreBlock(BlockId id, Block block);

 private:
  BlockIndex::const_iterator FindBlock(std::string_view key) const;
  void AddBlock(Block block);
  bool IndexBlock(BlockId id);
  Block TakeBlock(BlockIndex::const_iterator position);

  BlockTable blocks_;
  BlockIndex index_;
  uint64_t size_ = 0;
  uint64_t memory_bytes_ = 0;
};

}  // namespace rostrum
