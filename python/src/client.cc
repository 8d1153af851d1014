// Making a client, and its calls about the cluster as a whole.
#include "client.h"

#include <nanobind/stl/filesystem.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>

#include "arguments.h"
#include "base/error.h"
#include "client/core/call.h"
#include "client/internals.h"
#include "client/process.h"
#include "client/reads/own_reads.h"
#include "errors.h"
#include "held_signals.h"
#include "pending_call.h"
#include "used_up.h"

namespace leasehold::python {
namespace {

using namespace nb::literals;

Transport to_transport(const std::string& name) {
  if (name == "auto") return Transport::kAuto;
  if (name == "shm") return Transport::kShm;
  if (name == "tcp") return Transport::kTcp;
  raise(fail(Errc::kInvalidArgument, "transport must be 'auto', 'shm' or 'tcp', not '{}'", name));
}

std::string to_secret(nb::handle secret) {
  if (secret.is_none()) return {};
  if (!nb::isinstance<nb::str>(secret) && !nb::isinstance<nb::bytes>(secret)) {
    raise_type_error("secret must be str or bytes", secret);
  }
  return std::string(Key(secret).text());
}

void construct(PyClient* self, const std::string& addresses, const std::string& transport,
               Strict<double> timeout, nb::handle secret,
               const std::optional<std::filesystem::path>& secret_file,
               const std::optional<std::string>& name, bool release,
               std::optional<Strict<double>> log_slow) {
  const ClientOptions options{
      .transport = to_transport(transport),
      .timeout = to_positive_duration(timeout, "timeout"),
      .secret = to_secret(secret),
      .secret_file = secret_file.value_or("").string(),
      .name = name.value_or(""),
      .release = release,
      .interrupted = interrupted,
      .log_slow = log_slow ? to_positive_duration(*log_slow, "log_slow") : Duration(0)};
  Client client = unwrap(Unlocked::run([&] { return Client::open(addresses, options); }));
  new (self) PyClient(std::move(client), nb::make_tuple(addresses, transport, timeout, secret,
                                                        secret_file, name, release, log_slow));
}

nb::object json_function(const char* name) { return nb::module_::import_("json").attr(name); }

nb::list stats(const PyClient& self) {
  nb::list nodes;
  for (const NodeStats& node : unwrap(self.run([](const Client& c) { return c.stats(); }))) {
    nodes.append(call_back(json_function("loads"), node.json));
  }
  return nodes;
}

nb::list transports(const PyClient& self) {
  nb::list nodes;
  for (const NodeTransport& node :
       unwrap(self.run([](const Client& c) { return c.transports(); }))) {
    nb::dict entry;
    entry["address"] = node.address;
    entry["transport"] = nb::none();
    if (node.transport) entry["transport"] = node.transport == Transport::kShm ? "shm" : "tcp";
    entry["reason"] =
        nb::bytes(node.reason.data(), node.reason.size()).attr("decode")("utf-8", "replace");
    nodes.append(entry);
  }
  return nodes;
}

// The addresses of the nodes that a put of the key would go to.
nb::object admin(const PyClient& self, const nb::dict& request) {
  const auto text = nb::cast<std::string>(call_back(json_function("dumps"), request));
  const std::string answer = unwrap(self.run([&](const Client& c) { return c.admin(text); }));
  return call_back(json_function("loads"), answer);
}

nb::object list(const PyClient& self, nb::handle prefix, Strict<uint64_t> cursor,
                Strict<int64_t> limit) {
  const Key start(prefix);
  const uint64_t most = to_unsigned(limit, "limit");
  ListPage page =
      unwrap(self.run([&](const Client& c) { return c.list(start.text(), cursor, most); }));
  hide_used_up(page.objects);
  const nb::module_ listing = nb::module_::import_("leasehold._listing");
  const nb::object info = listing.attr("ObjectInfo");
  nb::list objects;
  for (const ObjectInfo& object : page.objects) {
    objects.append(call_back(info, key_text(object.key), object.size, object.version, object.keep,
                             object.reads_left));
  }
  return call_back(listing.attr("make_page"), objects, page.next, page.partial);
}

nb::object scan(nb::handle self, nb::handle prefix) {
  return nb::module_::import_("leasehold._listing").attr("scan")(self, prefix);
}

// The GIL guards it. It is never destroyed, since it must outlive the interpreter.
absl::flat_hash_set<const PyClient*>& clients = *new absl::flat_hash_set<const PyClient*>;

// The interpreter has ended. It never drops a client that a daemon thread refers to.
void finish_work_of_open_clients() {
  for (const PyClient* each : clients) {
    if (!each->is_closed()) client::finish_owed_work(*client::Internals::core(each->open()));
  }
}

// The same, while the interpreter runs.
void finish_work_without_gil() {
  std::vector<Client> open;
  for (const PyClient* each : clients) {
    if (!each->is_closed()) open.push_back(each->open());
  }
  Unlocked::run([&] {
    for (const Client& each : open) client::finish_owed_work(*client::Internals::core(each));
    return true;
  });
}

void attend_jobs_of_open_clients() {
  for (const PyClient* each : clients) {
    if (!each->is_closed()) client::Internals::attend_job(each->open());
  }
}

}  // namespace

PyClient::PyClient(Client client, nb::tuple arguments)
    : client_(std::move(client)), arguments_(std::move(arguments)) {
  clients.insert(this);
}

// It may owe counts, as in close().
PyClient::~PyClient() {
  clients.erase(this);
  if (!client_) return;
  client::around_awaiting_counts([&] {
    engine_.reset();
    client_.reset();
  });
}

const Client& PyClient::open() const {
  if (!client_) raise({Errc::kInvalidArgument, "the client is closed"});
  return *client_;
}

std::shared_ptr<Engine> PyClient::engine() {
  const Client& client = open();
  if (!engine_ || engine_->inherited()) engine_ = Engine::make(client);
  return engine_;
}

// The last copy of a client sends its releases before it goes, which can block.
void PyClient::close() {
  release_held_signals();
  std::optional<Client> client = std::exchange(client_, std::nullopt);
  std::shared_ptr<Engine> engine = std::move(engine_);
  Unlocked::run([&] {
    engine.reset();
    return std::exchange(client, std::nullopt).has_value();
  });
}

ClientClass bind_client(nb::module_& module) {
  Py_AtExit(finish_work_of_open_clients);
  module.def("_finish_owed_work", finish_work_without_gil);
  const nb::object at_fork = nb::module_::import_("os").attr("register_at_fork");
  at_fork("after_in_child"_a = nb::cpp_function(attend_jobs_of_open_clients));
  return ClientClass(module, "Client", nb::is_weak_referenceable(),
                     "A client of a node or a cluster. It is safe across threads and fork.")
      .def("__init__", construct, "addresses"_a, "transport"_a = "auto", "timeout"_a = 10.0,
           "secret"_a = nb::none(), "secret_file"_a = nb::none(), "name"_a = nb::none(),
           "release"_a = true, "log_slow"_a = nb::none())
      .def("stats", stats, "One dict for each node.")
      .def("transports", transports, "How this client reaches each node, and why not by shm.")
      .def("admin", admin, "request"_a, "Sends an operator's request, such as drain or forget.")
      .def("list", list, "prefix"_a = "", "cursor"_a = 0, "limit"_a = 1000,
           "One Page of the objects whose keys start with `prefix`, in no particular order.")
      .def("scan", scan, "prefix"_a = "", "Iterates over the objects of every page of list().")
      .def("close", &PyClient::close, "Disconnects, once running calls and leases have ended.")
      .def("_is_closed", &PyClient::is_closed)
      .def("__enter__", [](nb::handle self) { return nb::borrow(self); })
      .def("__exit__", [](PyClient& self, const nb::args& /*raised*/) { self.close(); })
      .def("__reduce__",
           [](const PyClient& self) {
             return nb::make_tuple(nb::find(self).type(), self.arguments());
           })
      .def("__repr__", [](const PyClient& self) {
        return nb::str("<leasehold.Client of {}>").format(self.arguments()[0]);
      });
}

}  // namespace leasehold::python
