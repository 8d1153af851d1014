#include "wire/reader_names.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/error.h"
#include "wire/item_key.h"

namespace leasehold::wire {
namespace {

constexpr char kFetchedLetter = 'f';
constexpr char kAwaitedLetter = 'a';

bool is_name_of_a_reader(std::string_view name) {
  return !name.empty() && name.size() <= kMaxReadersText && std::ranges::all_of(name, [](char c) {
    return absl::ascii_isalnum(c) || c == '_' || c == '-' || c == '.';
  });
}

std::string_view take_until(char end, std::string_view& text) {
  const std::string_view first = text.substr(0, text.find(end));
  text.remove_prefix(std::min(text.size(), first.size() + 1));
  return first;
}

}  // namespace

Result<std::string> join_readers(std::span<const std::string> names) {
  std::vector<std::string_view> sorted(names.begin(), names.end());
  std::ranges::sort(sorted);
  if (!std::ranges::all_of(sorted, is_name_of_a_reader))
    return Error{Errc::kInvalidArgument, "a reader's name has letters, digits, '_', '-' and '.'"};
  if (std::ranges::adjacent_find(sorted) != sorted.end())
    return Error{Errc::kInvalidArgument, "a reader's name was given twice"};
  std::string text = fmt::format("{}", fmt::join(sorted, ","));
  if (sorted.size() <= kMaxReaders && text.size() <= kMaxReadersText) return text;
  return fail(Errc::kInvalidArgument,
              "a queue has up to {} readers, whose names have {} bytes in all, with commas between",
              kMaxReaders, kMaxReadersText);
}

std::vector<std::string_view> split_readers(std::string_view readers) {
  std::vector<std::string_view> names;
  while (!readers.empty() && names.size() < kMaxReaders) names.push_back(take_until(',', readers));
  return names;
}

std::optional<uint8_t> number_of_reader(std::string_view readers, std::string_view reader) {
  for (uint8_t number = 0; !readers.empty() && number < kMaxReaders; ++number) {
    if (take_until(',', readers) == reader) return number;
  }
  return std::nullopt;
}

std::string lane_name(std::string_view queue, std::string_view reader) {
  return queue_prefix(queue).append(reader);
}

std::optional<ReaderName> ReaderName::parse(std::string_view name) {
  ReaderName parsed{root_of(name)};
  if (parsed.queue.size() == name.size() || name.size() > kMaxSelectionName ||
      !check_queue_name(parsed.queue).ok())
    return std::nullopt;
  std::string_view rest = name.substr(parsed.queue.size() + kItemInfix.size());
  if (is_name_of_a_reader(rest)) return ReaderName{parsed.queue, rest};
  parsed.reader = take_until('/', rest);
  parsed.readers = take_until('/', rest);
  if (!is_name_of_a_reader(parsed.reader) || !number_of_reader(parsed.readers, parsed.reader))
    return std::nullopt;
  while (!rest.empty()) {
    size_t size = 0;
    if (rest.size() > 3) std::from_chars(&rest[1], &rest[3], size, 16);
    if (size == 0 || rest.size() < 3 + size) return std::nullopt;
    parsed.needs.push_back({rest.substr(3, size), rest[0] == kFetchedLetter});
    rest.remove_prefix(3 + size);
  }
  return parsed;
}

std::string ReaderName::text() const {
  std::string name = lane_name(queue, reader);
  if (is_lane()) return name;
  name += fmt::format("/{}/", readers);
  for (const auto& [part, is_fetched] : needs)
    name +=
        fmt::format("{}{:02x}{}", is_fetched ? kFetchedLetter : kAwaitedLetter, part.size(), part);
  return name;
}

Result<> check_name_in_request(std::string_view name) {
  return ReaderName::parse(name) ? Result<>() : check_queue_name(name);
}

}  // namespace leasehold::wire
