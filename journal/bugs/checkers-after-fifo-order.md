# Checkers that FIFO order and the long window had weakened

**Found by** an independent review of the changed tests.

**`overheld`.** Its exemption for FIFO order was computed from the entry's own block, so no delay violated it while the backlog lasted. It now counts down from
the backlog at the submission, and gives no such wait to a batch that shares no queue with single entries. Each estimate errs towards the member: an outage
adds three rounds, as it does to debts, and every later outage may have been a restart. A random test against the real rule found two false alarms in our
first version: a possible barrier can hide the gap between two outages, and the block after a pause can join two.
Tests: `TestOverheldBoundsTheDelayInFIFOOrder`, `TestFIFOOrderConforms`.

**The simulator.** It allowed the long window of any earlier block, and its rule on repeated rounds knew only the short one. Both now use the windows of
the blocks from the member's stored tip on.

**Not done.** No test on real processes checks the longer barrier under a stride.
