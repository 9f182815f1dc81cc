#include "runtime/net/cipher_provider.h"

#ifdef __x86_64__

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <array>
#include <cstring>
#include <string_view>

#include "base/check.h"

namespace fencevol {
namespace {

constexpr const char* provider_name = "fencevol";
constexpr size_t key_size = 16;
constexpr size_t nonce_size = 12;
constexpr size_t tag_size = 16;

// The GCM functions only read it, so all threads share it.
IMB_MGR* manager = nullptr;

// A record is a nonce, at most one update with associated data, updates with data, and the final
// call. Any other order fails, so no nonce is used twice without being set again.
enum class Stage : uint8_t { needs_nonce, has_nonce, has_started, has_tag };

struct CipherContext {
  gcm_key_data key;
  gcm_context_data state;
  std::array<uint8_t, nonce_size> nonce;
  std::array<uint8_t, tag_size> tag;
  Stage stage = Stage::needs_nonce;
  bool is_encrypting = false;
  bool has_key = false;
  bool has_expected_tag = false;
};

void* create_context(void* /*provider*/) {
  return new CipherContext{};
}

void free_context(CipherContext* context) {
  OPENSSL_cleanse(context, sizeof(*context));
  delete context;
}

int set_context_parameters(CipherContext* context, const OSSL_PARAM* parameter) {
  for (; parameter != nullptr && parameter->key != nullptr; ++parameter) {
    const std::string_view name = parameter->key;
    size_t size = 0;
    if (name == OSSL_CIPHER_PARAM_AEAD_TAG) {
      if (context->is_encrypting || parameter->data == nullptr ||
          parameter->data_size != tag_size) {
        return 0;
      }
      std::memcpy(context->tag.data(), parameter->data, tag_size);
      context->has_expected_tag = true;
    } else if (name == OSSL_CIPHER_PARAM_AEAD_IVLEN &&
               (OSSL_PARAM_get_size_t(parameter, &size) != 1 || size != nonce_size)) {
      return 0;
    }
  }
  return 1;
}

// Sets `parameter` if it is one of the algorithm's constants.
int get_constant(OSSL_PARAM& parameter) {
  constexpr auto constants = std::to_array<std::pair<std::string_view, size_t>>({
      {OSSL_CIPHER_PARAM_IVLEN, nonce_size},
      {OSSL_CIPHER_PARAM_KEYLEN, key_size},
      {OSSL_CIPHER_PARAM_AEAD_TAGLEN, tag_size},
      {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
      {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
      {OSSL_CIPHER_PARAM_AEAD, 1},
      {OSSL_CIPHER_PARAM_CUSTOM_IV, 1},
  });
  for (const auto& [name, value] : constants) {
    if (name == parameter.key) {
      return OSSL_PARAM_set_size_t(&parameter, value);
    }
  }
  return 1;
}

// `context` is null for the parameters of the algorithm.
int get_context_parameters(CipherContext* context, OSSL_PARAM* parameter) {
  for (; parameter->key != nullptr; ++parameter) {
    if (std::string_view(parameter->key) == OSSL_CIPHER_PARAM_AEAD_TAG) {
      if (context == nullptr || context->stage != Stage::has_tag ||
          OSSL_PARAM_set_octet_string(parameter, context->tag.data(), tag_size) != 1) {
        return 0;
      }
    } else if (get_constant(*parameter) != 1) {
      return 0;
    }
  }
  return 1;
}

int get_algorithm_parameters(OSSL_PARAM* parameters) {
  return get_context_parameters(nullptr, parameters);
}

template <bool is_encrypting>
int initialize_context(CipherContext* context, const uint8_t* key, size_t given_key_size,
                       const uint8_t* nonce, size_t given_nonce_size,
                       const OSSL_PARAM* parameters) {
  context->is_encrypting = is_encrypting;
  context->has_expected_tag = false;
  context->stage = Stage::needs_nonce;
  if ((key != nullptr && given_key_size != key_size) ||
      (nonce != nullptr && given_nonce_size != nonce_size)) {
    return 0;
  }
  if (key != nullptr) {
    IMB_AES128_GCM_PRE(manager, key, &context->key);
    context->has_key = true;
  }
  if (nonce != nullptr && context->has_key) {
    std::memcpy(context->nonce.data(), nonce, nonce_size);
    context->stage = Stage::has_nonce;
  }
  return set_context_parameters(context, parameters);
}

bool start_record(CipherContext* context, const uint8_t* associated_data, size_t size) {
  if (context->stage != Stage::has_nonce) {
    return false;
  }
  IMB_AES128_GCM_INIT(manager, &context->key, &context->state, context->nonce.data(),
                      associated_data, size);
  context->stage = Stage::has_started;
  return true;
}

// A null `output` makes `input` the associated data.
int update_record(CipherContext* context, uint8_t* output, size_t* output_size, size_t capacity,
                  const uint8_t* input, size_t size) {
  *output_size = size;
  if (output == nullptr) {
    return start_record(context, input, size) ? 1 : 0;
  }
  if (capacity < size ||
      (context->stage != Stage::has_started && !start_record(context, nullptr, 0))) {
    return 0;
  }
  if (context->is_encrypting) {
    IMB_AES128_GCM_ENC_UPDATE(manager, &context->key, &context->state, output, input, size);
  } else {
    IMB_AES128_GCM_DEC_UPDATE(manager, &context->key, &context->state, output, input, size);
  }
  return 1;
}

int finish_record(CipherContext* context, uint8_t* /*output*/, size_t* output_size,
                  size_t /*capacity*/) {
  *output_size = 0;
  if (context->stage != Stage::has_started) {
    return 0;
  }
  if (context->is_encrypting) {
    IMB_AES128_GCM_ENC_FINALIZE(manager, &context->key, &context->state, context->tag.data(),
                                tag_size);
    context->stage = Stage::has_tag;
    return 1;
  }
  std::array<uint8_t, tag_size> tag{};
  IMB_AES128_GCM_DEC_FINALIZE(manager, &context->key, &context->state, tag.data(), tag_size);
  context->stage = Stage::needs_nonce;
  const bool is_authentic =
      context->has_expected_tag && CRYPTO_memcmp(tag.data(), context->tag.data(), tag_size) == 0;
  return is_authentic ? 1 : 0;
}

template <typename Signature>
OSSL_DISPATCH make_dispatch(int id, Signature* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* query_operation(void* /*provider*/, int operation, int* is_uncacheable) {
  static const auto functions = std::to_array<OSSL_DISPATCH>({
      make_dispatch(OSSL_FUNC_CIPHER_NEWCTX, create_context),
      make_dispatch(OSSL_FUNC_CIPHER_FREECTX, free_context),
      make_dispatch(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_context<true>),
      make_dispatch(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_context<false>),
      make_dispatch(OSSL_FUNC_CIPHER_UPDATE, update_record),
      make_dispatch(OSSL_FUNC_CIPHER_FINAL, finish_record),
      make_dispatch(OSSL_FUNC_CIPHER_GET_PARAMS, get_algorithm_parameters),
      make_dispatch(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_context_parameters),
      make_dispatch(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_context_parameters),
      {},
  });
  static const auto algorithms = std::to_array<OSSL_ALGORITHM>({
      {"AES-128-GCM:id-aes128-GCM:2.16.840.1.101.3.4.1.6", "provider=fencevol", functions.data()},
      {},
  });
  *is_uncacheable = 0;
  return operation == OSSL_OP_CIPHER && manager != nullptr ? algorithms.data() : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** /*provider*/) {
  static const auto provider_functions = std::to_array<OSSL_DISPATCH>(
      {make_dispatch(OSSL_FUNC_PROVIDER_QUERY_OPERATION, query_operation), {}});
  *functions = provider_functions.data();
  // The library reads only CPUID. __builtin_cpu_supports() also tests that the kernel has enabled
  // the registers, without which their instructions raise SIGILL.
  if (__builtin_cpu_supports("avx2") &&
      (imb_get_feature_flags() & IMB_CPUFLAGS_AVX2) == IMB_CPUFLAGS_AVX2) {
    manager = alloc_mb_mgr(0);
    FENCEVOL_CHECK(manager != nullptr);
    if (__builtin_cpu_supports("avx512f")) {
      init_mb_mgr_auto(manager, nullptr);
    } else {
      init_mb_mgr_avx2(manager);
    }
    FENCEVOL_CHECK(imb_get_errno(manager) == 0);
  }
  return 1;
}

}  // namespace

const char* load_cipher_provider() {
  static OSSL_PROVIDER* const provider =
      OSSL_PROVIDER_add_builtin(nullptr, provider_name, initialize_provider) == 1
          ? OSSL_PROVIDER_try_load(nullptr, provider_name, /*retain_fallbacks=*/1)
          : nullptr;
  FENCEVOL_CHECK(provider != nullptr);
  return "?provider=fencevol";
}

}  // namespace fencevol

#else

const char* fencevol::load_cipher_provider() {
  return nullptr;
}

#endif
