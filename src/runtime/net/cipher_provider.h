// An OpenSSL provider whose AES-128-GCM is that of intel-ipsec-mb. That uses the VAES instructions,
// which OpenSSL 3.0 lacks (journal/cipher.md). OpenSSL still handles the keys, nonces and records.
#pragma once

namespace fencevol {

// Loads the provider once, and returns the property query that prefers it. On a processor without
// AVX2 it offers no algorithm, so OpenSSL uses its own.
const char* load_cipher_provider();

}  // namespace fencevol
