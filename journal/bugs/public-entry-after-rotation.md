# A public entry was saved twice after a key rotation

**Found by** an independent tester of the clients. It happened when a day-old entry was repeated during a catch-up, and when a backup from before the
rotation was restored after the repetition had been saved.

**Cause.** The horizon was checked only at intake, and the block was pruned before the lookup under the retired secret. In the second case the
stored request had no seed for the newer secret.

**Fix.** Missed blocks are indexed, whatever their age, while a queued request may be in them, and the horizon is checked again before sending.
A pending public request stores the input of its seeds, so that it is found under every later secret.

**Test.** `TestRepetitionBeforeTheCatchUpIsFoundUnderARetiredSecret`, `TestRestoredEntryIsFoundUnderALaterSecret`.

**Cost.** 32 bytes per queued keyed public entry. One that an earlier release queued becomes `unverifiable` in [some cases](upgrade-dropped-queue.md) if the key is rotated before it is sent.
