// The clients of the random operator. Each compares what it reads with the model.
#pragma once

#include "simulation/random_operator/operator_context.h"

namespace fencevol {

// One VM, with or without an attachment, which may migrate or be saved and restored. It ends after
// about `request_count` requests on each host, at an error, or when the image is closing. Returns
// whether all of its writes are saved.
Task<bool> run_vm(OperatorContext& context, ImagePointer image, size_t request_count);

// A plain client on a random host reads every region. Returns whether it could.
Task<bool> verify_image(OperatorContext& context, ImagePointer image);

// Some hosts write and trim one block in each GiB of a new shared disk, and the others send first
// writes. Requires 7 hosts.
Task<> run_hot_block_load(OperatorContext& context);

}  // namespace fencevol
