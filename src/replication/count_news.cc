#include "replication/count_news.h"

#include "base/probe.h"
#include "replication/last_reads.h"
#include "replication/messages.h"

namespace leasehold::replication {
namespace {

constexpr size_t kMostNews = 32768;  // For each shard. More is told once, and left to the audit.
constexpr Duration kRetellEvery = 100ms;
constexpr Duration kAnswerTime = 300ms;

// A node that has left the chain tells the head, which tells the rest.
std::span<const std::shared_ptr<Peer>> audience_of(const Role& role) {
  if (role.duty != Duty::kNone || !role.head) return role.others;
  return {&role.head, 1};
}

bool has_heard(const News& news, const Peer& peer) {
  return std::ranges::count(news.heard_by, peer.member.id) > 0;
}

// A node that has no map, or is not on it, does not know whom to tell.
bool is_told(const Role& role, const News& news) {
  return role.term != 0 && news.term == role.term &&
         std::ranges::all_of(audience_of(role),
                             [&](const auto& peer) { return has_heard(news, *peer); });
}

// Says whether there is no one left to tell.
bool tell_news(const Locked& at, Version version, News& news) {
  const Role& role = at.role();
  CountBooks& books = at.extras.counts;
  if (std::exchange(news.term, role.term) != role.term) {
    news.heard_by.clear();
    news.number = 0;
    make_last_read_last(at, news.key, version);
  }
  if (is_told(role, news)) return true;
  const Key key(news.key);
  const Pending* pending = at.pending_for(key);
  if (pending != nullptr && pending->op.version == version) {
    LH_PROBE("counts.read_during_a_fill");
    news.number = 0;
  } else if (news.number == 0) {
    news.number = ++books.numbers;
  }
  news.told_at = at.shard.now();
  wire::Counts counts{.key = news.key,
                      .version = version,
                      .term = role.term,
                      .sender = at.replica.self().id,
                      .number = news.number,
                      .pass_on = role.duty == Duty::kNone,
                      .gone = at.is_settled(key) && !at.find_version(key, version),
                      .total = news.total,
                      .hold = std::max(news.hold_until - news.told_at, Duration(0))};
  if (counts.pass_on) LH_PROBE("counts.read_sent_to_the_head");
  if (const Evidence* evidence = books.evidence.find({at.id, version})) {
    counts.shares = evidence->shares;
    counts.names = evidence->names();
  }
  for (const auto& peer : audience_of(role)) {
    if (!has_heard(news, *peer)) tell(at, peer, counts, Traffic::kReleaseHint);
  }
  return false;
}

}  // namespace

void spread(const Locked& at, std::string_view key, Version version, wire::Tally total,
            Time hold_until, const wire::Counts* source) {
  if (at.replica.alone()) return;
  auto& all = at.extras.counts.news;
  const auto [entry, is_new] = all.try_emplace({at.id, version});
  News& news = entry->second;
  news = {std::string(key), wire::higher(news.total, total), std::max(news.hold_until, hold_until),
          at.role().term};
  make_last_read_last(at, news.key, version);
  if (is_new && source != nullptr && source->term == news.term && source->total == total)
    news.heard_by.push_back(source->sender);
  if (tell_news(at, version, news) || (is_new && all.size() > kMostNews)) all.erase(entry);
}

void acknowledge(const Locked& at, const wire::Counts& counts) {
  const Role& role = at.role();
  if (counts.number == 0 || counts.term != role.term || !role.in_chain() || !at.partition.ready)
    return;
  if (const auto peer = peer_of(at, counts.sender)) {
    tell(at, peer, wire::CountsHeard{at.id, counts.version, at.replica.self().id, counts.number},
         Traffic::kIdleHint);
  }
}

void take_acknowledgement(const Locked& at, const wire::CountsHeard& heard) {
  auto& all = at.extras.counts.news;
  const auto entry = all.find({at.id, heard.version});
  if (entry == all.end() || entry->second.number != heard.number) return;
  News& news = entry->second;
  if (std::ranges::count(news.heard_by, heard.sender) == 0) news.heard_by.push_back(heard.sender);
  if (is_told(at.role(), news)) all.erase(entry);
}

// A new map may have brought a copy back, which answers reads from that moment.
void retell_news(const Locked& any) {
  CountBooks& books = any.extras.counts;
  const Time now = any.shard.now();
  const uint32_t epoch = any.replica.epoch();
  const bool new_map = std::exchange(books.retold_in, epoch) != epoch;
  if (!new_map && now - books.retold_at < kRetellEvery) return;
  books.retold_at = now;
  for (auto entry = books.news.begin(); entry != books.news.end();) {
    auto& [id, news] = *entry;
    const bool due = new_map || news.number == 0 || now - news.told_at >= kAnswerTime;
    if (due) LH_PROBE("counts.told_again");
    const bool told = due && tell_news(any.replica.lock(any.context, id.first), id.second, news);
    entry = told ? books.news.erase(entry) : std::next(entry);
  }
}

}  // namespace leasehold::replication
