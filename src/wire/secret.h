// The shared secret. Each end proves that it holds it, over nonces from both, and it is never sent.
// Having no secret is holding the empty one.
#pragma once

#include "leasehold/result.h"
#include "wire/messages.h"
#include "wire/tls.h"

namespace leasehold::wire {

// Whoever sees one handshake can try secrets against it at leisure.
inline constexpr size_t kMinSecret = 16;

// Refuses one that is too short. The empty one passes.
Result<> check_secret(std::string_view secret);

// The file's text, without white space at either end. An empty file is an error.
Result<std::string> read_secret_file(const std::string& path);

// A job's secret is derived from the cluster's, and so is stored nowhere.
std::string job_secret(std::string_view cluster_secret, const JobTicket& job);
JobTicket ticket_in(std::string_view secret);  // Zeros, unless it has the form of a job's.

// The kind of socket that a handshake runs on. Each end sees it for itself.
enum class Medium : uint8_t { kTcp, kLocal };
Medium medium_of(const Fd& socket);

// Each proof covers the medium and every field of the handshake so far, so it is of no use for
// another connection, role, medium or node. The message's own proof counts as zeros.
Proof prove(std::string_view secret, Medium medium, const Challenge& challenge, Hello hello);
Proof prove(std::string_view secret, Medium medium, const Challenge& challenge, const Hello& hello,
            Welcome welcome);
bool same_proof(const Proof& a, const Proof& b);

// The key that signs a lifeline's packets. `nonce` may have been seen by anyone.
Proof lifeline_key(std::string_view secret, uint64_t nonce);

// For one end, once the hello has passed. Its key is good for that connection alone.
std::unique_ptr<Tls> tls_for(Side own, std::string_view secret, const Challenge& challenge,
                             const Hello& hello);

}  // namespace leasehold::wire
