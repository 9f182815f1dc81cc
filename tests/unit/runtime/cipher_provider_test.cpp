#include "runtime/net/cipher_provider.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>
#include <openssl/rand.h>

#include <memory>
#include <optional>

#include "base/bytes.h"

namespace fencevol {
namespace {

constexpr int tag_size = 16;

Bytes make_random_vector(size_t size) {
  Bytes bytes(size);
  RAND_bytes(bytes.data(), static_cast<int>(size));
  return bytes;
}

// Makes the calls of OpenSSL's record layer.
class RecordCipher {
 public:
  RecordCipher(const char* properties, const Bytes& key, bool is_encrypting)
      : cipher_(EVP_CIPHER_fetch(nullptr, "AES-128-GCM", properties), EVP_CIPHER_free),
        is_encrypting_(is_encrypting) {
    EVP_CipherInit_ex(context_.get(), cipher_.get(), nullptr, key.data(), nullptr,
                      is_encrypting ? 1 : 0);
  }

  std::string get_provider_name() const {
    return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher_.get()));
  }

  // The tag follows the ciphertext. An empty `nonce` is not set.
  std::optional<Bytes> process_record(const Bytes& nonce, const Bytes& header, Bytes record) {
    EVP_CIPHER_CTX* context = context_.get();
    const int size = static_cast<int>(record.size()) - (is_encrypting_ ? 0 : tag_size);
    record.resize(size + tag_size);
    uint8_t* tag = record.data() + size;
    int count = 0;
    if ((!nonce.empty() &&
         EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce.data(), -1) != 1) ||
        (!is_encrypting_ &&
         EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, tag_size, tag) != 1) ||
        EVP_CipherUpdate(context, nullptr, &count, header.data(),
                         static_cast<int>(header.size())) != 1 ||
        EVP_CipherUpdate(context, record.data(), &count, record.data(), size) != 1 ||
        EVP_CipherFinal_ex(context, tag, &count) != 1 ||
        (is_encrypting_ &&
         EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, tag_size, tag) != 1)) {
      return std::nullopt;
    }
    record.resize(size + (is_encrypting_ ? tag_size : 0));
    return record;
  }

 private:
  std::unique_ptr<EVP_CIPHER, decltype(&EVP_CIPHER_free)> cipher_;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
  bool is_encrypting_;
};

class CipherProviderTest : public testing::Test {
 protected:
  const Bytes key_ = make_random_vector(16);
  const Bytes header_ = make_random_vector(5);
  RecordCipher encryptor_{load_cipher_provider(), key_, true};
  RecordCipher decryptor_{load_cipher_provider(), key_, false};
};

#ifdef __x86_64__
TEST_F(CipherProviderTest, IsUsedIfTheProcessorHasAvx2) {
  const bool has_avx2 = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("aes");
  EXPECT_EQ(encryptor_.get_provider_name(), has_avx2 ? "fencevol" : "default");
}
#endif

TEST_F(CipherProviderTest, EqualsTheDefaultProvider) {
  RecordCipher reference("provider=default", key_, true);
  for (size_t size = 1; size < 17000; size += size < 1100 ? 1 : 61) {
    const Bytes nonce = make_random_vector(12);
    const Bytes plaintext = make_random_vector(size);
    const Bytes expected = reference.process_record(nonce, header_, plaintext).value_or(Bytes{});
    ASSERT_EQ(encryptor_.process_record(nonce, header_, plaintext), expected) << size;
    ASSERT_EQ(decryptor_.process_record(nonce, header_, expected), plaintext) << size;
  }
}

TEST_F(CipherProviderTest, RejectsEveryModifiedByte) {
  Bytes nonce = make_random_vector(12);
  Bytes header = header_;
  Bytes record =
      encryptor_.process_record(nonce, header, make_random_vector(300)).value_or(Bytes{});
  for (Bytes* part : {&nonce, &header, &record}) {
    for (uint8_t& byte : *part) {
      byte ^= 1;
      EXPECT_FALSE(decryptor_.process_record(nonce, header, record));
      byte ^= 1;
    }
  }
  EXPECT_TRUE(decryptor_.process_record(nonce, header, record));
}

TEST_F(CipherProviderTest, NeedsANonceForEachRecord) {
  if (encryptor_.get_provider_name() != "fencevol") {
    GTEST_SKIP() << "the processor lacks VAES";
  }
  const Bytes plaintext = make_random_vector(64);
  EXPECT_FALSE(encryptor_.process_record({}, header_, plaintext));
  EXPECT_TRUE(encryptor_.process_record(make_random_vector(12), header_, plaintext));
  EXPECT_FALSE(encryptor_.process_record({}, header_, plaintext));
}

}  // namespace
}  // namespace fencevol
