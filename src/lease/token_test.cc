#include "lease/token.h"

#include <gtest/gtest.h>

namespace leasehold::lease {
namespace {

TEST(TokenSigner, RefusesEveryOneBitChangeAndAnotherSecret) {
  const TokenSigner signer({1});
  Token token{.incarnation = 7, .slot = 8, .generation = 9, .sequence = 10};
  signer.sign(token);
  EXPECT_TRUE(signer.genuine(token));
  EXPECT_FALSE(TokenSigner({2}).genuine(token));
  for (size_t bit = 0; bit < 8 * sizeof token; ++bit) {
    Token damaged = token;
    reinterpret_cast<std::byte*>(&damaged)[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_FALSE(signer.genuine(damaged)) << "bit " << bit;
  }
}

}  // namespace
}  // namespace leasehold::lease
