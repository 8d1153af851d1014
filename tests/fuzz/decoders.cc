// Any bytes either decode to a message that survives a round trip, or are refused. And a stream
// gives the same frames wherever it is cut, and a name that is parsed can be written again.
#include "base/check.h"
#include "base/single_keys.h"
#include "wire/deposit.h"
#include "wire/frame_reader.h"
#include "wire/item_key.h"
#include "wire/job_messages.h"
#include "wire/map_changes.h"
#include "wire/marker.h"
#include "wire/mirror_messages.h"
#include "wire/outlook.h"
#include "wire/peer_messages.h"
#include "wire/queue_messages.h"
#include "wire/slot_promise.h"
#include "wire/snapshot_messages.h"
#include "wire/vacancy.h"

namespace leasehold::wire {
namespace {

template <typename T>
void round_trip(std::string_view input) {
  T message;
  Decoder decoder(input);
  decoder(message);
  if (!decoder.ok()) return;
  const std::string once = encode(message);
  LH_CHECK(once.size() <= input.size() && decoder.finished() == (once.size() == input.size()));
  T again;
  LH_CHECK(decode(once, again) && encode(again) == once);
}

template <typename... Messages>
void round_trip_one(size_t which, std::string_view input) {
  constexpr std::array kAll{&round_trip<Messages>...};
  kAll.at(which % kAll.size())(input);
}

std::string frames_of(Bytes stream, size_t piece) {
  constexpr uint32_t kMaxBody = 200;
  FrameReader reader(kMaxBody);
  std::string frames;
  while (!stream.empty() && !reader.oversized()) {
    Bytes arrived = stream.first(std::min(piece, stream.size()));
    stream = stream.subspan(arrived.size());
    while (const std::optional<Frame> frame = reader.next(arrived)) {
      LH_CHECK(frame->body.size() == frame->header.size && frame->body.size() <= kMaxBody);
      Encoder{frames}(frame->header, frame->body);
    }
  }
  return frames + (reader.oversized() ? "oversized" : "");
}

template <typename Name>
void write_again(std::string_view text) {
  const std::optional<Name> name = Name::parse(text);
  if (!name) return;
  const std::string once = name->text();
  const std::optional<Name> again = Name::parse(once);
  LH_CHECK(again && again->text() == once);
}

void read_as_names(std::string_view text) {
  write_again<PartKey>(text);
  write_again<ReservationKey>(text);
  write_again<ReaderName>(text);
  if (const auto item = ItemKey::parse(text)) LH_CHECK(text.starts_with(queue_prefix(item->queue)));
  if (const auto marker = Marker::in(text)) LH_CHECK(subject_of(text) == marker->start);
  if (const auto single = single_partition_of(text, group_of(text)))
    LH_CHECK(is_single(*single) && *single < kAllPartitions);
}

void read_as_a_map(std::string_view body, bool with_singles) {
  static const std::array kHeld{lone_map({}), lone_map({}, true)};
  MapReply reply;
  if (reply.decode(body) && reply.complete(kHeld.at(with_singles ? 1 : 0)))
    LH_CHECK(well_formed(reply.map));
}

void fuzz(std::string_view input) {
  if (input.empty()) return;
  const size_t choice = static_cast<uint8_t>(input.front());
  input.remove_prefix(1);
  round_trip_one<Challenge, Hello, Welcome, Outcome, Admin, Lookup, Grant, Release, Renew, Contains,
                 Watch, List, Listing, Put, Remove, CopyValue, Piece, CopyPieces, CopyRemove,
                 RecordMiss, OfferValue, CheckValue, Notice, Reserve, Cancel, Fetch, Hint, Count,
                 CopyCount, Consumptions, Concede, Recall, PartitionMap, FindMirror, AwaitMirror,
                 FillMirror, AskFeeder, EndFeed, Gather, Gathered, Take, Delivery, Hold, Handover,
                 Finish, Confirm, Admit, Inspection, QueueNotice, Snapshot, Cut, SnapshotPage,
                 LockPrefix, Footprint, PromiseRoom, EvictCopies, JobReport, Pong, Json, Feeder,
                 Heard, Admitted, StandbyCensus, Matches, Chunk, Standings, KeepPlaces, Places,
                 Turn, Tend, Tended, Deposit, AskOutlook, NodeOutlook, PromiseSlot, FindVacant,
                 Vacant, Compare, ReadChunk, LockAnswer, LockRecord, FindMarkers, MeasurePrefix,
                 Survey, Inspect, Supersede, ReadSnapshot, StreamClosed>(choice, input);
  read_as_names(input);
  read_as_a_map(input, choice % 2 == 1);
  LH_CHECK(frames_of(as_bytes(input), 1 + choice) == frames_of(as_bytes(input), input.size()));
}

}  // namespace
}  // namespace leasehold::wire

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  leasehold::wire::fuzz({data, size});
  return 0;
}
