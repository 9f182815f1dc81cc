// One client's stream, and the accounting of the memory that the client makes the host use.
#pragma once

#include <algorithm>
#include <initializer_list>
#include <memory>

#include "host/nbd/memory_account.h"
#include "runtime/net/stream.h"

namespace fencevol::nbd {

// A connection that is refused memory always holds some itself, and retries when it releases that.
// It therefore never waits for another connection.
class ClientSocket {
 public:
  // The memory is charged to `account`, and there to the process `pid`.
  ClientSocket(std::unique_ptr<Stream> stream, const Limits& limits, MemoryAccount& account,
               uint32_t pid);
  ClientSocket(const ClientSocket&) = delete;
  ClientSocket& operator=(const ClientSocket&) = delete;
  ~ClientSocket();

  // Moves the charged memory to `account`.
  void set_account(MemoryAccount& account, uint32_t pid);

  // Drops unread input and unsent output. Later output is discarded.
  void close_stream();
  // As close_stream(), but leaves its system calls to destroy_retired_stream(). Requires
  // is_peer_closed(), so that no client waits for them.
  void retire_stream();
  void destroy_retired_stream() { retired_stream_.reset(); }
  // Also true after close_stream().
  bool is_peer_closed() const;
  bool has_unread_input() const { return stream_ && stream_->has_unread_input(); }
  size_t count_unread_input() const { return stream_ ? stream_->count_unread_input() : 0; }
  bool has_unread_output() const { return stream_ && stream_->has_unread_output(); }
  void set_input_paused(bool is_paused);
  // As DeliverableStream::deliver_input().
  void deliver_input();

  // Appends the concatenation of `parts` and `data` to the output, and charges for it until it is
  // sent.
  void send_bytes(std::initializer_list<ByteView> parts, std::span<const ByteView> data = {});
  // A simple reply has no chunks, so nothing may come between its parts. From this call until
  // finish_exclusive_output(), only send_exclusive_bytes() sends, and other output is held.
  void start_exclusive_output() { is_output_exclusive_ = true; }
  void send_exclusive_bytes(std::span<const ByteView> data) { append_output({}, data); }
  void finish_exclusive_output();
  bool is_output_exclusive() const { return is_output_exclusive_; }
  size_t get_held_bytes() const { return held_output_.size(); }
  // The output that waits for the client, which excludes the held one.
  size_t get_queued_bytes() const { return stream_ ? stream_->get_queued_bytes() : 0; }
  bool has_queued_output() const { return get_queued_bytes() > 0; }
  // The output that the operating system has accepted so far.
  uint64_t count_sent_bytes() const { return appended_byte_count_ - get_queued_bytes(); }
  bool has_output_backlog() const;
  void release_sent_output();

  size_t get_memory_usage() const { return usage_; }
  // True if the connection holds no memory, whatever `size` is.
  bool can_charge(size_t size);
  // Whether `size` more bytes would exceed Limits::host_memory, or leave the other processes less
  // than this one has.
  bool exceeds_host_memory(size_t size) const {
    return get_counted_usage() + size > account_->host_memory ||
           account_->usage + *process_usage_ + size >
               account_->host_memory + account_->isolation_memory;
  }
  bool exceeds_reserve_memory(size_t size) const {
    return get_counted_usage() + size > account_->host_memory + account_->reserve_memory;
  }

  void charge_memory(size_t size) {
    usage_ += size;
    account_->usage += size;
    *process_usage_ += size;
  }

  void release_memory(size_t size) {
    usage_ -= size;
    account_->usage -= size;
    *process_usage_ -= size;
  }

 private:
  void append_output(std::initializer_list<ByteView> parts, std::span<const ByteView> data);
  bool is_within_limits(size_t size) const;
  size_t get_counted_usage() const {
    return account_->usage -
           std::min(account_->usage - *process_usage_, account_->isolation_memory);
  }

  std::unique_ptr<Stream> stream_;
  std::unique_ptr<Stream> retired_stream_;
  const Limits& limits_;
  MemoryAccount* account_;
  size_t* process_usage_;  // In `account_`.
  size_t usage_ = 0;
  size_t output_usage_ = 0;  // The part of usage_ that is output; at least the queued bytes.
  uint64_t appended_byte_count_ = 0;
  Bytes held_output_;
  bool is_output_exclusive_ = false;
  bool is_input_paused_ = false;
};

}  // namespace fencevol::nbd
