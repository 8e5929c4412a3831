# Checking sealed records independently

## The problem

The author's side of a member, the record format and the recipient's order were all rewritten at once. The simulator had only public
entries, and the checker of `test/faults` took ledger order for inbox order. Neither could have noticed a lost, repeated or misordered record
under runs. The checks therefore had to exist before the rewrite, pass on the old code, and survive the new one.

## Decisions

**The simulated application speaks HTTP.** The options were the writer's Go methods, or `client.Client` over a transport that calls the API's
handler. The first changes with the rewrite, and skips cursors, omissions and status codes, which are the promises. The handlers wait in real time,
though. The request's context therefore ends at the first call of `Done`, as if the client had disconnected, and reads are stale reads.
Runs stay deterministic. What is lost is the waiting itself, which `test/faults` covers. The rewrite needed no change of the application.

**Record runs have their own seeds.** Adding records to the existing runs would have changed every seed that once found a bug.

**Every run ends with a second loss.** After convergence, all members get an empty disk or a backup, and repeat every request. That turns "a rebuilt
inbox has the same cursors", "a repetition arrives once" and "a cancellation survives" into one comparison, in every seed and not only where a fault happens to fall.

**Faults aim at attempts.** With random instants, 120 seeds released 6 records without their predecessor, and found nothing in the new writer. Restarting
the author just after an attempt, on any disk, raised that to 39 in 160 seeds, and found the bug of the two IDs in three of them.

**Exemptions need a cause in the history.** An omission, a gap, an unknown past or a failure is a violation unless the run had the loss or revocation for
which the manual allows it. A late repetition needs `follows_gap` on a record that has passed it. My first rule accepted any omission, which
would have been vacuous: 3% of all inbox pages report held records.

**Independence is a comparison of two runs,** with and without records. Everything that records can influence draws from a second random source, and every frame
of every member must then agree in instant, destination, kind and size. A tick that is 1 ns late with a nonempty queue fails it. Two things had to be
removed from the model: the members' fsync latency, since the simulator has one thread where a node has three, and the servers' pacing, since collisions change the size of blocks.

**The history checker requires order of each inbox.** It no longer computes the expected inbox from the ledger. All readers of a member must get one sequence,
which is in ledger order except where a record's predecessor was saved later or never. It learns each recipient's copy from that recipient. Two rules became
stricter: a record's ID may not change with its packing, and records without a key must use the whole allowance. The final reads now wait until all members have
drained their queues. Before, a record that was saved after its recipient's client had finished was never looked for.

## Finds

| Code | Find | How |
| --- | --- | --- |
| b02b658 | After a power loss, a member with a short retention could stop sending and receiving for good. A torn block stopped pruning, and the scan for damage was slower than the chain | 2 of 30 seeds with pruning |
| b02b658 | No client could learn when a cancellation had become durable. Its tombstones waited for over 30 s, and `queued_count` omitted them | 3 of 120 seeds lost a cancellation that the test had taken for durable |
| b02b658 | The status of a pending record sealed it again, which took half of the simulator's time | Profile |
| The simulator | A sum with both shares of two nodes with one key would have passed | A false alarm of the same check |
| New writer | After a lost outbox, an empty pack filled the hole before a held record. The recipient released it without a gap, and the repeated predecessor came later | Reading; the simulator requires the gap |
| New writer | A record with a saved copy could become `failed`, which promises that it is never saved | Reading |
| New writer | After a rotation and a lost outbox, the remaining copies of a split record had another ID than the first | 6 of 460 seeds |
| New writer | If the last unserved recipient of a split record was revoked, a served one got the record again. That told it who the other recipient was, and reached a follower twice after a start from a checkpoint | 1 of 100 seeds |
| New writer | After a lost outbox, a pack that only reserved a foreign hole let the author extend that run, and then abandon it with packs in flight. Their recipient held four saved records for good | 1 of 200 seeds, after some 1,400 without it. A check of the runs themselves fails 5 of 100 |
| Named rounds | On three starved cores, a member uploaded up to six early parts for one round, and reported none as abandoned | `traffic` in both clusters; the sizes have one decomposition |
| The simulator | It took the logged error of a member that had yet to repair the torn first block of its pruned copy for an exit. The repair took 18 s | A false alarm in 1 of 200 seeds |
| The history checker | It refused a change without a table, and took a header's rate to be in force after 3 rounds. At 275 ms a header names 7, and the rate follows those | False alarms of `participants` and `overheld`. Both rules keep their margins |
| New format | A recipient learns of the author's backlog to others from its own records' delay, and of a co-recipient from a filler after its rotation or revocation | Reading; [limits](../docs/records.md#limits) |

With real processes, the port ran beside 40 entries a second, with 12 members and the table of a roster of 50. Seed 101 had 94 faults of up to 8 s, 23 declared
losses of an outbox and 5,887 requests. Of its 2,468 records, 932 were split, and 824 deliveries were held. No rule was violated, nor in three shorter runs.

The upgrade test leaves partly saved, queued, merged, packed and cancelled records in the outboxes of the last three releases, and records of all four in the block that is
decided before the upgrade and certified after it. Each arrived once and in order. A single record that is still queued arrives under a new ID, which its status names.

Wrong guesses: I reviewed the runs before the repair of foreign holes, and took a thousand passing seeds for enough afterwards. Checking the cause, a return to an
earlier run, was five times as sensitive as waiting for a stuck inbox. I expected misorders where a restart refills several holes, and lost records where a rebuilt inbox meets a held pack. No seed showed either.
The one difference between two twin runs was the servers' pacing, and no leak.

## Cost and limits

A seed takes about 6 s of a core, against 1 s for a seed with public entries, because it has 70 to 150 blocks and larger tables. The default range is therefore 20 seeds.
It is a regression test: the bug of the two IDs needed about 80 seeds, and the abandoned run more.

Not covered: hostile authors, which the inbox's own tests have; forks; the limits of 1,024 held entries and 100,000 blocks; more than five recipients; and a lost key file.
