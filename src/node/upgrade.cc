#include "node/upgrade.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <latch>

#include "base/blocking_pool.h"
#include "base/error.h"
#include "control/etcd/etcd_client.h"
#include "control/recovery/saved_state.h"
#include "control/timing.h"
#include "segment/reader.h"
#include "wire/dial.h"

namespace leasehold::node {
namespace {

constexpr size_t kDialsAtOnce = 8;

// Whatever cannot be read here is left for Segment::open to refuse.
bool is_of_an_earlier_release(const std::string& path) {
  const Fd file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  segment::Header header{};
  if (!file || !segment::read_header(file.get(), header).ok() || !header.ever_used()) return false;
  if (header.format != segment::kFormat) return true;
  const segment::NotesEntry entry = header.notes;
  std::string notes(std::min<uint64_t>(entry.size, segment::kNotesRoom), '\0');
  const auto offset = static_cast<off_t>(header.geometry.notes_offset(entry.place));
  return pread(file.get(), notes.data(), notes.size(), offset) > 0 &&
         control::SavedState::is_of_an_earlier_release(notes);
}

// None if this release has edited the map.
Result<std::vector<Member>> earlier_members(control::Etcd& etcd, const control::Keys& keys) {
  const auto seen = control::await<control::Outcome>([&](control::Callback<control::Outcome> done) {
    etcd.transact({.reads = {{keys.head()}, keys.log_after(0)}}, std::move(done));
  });
  LH_TRY(seen);
  const auto head = control::decode_head(seen->reads[0].empty() ? "" : seen->reads[0][0].value);
  if (!head || head->format == control::kRecordFormat) return std::vector<Member>();
  Result<PartitionMap> map = control::replay({}, seen->reads[1]);
  LH_TRY(map);
  return std::move(map->members);
}

Result<> check_protocols(const std::vector<Member>& members, const wire::Credentials& credentials) {
  std::vector<Result<>> results(members.size());
  std::latch dialled(std::ssize(members));
  BlockingPool pool("upgrade", kDialsAtOnce);
  for (size_t i = 0; i < members.size(); ++i) {
    pool.run([&, &member = members[i], &result = results[i]] {
      const Time deadline = boot_time() + 2 * control::kPeerTimeout;
      const auto met = wire::greet(wire::connect_tcp(member.address, deadline), wire::Role::kPeer,
                                   credentials, deadline, {member.id, member.incarnation});
      if (!met.ok() && met.error().code == Errc::kInvalidArgument) {
        result = fail(Errc::kInvalidArgument,
                      "{}: {}. The segment is unchanged; stop every member before an upgrade",
                      printable(member.address), met.error().message);
      }
      dialled.count_down();
    });
  }
  dialled.wait();
  for (const Result<>& result : results) LH_TRY(result);
  return {};
}

}  // namespace

Result<> check_upgrade(const NodeOptions& options) {
  if (!is_of_an_earlier_release(options.segment)) return {};
  LH_TRY(control::check_options(options.cluster));
  const auto etcd = control::make_etcd_client(options.cluster, 0, [](const auto& task) { task(); });
  for (Time next_warning{0};; std::this_thread::sleep_for(control::kRetryPeriod)) {
    auto members = earlier_members(*etcd, control::Keys(options.cluster.name));
    if (members.ok()) {
      std::erase_if(*members, [](const Member& member) { return !member.up; });
      return check_protocols(*members, {options.secret, "upgraded node", options.require_tls});
    }
    if (members.error().code != Errc::kUnavailable) return members.error();
    if (boot_time() < next_warning) continue;
    next_warning = boot_time() + 10s;
    spdlog::warn("the segment's upgrade waits for etcd: {}", members.error().message);
  }
}

}  // namespace leasehold::node
