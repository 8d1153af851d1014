#include "control/etcd/records.h"

#include "base/error.h"
#include "base/probe.h"
#include "base/units.h"
#include "control/etcd/compression.h"
#include "control/timing.h"
#include "wire/messages.h"

namespace leasehold::control {
namespace {

// About four whole maps, so that rewriting the map adds a quarter to the bytes written.
constexpr uint64_t kMaxLogBytes = 512 * kKiB;
constexpr uint64_t kEntryOverhead = 128;

template <typename List, typename T = typename List::value_type>
std::vector<Changed<T>> changes(const List& from, const List& to) {
  std::vector<Changed<T>> changed;
  for (size_t i = 0; i < to.size(); ++i) {
    if (i >= from.size() || (&from[i] != &to[i] && from[i] != to[i]))
      changed.push_back({static_cast<uint16_t>(i), to[i]});
  }
  return changed;
}

bool patch_members(std::vector<Member>& members, Edit& edit) {
  members.resize(edit.member_count);
  for (Changed<Member>& change : edit.members) {
    if (change.index >= members.size()) return false;
    members[change.index] = std::move(change.value);
  }
  return true;
}

bool patch_partitions(const Partitions& before, Edit& edit) {
  const size_t size =
      edit.changes_singles() || before.size() > kPartitions ? kAllPartitions : kPartitions;
  if (edit.partitions.size() > size) return false;
  std::vector<uint16_t> places;
  Partitions values;
  for (Changed<Partition>& change : edit.partitions) {
    if (change.index >= size) return false;
    places.push_back(change.index);
    values.push_back(std::move(change.value));
  }
  if (before.size() == size) {
    edit.scalars.partitions = before.with(places, values);
    return true;
  }
  Partitions::Folded grown = before.fold();
  grown.picks.resize(size, grown.kinds.size());
  grown.kinds.emplace_back();
  edit.scalars.partitions = Partitions::unfold(std::move(grown)).with(places, values);
  return true;
}

// What format 3 adds after the fallbacks.
struct Additions {
  Hashing hashing = Hashing::kWholeKey;
  Duration sequence_origin{0};
  std::vector<Duration> rejoin_waits;
  LH_FIELDS(m.hashing, m.sequence_origin, m.rejoin_waits)
};

// What format 4 adds after those, for each member and each partition of the edit.
struct MemberNotes {
  static MemberNotes of(const Member& member) {
    return {member.kernel, member.untried, member.progress};
  }
  bool give_to(Member& member) const {
    member.kernel = kernel;
    member.untried = untried;
    member.progress = progress;
    return true;
  }

  uint64_t kernel = 0;
  bool untried = false;
  uint64_t progress = 0;
  LH_FIELDS(m.kernel, m.untried, m.progress)
};

// Visits the notes that its copies have.
void for_each_flag(auto& partition, auto visit) {
  for (auto& copy : partition.chain) visit(copy.sparse);
  for (auto& layer : partition.dormant) {
    for (auto& holder : layer) visit(holder.sparse);
  }
  for (auto& old : partition.fallback.old_copies) {
    visit(old.stand_in);
    visit(old.sparse);
  }
}

struct PartitionNotes {
  static PartitionNotes of(const Partition& partition) {
    const Fallback& fallback = partition.fallback;
    PartitionNotes notes{fallback.spread.per_machine, fallback.lost, fallback.layered_in};
    for_each_flag(partition, [&](bool flag) { notes.flags.push_back(flag ? 1 : 0); });
    return notes;
  }
  bool give_to(Partition& partition) const {
    Fallback& fallback = partition.fallback;
    fallback.spread.per_machine = per_machine;
    fallback.lost = lost;
    if (layered_in != 0) fallback.layered_in = layered_in;  // Format 4 forgot it at a loss.
    size_t count = 0;
    for_each_flag(partition, [&](bool& flag) {
      flag = count < flags.size() && flags[count] != 0;
      ++count;
    });
    return count == flags.size();
  }

  uint8_t per_machine = 0;
  std::vector<Machine> lost;
  Term layered_in = 0;
  std::vector<uint8_t> flags;
  LH_FIELDS(m.per_machine, m.lost, m.layered_in, m.flags)
};

// What format 5 adds after those, for each member.
struct MemberMarks {
  static MemberMarks of(const Member& member) {
    return {member.suspected, member.stopped, member.rack, member.set};
  }
  bool give_to(Member& member) const {
    member.suspected = suspected;
    member.stopped = stopped;
    member.rack = rack;
    member.set = set;
    return true;
  }

  uint32_t suspected = 0;
  bool stopped = false;
  std::string rack;
  uint16_t set = 0;
  LH_FIELDS(m.suspected, m.stopped, m.rack, m.set)
};

// What format 5 adds after those, for each partition of the edit.
void code_marks(auto& coder, auto& partition) {
  coder(partition.fallback.heirs, partition.fallback.spread.per_rack);
  if (partition.single) coder(partition.lost_in);
  for (auto& machine : partition.fallback.lost) coder(machine.rack);
  for (auto& old : partition.fallback.old_copies) coder(old.joined_in, old.stopped_in, old.left_in);
  if (partition.dormant.empty()) return;
  coder(partition.fallback.had_fresh_copies, partition.fallback.announced_in);
  for (auto& layer : partition.dormant) {
    for (auto& holder : layer) coder(holder.stopped_in, holder.reached);
  }
}

// What format 6 adds after the jobs, for each member. The displaced members may follow.
struct MemberAbsence {
  static MemberAbsence of(const Member& member) { return {member.forced, member.waited}; }
  bool give_to(Member& member) const {
    member.forced = forced;
    member.waited = waited;
    return true;
  }

  bool forced = false;
  Duration waited{0};
  bool operator==(const MemberAbsence&) const = default;
  LH_FIELDS(m.forced, m.waited)
};

// What may follow the displaced members, for each member.
struct MemberSlowness {
  static MemberSlowness of(const Member& member) { return {member.slow}; }
  bool give_to(Member& member) const {
    member.slow = slow;
    return slow.stage <= Slowness::Stage::kExcused && slow.times <= kMaxDoublings;
  }

  Slowness slow;
  bool operator==(const MemberSlowness&) const = default;
  LH_FIELDS(m.slow)
};

// What may follow that, for each member.
struct MemberLeases {
  static MemberLeases of(const Member& member) { return {member.lease_time}; }
  bool give_to(Member& member) const {
    member.lease_time = time;
    return time >= 0s && time <= wire::kMaxDuration;
  }

  Duration time{0};
  bool operator==(const MemberLeases&) const = default;
  LH_FIELDS(m.time)
};

// What may follow those, for each member.
struct MemberSponsors {
  static MemberSponsors of(const Member& member) { return {member.sponsors}; }
  bool give_to(Member& member) const {
    member.sponsors = sponsors;
    return sponsors.current.size() <= kSponsors;
  }

  Sponsors sponsors;
  bool operator==(const MemberSponsors&) const = default;
  LH_FIELDS(m.sponsors)
};

// What format 8 may add after the single prefixes, for each member.
struct MemberExpectation {
  static MemberExpectation of(const Member& member) { return {member.expected}; }
  bool give_to(Member& member) const {
    member.expected = expected;
    return true;
  }

  bool expected = false;
  bool operator==(const MemberExpectation&) const = default;
  LH_FIELDS(m.expected)
};

// What may follow the members' `expected`, with the absentees after it.
struct MemberSinglesWait {
  static MemberSinglesWait of(const Member& member) { return {member.singles_wait}; }
  bool give_to(Member& member) const {
    member.singles_wait = time;
    return time >= 0s;
  }

  Duration time{0};
  bool operator==(const MemberSinglesWait&) const = default;
  LH_FIELDS(m.time)
};

void code_absent_copies(auto& coder, auto& partitions) {
  for (auto& change : partitions) {
    if (change.value.single) coder(change.value.absent);
  }
}

template <typename Notes, typename T>
std::vector<Notes> notes_of(const std::vector<Changed<T>>& changed) {
  std::vector<Notes> notes;
  notes.reserve(changed.size());
  for (const Changed<T>& change : changed) notes.push_back(Notes::of(change.value));
  return notes;
}

template <typename Notes, typename T>
bool decode_notes(wire::Decoder& decoder, std::vector<Changed<T>>& changed) {
  std::vector<Notes> notes;
  decoder(notes);
  if (notes.size() != changed.size()) return false;
  for (size_t i = 0; i < notes.size(); ++i) {
    if (!notes[i].give_to(changed[i].value)) return false;
  }
  return true;
}

// An entry of format 1 leaves no margin, which is right: a copy that left its chain was erased.
bool decode_edit(std::string_view entry, Edit& edit) {
  wire::Decoder decoder(entry);
  decoder(edit);
  const size_t members = edit.members.size();
  const size_t partitions = edit.partitions.size();
  std::vector<Fallback> fallbacks(partitions);
  Additions more{.rejoin_waits = std::vector<Duration>(members)};
  if (!decoder.finished()) decoder(fallbacks);
  if (!decoder.finished()) decoder(more);
  if (fallbacks.size() != partitions || more.rejoin_waits.size() != members) return false;
  edit.scalars.hashing = more.hashing;
  edit.scalars.sequence_origin = more.sequence_origin;
  for (size_t i = 0; i < members; ++i) edit.members[i].value.rejoin_wait = more.rejoin_waits[i];
  for (size_t i = 0; i < partitions; ++i) {
    Partition& partition = edit.partitions[i].value;
    partition.single = is_single(edit.partitions[i].index);
    partition.fallback = std::move(fallbacks[i]);
    // For formats up to 3, which have no notes. Each layer was made along with a new term.
    if (!partition.dormant.empty() && partition.fallback.merging == 0)
      partition.fallback.layered_in = partition.term;
  }
  if (decoder.finished()) return true;
  if (!decode_notes<MemberNotes>(decoder, edit.members) ||
      !decode_notes<PartitionNotes>(decoder, edit.partitions))
    return false;
  if (decoder.finished()) return true;
  if (!decode_notes<MemberMarks>(decoder, edit.members)) return false;
  decoder(edit.scalars.cold_since);
  for (Changed<Partition>& change : edit.partitions) code_marks(decoder, change.value);
  if (edit.changes_singles()) decoder(edit.scalars.lost_singles);
  edit.has_jobs = !decoder.finished();
  if (edit.has_jobs) decoder(edit.scalars.jobs);
  if (!decoder.finished() && !decode_notes<MemberAbsence>(decoder, edit.members)) return false;
  edit.has_displaced = !decoder.finished();
  if (edit.has_displaced) decoder(edit.scalars.displaced);
  if (!decoder.finished() && !decode_notes<MemberSlowness>(decoder, edit.members)) return false;
  if (!decoder.finished() && !decode_notes<MemberLeases>(decoder, edit.members)) return false;
  if (!decoder.finished() && !decode_notes<MemberSponsors>(decoder, edit.members)) return false;
  edit.has_single_prefixes = !decoder.finished();
  if (edit.has_single_prefixes) decoder(edit.scalars.single_prefixes.hashes);
  if (!decoder.finished() && !decode_notes<MemberExpectation>(decoder, edit.members)) return false;
  edit.has_absentees = !decoder.finished();
  if (!edit.has_absentees) return true;
  if (!decode_notes<MemberSinglesWait>(decoder, edit.members)) return false;
  code_absent_copies(decoder, edit.partitions);
  decoder(edit.scalars.absentees);
  return decoder.finished();
}

// Leaves the map that follows in `edit.scalars`.
bool apply(Edit& edit, const PartitionMap& before) {
  if (edit.base != before.epoch) return false;
  PartitionMap& map = edit.scalars;
  if (!edit.has_jobs) map.jobs = before.jobs;
  if (!edit.has_displaced) map.displaced = before.displaced;
  if (!edit.has_single_prefixes) map.single_prefixes = before.single_prefixes;
  if (!edit.has_absentees) map.absentees = before.absentees;
  if (!edit.changes_singles()) map.lost_singles = before.lost_singles;
  map.members = before.members;
  return patch_members(map.members, edit) && patch_partitions(before.partitions, edit);
}

}  // namespace

std::string id_text(NodeId id) { return fmt::format("{:016x}", id); }

std::string Keys::log(uint32_t epoch) const {
  return fmt::format("{}map/log/{:010}", root_, epoch);
}

KeyRange Keys::log_after(uint32_t epoch) const {
  return {log(epoch + 1), with_prefix(root_ + "map/log/").end};
}

std::string Keys::node(const Member& member) const {
  return incarnations(member.id).first + "-" + id_text(member.incarnation);
}

std::optional<Head> decode_head(std::string_view value) {
  Head head;
  if (value.empty()) return head;
  wire::Decoder decoder(value);
  decoder(head.format, head.cluster, head.epoch, head.log_bytes);
  head.lineage = {{.last = head.epoch}};
  if (head.format >= 4) decoder(head.lineage, head.etcd);
  if (!decoder.finished()) decoder(head.etcd_members);
  const bool sound =
      decoder.finished() && head.format <= kRecordFormat && epoch_of(head.lineage) == head.epoch;
  return sound ? std::optional(std::move(head)) : std::nullopt;
}

bool differ(const PartitionMap& a, const PartitionMap& b) {
  return a.members != b.members || a.partitions != b.partitions || a.hashing != b.hashing ||
         a.cold_since != b.cold_since || a.jobs != b.jobs || a.displaced != b.displaced ||
         a.single_prefixes != b.single_prefixes || a.absentees != b.absentees;
}

std::string encode_edit(const PartitionMap& from, const PartitionMap& to) {
  const Edit edit{.base = from.epoch,
                  .scalars = {.cluster = to.cluster,
                              .epoch = to.epoch,
                              .author = to.author,
                              .copies = to.copies,
                              .lost_partitions = to.lost_partitions},
                  .member_count = static_cast<uint16_t>(to.members.size()),
                  .members = changes(from.members, to.members),
                  .partitions = changes(from.partitions, to.partitions)};
  std::vector<Fallback> fallbacks;
  Additions more{to.hashing, to.sequence_origin};
  for (const Changed<Member>& change : edit.members)
    more.rejoin_waits.push_back(change.value.rejoin_wait);
  for (const Changed<Partition>& change : edit.partitions)
    fallbacks.push_back(change.value.fallback);
  std::string entry;
  wire::Encoder encoder{entry};
  encoder(edit, fallbacks, more, notes_of<MemberNotes>(edit.members),
          notes_of<PartitionNotes>(edit.partitions), notes_of<MemberMarks>(edit.members),
          to.cold_since);
  for (const Changed<Partition>& change : edit.partitions) code_marks(encoder, change.value);
  if (edit.changes_singles()) encoder(to.lost_singles);
  const std::vector<MemberAbsence> absences = notes_of<MemberAbsence>(edit.members);
  const std::vector<MemberSlowness> slowness = notes_of<MemberSlowness>(edit.members);
  const std::vector<MemberSponsors> sponsors = notes_of<MemberSponsors>(edit.members);
  const std::vector<MemberExpectation> expected = notes_of<MemberExpectation>(edit.members);
  const bool has_expected = to.has_singles() || expected != decltype(expected)(expected.size());
  const bool has_prefixes = has_expected || from.single_prefixes != to.single_prefixes;
  const bool has_sponsors = has_prefixes || sponsors != decltype(sponsors)(sponsors.size());
  const std::vector<MemberLeases> leases = notes_of<MemberLeases>(edit.members);
  const bool has_leases = has_sponsors || leases != decltype(leases)(leases.size());
  const bool has_slowness = has_leases || slowness != decltype(slowness)(slowness.size());
  const bool has_displaced = has_slowness || from.displaced != to.displaced;
  const bool has_absences = has_displaced || absences != decltype(absences)(absences.size());
  if (has_absences || from.jobs != to.jobs) encoder(to.jobs);
  if (has_absences) encoder(absences);
  if (has_displaced) encoder(to.displaced);
  if (has_slowness) encoder(slowness);
  if (has_leases) encoder(leases);
  if (has_sponsors) encoder(sponsors);
  if (has_prefixes) encoder(to.single_prefixes.hashes);
  if (has_expected) encoder(expected);
  if (!to.has_singles()) return entry;
  encoder(notes_of<MemberSinglesWait>(edit.members));
  code_absent_copies(encoder, edit.partitions);
  encoder(to.absentees);
  return entry;
}

Transaction store_map(const Keys& keys, const PartitionMap& from, uint64_t log_bytes,
                      const PartitionMap& to, uint64_t etcd, uint32_t etcd_members) {
  Transaction transaction;
  std::string edit = encode_edit(from, to);
  log_bytes += edit.size() + kEntryOverhead;
  if (from.epoch == 0 || log_bytes > kMaxLogBytes) {
    LH_PROBE("control.whole_map_written");
    edit = encode_edit({}, to);
    log_bytes = 0;
    transaction.erases = {keys.log_before(to.epoch)};
  }
  const Head head{.cluster = to.cluster,
                  .epoch = to.epoch,
                  .log_bytes = log_bytes,
                  .lineage = to.lineage,
                  .etcd = etcd,
                  .etcd_members = etcd_members};
  transaction.writes = {{keys.head(), wire::encode(head)},
                        {keys.log(to.epoch), compress_entry(edit)}};
  return transaction;
}

std::string pack_map(const PartitionMap& map) { return MapPacker().pack({}, map); }

std::string MapPacker::pack(const PartitionMap& last, const PartitionMap& map) {
  const bool afresh = log_.empty() || last.epoch == 0 || change_bytes_ > whole_bytes_ / 4;
  const std::string edit = afresh ? encode_edit({}, map) : encode_edit(last, map);
  change_bytes_ = afresh ? 0 : change_bytes_ + edit.size();
  if (afresh) {
    log_.clear();
    whole_bytes_ = edit.size();
  }
  wire::Encoder{log_}(compress_entry(edit));
  return wire::encode(map.lineage) + log_;
}

Result<PartitionMap> unpack_map(std::string_view packed) {
  Lineage lineage;
  std::vector<Entry> log;
  wire::Decoder decoder(packed);
  decoder(lineage, log.emplace_back().value);
  while (!decoder.finished() && !log.back().value.empty()) decoder(log.emplace_back().value);
  Result<PartitionMap> map = replay({}, log);
  if (map.ok()) map->lineage = std::move(lineage);
  return map;
}

Result<PartitionMap> replay(const PartitionMap& base, const std::vector<Entry>& log) {
  const PartitionMap none;
  std::optional<PartitionMap> map;
  for (const Entry& entry : log) {
    Edit edit;
    const bool decoded = decode_edit(expand_entry(entry.value), edit);
    const PartitionMap& before = map ? *map : base;
    if (!decoded || !apply(edit, edit.base == 0 ? none : before))
      return fail(Errc::kInvalidArgument, "etcd's key {} is damaged", printable(entry.key));
    map = std::move(edit.scalars);
  }
  if (!map) map = base;
  if (!well_formed(*map)) return fail(Errc::kInvalidArgument, "the map in etcd is damaged");
  return *std::move(map);
}

}  // namespace leasehold::control
