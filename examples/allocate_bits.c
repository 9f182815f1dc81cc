/* Hosts allocate from one bitmap at the start of a shared disk, without a lock, until it is full.
 *
 *   cc allocate_bits.c $(pkg-config --cflags --libs fencevol) -pthread -o allocate-bits
 *   fencevol cluster up --dir DIR --hosts 64
 *   fencevol --config DIR/cluster.toml disk create bitmap --size 1M --shared
 *   ./allocate-bits bitmap 100000 DIR/host-{0..63}/nbd.sock
 *
 * One thread stands for the application on each host. It prints "HOST_INDEX BIT_INDEX" for each bit
 * that it obtains. */
#include <fencevol.h>
#include <inttypes.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

enum { OPEN_TIMEOUT_MS = 120000 };

struct allocator {
  pthread_t thread;
  int host_index;
  fencevol_disk* disk;
  uint64_t bit_count;
  uint64_t first_bit; /* Hosts start at different bits, so that they rarely collide at first. */
};

static void exit_on_error(fencevol_status status, int host_index) {
  if (status != FENCEVOL_OK) {
    fflush(stdout);
    fprintf(stderr, "host %d: %s\n", host_index, fencevol_get_error_message());
    _Exit(EXIT_FAILURE);
  }
}

static void* allocate_bits(void* argument) {
  const struct allocator* allocator = argument;
  const size_t byte_count = (allocator->bit_count + 7) / 8;
  /* A copy of the bitmap. It is only a hint: the old value of the bit decides who owns it. */
  uint8_t* bitmap = calloc(byte_count, 1);
  if (bitmap == NULL) {
    abort();
  }
  for (uint64_t step = 0; step < allocator->bit_count; ++step) {
    const uint64_t bit = (allocator->first_bit + step) % allocator->bit_count;
    if ((bitmap[bit / 8] >> bit % 8) & 1) {
      continue;
    }
    bool was_set = false;
    exit_on_error(fencevol_set_bit(allocator->disk, bit, &was_set), allocator->host_index);
    if (was_set) {
      exit_on_error(fencevol_read(allocator->disk, 0, bitmap, byte_count), allocator->host_index);
    } else {
      printf("%d %" PRIu64 "\n", allocator->host_index, bit);
    }
  }
  free(bitmap);
  return NULL;
}

int main(int argument_count, char** arguments) {
  char* end = NULL;
  const int host_count = argument_count - 3;
  const uint64_t bit_count = host_count > 0 ? strtoull(arguments[2], &end, 10) : 0;
  if (bit_count == 0 || bit_count > UINT32_MAX || *end != '\0') {
    fprintf(stderr, "usage: %s DISK BIT_COUNT SOCKET...\n", arguments[0]);
    return 2;
  }
  struct allocator allocators[host_count];
  for (int index = 0; index < host_count; ++index) {
    allocators[index] = (struct allocator){
        .host_index = index, .bit_count = bit_count, .first_bit = bit_count * index / host_count};
    exit_on_error(
        fencevol_open(arguments[3 + index], arguments[1], OPEN_TIMEOUT_MS, &allocators[index].disk),
        index);
  }
  for (int index = 0; index < host_count; ++index) {
    if (pthread_create(&allocators[index].thread, NULL, allocate_bits, &allocators[index]) != 0) {
      abort();
    }
  }
  for (int index = 0; index < host_count; ++index) {
    pthread_join(allocators[index].thread, NULL);
    fencevol_close(allocators[index].disk);
  }
  return fflush(stdout) == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}
