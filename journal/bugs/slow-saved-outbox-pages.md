# Every page of saved submissions waited for a round

**Found by** an independent tester of the read barrier.

**Symptom.** `outbox` and `export outbox` with `--state saved` or `--since` took 30 s for 3,000 records, instead of 1.4 s.

**Cause.** Each page of these filters waited for a new read barrier.

**Fix.** The list is in submission order, so a block in transit can add to a full page only if an earlier submission is unsaved. Other full pages no longer wait,
unless they begin at the list's end or have a count.

**Test.** `TestFullOutboxPageNeedsNoBarrier`.

**Cost.** A page of these filters is read twice.
