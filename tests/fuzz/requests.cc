// Feeds a node's real request handling a mix of sound requests, arbitrary frames and raw bytes, on
// three connections, between clock steps and restarts. Every grant must match its checksums, a
// restart must accept the segment, and once all is closed and expired nothing may stay held.
#include <fuzzer/FuzzedDataProvider.h>

#include "../support/value.h"
#include "arbitrary.h"
#include "cluster/session.h"
#include "queue/service.h"
#include "wire/outlook.h"
#include "wire/slot_promise.h"
#include "wire/snapshot_messages.h"
#include "wire/vacancy.h"

namespace leasehold::cluster {
namespace {

constexpr segment::Geometry kGeometry{
    .memory = 160 * kKiB, .slots = 256, .heap_bytes = 32 * kKiB, .log_entries = 2};

struct NoPeers final : Links {
  void send(const std::shared_ptr<Peer>& peer, Traffic /*traffic*/, std::string_view /*frame*/,
            std::span<const Bytes> /*value*/, std::string_view /*trailer*/) override {
    LH_CHECK(peer->member.id == 1);  // A node on its own asks only itself, about a standby.
  }
};

struct Connection final : Outlet {
  void reply(uint32_t id, wire::Response response) override {
    if (session) session->reply(id, std::move(response));
  }
  bool closed() const override { return !session; }

  std::string out;
  std::optional<Session> session;
};

class Run {
 public:
  explicit Run(FuzzedDataProvider& input) : input_(input) { restart(); }

  ~Run() {
    for (size_t i = 0; i < connections_.size(); ++i) reconnect(i);
    tick(1min);
    const store::Usage usage = store_->usage();
    LH_CHECK(usage.leased == 0 && usage.writing == 0 && engine_->rooms.waiting() == 0);
    connections_ = {};
    engine_.reset();
    LH_CHECK(store::Store::open(memory_, clock_, {}).ok());
  }

  void step() {
    const size_t who = below(connections_.size());
    const uint64_t action = below(32);
    if (action == 31 && restarts_++ < 2) return restart();
    if (action == 30) return reconnect(who);
    if (action >= 28) return tick(below(200) * 200ms);
    const std::string bytes = action < 14 ? request(action) : request_in_a_job(action % 2 == 0);
    const size_t cut = below(bytes.size() + 1);
    feed(who, as_bytes(bytes).first(cut));
    feed(who, as_bytes(bytes).subspan(cut));
    if (connections_.at(who)->session->broken()) reconnect(who);
  }

 private:
  static constexpr uint32_t kLookupId = 0x10c0ffee;

  uint64_t below(uint64_t limit) { return input_.ConsumeIntegralInRange<uint64_t>(0, limit - 1); }
  uint64_t size() { return below(256) << below(11); }
  Duration time() { return below(4) * 7s; }
  std::string key() { return {static_cast<char>('a' + below(6))}; }
  Tally tally() {
    return {static_cast<uint32_t>(below(4)), static_cast<uint32_t>(below(3)),
            static_cast<uint32_t>(below(4))};
  }
  wire::TokenBytes token() { return tokens_.at(below(tokens_.size())); }
  Context context() { return {store::Guard(*store_), evictor_, links_}; }

  template <typename Request>
  static std::string frame(const Request& request, uint32_t id = 1) {
    std::string bytes;
    wire::append_request(bytes, id, request);
    return bytes;
  }

  std::string request(uint64_t kind) {
    switch (kind) {
      case 0:
        return input_.ConsumeRandomLengthString();
      case 1: {
        const auto type = static_cast<wire::Type>(below(48));
        const std::string body = input_.ConsumeRandomLengthString();
        return wire::encode(wire::Header{static_cast<uint32_t>(body.size()), type}) + body;
      }
      case 2:
      case 3:
        return frame(wire::Lookup{key(), static_cast<uint32_t>(size()), below(2) == 1}, kLookupId);
      case 4:
        return below(2) == 0
                   ? frame(wire::Release{token(), static_cast<Claim>(below(5))})
                   : frame(wire::Count{token(), key(), version_, static_cast<uint32_t>(below(4)),
                                       below(2) * version_, below(2) * version_, 1 + below(4),
                                       below(2) == 1, below(2) == 1, static_cast<Claim>(below(5)),
                                       below(8) == 0, below(8) == 0});
      case 5:
        return frame(wire::Renew{token()});
      case 6:
        return below(2) == 0 ? frame(wire::Watch{key(), time()}) : mirror_request();
      case 7:
        return frame(wire::Reserve{below(4), size(), time()}) +
               frame(wire::AskOutlook{key(), size()});
      case 8:
        return frame(wire::Cancel{below(4)}) + frame(wire::List{Key(key()).partition()});
      case 9:
        return frame(wire::Hint{key(), version_}) +
               frame(wire::Notice{static_cast<wire::Notice::What>(below(7)), key(), version_, 1,
                                  static_cast<uint32_t>(below(4)), time()}) +
               frame(wire::Concede{key(), 0, version_}) +
               frame(wire::Recall{key(), 0, below(4), version_});
      default:
        return kind == 13 ? write_of_a_peer() : write(key());
    }
  }

  template <typename... Requests>
  std::string any_of() {
    const std::array<std::string (*)(wire::Arbitrary&), sizeof...(Requests)> makers{
        [](wire::Arbitrary& arbitrary) { return frame(arbitrary.make<Requests>()); }...};
    return makers.at(below(makers.size()))(arbitrary_);
  }

  std::string request_in_a_job(bool writes) {
    using namespace wire;
    if (!writes) {
      return any_of<Take, wire::Hold, Finish, Confirm, Admit, Inspect, KeepPlaces, Turn, Tend,
                    Handover, Supersede, QueueNotice, Snapshot, ReadSnapshot, LockPrefix,
                    MeasurePrefix, PromiseRoom, EvictCopies, FindMarkers, ListJobs, List, Remove,
                    Reserve, AskOutlook, PromiseSlot, FindVacant, MapRequest, Contains, Count,
                    Compare, Consumptions, ReadChunk>();
    }
    const std::string name(arbitrary_.text());
    arbitrary_.remember(Key(name).partition());
    return write(name) + frame(Lookup{name}, kLookupId);
  }

  std::string mirror_request() {
    const wire::PieceId piece{below(3)};
    const std::string bytes(size() % kChunkSize, 'm');
    const auto length = static_cast<uint32_t>(bytes.size());
    const auto parts = static_cast<uint32_t>(below(3));
    const Runs runs{static_cast<int64_t>(size()) - 1000, size(), size(), size()};
    return frame(wire::FindMirror{piece, below(2) == 1}) + frame(wire::AwaitMirror{piece}) +
           frame(wire::FillMirror{piece, length * parts, digest_of_text(bytes),
                                  length * static_cast<uint32_t>(below(2)), bytes}) +
           frame(wire::AskFeeder{piece, below(8), below(8)}) +
           frame(wire::EndFeed{piece, below(8), below(2) == 1}) +
           frame(wire::Gather{token(), below(2) * kChunkSize, size(), {runs}});
  }

  std::string value(uint64_t size) {
    const std::string bytes(size, static_cast<char>(++writes_));
    return bytes + wire::encode(digest_of_text(bytes));
  }

  Retention retention() { return {below(4) == 1, static_cast<uint32_t>(below(3)), time()}; }

  std::string write(const std::string& name) {
    wire::Put put{
        0,           below(4),     engine_->replica.ticks(), below(2) * version_, name, size(),
        retention(), below(4) == 1};
    wire::Remove remove{0, put.id, put.floor, put.first_floor, name};
    if (below(4) == 1) arbitrary_(put.kind, put.deliveries, put.spill, put.deposited, remove.up_to);
    if (below(2) == 1) return frame(remove);
    return frame(put) + value(put.size);
  }

  std::string write_of_a_peer() {
    const std::string name = below(4) == 1 ? std::string(arbitrary_.text()) : key();
    const wire::Envelope envelope{static_cast<wire::Origin>(below(5)),
                                  static_cast<Term>(below(2)),
                                  below(3),
                                  name,
                                  version_ + below(3) - 1,
                                  below(2) == 1};
    const wire::CopyValue copy{envelope, below(4), time(), size(), retention()};
    switch (below(7)) {
      case 0:
        return frame(copy) + value(copy.size);
      case 1:
        return frame(wire::Piece{envelope.term, copy.id, name, below(2) * size(), copy.size}) +
               value(copy.size);
      case 2: {
        const std::string bytes(1 + copy.size % kChunkSize, 'd');
        wire::CopyPieces order{copy, digest_of_text(bytes), below(2) == 1};
        if (below(2) == 1) order.value.size = bytes.size();
        const std::string deposit =
            frame(wire::Deposit{below(4), name, static_cast<uint32_t>(bytes.size()),
                                copy.retention.keep, copy.retention.reads,
                                arbitrary_.make<Spill>()}) +
            bytes + std::string(4, 0);
        return below(2) == 1 ? deposit + frame(order) : frame(order) + deposit;
      }
      case 3:
        return frame(wire::CopyRemove{envelope, copy.id});
      case 4:
        return frame(wire::RecordMiss{envelope});
      case 5:
        return frame(wire::OfferValue{envelope, tally()}) +
               frame(wire::CopyCount{envelope, version_, tally(), time()});
      default:
        return frame(wire::CheckValue{envelope});
    }
  }

  void feed(size_t who, Bytes bytes) {
    Connection& connection = *connections_.at(who);
    Context feeding = context();
    LH_CHECK(connection.session->feed(feeding, bytes) == bytes.size());
    wire::FrameReader replies(wire::kMaxReply);
    for (Bytes rest = as_bytes(connection.out); !rest.empty();) {
      const wire::Frame reply = replies.next(rest).value();
      wire::Grant grant;
      if (reply.header.id == kLookupId && wire::decode(reply.body, grant)) check(grant);
    }
    connection.out.clear();
  }

  void check(const wire::Grant& grant) {
    tokens_.push_back(grant.token);
    arbitrary_.remember(version_ = grant.version);
    // Later requests in the same bytes may have released it.
    if (*memory_.at<uint32_t>(grant.stamp_offset) != grant.stamp) return;
    std::string value;
    for (const Extent& extent : grant.extents) {
      LH_CHECK(kGeometry.in_arena(extent.offset, extent.length));
      value.append(memory_.at<char>(extent.offset), extent.length);
    }
    LH_CHECK(value.size() == grant.size && (grant.value.empty() || grant.value == value));
    LH_CHECK(digest_of_text(value) == digest_of(grant.checksums));
  }

  void tick(Duration time) {
    clock_.advance(time);
    Context ticking = context();
    engine_->tick(ticking);
  }

  void reconnect(size_t who) {
    std::shared_ptr<Connection>& connection = connections_.at(who);
    if (connection) connection->session.reset();
    connection = std::make_shared<Connection>();
    connection->session.emplace(
        *engine_, who == 2 ? wire::Role::kPeer : wire::Role::kControl,
        Session::Ports{connection->out, connection, [] { return false; },
                       [](wire::Type, const std::string&, const Waiter& waiter) {
                         waiter.reply(wire::Status::kOk);
                       }});
  }

  void restart() {
    for (const auto& connection : connections_) {
      if (connection) connection->session.reset();
    }
    engine_.reset();
    store_.reset();
    store::Options options;
    queues_.emplace(clock_).observe(options);
    store_ = *store::Store::open(memory_, clock_, options);
    const auto boot = static_cast<unsigned char>(restarts_ + 1);
    engine_ = std::make_unique<Engine>(
        *store_, clock_, EngineOptions{{.id = 1, .incarnation = boot}, clock_.now(), {boot}});
    queues_->attach(*engine_);
    PartitionMap map = lone_map(engine_->replica.self());
    map.jobs.push_back({.prefix = std::string(wire::kFuzzedJob), .limit = kGeometry.memory / 2});
    map.jobs.back().nonce = 1;
    engine_->jobs.adopt(map);
    for (size_t i = 0; i < connections_.size(); ++i) reconnect(i);
  }

  FuzzedDataProvider& input_;
  segment::PrivateMemory memory_{kGeometry};
  ManualClock clock_;
  NoPeers links_;
  store::Evictor evictor_;
  wire::Arbitrary arbitrary_{input_};
  std::optional<queue::Service> queues_;
  std::unique_ptr<store::Store> store_;
  std::unique_ptr<Engine> engine_;
  std::array<std::shared_ptr<Connection>, 3> connections_;
  std::vector<wire::TokenBytes> tokens_{{}};
  Version version_ = 1;
  uint64_t writes_ = 0;
  int restarts_ = 0;
};

}  // namespace
}  // namespace leasehold::cluster

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  leasehold::cluster::Run run(input);
  while (input.remaining_bytes() > 0) run.step();
  return 0;
}
