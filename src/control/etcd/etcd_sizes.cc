#include "control/etcd/etcd_sizes.h"

#include "base/error.h"

namespace leasehold::control {
namespace {

constexpr Duration kSizeLife = 5s;  // Members are added within a term.

}  // namespace

Result<> EtcdSizes::learn(const etcdserverpb::Header& answer, size_t url, Duration timeout) {
  if (const Size size = known(answer);
      size.term == answer.raft_term() && boot_time() < size.good_until)
    return {};
  etcdserverpb::MemberListResponse reply;
  const auto ask = [&](const Endpoints::Channel& channel, grpc::ClientContext& context) {
    const grpc::Status status =
        etcdserverpb::Cluster::Stub(channel).MemberList(&context, {}, &reply);
    const bool will_not_say = status.error_code() == grpc::StatusCode::UNIMPLEMENTED ||
                              status.error_code() == grpc::StatusCode::PERMISSION_DENIED;
    return will_not_say ? grpc::Status::OK : status;
  };
  if (!endpoints_.call_at(url, timeout, ask))
    return fail(Errc::kUnavailable, "it has not said how many members it has");
  // A proxy lists only itself, and names no member as having answered.
  const uint32_t members = reply.header().member_id() != 0 ? reply.members_size() : 0;
  const Lock lock(mutex_);
  Size& size = sizes_[answer.member_id()];
  if (size.members == 1 && members > 1) size.hidden_until = boot_time() + 2 * kSizeLife;
  size = {answer.raft_term(), members, boot_time() + kSizeLife, size.hidden_until};
  return {};
}

uint32_t EtcdSizes::of(const etcdserverpb::Header& answer) {
  const Size size = known(answer);
  return size.members > 1 && boot_time() < size.hidden_until ? 0 : size.members;
}

EtcdSizes::Size EtcdSizes::known(const etcdserverpb::Header& answer) {
  const Lock lock(mutex_);
  return sizes_[answer.member_id()];
}

}  // namespace leasehold::control
