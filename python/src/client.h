// leasehold.Client. Python calls land here directly: arguments are pinned, the C++ client runs
// without the GIL, and results are built once it is back.
#pragma once

#include <nanobind/nanobind.h>

#include <memory>
#include <optional>

#include "gil.h"
#include "hand_over.h"
#include "leasehold/client.h"

namespace leasehold::python {

struct Engine;

class PyClient {
 public:
  PyClient(Client client, nanobind::tuple arguments);
  PyClient(const PyClient&) = delete;
  PyClient& operator=(const PyClient&) = delete;
  ~PyClient();

  // Runs call(client) without the GIL, on a copy that another thread's close() leaves alone.
  template <typename Call>
  auto run(Call call, const Discarded& discarded = {}) const {
    const Client client = open();
    const Cancellable cancellable;
    begin_call(client, discarded);
    return Unlocked::run([&] { return call(client); });
  }

  const Client& open() const;        // Raises InvalidArgument once closed.
  std::shared_ptr<Engine> engine();  // For awaited calls.
  void close();
  bool is_closed() const { return !client_; }
  // The constructor's arguments, from which another process makes a client of its own.
  const nanobind::tuple& arguments() const { return arguments_; }

 private:
  std::optional<Client> client_;
  std::shared_ptr<Engine> engine_;
  nanobind::tuple arguments_;
};

using ClientClass = nanobind::class_<PyClient>;

ClientClass bind_client(nanobind::module_& module);
void bind_get_each(nanobind::module_& module, ClientClass& client);
void bind_gets(ClientClass& client);
void bind_jobs(ClientClass& client);
void bind_overwrite_room(nanobind::module_& module);
void bind_queue(nanobind::module_& module, ClientClass& client);
void bind_reads(ClientClass& client);
void bind_save(ClientClass& client);
void bind_weights(nanobind::module_& module);
void bind_writes(ClientClass& client);

// For unwrap_batch, where nanobind knows the conversion.
inline constexpr auto kCast = [](auto value) { return nanobind::cast(value); };

}  // namespace leasehold::python
