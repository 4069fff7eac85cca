# Statements failed when a stall of all disks ended

Case `stall_of_all_disks_ends_with_errors.py`, found by a model that tested the [previous fix](stall-reported-again.md).

**Symptom.** All coordinators' fsyncs blocked for 6 s. Within 250 ms of their return, statements sometimes failed with `disk stalled`.

**Cause.** The checks of `DiskMonitor` are polled. If both peers noticed the end first, the third coordinator saw a healthy majority beside its own stall, and withdrew.

**Fix.** A peer counts only once the local delay has grown by another second since that peer reported itself healthy. Reports count from a local delay of 3.5 s.

**Test.** `StallGuardTest`.

**Cost.** Peers report every second, so a stalled leader may withdraw after 5.5 s instead of 5.
