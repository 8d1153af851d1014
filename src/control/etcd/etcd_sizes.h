// How many members the etcd behind an answer has. Any thread may call.
//
// A member that is made an etcd by itself keeps its cluster's id and data, so only this tells it
// from the others. It must elect itself first, so a size is asked for again in each Raft term.
#pragma once

#include <etcd.grpc.pb.h>

#include <map>

#include "control/etcd/etcd_endpoints.h"

namespace leasehold::control {

class EtcdSizes {
 public:
  explicit EtcdSizes(Endpoints& endpoints) : endpoints_(endpoints) {}

  // It may block, to ask the URL that gave the answer. After an error the answer is of no use.
  Result<> learn(const etcdserverpb::Header& answer, size_t url, Duration timeout);
  // 0 if that etcd does not say, or has grown so lately that other nodes may think it has one.
  uint32_t of(const etcdserverpb::Header& answer);

 private:
  struct Size {
    uint64_t term = 0;
    uint32_t members = 0;
    Time good_until{0};
    Time hidden_until{0};
  };

  Size known(const etcdserverpb::Header& answer);

  Endpoints& endpoints_;
  Mutex mutex_;
  std::map<uint64_t, Size> sizes_ ABSL_GUARDED_BY(mutex_);  // By the id of the member that said so.
};

}  // namespace leasehold::control
