# One restart hid a lost disk

**Found by** an independent tester of the clients. A node with an empty disk accepted an entry and restarted before its first block. Its lists then lacked earlier entries without an omission.

**Cause.** The outbox counted as new only while it had no log.

**Fix.** It counts as new until a process has passed its start-up barrier with it, which the stored cursor shows.

**Test.** `TestRestartBeforeTheCatchUpHidesNoLostDisk`.

**Cost.** None.
