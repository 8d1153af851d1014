// What a holder sends back to release or renew. Only the process that made a token accepts it.
#pragma once

#include <sodium.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

namespace leasehold::lease {

// Whom a lease is counted against in the statistics, and since when. See cluster/holders.h.
struct [[gnu::packed]] Holder {
  uint16_t account = 0;
  uint8_t period = 0;

  bool operator==(const Holder&) const = default;
};

struct Token {
  using Check = std::array<unsigned char, 5>;

  uint64_t incarnation = 0;
  uint32_t slot = 0;
  uint32_t generation = 0;  // The slot's stamp, since the watermark dies with its object.
  uint64_t sequence = 0;
  Holder holder;
  Check check{};  // SipHash of the rest, so that a damaged token releases nothing.
};
static_assert(sizeof(Token) == 32);

class TokenSigner {
 public:
  using Secret = std::array<unsigned char, crypto_shorthash_KEYBYTES>;

  explicit TokenSigner(const Secret& secret) : secret_(secret) {}

  void sign(Token& token) const { token.check = check_of(token); }
  bool genuine(const Token& token) const { return token.check == check_of(token); }

 private:
  Token::Check check_of(const Token& token) const {
    std::array<unsigned char, crypto_shorthash_BYTES> hash{};
    crypto_shorthash(hash.data(), reinterpret_cast<const unsigned char*>(&token),
                     offsetof(Token, check), secret_.data());
    Token::Check check;
    std::copy_n(hash.begin(), check.size(), check.begin());
    return check;
  }

  Secret secret_;
};

}  // namespace leasehold::lease
