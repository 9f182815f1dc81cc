// The verifying load that runs inside a guest. It exits with status 1 at the first error.
//
//   file_load write DIRECTORY             Runs until SIGTERM. After each fsync of a new file and of
//                                         DIRECTORY, prints the number of durable files.
//   file_load verify DIRECTORY START END  Verifies the files with an index in [START, END).
//
// The content of a file depends on its path, so two guests' directories cannot be confused.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <random>
#include <span>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr size_t block_size = 4096;
constexpr size_t table_block_count = 1024;
// Bounds the space that the files take on a fast machine.
constexpr std::chrono::milliseconds file_interval{5};

std::atomic<bool> is_stopping{false};

[[noreturn]] void exit_with_error(const std::string& message) {
  std::fprintf(stderr, "file_load: %s\n", message.c_str());
  std::_Exit(EXIT_FAILURE);
}

void check_call(bool has_succeeded, const char* operation, const std::string& path) {
  if (!has_succeeded) {
    exit_with_error(std::string("cannot ") + operation + " " + path + ": " + std::strerror(errno));
  }
}

int open_file(const std::string& path, int flags) {
  const int descriptor = ::open(path.c_str(), flags, 0644);
  check_call(descriptor >= 0, "open", path);
  return descriptor;
}

void fill_bytes(std::span<char> bytes, uint64_t seed) {
  std::mt19937_64 generator(seed);
  for (size_t offset = 0; offset < bytes.size(); offset += sizeof(uint64_t)) {
    const uint64_t word = generator();
    std::memcpy(&bytes[offset], &word, std::min(sizeof(word), bytes.size() - offset));
  }
}

std::string get_file_path(const std::string& directory, size_t index) {
  return directory + "/file-" + std::to_string(index);
}

// One file in 32 is large.
std::vector<char> make_file_content(const std::string& path) {
  const uint64_t seed = std::hash<std::string>{}(path);
  std::vector<char> content(1 + (seed / 32) % ((seed % 32 == 0 ? 32 : 2) * block_size));
  fill_bytes(content, seed);
  return content;
}

void write_durable_file(const std::string& path, const std::vector<char>& content) {
  const int file = open_file(path, O_WRONLY | O_CREAT | O_TRUNC);
  check_call(::write(file, content.data(), content.size()) == std::ssize(content), "write", path);
  check_call(::fsync(file) == 0, "fsync", path);
  ::close(file);
}

void verify_file(const std::string& path) {
  const std::vector<char> expected = make_file_content(path);
  std::vector<char> actual(expected.size() + 1);
  const int file = open_file(path, O_RDONLY);
  ::posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
  const ssize_t size = ::read(file, actual.data(), actual.size());
  check_call(size >= 0, "read", path);
  ::close(file);
  actual.resize(size);
  if (actual != expected) {
    exit_with_error(path + " has wrong content: size " + std::to_string(size) + ", expected size " +
                    std::to_string(expected.size()));
  }
}

// Each temporary file frees its blocks again, which a mount with `discard` turns into trims.
void write_files(const std::string& directory) {
  const int directory_descriptor = open_file(directory, O_RDONLY | O_DIRECTORY);
  const std::string temporary_path = directory + "/temporary";
  std::minstd_rand generator(std::random_device{}());
  for (size_t file_count = 1; !is_stopping; ++file_count) {
    const std::string path = get_file_path(directory, file_count - 1);
    write_durable_file(path, make_file_content(path));
    check_call(::fsync(directory_descriptor) == 0, "fsync", directory);
    std::printf("%zu\n", file_count);
    std::fflush(stdout);
    verify_file(get_file_path(directory, generator() % file_count));
    if (file_count % 8 == 0) {
      write_durable_file(temporary_path, std::vector<char>(16 * block_size, 't'));
      check_call(::unlink(temporary_path.c_str()) == 0, "unlink", temporary_path);
    }
    std::this_thread::sleep_for(file_interval);
  }
}

// Overwrites and rereads a few blocks with O_DIRECT and never flushes. This finds a host that
// loses unflushed writes, or that still has an old copy when the guest migrates back to it.
void overwrite_table(const std::string& directory) {
  const std::string path = directory + "/table";
  const int file = open_file(path, O_RDWR | O_CREAT | O_TRUNC | O_DIRECT);
  check_call(::ftruncate(file, table_block_count * block_size) == 0, "truncate", path);
  std::vector<uint64_t> versions(table_block_count, 0);
  std::minstd_rand generator(std::random_device{}());
  alignas(block_size) std::array<char, block_size> actual{};
  alignas(block_size) std::array<char, block_size> expected{};
  for (uint64_t version = 1; !is_stopping; ++version) {
    const size_t index = generator() % table_block_count;
    const auto offset = static_cast<off_t>(index * block_size);
    expected.fill(0);
    if (versions[index] != 0) {
      fill_bytes(expected, versions[index]);
    }
    check_call(::pread(file, actual.data(), block_size, offset) == block_size, "read", path);
    if (actual != expected) {
      exit_with_error(path + " has wrong content: block " + std::to_string(index) +
                      ", expected version " + std::to_string(versions[index]));
    }
    fill_bytes(expected, versions[index] = version);
    check_call(::pwrite(file, expected.data(), block_size, offset) == block_size, "write", path);
  }
}

}  // namespace

int main(int argument_count, char** argument_values) {
  const std::vector<std::string> arguments(argument_values + 1, argument_values + argument_count);
  if (arguments.size() == 2 && arguments[0] == "write") {
    std::signal(SIGTERM, [](int) { is_stopping = true; });
    check_call(::mkdir(arguments[1].c_str(), 0755) == 0, "create", arguments[1]);
    const std::jthread table_thread(overwrite_table, arguments[1]);
    write_files(arguments[1]);
  } else if (arguments.size() == 4 && arguments[0] == "verify") {
    for (size_t index = std::stoul(arguments[2]); index < std::stoul(arguments[3]); ++index) {
      verify_file(get_file_path(arguments[1], index));
    }
  } else {
    exit_with_error("expected `write DIRECTORY` or `verify DIRECTORY START END`");
  }
  return EXIT_SUCCESS;
}
