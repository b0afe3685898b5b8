#include "simulation/system/promise_checker.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/checksum.h"
#include "support/test_objects.h"

namespace rostrum::simulation {

PromiseChecker::Put& PromiseChecker::BeginPut(const std::string& name, uint64_t size) {
  Put& put = puts_.emplace_back(Put{.number = static_cast<int64_t>(puts_.size()),
                                    .object = MakeTestObject(puts_.size(), size, name),
                                    .min_version = GetKnownVersion(name) + 1});
  put.may_be_lost = CanLoseCopies(put);
  return put;
}

void PromiseChecker::RecordRefusal(Put& put) {
  put.was_refused = true;
  EXPECT_EQ(put.version, 0) << "a put that committed was reported as refused";
}

void PromiseChecker::CheckVersion(const VersionInfo& info, const Bytes* contents) {
  Put& put = puts_.at(info.step.value());
  Name& name = names_[info.name];
  ASSERT_TRUE(info.name == put.object.name && info.size == put.object.size &&
              info.checksum == put.checksum)
      << "P2: a record differs from its put";
  ASSERT_TRUE(contents == nullptr ||
              (contents->size() == info.size && ComputeChecksum(*contents) == put.checksum))
      << "P2: a client received wrong bytes";
  ASSERT_FALSE(put.was_refused) << "put " << put.number
                                << " was reported as refused, but committed";
  ASSERT_GE(info.version, put.min_version) << "a version number was reused";
  ASSERT_TRUE(put.version == 0 || put.version == info.version) << "I2: a put committed twice";
  ASSERT_EQ(name.puts.try_emplace(info.version, &put).first->second, &put)
      << "P2: two puts have one version";
  put.version = info.version;
  name.known_version = std::max(name.known_version, info.version);
}

void PromiseChecker::CheckGetError(const std::string& name, std::optional<Version> version,
                                   Version known_version, const Status& error) {
  if (error.code() == ErrorCode::kNotFound) {
    EXPECT_GT(version.value_or(1), known_version) << "I5: " << error.message();
  } else if (error.code() == ErrorCode::kLost) {
    CheckLost(name, version);
  } else if (error.code() == ErrorCode::kRetired) {
    const std::set<Version>& retirable = names_[name].retirable_versions;
    const auto latest = retirable.lower_bound(known_version);
    CheckRetired(name, version.value_or(latest == retirable.end() ? GetMaxVersion(name) : *latest));
  } else {
    EXPECT_TRUE(error.code() == ErrorCode::kUnavailable ||
                error.code() == ErrorCode::kOutcomeUnknown)
        << "unexpected error of a get: " << error.message();
  }
}

void PromiseChecker::CheckRetired(const std::string& name, Version version) {
  EXPECT_TRUE(IsRetirable(name, version) ||
              (name.starts_with("disk/") && version + kKeepLast <= GetMaxVersion(name)))
      << "P4: version " << version << " of " << name << " retired early";
}

void PromiseChecker::CheckLost(const std::string& name, std::optional<Version> version) {
  const auto explains_loss = [&](const Put& put) {
    return put.may_be_lost && put.object.name == name && !put.was_refused &&
           (!version || put.version == 0 || put.version == *version);
  };
  EXPECT_TRUE(ExceedsTolerance(Damage::kUnreachable) || std::ranges::any_of(puts_, explains_loss))
      << "P1: version " << version.value_or(0) << " of " << name << " is lost within the tolerance";
}

void PromiseChecker::AllowRetirement(const std::string& name, Version version) {
  names_[name].retirable_versions.insert(version);
}

void PromiseChecker::RecordFault(const std::string& rack, Damage damage) {
  damage_by_rack_[rack] = std::max(damage_by_rack_[rack], damage);
  for (Put& put : puts_) put.may_be_lost |= CanLoseCopies(put);
}

bool PromiseChecker::ExceedsTolerance(Damage damage) const {
  return std::ranges::count_if(damage_by_rack_, [damage](const auto& entry) {
           return entry.second >= damage;
         }) > tolerated_failures_;
}

bool PromiseChecker::CanLoseCopies(const Put& put) const {
  return ExceedsTolerance(put.object.name.starts_with("disk/") ? Damage::kDiskLost
                                                               : Damage::kMemoryLost);
}

Version PromiseChecker::GetMaxVersion(const std::string& name) {
  return std::ranges::count_if(
      puts_, [&](const Put& put) { return put.object.name == name && !put.was_refused; });
}

}  // namespace rostrum::simulation
