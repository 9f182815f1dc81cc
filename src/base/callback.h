#pragma once

#include <absl/functional/any_invocable.h>

namespace fencevol {

// A move-only function object.
template <class Signature>
using Function = absl::AnyInvocable<Signature>;

template <class... Arguments>
using Callback = Function<void(Arguments...)>;

}  // namespace fencevol
