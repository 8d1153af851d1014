#include "batch.h"

#include <nanobind/stl/optional.h>
#include <nanobind/stl/vector.h>

#include <list>

#include "errors.h"
#include "operation.h"
#include "view.h"

namespace leasehold::python {
namespace {

using namespace nb::literals;

class QueueFetch {
 public:
  QueueFetch(nb::handle share, bool view, nb::handle allocate)
      : share_(nb::cast<PyShare&>(share).shared), view_(view), buffers_(allocate) {}

  void run(const Client& /*client*/, WithGil with_gil) {
    const auto give = [&](std::span<TakenItem> pieces) {
      with_gil([&] { buffers_.give(pieces, true); });
    };
    fetched_ = share_.fetch({view_, give});
  }
  nb::object finish() { return buffers_.of(unwrap(std::move(fetched_)).items); }

 private:
  Share share_;
  bool view_;
  ItemDestinations buffers_;
  Result<Fetched> fetched_;
};

class QueueDone {
 public:
  // `add` has a pair for each new part: its name, and a (value, format) pair for each item.
  QueueDone(nb::handle batch, std::vector<size_t> indices, nb::handle add, bool goes_on,
            double wait, bool return_exceptions)
      : owner_(nb::borrow(batch)),
        items_(nb::cast<PyItems&>(batch)),
        indices_(std::move(indices)),
        goes_on_(goes_on),
        wait_(to_duration(wait, "wait")),
        return_exceptions_(return_exceptions) {
    for (const nb::handle part : add) {
      std::vector<QueueItem>& column = columns_.emplace_back();
      for (const nb::handle pair : part[1])
        column.push_back(to_item(values_.emplace_back(pair[0]), pair[1]));
      parts_.push_back({names_.emplace_back(part[0]).text(), column});
    }
  }

  void run(const Client& /*client*/, WithGil /*with_gil*/) { results_ = end(); }
  nb::object finish() { return unwrap_batch(std::move(results_), return_exceptions_, kCast); }
  // It needs no client, so it works after that is closed.
  nb::object run_here() {
    begin_call();
    results_ = Unlocked::run([&] { return end(); });
    return finish();
  }

 private:
  std::vector<Result<bool>> end() { return items_.end(indices_, {parts_, wait_}, goes_on_); }

  nb::object owner_;
  PyItems& items_;
  std::vector<size_t> indices_;
  bool goes_on_;
  Duration wait_;
  bool return_exceptions_;
  std::list<Key> names_;
  std::list<Value> values_;
  std::list<std::vector<QueueItem>> columns_;
  std::vector<AddedPart> parts_;
  std::vector<Result<bool>> results_;
};

class QueueHandBack {
 public:
  QueueHandBack(nb::handle batch, bool failed)
      : owner_(nb::borrow(batch)), batch_(nb::cast<PyBatch&>(batch)), failed_(failed) {}
  void run(const Client& /*client*/, WithGil /*with_gil*/) { batch_.hand_back(failed_); }
  static nb::object finish() { return nb::none(); }

 private:
  nb::object owner_;
  PyBatch& batch_;
  bool failed_;
};

// A method that gives `field` of each item.
template <typename Field>
auto column_of(Field field) {
  return [field](const PyItems& self) {
    nb::list all;
    for (const TakenItem& item : self.items()) all.append(std::invoke(field, item));
    return all;
  };
}

void bind_items(nb::module_& module) {
  nb::class_<PyItems>(module, "_QueueItems")
      .def("__len__", [](const PyItems& self) { return self.items().size(); })
      .def("keys", column_of([](const TakenItem& item) { return key_text(item.key); }))
      .def("names", column_of([](const TakenItem& item) -> nb::object {
             return item.parts.empty() ? nb::none() : key_text(item.name);
           }))
      .def("redelivered", column_of([](const TakenItem& item) { return item.redelivered; }))
      .def("sizes", column_of(&TakenItem::whole_size))
      .def("steps", column_of(&TakenItem::step))
      .def("share",
           [](const PyItems& self, const std::vector<size_t>& indices) {
             return PyShare(unwrap(self.share(indices)));
           })
      .def("done", [](nb::handle self, std::vector<size_t> indices, nb::handle add, bool goes_on,
                      double wait, bool return_exceptions) {
        return QueueDone(self, std::move(indices), add, goes_on, wait, return_exceptions)
            .run_here();
      });
}

}  // namespace

QueueItem to_item(const Value& value, nb::handle format) {
  const PutItem put = value.item();
  return {.data = put.data,
          .header = put.header,
          .format = nb::cast<uint8_t>(format),
          .rest = put.rest};
}

PyBatch::~PyBatch() {
  const bool is_cut_off = scope && nb::inst_ptr<CallScope>(scope)->is_cancelled();
  // It cannot tell whether an exception has dropped it.
  read || (seen && !is_cut_off) ? hand_back(read) : batch.hand_back_unread();
}

Destination& ItemDestinations::destination(const TakenItem& piece) {
  if (!piece.name.empty()) return parts_[{piece.number, piece.name}];
  values_.resize(std::max(values_.size(), piece.number + 1));
  return values_[piece.number];
}

void ItemDestinations::give(std::span<TakenItem> pieces, bool may_raise) {
  for (TakenItem& piece : pieces) {
    try {
      piece.data =
          destination(piece).allocate(piece.size, piece.format == 0 ? nb::none() : allocate_);
    } catch (const nb::python_error& error) {
      piece.too_large = error.matches(PyExc_MemoryError);
      if (!may_raise && error.matches(PyExc_Exception)) return;
      throw;
    }
  }
}

nb::object ItemDestinations::pair_of(const TakenItem& piece) {
  return nb::make_tuple(piece.view ? nb::cast(PyView(*piece.view)) : destination(piece).object,
                        piece.format);
}

nb::object ItemDestinations::of(std::span<const TakenItem> items) {
  nb::list all;
  for (const TakenItem& item : items) {
    if (const TakenItem* whole = item.whole()) {
      all.append(pair_of(*whole));
      continue;
    }
    const nb::dict parts;
    for (const TakenItem& part : item.parts) parts[key_text(part.name)] = pair_of(part);
    all.append(parts);
  }
  return all;
}

void bind_batches(nb::module_& module, ClientClass& client) {
  using nb::handle;
  bind_items(module);
  nb::class_<PyShare, PyItems>(module, "_Share")
      .def("text",
           [](const PyShare& self) {
             const std::string text = self.shared.text();
             return nb::bytes(text.data(), text.size());
           })
      .def("hand_back", [](const PyShare& self) {
        unwrap(Unlocked::run([&] { return self.shared.hand_back(); }));
      });
  nb::class_<PyBatch, PyItems>(module, "_Batch")
      .def("mark_seen",
           [](PyBatch& self) {
             self.seen = true;
             if (current_scope() != nullptr) self.scope = nb::find(*current_scope());
           })
      .def("dropped",
           [](const PyBatch& self) {
             nb::list names;
             for (const std::string& name : self.batch.dropped()) names.append(key_text(name));
             return names;
           })
      .def("mark_read", [](PyBatch& self) { self.read = true; })
      .def("holds_any", [](PyBatch& self) { return self.batch.holds_any(); })
      .def("detach", [](PyBatch& self) { return PyShare(unwrap(self.batch.detach())); })
      .def("hand_back", [](PyBatch& self, bool failed) {
        Unlocked::run([&] {
          self.hand_back(failed);
          return true;
        });
      });
  define<QueueFetch, handle, bool, handle>(client, "_queue_fetch", "share"_a, "view"_a,
                                           "allocate"_a);
  define<QueueDone, handle, std::vector<size_t>, handle, bool, double, bool>(
      client, "_queue_done", "batch"_a, "indices"_a, "add"_a, "goes_on"_a, "wait"_a,
      "return_exceptions"_a);
  define<QueueHandBack, handle, bool>(client, "_queue_hand_back", "batch"_a, "failed"_a);
}

}  // namespace leasehold::python
