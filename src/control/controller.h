// One node's control logic, with no thread, clock or I/O of its own, so that a simulator can run
// it. It follows the map in etcd, and hands each map to the data plane before it extends the node's
// time to serve. All calls and callbacks must come from one thread at a time.
#pragma once

#include <string_view>

#include "control/editor.h"
#include "control/membership/complaints.h"
#include "control/membership/contact.h"
#include "control/membership/departure.h"
#include "control/membership/failure_detector.h"
#include "control/membership/freshness.h"
#include "control/membership/lag_watch.h"
#include "control/membership/reach.h"
#include "control/membership/readiness.h"
#include "control/membership/registration.h"
#include "control/membership/room_watch.h"
#include "control/membership/survey.h"
#include "control/membership/wards.h"
#include "control/options.h"
#include "control/order_desk.h"
#include "control/planner/succession.h"
#include "control/recovery/recovery.h"
#include "control/status.h"

namespace leasehold::control {

class Controller {
 public:
  // It does not use the options about reaching etcd. `clock` is the data plane's.
  Controller(const ClusterOptions& options, const Member& self, const Clock& clock, Etcd& etcd,
             Peers& peers, DataPlane& data, Storage storage);
  Controller(const Controller&) = delete;
  Controller& operator=(const Controller&) = delete;
  ~Controller() = default;

  // To be called after each sleep of kTick, with how much longer that took.
  void tick(Duration overslept);
  // Tells the editor of the data plane's progress. Between ticks, call it after time_to_report().
  void report();
  Duration time_to_report() { return active() ? next_report_ - context_.now() : kTick; }
  // See Agent::handle. A peer's request is answered before this returns.
  void handle(std::string_view json, Callback<std::string> done);
  // These two keep the node a member while another call waits for the data plane or the Storage.
  // They may be made in the middle of that call, and wait for neither. The first stands in for
  // tick(). After a few seconds the node lapses all the same, since it reads nothing of etcd's.
  void pulse(Duration overslept);
  Result<std::string> answer_for_health(std::string_view json);
  // See Departure. Call `stop` after `done`.
  void depart(const std::function<void()>& done);
  // Stops serving for good, and tells the editor. `done` follows even if that fails.
  void stop(const std::function<void()>& done);
  Status status() const;

 private:
  enum class PeerCheck : uint8_t { kDue, kUnderWay, kPassed };

  bool active() const { return !stopped_ && health_.ok(); }
  Result<nlohmann::json> accept(std::string_view json) const;
  std::string answer_ping(const nlohmann::json& request, uint64_t kept_bytes);
  bool has_trouble() const;
  bool is_calm();
  bool has_long_lapsed();
  void consider_stop();
  void note_pace(Duration overslept);
  std::shared_ptr<const PartitionMap> newest_known() const;
  void poll();
  void take_reading(Time sent, const PartitionMap& base, Result<Outcome> outcome);
  void poll_soon();
  void poll_for_edit();
  void gather_report();
  Result<> digest(Time sent, const PartitionMap& base, Outcome outcome);
  Result<> recover(const Head& head, const Reading& reading);
  Result<> follow(const Head& head, const PartitionMap& base, const std::vector<Entry>& log);
  void check_peers(uint32_t record_format);
  void adopt(PartitionMap map);
  void note_last_versions();
  void resume_writes();
  void watch();
  void publish();
  void extend_service();
  void advance_departure();
  void note_failure(const Error& error);
  bool survives(Result<> result);

  Context context_;
  const Clock& clock_;
  DataPlane& data_;
  RoomWatch room_;
  const std::function<bool(PartitionId)> is_swept_;
  const std::function<bool()> is_hung_;
  SavedState saved_;
  Recovery recovery_{context_, saved_, [this] { poll_soon(); }};
  Registration registration_;
  Editor editor_;
  Freshness freshness_;
  Wards wards_{context_};
  FailureDetector detector_{context_,
                            [this](const Pong& pong) { recovery_.note_peers_map(pong.map); }};
  Readiness readiness_{context_};
  Succession succession_{context_};
  Survey survey_{context_};
  LagWatch lags_{context_};
  Complaints complaints_{context_};
  Reach reach_{context_};
  Contact contact_{context_};
  std::optional<Departure> departure_;
  Stalls stalls_;
  Pacer polling_;
  Presence presence_;
  OrderDesk orders_{context_, data_};
  std::map<NodeId, Time> complained_at_;
  std::optional<bool> watching_all_;
  Time next_report_{0};
  Time deadline_{0};
  Time latest_service_ = kNever;  // While the map has this node as suspected.
  int slow_polls_ = 0;            // That have timed out in a row.
  bool trusts_saved_map_ = true;  // To be one that etcd's log goes on from.
  Time next_warning_{0};
  Time last_read_{0};
  Time unanswered_since_ = kNever;  // Of its polls.
  Time next_poll_ = kNever;         // Unless all is calm.
  Time alert_until_{0};
  Time resume_at_ = kNever;  // When the handovers of this map are given up.
  bool repairing_ = false;   // Whether the map gives this node something to report on.
  bool edit_is_unread_ = false;
  PeerCheck peers_ = PeerCheck::kDue;
  Time peers_checked_{0};
  bool may_register_ = false;
  bool contacted_ = false;
  bool joined_ = false;
  bool etcd_reachable_ = false;
  bool ordered_to_stop_ = false;
  bool stopped_ = false;
  Result<> health_;
};

}  // namespace leasehold::control
