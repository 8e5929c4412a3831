# Members that cannot write

## Problem

An author is hidden among the members that could have written in its round. Two reviews ([first](protocol-4-review-authorship.md), [second](review-of-release-and-datagrams.md)) found members that are known to be
unable to write, and still count: during the barrier after a start or an absence, outside the attempt window, and without a lease. The network can cause all three. Withholding such shares closed the lasting
case. It could not close the others, because barriers and pauses end only with blocks, and blocks need a majority of shares.

`TestMemberCountsOnlyInRoundsInWhichItCanWrite` gives one member a new entry in every round, and restarts it, stalls its frames or drops its shares. Before the change, rounds counted it although it made no attempt.
By cutting members off in turn, an attacker could thus get a table with a full participant count and few possible authors.

## Design

- The public half follows the views that it gives the writer, and sets `IsMuted` in the late part unless they have allowed attempts for 15 ms. It reads nothing from the outbox, so the mark tells an observer nothing new.
- Each worker copies the mark into its signed list. The three marks must agree, so a group that flips one only excludes the member, with the usual alarms.
- The header counts the unmarked members. If those are at most half of the roster, each aggregator replaces its group's table and count by zeros. One honest group suffices, since the other two shares are random.
  The block then has only decoys and the state `muted`. Authors retry, and the release rule takes the round's time back. If 48 of 64 tables are muted, servers raise `too_few_participants`.

A marked share may still carry attempts. The public half's copy of the lease rule can therefore err toward the mark without losing an entry.

| Option | Result |
| --- | --- |
| Void such rounds | A paused or restarted ledger never gets its first block |
| Accept only the marked shares | The others would blame their workers for the miss, and lose their leases |
| Endorse an empty block right after the audit (built first) | It needs no table, so a worker that withholds its table no longer stopped all blocks: three void rounds muted everybody, and the fourth had a block. That hid the halt from the alarms, and a selective halt got 7 blocks in 25 rounds |
| **Run the whole round on zeros** | Timing, sizes and failure detection stay as they were |

## Wrong guesses

- I took the margin of a key change, 77 ms, for the time that a writer needs. When the first block after a pause arrived within it, all members were marked, and a bound of 5 rounds without service became 6.
- The first lease rule was stateless, and read the attended rounds of the view. With 250 ms rounds those end before the retained headers, so every member seemed absent and every table was muted. Only one simulator scenario showed it.
- I believed that the two copies of the lease rule agreed. A temporary probe in the simulator compared each mark with the writer's own decision. In 120 seeds, 5 unmarked shares had a writer that refused.
  Four came from blocks before a late barrier, which give the writer no lease. After that fix, 300 seeds had 12,161 unmarked shares with a willing writer, and one whose writer still had an older view. Of 7,376 marks, 92 were needless.
  A stall of six rounds then showed one more difference: skipped blocks are an absence. One lease rule in the public half, which the writer only reads, would be the better design.

## What remains

Withholding a share whose header may be delayed is no longer needed for anonymity. Commit 1f859812 removes its 100 lines, and raises the member's alarm from the marks.
That alarm comes an attempt window later, and two scenarios with two dishonest groups then ended without it. I reverted the commit rather than tune it.

The mark cannot cover a wait that depends on the outbox, such as the scan for a repeated key, or a private process that the host does not schedule. An attacker that times a header to 15 ms before the take
may still beat a busy writer. Two groups can still choose the participants down to a majority, and dishonest members count.
