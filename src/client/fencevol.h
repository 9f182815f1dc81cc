/* libfencevol: I/O, advisory range locks and atomic updates on a fencevol disk, through the NBD
 * socket of a host on the same machine. docs/reference/library.md states the guarantees.
 *
 * Every function except fencevol_close() may be called from several threads at once. A handle
 * belongs to the process that opened it: a child of fork() must not use it. The library installs no
 * signal handler, and calls continue after a signal. */
#ifndef FENCEVOL_H
#define FENCEVOL_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(readability-identifier-naming, modernize-use-using): this header is C. */

typedef struct fencevol_disk fencevol_disk;
typedef uint64_t fencevol_lock_id;

typedef enum fencevol_status {
  FENCEVOL_OK = 0,
  FENCEVOL_ERROR_INVALID_ARGUMENT = 1,
  FENCEVOL_ERROR_NOT_FOUND = 2,  /* No disk has that name. */
  FENCEVOL_ERROR_BUSY = 3,       /* FENCEVOL_NO_WAIT was given, and the range is taken. */
  FENCEVOL_ERROR_TIMEOUT = 4,    /* The request is withdrawn. */
  FENCEVOL_ERROR_LOCK_LIMIT = 5, /* The handle holds or waits for 256 locks. */
  FENCEVOL_ERROR_NO_SPACE = 6,
  FENCEVOL_ERROR_IO = 7,     /* The data, or at an open the metadata, cannot be read. */
  FENCEVOL_ERROR_SYSTEM = 8, /* A system call or an allocation failed. */
  /* After one of the following, every call on the handle returns the same status. An operation that
   * was in progress may or may not take effect. */
  FENCEVOL_ERROR_CONNECTION = 9, /* The host is not running, or closed the connection. */
  FENCEVOL_ERROR_PROTOCOL = 10,  /* The socket does not belong to a compatible host. */
  FENCEVOL_ERROR_STALE = 11,     /* Fenced or superseded. Only a new process can open the disk. */
  FENCEVOL_ERROR_LOCK_LOST = 12  /* The handle failed while it held a lock. */
} fencevol_status;

typedef enum fencevol_lock_mode {
  FENCEVOL_LOCK_SHARED = 0,
  FENCEVOL_LOCK_EXCLUSIVE = 1
} fencevol_lock_mode;

/* NOLINTEND(readability-identifier-naming, modernize-use-using) */

/* Special values of `timeout_ms`. */
#define FENCEVOL_WAIT_FOREVER (-1)
#define FENCEVOL_NO_WAIT 0

/* The size of a token, with its terminating null character. */
#define FENCEVOL_TOKEN_SIZE 17

/* Describes the last failed call of the calling thread. Valid until that thread's next call. */
const char* fencevol_get_error_message(void);

/* Waits at most `timeout_ms`, which is positive or FENCEVOL_WAIT_FOREVER. Sets `*disk` to NULL on
 * failure. */
fencevol_status fencevol_open(const char* socket_path, const char* disk_name, int64_t timeout_ms,
                              fencevol_disk** disk);
/* Returns at once. The host then commits the handle's writes and releases its locks, as it does
 * when the process exits. `disk` may be NULL. */
void fencevol_close(fencevol_disk* disk);
uint64_t fencevol_get_size(const fencevol_disk* disk);

/* Ranges have any alignment. A write completes in the host's cache; a flush commits it. */
fencevol_status fencevol_read(fencevol_disk* disk, uint64_t offset, void* buffer, size_t length);
fencevol_status fencevol_write(fencevol_disk* disk, uint64_t offset, const void* data,
                               size_t length);
fencevol_status fencevol_flush(fencevol_disk* disk);

/* Locks `length` > 0 bytes. Conflicting requests are granted in the order of their arrival. Locks
 * are not recursive: two of one handle conflict like any others. With FENCEVOL_NO_WAIT the call
 * waits only for the lock master's answer. */
fencevol_status fencevol_lock(fencevol_disk* disk, uint64_t offset, uint64_t length,
                              fencevol_lock_mode mode, int64_t timeout_ms, fencevol_lock_id* lock);
/* Returns the token of a held lock. Until the lock ends, any process can open "/TOKEN/DISK" on the
 * same host, for each disk of the lock's pair. No write through it lands after the next grant. */
fencevol_status fencevol_get_lock_token(fencevol_disk* disk, fencevol_lock_id lock,
                                        char token[FENCEVOL_TOKEN_SIZE]);
/* Ends the connections of the lock's token, commits their writes and every completed write of this
 * host to the disk, then releases the lock. */
fencevol_status fencevol_unlock(fencevol_disk* disk, fencevol_lock_id lock);

/* Returns FENCEVOL_OK only if no other client can obtain a lock of this handle within the next
 * tenth of lease_timeout. Reads the clock, and does not wait for the host, except for up to 1 s
 * after this process was paused until the end of its promise. */
fencevol_status fencevol_check_locks(fencevol_disk* disk);
/* Returns a descriptor that becomes readable, and stays so, when the handle fails. While a lock is
 * held, a thread of the library detects that without any call. Do not read or close it. */
int fencevol_get_loss_descriptor(const fencevol_disk* disk);

/* The atomic operations take effect exactly once, and are committed when they return. */

/* Writes `replacement` if the bytes equal `expected`. They lie within one 4096-byte block. */
fencevol_status fencevol_compare_and_write(fencevol_disk* disk, uint64_t offset,
                                           const void* expected, const void* replacement,
                                           size_t length, bool* is_written);
/* Bit `bit_index` of the disk has the value 1 << bit_index % 8 in byte bit_index / 8. */
fencevol_status fencevol_set_bit(fencevol_disk* disk, uint64_t bit_index, bool* old_value);
fencevol_status fencevol_clear_bit(fencevol_disk* disk, uint64_t bit_index, bool* old_value);

#ifdef __cplusplus
}
#endif

#endif
