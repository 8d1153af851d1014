// A session whose bytes the caller moves. `Node` has an `engine` and gives a context().
#pragma once

#include "cluster/session.h"

namespace leasehold::cluster {

// The first member heads every partition, and the second has the last copy.
inline std::shared_ptr<PartitionMap> map_of_a_pair(uint32_t epoch, uint16_t members) {
  auto map =
      std::make_shared<PartitionMap>(PartitionMap{.cluster = 1, .epoch = epoch, .copies = 2});
  for (uint16_t i = 0; i < members; ++i)
    map->members.push_back({.id = i, .incarnation = i, .up = true});
  map->partitions.assign(kPartitions,
                         {1, {{0, CopyState::kInSync, 1}, {1, CopyState::kInSync, 1}}});
  return map;
}

template <typename Node>
struct TestConnection final : Outlet {
  explicit TestConnection(Node& owner) : node(owner) {}

  static std::shared_ptr<TestConnection> to(Node& node, wire::Role role) {
    auto made = std::make_shared<TestConnection>(node);
    made->session.emplace(node.engine, role, Session::Ports{made->out, made, [] { return false; }});
    return made;
  }

  void reply(uint32_t id, wire::Response response) override {
    session->reply(id, std::move(response));
  }
  bool closed() const override { return false; }

  // In turns of the size that a node's loop reads.
  void feed(std::string_view bytes) {
    constexpr size_t kTurn = 256 * kKiB;
    for (size_t at = 0; at < bytes.size(); at += kTurn) {
      Context here = node.context();
      session->feed(here, as_bytes(bytes.substr(at, kTurn)));
    }
  }
  void take(std::string& bytes) {
    feed(bytes);
    bytes.clear();
  }
  void for_each_reply(const auto& visit) {
    wire::FrameReader frames(wire::kMaxReply);
    for (Bytes rest = as_bytes(out); const auto frame = frames.next(rest);) visit(*frame);
    out.clear();
  }
  std::vector<Status> replies() {
    std::vector<Status> all;
    for_each_reply([&](const wire::Frame& frame) { all.push_back(frame.header.status); });
    return all;
  }

  Node& node;
  std::string out;
  std::optional<Session> session;
};

}  // namespace leasehold::cluster
