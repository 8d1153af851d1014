// Drives a store whose makers ship only a Python client. The interpreter is loaded at run time and
// entered once a batch, with addresses rather than bytes; values are made and checked in C++, as
// for every other store. peers/mooncake_driver.py is the other half.
#include <dlfcn.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"
#include "bench/failure.h"
#include "bench/store.h"

namespace leasehold::bench {
namespace {

// `keys` are separated by spaces. `words` has three columns, one after another: addresses, sizes,
// and whether to delete. The driver replaces each size with the bytes done, or with -Outcome.
using BatchCall = void (*)(const char* keys, int64_t* words);

// The driver fills this in.
struct Driver {
  BatchCall put = nullptr;
  BatchCall read = nullptr;
  std::byte* buffer = nullptr;  // Registered with the store. Every value passes through it.
  uint64_t buffer_size = 0;
};

class PythonStore final : public Store {
 public:
  explicit PythonStore(const Settings& settings) {
    void* library = dlopen(settings.text("python_library").c_str(), RTLD_NOW | RTLD_GLOBAL);
    if (library == nullptr) give_up("python_library: {}", dlerror());
    const auto initialize = reinterpret_cast<void (*)(int)>(dlsym(library, "Py_InitializeEx"));
    const auto run = reinterpret_cast<int (*)(const char*)>(dlsym(library, "PyRun_SimpleString"));
    if (initialize == nullptr || run == nullptr) give_up("python_library is not libpython");
    initialize(0);
    const std::string attach =
        fmt::format("__import__({:?}).attach({:?}, {})", settings.text("python_driver"),
                    settings.text("address"), reinterpret_cast<uintptr_t>(&driver_));
    if (run(attach.c_str()) != 0) give_up("the Python driver did not start");
  }

  void put(std::span<PutOp> ops) override {
    begin(ops.size());
    for (size_t i = 0; i < ops.size(); ++i) {
      const PutOp& op = ops[i];
      std::byte* value = place(i, op.key, op.header.size() + op.body.size());
      std::copy(op.body.begin(), op.body.end(),
                std::copy(op.header.begin(), op.header.end(), value));
    }
    driver_.put(keys_.c_str(), words_.data());
    for (size_t i = 0; i < ops.size(); ++i) ops[i].outcome = outcome(i);
  }

  void read(std::span<ReadOp> ops) override {
    begin(ops.size());
    for (size_t i = 0; i < ops.size(); ++i) {
      ops[i].value = {place(i, ops[i].key, ops[i].size), ops[i].size};
      words_[2 * count_ + i] = ops[i].remove ? 1 : 0;
    }
    driver_.read(keys_.c_str(), words_.data());
    for (size_t i = 0; i < ops.size(); ++i) {
      ops[i].outcome = outcome(i);
      ops[i].value = ops[i].value.first(std::max<int64_t>(words_[count_ + i], 0));
    }
  }

 private:
  void begin(size_t count) {
    count_ = count;
    used_ = 0;
    keys_.clear();
    words_.assign(3 * count, 0);
  }

  std::byte* place(size_t index, const std::string& key, uint64_t size) {
    std::byte* value = driver_.buffer + std::exchange(used_, used_ + round_up(size, 64));
    if (used_ > driver_.buffer_size) give_up("a batch is larger than the Python driver's buffer");
    keys_.append(key).push_back(' ');
    words_[index] = reinterpret_cast<int64_t>(value);
    words_[count_ + index] = static_cast<int64_t>(size);
    return value;
  }

  Outcome outcome(size_t index) const {
    return static_cast<Outcome>(-std::min<int64_t>(words_[count_ + index], 0));
  }

  Driver driver_;
  size_t count_ = 0;
  uint64_t used_ = 0;
  std::string keys_;
  std::vector<int64_t> words_;
};

}  // namespace

std::unique_ptr<Store> open_python(const Settings& settings) {
  return std::make_unique<PythonStore>(settings);
}

}  // namespace leasehold::bench
