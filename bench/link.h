// A blocking stream connection that sends from the caller's memory and receives into one buffer,
// so that no byte is copied in user space.
#pragma once

#include <netinet/in.h>
#include <sys/uio.h>

#include <string>
#include <vector>

#include "base/fd.h"
#include "leasehold/types.h"

namespace leasehold::bench {

// Cuts `sent` bytes from the front of the pieces, and gives how many pieces that used up.
size_t pass_over(std::span<iovec> pieces, size_t sent);

sockaddr_in ipv4_address(const std::string& text);  // From IPV4:PORT.

// A free port on loopback.
class Listener {
 public:
  Listener();
  const std::string& address() const { return address_; }
  Fd accept() const;

 private:
  Fd socket_;
  std::string address_;
};

class Link {
 public:
  // `address` is IPV4:PORT, or the path of a Unix socket.
  explicit Link(const std::string& address);
  explicit Link(Fd socket);

  const Fd& socket() const { return socket_; }

  // Queues text, which is copied, or bytes, which must stay in place until flush().
  void add_text(std::string_view text);
  void add_bytes(Bytes bytes);
  void flush() { flush_all({this, 1}); }
  // Sends on all of them side by side, so that a full one holds up no other.
  static void flush_all(std::span<Link> links);

  // Forgets earlier replies, and makes room for `size` bytes. What the two calls below return
  // stays valid until the next call of this one.
  void expect(size_t size);
  void expect(MutableBytes room);  // In the caller's memory.
  Bytes take(size_t size);
  std::string_view take_line();  // Without its CRLF.

 private:
  bool send_some();  // Without waiting. True once nothing is left.
  void receive();

  Fd socket_;
  std::string text_;
  std::vector<iovec> pieces_;  // A null base stands for the next bytes of text_.
  size_t pieces_sent_ = 0;
  std::vector<std::byte> own_input_;
  MutableBytes input_;
  size_t taken_ = 0;
  size_t received_ = 0;
};

}  // namespace leasehold::bench
