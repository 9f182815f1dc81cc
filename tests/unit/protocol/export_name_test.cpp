#include "protocol/export_name.h"

#include <gtest/gtest.h>

namespace fencevol {
namespace {

TEST(ExportNameTest, TokenSurvivesFormatting) {
  EXPECT_EQ(format_client_token(ClientToken{0xab}), "00000000000000ab");
  for (const uint64_t random : {uint64_t{0}, uint64_t{0xab}, client_token_limit, UINT64_MAX}) {
    const ClientToken token = make_client_token(random);
    EXPECT_EQ(parse_client_token(format_client_token(token)), token);
  }
}

TEST(ExportNameTest, MalformedTokenIsRejected) {
  for (const char* text : {"", "ab", "0000000000000000", "4000000000000000", "00000000000000AB",
                           "000000000000000ab", "-00000000000000a"}) {
    EXPECT_FALSE(parse_client_token(text)) << text;
  }
}

TEST(ExportNameTest, DiskNameMayContainSlashes) {
  const ExportName attached = parse_export_name("/vm/a/b").value_or(ExportName{});
  EXPECT_EQ(attached.client, "vm");
  EXPECT_EQ(format_export_name(attached), "/vm/a/b");
  const ExportName plain = parse_export_name("a/b").value_or(ExportName{});
  EXPECT_EQ(plain.disk_name, "a/b");
  EXPECT_EQ(format_export_name(plain), "a/b");
}

TEST(ExportNameTest, IncompleteNameIsRejected) {
  for (const char* text : {"/", "/vm", "/vm/", "//disk"}) {
    EXPECT_FALSE(parse_export_name(text)) << text;
  }
}

}  // namespace
}  // namespace fencevol
