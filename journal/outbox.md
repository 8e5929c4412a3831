# The outbox and the writer

## Problem

The outbox is the only member data that cannot be fetched again. It must survive power loss and a flipped bit, keep a
history for ever in bounded memory, cost nothing while idle, and never delay a round by an fsync.

## Decisions

The alternatives here were rejected by reasoning; only the chosen design was built.

| Question | Choice | Rejected |
| --- | --- | --- |
| Redundancy | Two copies in one frame, with a third header, so one fsync covers both and recovery never searches payloads for a frame boundary. | Two mirrored files: they would also survive a lost sector, which adjacent small copies do not, but double the fsyncs. |
| Payloads | On disk, read for each attempt. | In memory: 10 MB for a full outbox, doubled by the garbage collector. |
| History | A second file without payloads, filled by compaction. The log's header commits its length, so one rename commits both files. | One log for ever: 2 KB more per entry. |
| Failed fsync | Rewrite the log to a new file before the next acknowledgement, and once after every start, since the previous process may have seen the failure. | A second fsync: Linux reports success after dropping the pages. |
| Progress and cursor | Written without fsync, and skipped while a submission writes. Replay stops at the first gap, so the cursor is never ahead of a location. | An fsync per round. |
| Mailbox | One atomic pointer. Whoever removes the offer owns it, so the writer can replace or withdraw cells until the send instant, and knows which were sent. | A lock, which would let the outbox delay the send loop. |

## Measurements

AMD EPYC, 32 cores, shared with other jobs. `go test ./internal/member/private/writer -run - -bench . -count 3`:

| Case | Three runs |
| --- | --- |
| Advance, idle | 0.56 to 0.59 us, no allocation |
| Advance with 8 encryptions, 8 entries queued | 2.08 to 2.27 ms |
| The same, 10,000 queued | 1.73 to 2.12 ms |
| Open, 10,000 entries of 1 KB | 133 to 153 ms |

A full outbox holds 6.9 MB of live heap. Peak resident memory of a real member process (21 MB idle), filled through the
API with 10,000 entries that have distinct idempotency and ordering keys:

| Setting | While filling | After a restart |
| --- | --- | --- |
| GOGC=100 | 37.9 MB | 42.3 MB |
| GOGC=100, snapshot replayed in transactions of 256 requests (two runs) | 38.5, 40.3 MB | 41.4, 43.0 MB |
| GOGC=50 | 34.1 MB | 37.1 MB |

The target of 40 MB needs GOGC=50.

## Failures and wrong guesses

- I blamed the peak after a restart on buffering the snapshot as one transaction. Splitting it gained nothing
  measurable at 10,000 entries; it stays because it bounds that buffer for larger limits.
- The first version did not publish the history's new length after compaction, so compacted requests were unknown until
  the next start. The first run of the fault tests found it.
- The time to open the outbox depends on the backlog, and would show in the time of a member's first connection.
  Open therefore does no lookups and no rewrite of an intact log; the member delays its first dial to cover the rest.
- A damaged block made Advance fail only while entries were pending, which would have stopped writing members and no
  others. Advance now suspends attempts until the block is repaired.
