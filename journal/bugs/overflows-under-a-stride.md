# Overflows that four colluders can provoke

**Found by** the count-leak simulation and an independent review of the overload rules.

**Symptom.** At peak, a group with four members recognized a member that posts 0.5 entries a second. The AUC was 0.75 at stride 2, which one server
can cause. It was 0.60 without a stride on a ledger that had kept the second release's `round_capacity` of 160. The target is 0.55.

**Cause.** Four members add 32 attempts. Whenever the honest load comes that close to K, they choose whether the table overflows, and
[each overflow compares the real count with their threshold](../overflow-leak.md). At stride 2 the honest load is about 91, and K was 136.

**Fix.**

- From 200 members, the default table has 3 x 136 cells and a `round_capacity` of 200, so K is 160. A change without flags replaces both earlier defaults.
  With 128 cells, four limits under jamming and the bound on forged attempts failed.
- Only the operators can change a table, so members protect themselves until then. With over 3,000 members and a capacity below 170, a good round earns
  0.4 instead of 0.6, and failovers add debt like other outages.

| Four colluders at 0.5 a second, 100 pairs from seed 1 | AUC before | After | Overflows a trial before | After |
| --- | --- | --- | --- | --- |
| Stride 2, default table | 0.755 ± 0.042 | 0.527 ± 0.021 | 19.1 | 0 |
| Cancelled tables, capacity 160 | 0.575 ± 0.040 | 0.521 ± 0.018 | 0.89 | 0.04 |

The first row's second run had 128 cells. [The results](../../docs/count-leak.md#results) have the final code on other seeds.

**Test.** `TestTablesLeaveRoomForFourColluders`.

**Cost.** Blocks, downloads and the servers' outgoing traffic grow by 18%, tables by 6%, and uploads by 2%. We did not measure the latency again.
On a large ledger with the second release's table, a backlog takes 2.5 times its outage instead of 1.7.

**Still open** (`TestKnownIssueOverflowsRevealAModerateRate`).

- *Stride 2 until the operators change the table.* We tried limiting honest members to two writes, one of them for batches. That gave 0.562 ± 0.036 at
  capacity 170 and 0.697 at 160. It also leaves the busiest members a backlog that nothing holds when the stride ends, so we removed it. A lower allowance
  would bind the colluders too, but it changes the headers or the audit, and nodes of two releases would disagree during a rolling restart.
- *Sixteen colluders.* They add 128 attempts. Any K has a coalition of about K/8 members that can fill it. The `overflow` alarm shows the attack.
