#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include "base/config_loader.h"
#include "base/pair_config.h"
#include "base/posix.h"
#include "base/units.h"

namespace fencevol {
namespace {

constexpr const char* example = R"(cluster_id = "00000000000000ab"
lease_timeout = "2s"
[host]
cache_size = "1G"
[[hosts]]
name = "hv1.rack"
address = "hv1:7400"
host.cache_size = 67108864
peer_address.t0 = "[::1]:7401"
[[monitors]]
name = "m0"
address = "10.0.0.1:7400"
data_directory = "../monitor/"
[[targets]]
name = "t0"
address = "10.0.0.2:7400"
store_path = "/dev/vdb"
[[targets]]
name = "t1"
address = "10.0.0.3:7400"
)";

Result<ClusterConfig> resolve_example(const std::vector<std::string>& assignments = {}) {
  ConfigDocument document = parse_config_document(example).value();
  for (const std::string& assignment : assignments) {
    if (const Status status = apply_config_assignment(document, assignment); !status) {
      return forward_error(status);
    }
  }
  return resolve_config(document, "/etc/fencevol");
}

TEST(UnitsTest, SizesAreBinaryAndExact) {
  for (const char* text :
       {"1536M", "1536m", "1.5G", "1.5 GiB", "1.5gb", "1610612736", "1572864Ki"}) {
    EXPECT_EQ(parse_size(text).value_or(0), 1536 * mebibyte) << text;
  }
  for (const char* text : {"", "G", "-1", "1.1K", "1,5G", "1X", "1e3", "8192P", "1G1",
                           "9999999999999999999T", "99999999999999999999"}) {
    EXPECT_FALSE(parse_size(text)) << text;
  }
  EXPECT_EQ(format_size(1536 * mebibyte), "1536M");
  EXPECT_EQ(format_size(0), "0");
}

TEST(UnitsTest, DurationsNeedAUnit) {
  for (const char* text : {"90s", "90 S", "1.5min", "90000MS"}) {
    EXPECT_EQ(parse_duration(text).value_or(0s), 90s) << text;
  }
  for (const char* text : {"", "5", "5m", "-1s", "0.5ns", "999999d"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
  EXPECT_EQ(format_duration(1500ms), "1500ms");
}

TEST(ConfigTest, AppliesDefaultsOverridesAndRelativePaths) {
  const ClusterConfig cluster = resolve_example({"t1:TARGET.Direct_Mode=False"}).value();
  const NodeConfig& host = cluster.hosts.at(0);
  EXPECT_EQ(cluster.key_file, "/etc/fencevol/cluster.key");
  EXPECT_EQ(cluster.monitors.at(0).data_directory, "/etc/monitor");
  EXPECT_EQ(cluster.monitors.at(0).settings.fence_timeout, 3s);
  EXPECT_EQ(cluster.targets.at(0).store_path, "/dev/vdb");
  EXPECT_EQ(cluster.targets.at(1).store_path, "/etc/fencevol/t1/data/store");
  EXPECT_TRUE(cluster.targets.at(0).settings.target.direct_mode);
  EXPECT_FALSE(cluster.targets.at(1).settings.target.direct_mode);
  EXPECT_EQ(host.settings.host.cache_size, 64 * mebibyte);
  EXPECT_EQ(host.settings.host.dirty_limit, 32 * mebibyte);
  EXPECT_EQ(host.peer_addresses.at("t0"), "[::1]:7401");
  EXPECT_EQ(host.runtime_directory, "/dev/shm/fencevol-00000000000000ab/hv1.rack");
  EXPECT_EQ(resolve_example({"hv1.rack:host.cache_size="})->hosts[0].settings.host.cache_size,
            gibibyte);
}

TEST(ConfigTest, ErrorNamesTheKey) {
  for (const auto& [assignment, expected] : std::map<std::string, std::string>{
           {"host.cache=1G", "host.cache: unknown key"},
           {"host.cache_size=big", "host.cache_size: \"big\" is not a size"},
           {"host.cache_size=1K", "host.cache_size: 1K is not between"},
           {"host.dirty_limit=128M", "hv1.rack: host.dirty_limit: 128M exceeds"},
           {"fence_timeout=1s", "fence_timeout: 1s is less than lease_timeout"},
           {"idle_fence_timeout=2s", "idle_fence_timeout: 2s is less than fence_timeout"},
           {"heartbeat_interval=1s", "lease_timeout: 2s is less than 3 * heartbeat_interval"},
           {"t0:lease_timeout=5s", "t0: lease_timeout: this key can be set only for the whole"},
           {"address=a:1", "address: this key can be set only for one node"},
           {"cluster_id=", "cluster_id: this key is required"},
           {"t0:address=10.0.0.3:7400", "t0 and t1 both have"},
           {"t0:address=10.0.0.3:65536", "t0: address: "},
           {"t0:name=m0", "two nodes are called m0"},
           {"t1:name=../x", "name: \"../x\" is not a name"},
           {"t0:peer_address.x=a:1", "t0: peer_address.x: "},
           {"t0:runtime_directory=t0/data/run", "is inside data_directory"},
           {"m0:failure_domain=a", "failure_domain: only a target"},
           {"m0:store_path=/x", "only a target has a store"},
           {"t9:target_timeout=1s", "no node named \"t9\""},
           {"lease_timeout", "expected [NODE:]KEY=VALUE"}}) {
    const Result<ClusterConfig> cluster = resolve_example({assignment});
    ASSERT_FALSE(cluster) << assignment;
    EXPECT_NE(cluster.error().message.find(expected), std::string::npos) << cluster.error().message;
  }
}

Result<ClusterConfig> resolve_with_more_nodes(const char* table, size_t count,
                                              const char* keys = "") {
  std::string text = example;
  for (size_t index = 0; index < count; ++index) {
    text += fmt::format("[[{0}]]\nname = 'n{1}'\naddress = 'n{1}:1'\n{2}\n", table, index, keys);
  }
  return resolve_config(parse_config_document(text).value(), "/etc/fencevol");
}

TEST(ConfigTest, InvalidTopologyIsRejected) {
  const auto get_message = [](const Result<ClusterConfig>& result) {
    return result ? "" : result.error().message;
  };
  EXPECT_EQ(get_message(resolve_with_more_nodes("targets", 1)),
            "targets: there are 3; expected 2 for each of 1 to 128 pairs");
  EXPECT_TRUE(resolve_with_more_nodes("targets", 254));
  EXPECT_FALSE(resolve_with_more_nodes("targets", 256));
  EXPECT_EQ(get_message(resolve_with_more_nodes("targets", 2, "failure_domain = 'rack-1'")),
            "failure_domain: n0 and n1 form pair 1, but both are in rack-1");
  EXPECT_TRUE(resolve_with_more_nodes("hosts", 4095));
  EXPECT_EQ(get_message(resolve_with_more_nodes("hosts", 4096)),
            "hosts: there are 4097; expected at most 4096");
}

TEST(ConfigTest, OnlyLaterPairsHaveTheirOwnIdAndDirectories) {
  const ClusterConfig cluster = resolve_with_more_nodes("targets", 2).value();
  const ClusterConfig first = make_pair_config(cluster, PairIndex{0});
  EXPECT_EQ(first.cluster_id, cluster.cluster_id);
  EXPECT_EQ(first.monitors[0].data_directory, "/etc/monitor");
  EXPECT_EQ(first.targets.size(), 2);
  EXPECT_TRUE((first.added_targets == std::vector<NodeAddress>{{"n0", "n0:1"}, {"n1", "n1:1"}}));
  const ClusterConfig second = make_pair_config(cluster, PairIndex{1});
  EXPECT_EQ(format_cluster_id(second.cluster_id), "b7da0fb566fc760d");  // Stores contain it.
  EXPECT_EQ(second.monitors[0].data_directory, "/etc/monitor/pair-1");
  EXPECT_EQ(second.hosts[0].runtime_directory, cluster.hosts[0].runtime_directory + "/pair-1");
  EXPECT_EQ(second.targets.at(1).data_directory, "/etc/fencevol/n1/data");
  EXPECT_TRUE(make_pair_config(cluster, PairIndex{2}).targets.empty());
}

TEST(ConfigTest, DeeplyNestedKeyIsRejected) {
  std::string key = "a";
  for (int index = 0; index < 100'000; ++index) {
    key += ".a";
  }
  for (const std::string& text :
       {key + " = 1", "[" + key + "]", "b = {" + key + " = 1}",
        R"(b = {c = """x"""", )" + key + " = 1}", R"(b = {c = '\', "#=" . )" + key + " = 1}"}) {
    EXPECT_EQ(parse_config_document(text).error().message,
              "line 1: a dotted key has over 16 parts");
  }
}

// K964.
TEST(ConfigTest, DottedKeysInNestedTablesAreRejected) {
  for (const size_t part_count : {16, 900}) {
    const std::string key = absl::StrJoin(std::vector<std::string>(part_count, "a"), ".");
    std::string text = "1";
    for (int level = 0; level < 120; ++level) {
      text = fmt::format("{{{} = [\n{}]}}", key, text);
    }
    EXPECT_FALSE(parse_config_document("x = " + text));
  }
}

TEST(ConfigTest, DotsInStringsAndCommentsAreUnlimited) {
  const std::string dots(2000, '.');
  EXPECT_TRUE(parse_config_document(fmt::format("# {0}\nkey_file = \"\\\"{0}\" # '{0}\n", dots)));
}

TEST(ConfigTest, MalformedFileIsRejectedWithItsLine) {
  for (const char* text :
       {"\nvolume_size = 8T", "a = 1\nhosts = [1]", "A = 1\na = 2", "\nb = [1]"}) {
    EXPECT_TRUE(parse_config_document(text).error().message.starts_with("line 2")) << text;
  }
}

TEST(ConfigTest, SyntaxErrorSuggestsQuotesOnlyForAnUnquotedString) {
  const auto suggests_quotes = [](const char* text) {
    return parse_config_document(text).error().message.ends_with("need quotes)");
  };
  for (const char* text :
       {"volume_size = 8T", "a = 1\r\nlease_timeout = 1.5s # it's short\r\n", "name = host-0\n",
        "\xEF\xBB\xBFkey_file = /etc/key", "[[hosts]]\naddress = 10.0.0.1:7400\n"}) {
    EXPECT_TRUE(suggests_quotes(text)) << text;
  }
  for (const char* text : {"a = 1\na = 2", "[host", "[a]\n[a]", "a", "a =\n", "a b = c", "a = \"b",
                           "a = \"b\" c", "a = [1,\n", "a = \"\\q\""}) {
    EXPECT_FALSE(suggests_quotes(text)) << text;
  }
}

TEST(ConfigTest, ByteOrderMarkLineEndingsAndKeyCaseDoNotMatter) {
  const std::string variant = absl::StrReplaceAll(
      example,
      {{"\n", "\r\n"}, {"[host]", "[HOST]"}, {"[[targets]]", "[[Targets]]"}, {"name", "Name"}});
  EXPECT_TRUE(parse_config_document("\xEF\xBB\xBF" + variant).value() ==
              parse_config_document(example).value());
}

TEST(ConfigTest, FormattedDocumentParsesToTheSameValues) {
  ConfigDocument document = parse_config_document(example).value();
  ASSERT_TRUE(apply_config_assignment(document, "key_file=a \"b\" \\ ü\n'c'"));
  EXPECT_TRUE(parse_config_document(format_config_document(document)).value() == document);
}

TEST(ConfigTest, EveryKeyIsDocumented) {
  const std::string page =
      read_text_file(FENCEVOL_SOURCE_DIRECTORY "/docs/reference/configuration.md").value();
  for (const std::string& key : list_config_keys()) {
    EXPECT_NE(page.find("| `" + key + "` |"), std::string::npos) << key;
  }
}

}  // namespace
}  // namespace fencevol
