// A ring from all writers to one reader, of the objects that it is to read. It must be in shared
// memory.
#pragma once

#include <array>

#include "bench/alarm.h"
#include "bench/session.h"

namespace leasehold::bench {

class Inbox {
 public:
  // Waits while the ring is full.
  void push(const Stored& stored);
  // False if nothing has come. The keys stay valid while `keys` is unchanged.
  bool pop(Stored& stored, std::string& keys);
  bool empty() const { return taken_ == pushed_; }

  alignas(64) std::atomic<int64_t> reads_given;
  // The reader keeps these up to date.
  alignas(64) std::atomic<int64_t> reads_made;
  std::atomic<Duration> pace;  // For one read.
  std::atomic<Duration> lag;
  alignas(64) Alarm alarm;

 private:
  static constexpr uint64_t kCells = 16384;
  static constexpr size_t kCellText = 56;
  // A Stored takes one cell, and its keys the next ones. It is whole once the `filled` of its cell
  // n is n + 1.
  struct Cell {
    std::atomic<uint64_t> filled;
    std::array<char, kCellText> text;
  };
  static_assert(sizeof(Stored) <= kCellText && Stored::kMostKeyBytes < kCells * kCellText / 2);

  Cell& cell(uint64_t number) { return cells_[number % kCells]; }

  alignas(64) std::atomic<uint64_t> pushed_;
  alignas(64) std::atomic<uint64_t> taken_;
  alignas(64) std::array<Cell, kCells> cells_;
};

}  // namespace leasehold::bench
