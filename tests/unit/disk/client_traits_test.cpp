#include "host/disk/access/client_traits.h"

#include <gtest/gtest.h>

namespace fencevol {
namespace {

ClientTraits classify_arguments(const std::vector<std::string>& arguments) {
  return classify_client(arguments);
}

TEST(ClientTraitsTest, OnlyAQemuWithIncomingMayBeAMigration) {
  for (const char* program : {"qemu-system-aarch64", "/usr/libexec/qemu-kvm", "/usr/bin/kvm"}) {
    EXPECT_TRUE(classify_arguments({program, "-name", "guest=a-incoming"}).is_booted_vm());
    for (const char* option : {"-incoming", "--incoming"}) {
      EXPECT_EQ(classify_arguments({program, option, "defer"}),
                (ClientTraits{.is_vm = true, .is_incoming = true}));
    }
  }
}

TEST(ClientTraitsTest, ValueOfAVmOptionIsNoOption) {
  for (const char* option : {"-name", "--name", "-D", "-append", "-xen-domid"}) {
    EXPECT_TRUE(classify_arguments({"kvm", option, "-incoming", "file:image"}).is_booted_vm());
    EXPECT_FALSE(classify_arguments({"kvm", "-name", option, "-incoming", "defer"}).is_booted_vm());
  }
}

TEST(ClientTraitsTest, IncomingIsAnOptionOnlyBeforeAnAddress) {
  for (const char* address : {"defer", "tcp:[::]:4444", "unix:/m", "fd:3", "exec:cat state",
                              "addr.transport=file,addr.filename=state"}) {
    EXPECT_FALSE(classify_arguments({"kvm", "-S", "-incoming", address}).is_booted_vm());
  }
  EXPECT_TRUE(classify_arguments({"kvm", "-name", "-incoming"}).is_booted_vm());
  for (const char* next : {"-S", "root.img", "nbd+unix:///root?socket=/s"}) {
    EXPECT_TRUE(classify_arguments({"kvm", "-name", "-incoming", next}).is_booted_vm());
  }
}

TEST(ClientTraitsTest, UnknownProgramMayBeAMigration) {
  EXPECT_EQ(classify_arguments({}), ClientTraits{});
  EXPECT_EQ(classify_arguments({"vmm", "-incoming"}), ClientTraits{.is_incoming = true});
  for (const char* program : {"qemu-io", "/opt/qemu-system-x/run", "/"}) {
    EXPECT_EQ(classify_arguments({program}), ClientTraits{});
  }
}

TEST(ClientTraitsTest, ProxiesAndBlockServersAreIntermediaries) {
  for (const char* program : {"socat", "nbd-client", "qemu-nbd", "qemu-storage-daemon"}) {
    EXPECT_TRUE(classify_arguments({program}).is_intermediary) << program;
  }
}

TEST(ClientTraitsTest, ForceShareOnlyWaivesTheSnapshot) {
  EXPECT_TRUE(classify_arguments({"qemu-img", "convert", "--object=U", "Ubuntu"}).needs_snapshot);
  for (const char* option : {"-U", "-pU", "--force-share"}) {
    EXPECT_EQ(classify_arguments({"qemu-img", "convert", option}),
              ClientTraits{.may_be_migration = false});
  }
}

TEST(ClientTraitsTest, ValueOrOperandIsNotForceShare) {
  for (const std::vector<std::string>& arguments : std::vector<std::vector<std::string>>{
           {"qemu-img", "convert", "-obacking_file=Ubuntu.img"},
           {"qemu-img", "convert", "-pBUbuntu.img"},
           {"qemu-img", "convert", "-pB", "-Ubuntu.img"},
           {"qemu-img", "convert", "--", "source", "-U"},
           {"qemu-img", "snapshot", "-cUpgrade"},
           {"nbdcopy", "source", "[", "nbdkit", "-U", "-", "]"}}) {
    EXPECT_TRUE(classify_arguments(arguments).needs_snapshot) << testing::PrintToString(arguments);
  }
  for (const char* option : {"-cWU", "-Ufraw"}) {
    EXPECT_FALSE(classify_arguments({"qemu-img", "convert", "-Oraw", "-p", option}).needs_snapshot);
  }
}

TEST(ClientTraitsTest, OnlyCommandsThatReadDataAreCopies) {
  EXPECT_TRUE(classify_arguments({"nbdcopy", "source", "-"}).is_copy);
  for (const char* command : {"commit", "compare", "convert", "dd", "rebase"}) {
    EXPECT_TRUE(classify_arguments({"qemu-img", command}).is_copy) << command;
  }
  EXPECT_FALSE(classify_arguments({"qemu-img", "info", "image"}).is_copy);
}

TEST(ClientTraitsTest, PlainClientIsWriteThroughUnlessItNeverReconnects) {
  for (const std::string program : {"python3", "socat", "qemu-io", "qemu-system-x86_64", ""}) {
    EXPECT_TRUE(needs_write_through(std::vector{program}, /*is_recognizable=*/false)) << program;
    EXPECT_FALSE(needs_write_through(std::vector{program}, /*is_recognizable=*/true)) << program;
  }
  for (const std::string program : {"/usr/bin/fio", "nbdcopy", "fencevol", "fencevol-bench"}) {
    EXPECT_FALSE(needs_write_through(std::vector{program}, /*is_recognizable=*/false)) << program;
  }
}

TEST(ClientTraitsTest, BlockServersAndImageCopiesAreWriteThroughEvenWithAToken) {
  for (const std::string program :
       {"/usr/bin/qemu-nbd", "qemu-storage-daemon", "nbdkit", "/sbin/nbd-client"}) {
    EXPECT_TRUE(needs_write_through(std::vector{program}, /*is_recognizable=*/true)) << program;
  }
  using Arguments = std::vector<std::string>;
  EXPECT_TRUE(needs_write_through(Arguments{"qemu-img", "convert"}, /*is_recognizable=*/true));
  EXPECT_FALSE(needs_write_through(Arguments{"qemu-img", "bench"}, /*is_recognizable=*/true));
}

TEST(ClientTraitsTest, OnlyKnownProgramsAreDirectClients) {
  for (const std::string program : {"/usr/bin/kvm", "qemu-system-x86_64", "qemu-io", "fio"}) {
    EXPECT_TRUE(is_direct_client(std::vector{program})) << program;
  }
  for (const std::string program : {"python3", "socat", "sshd: root@pts/0", "qemu-nbd", ""}) {
    EXPECT_FALSE(is_direct_client(std::vector{program})) << program;
  }
}

}  // namespace
}  // namespace fencevol
