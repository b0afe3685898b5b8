#pragma once

#include <memory>

#include "store/spiller.h"
#include "store/store.h"

namespace rostrum {

// Fails with kCorruption if a chunk in `memory` does not have its checksum in `copy`.
Task<Status> VerifyMemory(EventLoop& loop, const StoredCopy& copy, const ArenaBuffer& memory);

// Checks complete copies in each tier that has them, and restores one tier from the other. An error
// never deletes a copy's last bytes (I18). Store documents the public methods.
class CopyVerifier {
 public:
  CopyVerifier(EventLoop& loop, CopyTable& table, DiskSpace& space, DiskTier& disk,
               Spiller& spiller)
      : loop_(loop), table_(table), space_(space), disk_(disk), spiller_(spiller) {}

  Task<Status> VerifyCopy(std::shared_ptr<StoredCopy> copy, VerificationScope scope);
  bool DependsOnFailingDisk(const StoredCopy& copy) const;
  // Moves the copy out of a suspect block, and syncs it. After a failure it is in a suspect block.
  Task<Status> RestoreBlock(std::shared_ptr<StoredCopy> copy);

 private:
  struct BlockCheck {
    Status header;
    Status data;
  };

  Task<BlockCheck> CheckBlock(std::shared_ptr<StoredCopy> copy, VerificationScope scope);
  // Fails with kCancelled if the copy changes tiers meanwhile.
  Task<Status> VerifyTiers(std::shared_ptr<StoredCopy> copy, VerificationScope scope);

  EventLoop& loop_;
  CopyTable& table_;
  DiskSpace& space_;
  DiskTier& disk_;
  Spiller& spiller_;
  uint64_t restored_copy_count_ = 0;
};

}  // namespace rostrum
