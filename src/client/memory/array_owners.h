// Lets a caller keep one of an object's arrays without keeping the pages of the others.
#pragma once

#include <memory>
#include <vector>

#include "rostrum/object.h"

namespace rostrum::client {

// Returns one owner for each of `object.arrays`, which keeps only that array's contents valid. Once
// no copy of `object` is left, the pages of a released array are freed by the next call, or when
// the process is idle.
std::vector<std::shared_ptr<const void>> CreateArrayOwners(const Object& object);

}  // namespace rostrum::client
