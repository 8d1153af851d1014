// The shared secret. Each end proves that it holds it, over nonces from both, and it is never sent.
// Having no secret is holding the empty one.
#pragma once

#include "leasehold/result.h"
#include "wire/messages.h"
#include "wire/rings.h"

namespace leasehold::wire {

// The file's text, without white space at either end. An empty file is an error.
Result<std::string> read_secret_file(const std::string& path);

// HMAC-SHA-256, keyed with the secret, of the side's byte and the node's and the client's nonces.
Proof prove(std::string_view secret, Side side, const Nonce& node, const Nonce& client);
bool same_proof(const Proof& a, const Proof& b);

}  // namespace leasehold::wire
