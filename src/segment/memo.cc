#include "segment/memo.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"

namespace leasehold::segment {

Memo::Memo(Memory& memory, Topic topic) : memory_(memory), topic_(topic) {
  for (const uint64_t at : {offset(0), offset(1)}) {
    if (!memory_.reserve(at, sizeof(Head))) continue;  // It was never written.
    const Head& head = *memory_.at<Head>(at);
    if (head.number <= number_ || check_at(at) != head.check) continue;
    number_ = head.number;
    text_ = {memory_.at<char>(at + sizeof head), head.size};
  }
}

uint64_t Memo::offset(uint64_t number) const {
  return memory_.geometry().memo_offset(number % 2, static_cast<uint32_t>(topic_));
}

std::optional<uint32_t> Memo::check_at(uint64_t offset) const {
  const uint64_t size = sizeof(Head) + memory_.at<Head>(offset)->size;
  if (size > kMemoRoom || !memory_.reserve(offset, size)) return std::nullopt;
  return crc32c(Bytes(memory_.at<std::byte>(offset), size).subspan(sizeof(Head::check)));
}

void Memo::replace(std::string_view text) {
  if (text == text_) return;
  const uint64_t at = offset(number_ + 1);
  const uint64_t size = sizeof(Head) + text.size();
  if (size > kMemoRoom || !memory_.reserve(at, size))
    return spdlog::error("the segment has no room for {} bytes that a restart would need", size);
  Head& head = *memory_.at<Head>(at);
  char* copy = memory_.at<char>(at + sizeof head);
  text_ = {copy, text.copy(copy, text.size())};
  head = {.size = static_cast<uint32_t>(text.size()), .number = ++number_};
  head.check = check_at(at).value_or(0);
}

}  // namespace leasehold::segment
