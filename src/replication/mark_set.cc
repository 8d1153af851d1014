#include "replication/mark_set.h"

#include "wire/item_key.h"

namespace leasehold::replication {
namespace {

using wire::PrefixMark;

constexpr uint32_t kWholeItem = UINT32_MAX;  // In the place of a prefix's size.

PrefixMark item_mark(std::string_view queue, uint64_t name_hash, Term term) {
  return {strong_hash(wire::root_of(queue), name_hash), kWholeItem, term};
}

bool has_match(const absl::flat_hash_set<uint64_t>& hashes, const PrefixMark& kind,
               std::string_view key) {
  if (kind.size == kWholeItem) {
    const std::optional<PrefixMark> own = mark_of_item(key, kind.term);
    return own && hashes.contains(own->hash);
  }
  // A marker goes with the keys that it speaks for.
  const std::string_view subject = wire::subject_of(key);
  return subject.size() >= kind.size && hashes.contains(kind.hash_for(subject));
}

}  // namespace

std::vector<PrefixMark> marks_in(std::string_view key) {
  if (const std::optional<PrefixMark> mark = PrefixMark::in(key)) return {*mark};
  std::vector<PrefixMark> marks;
  if (!is_mark_list(key)) return marks;
  for (key.remove_prefix(kMarkListStart); key.size() >= PrefixMark::kSize;
       key.remove_prefix(PrefixMark::kSize)) {
    wire::Decoder decoder(key.substr(0, PrefixMark::kSize));
    decoder(marks.emplace_back());
  }
  return marks;
}

std::optional<PrefixMark> mark_of_item(std::string_view key, Term term) {
  if (const auto part = wire::PartKey::parse(key))
    return item_mark(part->queue, part->assembly().hash, term);
  if (const auto reservation = wire::ReservationKey::parse(key))
    return item_mark(reservation->queue, reservation->assembly().hash, term);
  if (const auto item = wire::ItemKey::parse(key); item && item->seal)
    return item_mark(item->queue, item->id, term);
  return std::nullopt;
}

void MarkSet::add(const PrefixMark& mark) {
  hashes_[{mark.term, mark.size, mark.keyed}].insert(mark.hash);
}

Version MarkSet::cover_of(std::string_view key, Version version) const {
  if (is_mark_key(key) || is_page_key(key) || is_note_key(key)) return 0;
  for (const auto& [fields, hashes] : hashes_) {
    const auto [term, size, keyed] = fields;
    const PrefixMark kind{.size = size, .term = term, .keyed = keyed};
    if (version > kind.version()) break;
    if (has_match(hashes, kind, key)) return kind.version();
  }
  return 0;
}

}  // namespace leasehold::replication
