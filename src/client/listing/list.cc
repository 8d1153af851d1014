// Listing. A cursor is a partition and a position in it. Keys can be made to share a position, so
// one that lies between such keys also has a rank, which comes from a strong hash.
//
//  62      45 44       32 31         0
//  | rank    | partition | position   |
#include "client/listing/list.h"

#include <map>

#include "base/error.h"
#include "client/listing/survey.h"
#include "client/listing/vacancy.h"
#include "client/process.h"
#include "client/reads/lookup.h"

namespace leasehold {
namespace {

constexpr uint64_t kEndCursor = uint64_t{kAllPartitions} << 32;
constexpr size_t kFirstPartitions = 4;
constexpr uint64_t kFirstRank = uint64_t{1} << 45;

// The next few partitions that are not vacant, each from its start or from the cursor.
std::vector<client::Page> pages_from(uint64_t cursor, size_t count, uint32_t end,
                                     const client::Partitions& vacant) {
  std::vector<client::Page> pages;
  cursor %= kFirstRank;
  for (uint64_t id = cursor >> 32; id < end && pages.size() < count; ++id) {
    const uint32_t from = id == cursor >> 32 ? static_cast<uint32_t>(cursor) : 0;
    if (!vacant[id]) pages.push_back({static_cast<PartitionId>(id), from});
  }
  return pages;
}

// Where most partitions have matches, looking for the vacant ones would only cost time.
bool are_mostly_empty(std::span<const client::Page> pages) {
  return 2 * std::ranges::count_if(
                 pages,
                 [](const client::Page& page) { return page.survey.listing.objects.empty(); }) >
         std::ssize(pages);
}

// How many partitions that are not vacant may fill the rest of a listing's page. Placed keys lie in
// few partitions, with many in each, and all that is fetched beyond the page is fetched again.
size_t partitions_for(size_t wanted, std::span<const client::Page> last) {
  size_t found = 0;
  for (const client::Page& page : last) found += page.survey.listing.objects.size();
  const size_t more = wanted - std::min(wanted, found);
  return std::min(std::min(more, SIZE_MAX / client::kMaxPagesAtOnce) * last.size() /
                          std::max<size_t>(found, 1) +
                      1,
                  client::kMaxPagesAtOnce);
}

uint32_t place_of(std::string_view key) { return position_of(hash_key(key)); }

// Keys that their pages left out, and that have been found present since.
using LateKeys = std::map<client::Page*, std::vector<std::string_view>>;

// A second survey describes them. It cannot replace the first, since it may have late keys too.
Result<> add_late_keys(client::Surveyor& surveyor, const LateKeys& late) {
  std::vector<client::Page> again;
  for (const auto& [page, keys] : late) again.push_back({page->partition, page->from});
  LH_TRY(surveyor.fetch(again));
  auto second = again.begin();
  for (const auto& [page, keys] : late) {
    const wire::Survey& now = second->survey;
    if (second->error) page->error = second->error;
    ++second;
    std::vector<wire::Listed>& objects = page->survey.listing.objects;
    for (const std::string_view key : keys) {
      if (page->error || std::ranges::count(objects, key, &wire::Listed::key) > 0) continue;
      const auto found = std::ranges::find(now.listing.objects, key, &wire::Listed::key);
      if (found != now.listing.objects.end()) {
        const auto place = [](const wire::Listed& each) { return place_of(each.key); };
        objects.insert(std::ranges::upper_bound(objects, place_of(key), {}, place), *found);
      } else if (now.partial || place_of(key) >= now.listing.next ||
                 std::ranges::count(now.unsettled, key) > 0) {
        page->error = {Errc::kUnavailable, "a key is on its way between copies"};
      }
    }
  }
  return {};
}

// Surveys the pages. A key that they leave out, and that some holder may yet bring, is made to
// miss, or else is added. In a merge, that goes for every key.
Result<> fetch(client::Call& call, client::Surveyor& surveyor, std::span<client::Page> pages) {
  LH_TRY(surveyor.fetch(pages));
  std::vector<std::string_view> keys;
  std::vector<client::Page*> owners;
  for (client::Page& page : pages) {
    if (page.error) continue;
    if (page.merging) {
      for (wire::Listed& object : std::exchange(page.survey.listing.objects, {}))
        page.survey.unsettled.push_back(std::move(object.key));
    }
    for (const std::string& key : page.survey.unsettled) {
      if (std::ranges::count(page.survey.listing.objects, key, &wire::Listed::key) > 0) continue;
      keys.emplace_back(key);
      owners.push_back(&page);
    }
  }
  std::vector<client::Found> found(keys.size());
  for (size_t i = 0; i < keys.size(); ++i) found[i].index = i;
  if (!keys.empty()) client::look_up(call, keys, found, client::Want::kPresence);
  LateKeys late;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (found[i].error) owners[i]->error = found[i].error;
    const uint32_t place = place_of(keys[i]);
    if (found[i].present && place >= owners[i]->from && place < owners[i]->survey.listing.next)
      late[owners[i]].push_back(keys[i]);
  }
  return late.empty() ? Result<>() : add_late_keys(surveyor, late);
}

// Lengthens the pages side by side, until each ends with its partition, they have `wanted` objects
// between them, or one fails.
Result<> lengthen(client::Call& call, client::Surveyor& surveyor, std::span<client::Page> pages,
                  size_t wanted) {
  for (;;) {
    std::vector<client::Page> more;
    size_t found = 0;
    for (const client::Page& page : pages) {
      if (page.error) return {};
      found += page.survey.listing.objects.size();
      if (page.survey.listing.next < kEndPosition)
        more.push_back({page.partition, static_cast<uint32_t>(page.survey.listing.next)});
    }
    if (more.empty() || found >= wanted) return {};
    call.progressed(boot_time());
    LH_TRY(fetch(call, surveyor, more));
    for (client::Page& next : more) {
      if (next.error) return {};
      if (next.survey.partial) return {};  // It is listed from where its page ends, and says so.
      wire::Listing& listing =
          std::ranges::find(pages, next.partition, &client::Page::partition)->survey.listing;
      std::vector<wire::Listed>& objects = next.survey.listing.objects;
      std::move(objects.begin(), objects.end(), std::back_inserter(listing.objects));
      listing.next = next.survey.listing.next;
    }
  }
}

// The page's objects in order, each with the cursor that begins at it.
std::vector<std::pair<uint64_t, wire::Listed*>> with_cursors(client::Page& page, uint64_t from) {
  std::vector<std::pair<uint64_t, wire::Listed*>> all;
  for (wire::Listed& object : page.survey.listing.objects)
    all.emplace_back((uint64_t{page.partition} << 32) + place_of(object.key), &object);
  for (auto first = all.begin(), end = first; first != all.end(); first = end) {
    const uint64_t place = first->first;
    while (end != all.end() && end->first == place) ++end;
    if (end - first == 1 && place != from % kFirstRank) continue;
    for (auto each = first; each != end; ++each)
      each->first += strong_hash(each->second->key, place) / 2 / kFirstRank * kFirstRank;
    std::sort(first, end);
  }
  std::erase_if(all, [&](const auto& each) {
    return each.first % kFirstRank == from % kFirstRank && each.first < from;
  });
  return all;
}

// Takes the page's objects and moves `cursor` past it, or else sets `listed.next`.
void take(client::Page& page, size_t limit, uint64_t& cursor, ListPage& listed) {
  const uint64_t start = uint64_t{page.partition} << 32;
  listed.partial |= page.survey.partial;
  for (const auto& [place, found] : with_cursors(page, cursor)) {
    wire::Listed& object = *found;
    // Keys stay on one page if no cursor lies between them.
    if (listed.objects.size() >= limit && place != cursor) {
      listed.next = place;
      return;
    }
    cursor = place;
    listed.objects.push_back({std::move(object.key), object.size, object.version, object.keep,
                              object.reads_left, object.leased});
  }
  cursor = start + page.survey.listing.next;
}

}  // namespace

Result<ListPage> Client::list(std::string_view prefix, uint64_t cursor, size_t limit) const {
  if (prefix.size() > kMaxKeySize || limit == 0 || cursor > INT64_MAX ||
      cursor % kFirstRank > kEndCursor) {
    return Error{Errc::kInvalidArgument,
                 "a listing needs a prefix of at most 1024 bytes, a limit above 0, and a cursor "
                 "from an earlier page"};
  }
  return client::list_page(*cores_->core(), prefix, cursor, limit, client::Among::kAll);
}

Result<ListPage> client::list_page(Core& core, std::string_view prefix, uint64_t cursor,
                                   size_t limit, Among among) {
  client::Call call(core);
  client::Surveyor surveyor(call, prefix, client::Surveyor::Aim::kList);
  ListPage listed;
  std::optional<client::Partitions> vacant;
  uint32_t end = kPartitions;
  for (size_t partitions = kFirstPartitions;;) {
    std::vector<client::Page> pages =
        pages_from(cursor, partitions, end, vacant.value_or(client::Partitions()));
    if (pages.empty()) {
      if (among == Among::kOrdinary || std::exchange(end, kAllPartitions) == kAllPartitions)
        return listed;
      const Result<bool> has_more = core.router.finds_singles(call);
      LH_TRY(has_more);
      if (!*has_more) return listed;
      continue;
    }
    LH_TRY(fetch(call, surveyor, pages));
    LH_TRY(lengthen(call, surveyor, pages, limit - std::min(limit, listed.objects.size())));
    partitions = vacant ? partitions_for(limit - std::min(limit, listed.objects.size()), pages)
                        : std::min(2 * partitions, client::kMaxPagesAtOnce);
    for (client::Page& page : pages) {
      if (page.error) {
        if (page.error->code != Errc::kUnavailable) return *page.error;
        call.note(*page.error);
        LH_TRY(surveyor.pause());
      } else {
        call.progressed(boot_time());
        take(page, limit, cursor, listed);
        if (listed.next || (cursor == kEndCursor && page.partition + 1 == kAllPartitions))
          return listed;
        if (page.survey.listing.next == kEndPosition) continue;
      }
      partitions = 1;
      break;
    }
    const bool held_up =
        std::ranges::any_of(pages, [](const auto& page) { return page.error.has_value(); });
    if (vacant || !(held_up || are_mostly_empty(pages))) continue;
    const Result<client::Partitions> found = client::vacant_partitions(call, prefix, true);
    LH_TRY(found);
    vacant = *found;
    partitions = kFirstPartitions;
  }
}

}  // namespace leasehold
