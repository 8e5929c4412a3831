# What overflows reveal, and the rules that prevent them

## Problem

With padding, one group sees only whether a table overflowed. That bit still leaks whenever the load can be brought near K = 128.
The attackers of [docs/count-leak.md](../docs/count-leak.md) showed that the [first hold rule](hold-rule.md) missed its targets.
Four colluders add 32 attempts, so the honest load must stay well below 96. At peak it is 42.5, or 66.5 with three batches.

Figures are AUCs at peak with three batches. "First rule" has 32 or 64 pairs of trials on a 3 x 112 table, and is good to about 0.08.
Tuning used seeds from 1, and the final figures use seeds from 1,000.

| Strategy | First rule: one group, 4.3/s | With four members, 0.5/s | Final: one group, 4.3/s | With four members, 0.5/s |
| --- | --- | --- | --- | --- |
| 45% excluded in 2 rounds of 8 | 0.55 | 0.75 | 0.500 | 0.537 |
| 60 s pause | 0.68 | 0.76 | 0.500 | 0.547 |
| Spoiled tables | 0.53 | 0.77 | 0.500 | 0.519 |
| Pause, then every fifth table cancelled | 0.99 | | 0.50 | |
| Stride 2 | 0.93 | | 0.51 | 0.83 |
| Stride 2 and a pause | 0.99 | | 0.52 | |
| Stride 4 | 0.64 | | 0.61 | |

## Changes to the hold rule

**Release the newest entries first.** The first rule spread each entry over its whole debt, so a drain began at about 1.9 times the
arrival rate, and repeated outages added up. Now an entry leaves during the last round of its debt. Debts form a stack, and a good round takes
0.6 rounds of arrivals off its top, whatever the pattern of outages. The age weight of 4 and two exceptions became unnecessary. The oldest
entry now always waits the longest time, which itself is unchanged.

The next four were each removed alone (12 to 16 pairs). Overflows are per trial.

| Change | Strategy and attacker | Overflows without | With |
| --- | --- | --- | --- |
| Batches get one write while the roster drains | Pause, four colluders | 7.4 | 0.14 |
| Failovers are exempt for 4 rounds, then one in 300 | Cancelled tables, four colluders | 9.4 | 1.6 |
| The round after a void one earns no credit | The same | 30 | 1.6 |
| Credit 0.2 instead of 0.6 under a stride | Stride 2 and a pause, one group | 1.1 | 0.02 |

Three more were measured only together with others, or by a unit test:

- Members that were never excluded did not know that others were draining. They now follow the header's participant count. Burst exclusions
  with four colluders went from 24 overflows to 0.2.
- Debts were counted in used rounds, so a drain at stride 2 carried 132 entries a round and overflowed. They now count time.
- A member whose blocks were withheld took part without attempts, gained no debt, and then sent its backlog at once. Such rounds are now bad.

## Changes to admission

| Measure | First rule (one seed) | Final (20 seeds) |
| --- | --- | --- |
| Goodput under tenfold overload: first minute | 54/s | 53 to 59/s |
| The same over five minutes | 74/s | 70 to 74/s |
| Drain of a 60 s pause at peak | 100 s | 104 s |
| Quiet members' p99 under 60 jammers, at peak | over 260 s | 4 to 11 s; 15 to 22 s if the jammers claim their writes |
| Stride 2 after 6 void rounds, at peak: overflows | 6 to 8 | 0 |
| The same: p99 of later entries, members under 2/s | 42 to 68 s, with one queue per member | 2 s |
| The same: p99 of the backlog | 41 to 54 s | 83 to 87 s |
| Stride 4 at peak: consecutive overflows, goodput | 11, 10/s | 3, 16 to 20/s |

- Sixty jammers damage every table, so an entry that failed once almost never left its hold. A damaged table now counts as good if members have one write and
  it yields 0.4 K entries. Damage sets the rate to 1 at once.
- Void rounds no longer lower the rate. The drain is flat, and a rate of 4 is below the busiest member's arrivals.
- Each overflow halves the rate down to 1, without waiting for the lag. At stride 4 the first sets it to 0.5. The lag makes three overflows unavoidable.
- The damage threshold is a quarter of the cells. With three projections, four members' garbage already covers more than a sixth.

The slow drain under a stride is the price of closing that case. A credit of 0.3 took 60 s instead of 85 s, but overflowed in at least one of four runs.

## Attempt count

| K | Goodput under overload | Drain | Pause: one group, 4.3/s | With four, 0.5/s | Stride 2: one group, 4.3/s | With four, 0.5/s |
| --- | --- | --- | --- | --- | --- | --- |
| 96 | 53/s | 104 to 107 s | 0.59 | 0.84 | 1.00 | 0.92 |
| 128 | 71/s | 104 s | 0.50 | 0.56 | 0.50 | 0.83 |
| 160 | 91/s | 104 s | 0.50 | 0.53 | 0.50 | 0.53 |

These have 62 pairs, and are good to 0.07. K = 160 had no overflow even with four colluders, for a quarter more storage and traffic. K stayed 128, [until the miss below](#closing-the-miss-with-four-colluders).

## Failures and wrong guesses

- Re-holding a partly released round spread its remainder over a whole round again, so repeated outages bunched entries. A cohort now keeps its span.
  Keeping that span after the debt had ended then lowered sustained goodput from 76/s to 70/s.
- Newest-first released a burst of 400 entries at one instant, and it drained in 137 rounds instead of 100. Bursts are spread as before.
- The entry count does not bound the loss. A group that writes valid attempts into 72% of the cells leaves a full block with 31% of the honest
  entries. Aggregators now keep fewer than 0.4 K attempts of a table with many undecoded cells or excess attempts. The best mix found still
  destroys 58% of the attempts while members nearly always retry, and up to 74% in some rounds. It reaches an AUC of 0.59. That is the price of
  surviving jammers: the first rule held everything after damaged tables, and had 0.50 with 40% of the cells corrupted.
- One exempt failover per 3,600 rounds gained nothing over one per 300 (0.570 and 0.569). The first four carry a load of 80, and that probably accounts for the miss
  with four colluders. Removing the exemption would delay entries at every failover.
- The model overstated that miss: its queues could save a later entry before that of a void round, which the writer cannot. Correcting that took the
  1.6 overflows above to 0.8. The AUC was then 0.57 on the tuning seeds, but 0.60 on the final ones. The pause, K and combined rows, except stride 4 at peak, predate the correction.
- Stride 4 stays open. It cannot carry the peak, so admission keeps probing the capacity. Its backlog takes more than 30 s to clear: p99 is then still 34 to 52 s.

## Closing the miss with four colluders

Cancelled tables at peak gave a group with four members 0.601 at 0.5 entries a second, against a target of 0.55.

**Cause.** Colluders can probe any round in which the other members' entries reach about 93. We counted such rounds in 100 trials: 0.01 a trial for
a plain cut, 0.09 with a pause, 0.26 with withheld blocks and 0.63 with cancelled tables. Our guess above, that the failover exemption accounts for
the miss, was half wrong. Its few rounds have a mean load of 81, but hundreds of drain rounds have 70, and their tail counts as much.

Each variant has 400 pairs of trials from seed 1, and is good to 0.02, or to 0.01 below 0.54. They were switches in a scratch copy, and none is kept.

| Change | AUC | Overflows a trial | Cost |
| --- | --- | --- | --- |
| None | 0.605 | 0.76 | |
| One exempt failover in 3,600 rounds | 0.600 | 0.54 | Slower repeated failovers |
| Credit 0.55 | 0.588 | 0.53 | Drains take 9% longer |
| Allowance 6 after a void round | 0.583 | 0.53 | The lag lets the retries of a failover pass first |
| No failover exemption | 0.573 | 0.42 | Every failover is slower |
| No batch write during a drain | 0.570 | 0.46 | Batches stop |
| Credit 0.4 for the last 6 rounds of debt | 0.566 | 0.30 | Slower short drains |
| Half of the new entries wait one round behind a failover's retries | 0.558 | 0.42 | Up to two rounds' entries take a second more |
| No batch write, and credit 0.4 | 0.567 | 0.28 | |
| No batch write, and waiting entries | 0.532 | 0.13 | |
| The same with credit 0.4; with credit 0.55 | 0.529; 0.521 | 0.02; 0.06 | |
| K = 132 | 0.542 | 0.20 | 3% more storage and download |
| **K = 136** | 0.527 | 0.07 | 6% more |
| K = 144 | 0.521 | 0.005 | 12% more |

Every hold rule of these that meets the target delays entries at a failover, which is the number that the project exists to keep low. A larger K costs bytes only, and helps
against every strategy. We chose K = 136, a `round_capacity` of 170. The table keeps its 3 x 128 cells, so a member's own writes cost what they did. We did not measure
the effect of the larger blocks on latency.

With 1,000 pairs from seed 1,000, cancelled tables now give 0.529 ± 0.006, and every target holds. The worst strategy is silencing suppliers, at 0.531, which
needs no overflow. Goodput under tenfold overload is 75 to 78 a second, and a 60 s pause still drains in 104 s. Stride 2 with four colluders falls from 0.83 to 0.75, and stays open.

The larger capacity at first let a table of forged attempts pass as fit for retries, in 11 of 20 samples. That bound now follows the number of cells.
