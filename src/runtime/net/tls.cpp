#include "runtime/net/tls.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/check.h"
#include "base/posix.h"
#include "runtime/net/cipher_provider.h"

namespace fencevol {
namespace {

constexpr size_t max_record_size = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t max_key_count = 2;
constexpr size_t key_id_size = 8;
constexpr std::array<uint8_t, 2> aes_128_gcm_sha256{0x13, 0x01};

// OpenSSL copies the key to its heap, so no single mapping can be excluded. The filter is that of
// the systemd units. Unlike PR_SET_DUMPABLE, it leaves /proc/PID and debuggers to the same user.
void exclude_memory_from_core_dumps() {
  constexpr std::string_view elf_headers_only = "0x10";
  const FileDescriptor file(::open("/proc/self/coredump_filter", O_WRONLY | O_CLOEXEC));
  if (::write(file.get(), elf_headers_only.data(), elf_headers_only.size()) < 0) {
    ::prctl(PR_SET_DUMPABLE, 0);
  }
}

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "closed by the peer";
}

tl::unexpected<Error> make_connection_error() {
  return make_error(ErrorCode::connection_closed, "TLS: {}", take_openssl_error());
}

std::vector<std::string> make_key_identities(std::span<const Endpoint> endpoints) {
  std::vector<std::string> identities;
  for (const Endpoint& endpoint : endpoints) {
    identities.push_back(fmt::format("{} channel {}", endpoint.address, endpoint.channel));
  }
  return identities;
}

// The identity is sent in the clear, so it names the key by a one-way function of it.
std::string make_identity_suffix(ByteView secret) {
  constexpr std::string_view label = "fencevol key id";
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  FENCEVOL_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                      reinterpret_cast<const uint8_t*>(label.data()), label.size(), digest.data(),
                      nullptr) != nullptr);
  return fmt::format(" key {:02x}", fmt::join(std::span(digest).first(key_id_size), ""));
}

}  // namespace

struct TlsSession::Callbacks {
  static TlsSession& get_session(SSL* ssl) {
    return *static_cast<TlsSession*>(SSL_get_app_data(ssl));
  }

  static SSL_SESSION* create_key_session(SSL* ssl, ByteView key) {
    SSL_SESSION* session = SSL_SESSION_new();
    FENCEVOL_CHECK(
        session != nullptr && SSL_SESSION_set1_master_key(session, key.data(), key.size()) == 1 &&
        SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, aes_128_gcm_sha256.data())) == 1 &&
        SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1);
    return session;
  }

  static int offer_key(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** identity,
                       size_t* identity_size, SSL_SESSION** session) {
    const std::string& offered = get_session(ssl).offered_identity_;
    *identity = reinterpret_cast<const unsigned char*>(offered.data());
    *identity_size = offered.size();
    *session = create_key_session(ssl, get_session(ssl).context_.keys_.front().secret);
    return 1;
  }

  static int find_key(SSL* ssl, const unsigned char* identity, size_t identity_size,
                      SSL_SESSION** session) {
    std::string_view offered(reinterpret_cast<const char*>(identity), identity_size);
    const std::vector<TlsContext::Key>& keys = get_session(ssl).context_.keys_;
    // A client with one key does not name it. At each step of a rotation, it is then the first one.
    const TlsContext::Key* selected_key = &keys.front();
    for (const TlsContext::Key& key : keys) {
      if (offered.ends_with(key.identity_suffix)) {
        offered.remove_suffix(key.identity_suffix.size());
        selected_key = &key;
        break;
      }
    }
    const bool is_own_identity = std::ranges::count(get_session(ssl).identities_, offered) != 0;
    *session = is_own_identity ? create_key_session(ssl, selected_key->secret) : nullptr;
    return 1;
  }

  static int read_wire(BIO* bio, char* buffer, size_t capacity, size_t* size) {
    ByteView& input = static_cast<TlsSession*>(BIO_get_data(bio))->wire_input_;
    *size = std::min(capacity, input.size());
    if (*size == 0) {
      BIO_set_retry_read(bio);
      return 0;
    }
    BIO_clear_retry_flags(bio);
    std::memcpy(buffer, input.data(), *size);
    input = input.subspan(*size);
    return 1;
  }

  static int write_wire(BIO* bio, const char* data, size_t size, size_t* written_size) {
    static_cast<TlsSession*>(BIO_get_data(bio))
        ->wire_output_.append({reinterpret_cast<const uint8_t*>(data), size});
    *written_size = size;
    return 1;
  }

  static const BIO_METHOD* get_wire_method() {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "fencevol");
      BIO_meth_set_read_ex(created, read_wire);
      BIO_meth_set_write_ex(created, write_wire);
      BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) -> long {
        return command == BIO_CTRL_FLUSH ? 1 : 0;
      });
      return created;
    }();
    return method;
  }
};

Status generate_key_file(const std::string& path) {
  if (::access(path.c_str(), F_OK) == 0) {
    return make_system_error("cannot create key file", path, EEXIST);
  }
  exclude_memory_from_core_dumps();
  std::array<uint8_t, 32> key{};
  FENCEVOL_CHECK(RAND_priv_bytes(key.data(), key.size()) == 1);
  return write_text_file(path, fmt::format("{:02x}\n", fmt::join(key, "")), 0600);
}

Result<std::unique_ptr<TlsContext>> TlsContext::load(const std::string& key_file) {
  struct stat attributes {};
  if (::stat(key_file.c_str(), &attributes) != 0) {
    return make_system_error("cannot open key file", key_file);
  }
  if ((attributes.st_mode & S_IRWXO) != 0) {
    return make_error(
        ErrorCode::invalid_argument,
        "key file {} has mode {:o} and is accessible to all users; run chmod o= on it", key_file,
        attributes.st_mode & 0777);
  }
  exclude_memory_from_core_dumps();
  const Result<std::string> text = read_text_file(key_file);
  if (!text) {
    return forward_error(text);
  }
  std::unique_ptr<TlsContext> tls(new TlsContext);
  constexpr const char* byte_order_mark = "\xef\xbb\xbf";
  const std::vector<std::string> lines = absl::StrSplit(
      absl::StripPrefix(*text, byte_order_mark), absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
  if (lines.size() > max_key_count) {
    return make_error(ErrorCode::invalid_argument,
                      "key file {} has {} entries; expected at most {} keys", key_file,
                      lines.size(), max_key_count);
  }
  tls->keys_.resize(lines.size());
  bool is_valid = !lines.empty();
  for (size_t index = 0; index < lines.size(); ++index) {
    Key& key = tls->keys_[index];
    size_t size = 0;
    is_valid = is_valid &&
               OPENSSL_hexstr2buf_ex(key.secret.data(), key.secret.size(), &size,
                                     lines[index].c_str(), 0) == 1 &&
               size == key.secret.size();
    key.identity_suffix = make_identity_suffix(key.secret);
  }
  if (!is_valid) {
    ERR_clear_error();
    return make_error(ErrorCode::invalid_argument,
                      "key file {} must contain {} hexadecimal digits on each line; `fencevol key "
                      "generate` creates one",
                      key_file, 2 * sizeof(Key::secret));
  }

  SSL_CTX* context = tls->context_ = SSL_CTX_new_ex(nullptr, load_cipher_provider(), TLS_method());
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1 ||
      SSL_CTX_set1_groups_list(context, "X25519") != 1) {
    return make_error(ErrorCode::unavailable, "cannot set up TLS 1.3: {}", take_openssl_error());
  }
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_psk_use_session_callback(context, TlsSession::Callbacks::offer_key);
  SSL_CTX_set_psk_find_session_callback(context, TlsSession::Callbacks::find_key);
  return tls;
}

TlsContext::~TlsContext() {
  SSL_CTX_free(context_);
  for (Key& key : keys_) {
    OPENSSL_cleanse(key.secret.data(), key.secret.size());
  }
}

TlsSession::TlsSession(const TlsContext& context, TlsRole role, std::span<const Endpoint> endpoints,
                       ByteQueue& wire_output, uint64_t records_per_key)
    : context_(context),
      identities_(make_key_identities(endpoints)),
      records_per_key_(records_per_key),
      wire_output_(wire_output),
      session_(SSL_new(context.context_)) {
  BIO* wire = BIO_new(Callbacks::get_wire_method());
  FENCEVOL_CHECK(session_ != nullptr && wire != nullptr);
  BIO_set_data(wire, this);
  BIO_set_init(wire, 1);
  SSL_set_bio(session_, wire, wire);
  SSL_set_app_data(session_, this);
  if (role == TlsRole::client) {
    offered_identity_ = identities_.front() +
                        (context.keys_.size() > 1 ? context.keys_.front().identity_suffix : "");
    // No authority is trusted, so a server that offers a certificate instead of the key fails.
    SSL_set_verify(session_, SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(session_);
  } else {
    SSL_set_accept_state(session_);
  }
}

TlsSession::~TlsSession() {
  SSL_free(session_);
}

Status TlsSession::advance_handshake() {
  const int result = SSL_do_handshake(session_);
  is_established_ = result == 1 && SSL_session_reused(session_) == 1;
  if (is_established_ || SSL_get_error(session_, result) == SSL_ERROR_WANT_READ) {
    return {};
  }
  return make_error(ErrorCode::unauthenticated,
                    "authentication failed; both sides must have the same cluster key, and agree "
                    "that the listener is {} (TLS: {})",
                    identities_.front(), take_openssl_error());
}

Status TlsSession::decrypt(ByteView wire_input, ByteQueue& plaintext) {
  // SSL_get_error() needs an empty error queue. To peek is cheaper than to clear.
  if (ERR_peek_error() != 0) {
    ERR_clear_error();
  }
  wire_input_ = wire_input;
  if (!is_established_) {
    if (Status status = advance_handshake(); !status || !is_established_) {
      return status;
    }
  }
  // Without read-ahead, OpenSSL holds no complete record once the input is used up.
  while (!wire_input_.empty()) {
    const MutableByteView space = plaintext.reserve(max_record_size);
    size_t size = 0;
    if (SSL_read_ex(session_, space.data(), space.size(), &size) == 1) {
      plaintext.commit(size);
    } else if (SSL_get_error(session_, 0) != SSL_ERROR_WANT_READ || !wire_input_.empty()) {
      return make_connection_error();
    }
  }
  return {};
}

Status TlsSession::encrypt(ByteView plaintext) {
  if (record_count_ >= records_per_key_) {
    record_count_ = 0;
    if (SSL_key_update(session_, SSL_KEY_UPDATE_NOT_REQUESTED) != 1) {
      return make_connection_error();
    }
  }
  const size_t record_count = divide_round_up(plaintext.size(), max_record_size);
  record_count_ += record_count;
  wire_output_.reserve(plaintext.size() + record_count * SSL3_RT_SEND_MAX_ENCRYPTED_OVERHEAD);
  size_t written_size = 0;
  if (SSL_write_ex(session_, plaintext.data(), plaintext.size(), &written_size) != 1) {
    return make_connection_error();
  }
  return {};
}

}  // namespace fencevol
