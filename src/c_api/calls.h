// What the entry points of the C API share: their handles, and the checks of their arguments.
#pragma once

#include <exception>
#include <memory>
#include <utility>

#include "c_api/conversions.h"
#include "c_api/handle_table.h"
#include "rostrum/c.h"

struct rostrum_client : rostrum::c_api::OpaqueHandle<rostrum::Client> {};

namespace rostrum::c_api {

// No exception may reach a C or Fortran caller.
template <typename Function>
rostrum_status RunCall(const Function& function) {
  try {
    function();
    return ROSTRUM_OK;
  } catch (const std::exception& error) {
    rostrum_set_error_message(error.what());
    const auto* call_error = dynamic_cast<const CallError*>(&error);
    return call_error == nullptr ? ROSTRUM_IO_ERROR : static_cast<rostrum_status>(call_error->code);
  }
}

inline Status MakeStaleHandleError(const char* parameter) {
  return MakeError(ErrorCode::kInvalidArgument,
                   "{} has been freed, closed or reused, possibly through a copy of it", parameter);
}

// Returns a pointer that is not null, or the value behind an opaque handle.
template <typename T>
auto RequireArgument(const char* parameter, T* pointer) {
  RequirePointer(parameter, pointer);
  if constexpr (requires { typename T::Value; }) {
    if (auto value = FindHandle(pointer)) return value;
    throw CallError(MakeStaleHandleError(parameter));
  } else {
    return pointer;
  }
}

template <typename... Arguments>
rostrum_object* CreateObject(Arguments... arguments) {
  const auto object = std::make_shared<OwnedObject>(std::move(arguments)...);
  object->set_id(HandleTable<OwnedObject>::GetInstance().Insert(object));
  return object.get();
}

}  // namespace rostrum::c_api

#define REQUIRE(parameter) RequireArgument(#parameter, parameter)
