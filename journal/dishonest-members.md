# Dishonest members

A member may send anything. Invalid submissions must affect no honest entry, and well-formed garbage must only delay entries.

## The double

`test/internal/dishonest` replaces a production member's submissions at `node.Host`, so the cheater follows the chain, the clock and the
allowance like anyone else. It hides rejections from the member logic, which would otherwise change workers all the time and turn the
measurement into one of TLS handshakes. The same code runs in the tests and in `test/adversary/members` beside the benchmark.

Duplicates write zeros. One accepted copy then changes nothing, while a share that enters a sum twice or not at all randomizes the table.

## Exact results, in lockstep

| Test | Result |
| --- | --- |
| 39 kinds of malformed and 6 of partial submission, one per round | Rejected. A group whose local check fails publishes no tag. Every honest entry is saved at its first attempt |
| 4 kinds of duplicate | One copy counts, with the same result for honest entries |
| A jammer above the allowance, with two groups listing it | Rejected by the third group alone |
| 9 of 21 members send a mixture in every round | No retry and no alarm on an honest member |
| 12 jammers, 2 x 36 cells, 8 entries a round (one fifth of production) | 200 entries, 22 to 32 collisions, p99 of 2 to 3 rounds in three runs |

## Beside the benchmark

300 members, 40 entries a second for 12 s, one run each, on a machine with a load average above 50. These runs check the tool and are
not the measurement at 6,000 members.

| External members | p50 | p99 | p99 below 1 entry in 4 s | Collisions |
| --- | --- | --- | --- | --- |
| 30 honest | 844 ms | 1,684 ms | 1,596 ms | 0 |
| 30 mixture | 1,069 ms | 1,681 ms | 1,602 ms | 0 |
| 60 jammers | 1,710 ms | 62,352 ms | 2,575 ms | 60 |

Nothing was lost in any run. Jammers force the allowance down, so the busiest author, at 6 entries a second, queues for a minute.

## What remains

- A worker closes early only once all members of its previous round have arrived, so one partial submission makes it wait for the
  400 ms deadline. That is the likely cause of the 225 ms above.
- Partial or malformed submissions from more than 5% of the members meet the condition of the servers' exclusion alarm, which then
  names an innocent group. A group cannot tell a share that was never sent from one that another group dropped.

## 600 bad members with padding

One run each at 30f50a2, on one 32-core machine: `bench --external-members 600 --duration 25s --seed 11`. No round was void, and all 1,038 entries were saved.
The p99 was 1.79 s with `honest`, 2.15 s with `bad-proofs` (+20.3%) and 2.11 s with `bad-decoys` (+18.2%). The target is +20%, and short runs vary by about as much.
