# Reads counted though nobody had the value, or never counted though somebody did

**Found by** a model tester.

**How it showed.** A `reads=1` object was consumed by a reader whose second view had failed its check, and by one whose read of the body was cancelled. It was delivered again after a whole read by two calls of `read_slices`, and after a `leasehold get` that went on under a new lease.

**Cause.** Four places kept their own partial account of what a lease had read: the view, the binding, the slices and the command. Each knew only the run of bytes from the object's start.

**Fix.** `CountedRead` is the one record. It keeps every range, strided ones too. The binding offers a range once it is verified, and then delivers or drops that offer alone. A failed check voids what was read under the lease, unless a later check passes or a whole copy came before its first view. The first form voided that copy too, and a model tester had it delivered twice (`clients/failed_check_uncounts_a_delivered_read`). The command tells its new lease what it has written.

**Test.** `src/client/reads/counted_read_test.cc` runs it against a bitmap. The cases are `clients/failed_second_view_consumes_its_object`, `clients/cancelled_range_counts_towards_reads`, `clients/cpp_slices_in_two_calls_never_count` and `operator/get_command_across_a_restart_never_counts`.

**Cost.** One allocation for each Python read under a lease on a `reads` object.
