#include "used_up.h"

#include "base/error.h"
#include "client/internals.h"
#include "gil.h"
#include "hand_over.h"

namespace leasehold::python {

void hide_used_up(Keys keys, std::span<Maybe<Lease>> leases, Duration wait) {
  CallScope* const scope = current_scope();
  for (size_t i = 0; scope != nullptr && i < leases.size(); ++i) {
    if (!leases[i].ok() || !*leases[i]) continue;
    std::optional<Lease>& lease = *leases[i];
    const wire::Grant& grant = client::Internals::holding(*lease).grant;
    if (!scope->has_used_up(keys[i], grant.version, grant.reads_left)) continue;
    lease->release_unread();
    lease.reset();
    if (wait > Duration(0)) {
      scope->refuse(
          fmt::format("a function under aio.call cannot wait for {} again", printable(keys[i])));
    }
  }
}

void hide_used_up(const Client& client, Keys keys, std::span<Result<bool>> found) {
  const CallScope* const scope = current_scope();
  std::vector<std::string_view> read;
  std::vector<Result<bool>*> answers;
  for (size_t i = 0; scope != nullptr && i < keys.size(); ++i) {
    if (!found[i].ok() || !*found[i] || !scope->has_read(keys[i])) continue;
    read.push_back(keys[i]);
    answers.push_back(&found[i]);
  }
  if (read.empty()) return;
  const Cancellable as_the_function;
  std::vector<Maybe<Lease>> leases =
      Unlocked::run([&] { return client.lease_many(read, {}, HandOver::kLater); });
  hide_used_up(read, leases);
  for (size_t i = 0; i < read.size(); ++i)
    *answers[i] = leases[i].ok() ? Result(leases[i]->has_value()) : leases[i].error();
}

void hide_used_up(std::vector<ObjectInfo>& listed) {
  const CallScope* const scope = current_scope();
  if (scope == nullptr) return;
  std::erase_if(listed, [&](const ObjectInfo& object) {
    return scope->has_used_up(object.key, object.version, object.reads_left);
  });
}

void refuse_if_used_up(const Client& client, Keys keys) {
  CallScope* const scope = current_scope();
  if (scope == nullptr) return;
  std::vector<std::string_view> read(keys.begin(), keys.end());
  std::erase_if(read, [&](std::string_view key) { return !scope->has_read(key); });
  if (read.empty()) return;
  const rpc::OwnSteps own_steps;
  const Cancellable as_the_function;
  const std::vector<Maybe<Lease>> leases =
      Unlocked::run([&] { return client.lease_many(read, {}, HandOver::kLater); });
  for (size_t i = 0; i < read.size(); ++i) {
    if (!leases[i].ok() || !*leases[i]) continue;
    const wire::Grant& grant = client::Internals::holding(**leases[i]).grant;
    if (scope->has_used_up(read[i], grant.version, grant.reads_left)) {
      scope->refuse(
          fmt::format("a function under aio.call cannot put {} with if_absent after its last read",
                      printable(read[i])));
    }
  }
}

}  // namespace leasehold::python
