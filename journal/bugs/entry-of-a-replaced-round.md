# An entry of a replaced round named its author

A succession can replace a round that servers have decrypted. Members accept it one by one, by a restart, and each then sent its public entries of that round again. A server that had read the round saw an entry
return just after its author joined. [A review](../review-of-succession-and-replication.md) found it.

Holding the entries until a common time does not help: one that is still missing then belongs to a member that has not joined. So none is sent again. When the recovery reads a succession,
each public entry or tombstone that may have had an attempt becomes `failed` with the reason `round_replaced`. Records are sealed again under new keys, as after any restart.

Attempts are logged without an fsync, and a follower has none. Unless the previous process saw the pause begin, the first request of each order from before the pause therefore fails too.

The cost: the few public entries that were in flight when the operator vanished need a decision of their clients, although most were never decrypted. No member can know which.
A client that repeats a request after its outbox was lost can still cause the recurrence.

Tests: `TestEntryOfAReplacedRoundNeverRecurs`, `TestTombstoneOfAReplacedRoundNeverRecurs`, and a removal in `test/defences`.
