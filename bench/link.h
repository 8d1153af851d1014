// A blocking stream connection that sends from the caller's memory and receives into one buffer,
// so that no byte is copied in user space.
#pragma once

#include <sys/uio.h>

#include <string>
#include <vector>

#include "base/fd.h"
#include "leasehold/types.h"

namespace leasehold::bench {

class Link {
 public:
  // `address` is IPV4:PORT, or the path of a Unix socket.
  explicit Link(const std::string& address);
  explicit Link(Fd socket);

  // Queues text, which is copied, or bytes, which must stay in place until flush().
  void add_text(std::string_view text);
  void add_bytes(Bytes bytes);
  void flush();

  // Forgets earlier replies, and makes room for `size` bytes. What the two calls below return
  // stays valid until the next call of this one.
  void expect(size_t size);
  Bytes take(size_t size);
  std::string_view take_line();  // Without its CRLF.

 private:
  void receive();

  Fd socket_;
  std::string text_;
  std::vector<iovec> pieces_;  // A null base stands for the next bytes of text_.
  std::vector<std::byte> input_;
  size_t taken_ = 0;
  size_t received_ = 0;
};

}  // namespace leasehold::bench
