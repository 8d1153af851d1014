// Lets a writer that may choose its nodes compare them, without sending them its values.
#pragma once

#include "base/outlook.h"
#include "wire/messages.h"

namespace leasehold::wire {

// To any copy of the key's partition. It changes nothing there.
struct AskOutlook {
  static constexpr Type kType{39};
  using Reply = struct NodeOutlook;
  std::string_view key;
  uint64_t size = 0;
  LH_FIELDS(m.key, m.size)
};

struct NodeOutlook {
  Outlook outlook;
  Age unheard = Age::max();  // How long ago the next copy last answered, or was seen to take bytes.
  uint16_t scope = 0;  // All keys that begin with that many of this one's bytes share its room.
  LH_FIELDS(m.outlook.age, m.outlook.unread, m.outlook.open, m.outlook.wait, m.outlook.busy,
            m.unheard, m.scope)
};

}  // namespace leasehold::wire
