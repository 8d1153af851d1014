// The client's clock, chance and sockets. The linker sends each call of NAME to __wrap_NAME, for
// every name that CMakeLists.txt finds here. No real socket is ever made.
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/eventfd.h>

#include "stream.h"

namespace leasehold::sim {
namespace {

Host& host() { return Strand::running()->host; }

int open(std::shared_ptr<Descriptor> descriptor) {
  host().descriptors[host().next_descriptor] = std::move(descriptor);
  return host().next_descriptor++;
}

template <typename Kind = Descriptor>
Kind& at(int fd) {
  return static_cast<Kind&>(*host().descriptors.at(fd));
}

Duration duration_of(const timespec& time) { return time.tv_sec * 1s + Duration(time.tv_nsec); }

int poll_for(std::span<pollfd> entries, Duration wait) {
  Strand& strand = *Strand::running();
  const auto set_poller = [&](const std::shared_ptr<Strand>& poller) {
    for (const pollfd& entry : entries) {
      if (entry.fd >= 0) at(entry.fd).poller = poller;
    }
  };
  for (const Time until = wait == kNever ? kNever : strand.read_clock() + wait;;) {
    int ready = 0;
    for (pollfd& entry : entries) {
      const int events = entry.fd < 0 ? 0 : at(entry.fd).events() & (entry.events | POLLHUP);
      entry.revents = static_cast<int16_t>(events);
      ready += events != 0 ? 1 : 0;
    }
    if (ready > 0 || strand.read_clock() >= until) return ready;
    set_poller(strand.self());
    strand.block(until);
    set_poller(nullptr);
  }
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
// The real one keeps state for the whole process, and here each host has a clock of its own.
Time real_boot_time() asm("__real_" LEASEHOLD_BOOT_TIME);
Time simulated_boot_time() asm("__wrap_" LEASEHOLD_BOOT_TIME);
Time simulated_boot_time() {
  if (Strand::running() == nullptr) return real_boot_time();
  return host().clock_origin + Strand::running()->read_clock();
}

extern "C" {

void __real_randombytes_buf(void* bytes, size_t size);
int __real_getaddrinfo(const char* name, const char* port, const addrinfo* hints, addrinfo** found);
int __real_gethostname(char* name, size_t size);
int __real_getsockopt(int fd, int level, int name, void* value, socklen_t* size);
int __real_close(int fd);

int __wrap_nanosleep(const timespec* time, timespec* /*left*/) {
  return poll_for({}, duration_of(*time));
}

void __wrap_randombytes_buf(void* bytes, size_t size) {
  if (Strand::running() == nullptr) return __real_randombytes_buf(bytes, size);
  std::generate_n(static_cast<uint8_t*>(bytes), size, [] { return host().fleet.world.bits(); });
}

int __wrap_gethostname(char* name, size_t size) {
  if (Strand::running() == nullptr) return __real_gethostname(name, size);
  name[host().name.copy(name, size - 1)] = 0;
  return 0;
}

int __wrap_eventfd(unsigned /*value*/, int /*flags*/) { return open(std::make_shared<Bell>()); }

int __wrap_eventfd_write(int fd, eventfd_t /*value*/) {
  at<Bell>(fd).ring();
  return 0;
}

int __wrap_eventfd_read(int fd, eventfd_t* /*value*/) {
  at<Bell>(fd).answer();
  return 0;
}

// A machine's name is its number, which reads as an IPv4 address.
int __wrap_getaddrinfo(const char* name, const char* port, const addrinfo* hints,
                       addrinfo** found) {
  addrinfo numeric = *hints;
  numeric.ai_flags |= AI_NUMERICHOST;
  return __real_getaddrinfo(name, port, &numeric, found);
}

int __wrap_socket(int /*domain*/, int /*type*/, int /*protocol*/) {
  return open(std::make_shared<Stream>(host()));
}

int __wrap_setsockopt(int /*fd*/, int /*level*/, int /*name*/, const void* /*value*/,
                      socklen_t /*size*/) {
  return 0;
}

int __wrap_getsockopt(int fd, int level, int name, void* value, socklen_t* size) {
  if (level != IPPROTO_TCP || name != TCP_INFO)
    return __real_getsockopt(fd, level, name, value, size);
  static_cast<tcp_info*>(value)->tcpi_retransmits = at<Stream>(fd).is_cut() ? 1 : 0;
  return 0;
}

int __wrap_connect(int fd, const sockaddr* address, socklen_t /*size*/) {
  if (address->sa_family != AF_INET) return 0;
  const uint32_t machine = ntohl(reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr);
  at<Stream>(fd).connect(host().fleet.machines.at(machine));
  errno = EINPROGRESS;
  return -1;
}

ssize_t __wrap_sendmsg(int fd, const msghdr* message, int flags) {
  return at<Stream>(fd).send({message->msg_iov, message->msg_iovlen}, (flags & MSG_MORE) != 0);
}

ssize_t __wrap_recvmsg(int fd, msghdr* message, int /*flags*/) {
  message->msg_controllen = 0;
  return at<Stream>(fd).receive({message->msg_iov, message->msg_iovlen});
}

ssize_t __wrap_recv(int fd, void* bytes, size_t size, int /*flags*/) {
  return at<Stream>(fd).receive({{{bytes, size}}});
}

int __wrap_poll(pollfd* entries, nfds_t count, int milliseconds) {
  return poll_for({entries, count}, milliseconds * 1ms);
}

int __wrap_ppoll(pollfd* entries, nfds_t count, const timespec* wait, const sigset_t* /*mask*/) {
  return poll_for({entries, count}, wait != nullptr ? duration_of(*wait) : kNever);
}

int __wrap_shutdown(int fd, int /*how*/) {
  if (fd >= 0) at<Stream>(fd).hang_up();
  return 0;
}

int __wrap_close(int fd) {
  if (fd < Host::kFirstDescriptor) return __real_close(fd);
  if (auto* stream = dynamic_cast<Stream*>(&at(fd))) stream->uncork();
  LH_CHECK(host().descriptors.erase(fd) == 1);
  return 0;
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

}  // namespace leasehold::sim
