// What a holder sends back to release or renew. Only the process that made a token accepts it.
#pragma once

#include <sodium.h>

#include <array>
#include <cstddef>
#include <cstdint>

namespace leasehold::lease {

struct Token {
  uint64_t incarnation = 0;
  uint32_t slot = 0;
  uint32_t generation = 0;  // The slot's stamp, since the watermark dies with its object.
  uint64_t sequence = 0;
  uint64_t check = 0;  // SipHash of the rest, so that a damaged token releases nothing.
};
static_assert(sizeof(Token) == 32);

class TokenSigner {
 public:
  using Secret = std::array<unsigned char, crypto_shorthash_KEYBYTES>;

  explicit TokenSigner(const Secret& secret) : secret_(secret) {}

  void sign(Token& token) const { token.check = check_of(token); }
  bool genuine(const Token& token) const { return token.check == check_of(token); }

 private:
  uint64_t check_of(const Token& token) const {
    uint64_t check = 0;
    crypto_shorthash(reinterpret_cast<unsigned char*>(&check),
                     reinterpret_cast<const unsigned char*>(&token), offsetof(Token, check),
                     secret_.data());
    return check;
  }

  Secret secret_;
};

}  // namespace leasehold::lease
