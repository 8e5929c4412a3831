# The count leak

Padding and [the hold rule](hold-rule.md) have replaced pacing. The code and tests below are in commit edd0bbd.

## Problem

Every member sees the number of entries in each block, and a network observer sees who is offline. A writer's outage
lowers the count while it lasts (the dip) and raises it afterwards (the backlog). The aim is an AUC of at most 0.6 for one
10-minute outage of a member that posts 0.1 entries a second, with no added latency for members that stay online.

## Method

`go test ./internal/member/private/pacing -run Report -v -timeout 30m -leak-trials 5000` drives the production `Pacer` and `DecoySource`
with fixed seeds. Queueing is modelled (8 writes a round, no collisions). The attacker must decide whether a writer of
known rate is the suspect or a member that stayed online. It sees 15 minutes before the outage and 35 after, and knows
the outage's rounds, the defence and all distributions.

- **Bursty** background: Poisson 2.3/s, plus 2.3/s in batches of 100 to 500 entries.
- **Batch oracle**: the same, but the attacker subtracts every batch exactly. This bounds any batch detector.
- **Steady**: Poisson 4.6/s.
- A **cut** is an induced outage. In a **restart**, the natural one, clients post the backlog in the 10 s after it.
- Attackers: a linear discriminant on window means around both ends of the outage, and (in parentheses) the likelihood
  ratio of a hidden Markov model of the decoy rate. Each is trained on 5,000 pairs of trials and scored on 5,000 others.

Trials draw overlapping windows from one decoy trace of 1.5 million rounds, separate for training and scoring, so read the
figures as good to about 0.01. The plain bursty column understates the leak, since the discriminant only clips batches.
Decisions rest on the other two.

## Defences: AUC for 0.1/s and a 10-minute cut

| Defence | Bursty | Batch oracle | Steady | Backlog drained in |
| --- | --- | --- | --- | --- |
| none | 0.999 | 1.000 | 1.000 | 7 s |
| pacing | 0.556 | 0.905 | 0.830 | 400 s |
| decoys | 0.998 | 1.000 (1.000) | 1.000 (1.000) | 7 s |
| pacing + decoys | 0.551 | 0.576 (0.588) | 0.571 (0.581) | 400 s |
| pacing + steady decoys | 0.609 | 0.821 | 0.777 | 400 s |
| fixed-rate pacing + decoys | 0.618 | 0.679 (0.687) | 0.665 (0.671) | 119 s |

Pacing cannot hide the dip, and decoys cannot hide a burst at a known instant. **Pacing with decoys is the default**, and the
only one that meets the aim. The last two rows are in commit fb907c6 (`internal/member/private/pacing/candidates.go`) and were then removed.
Steady decoys cost the same 2.5/s but add only Poisson noise; a fixed release rate of 0.5/s is too fast for this member.

## Tuning the decoys

Worst AUC over both attackers and three scenarios (cut and restart with the batch oracle, restart on steady traffic):

| Active sources | Mean active rounds | Largest rate | Decoys/s | AUC |
| --- | --- | --- | --- | --- |
| 4 | 240 | 0.6 | 1.2 | 0.641 * |
| 4 | 120 | 1.0 | 2.0 | 0.605 * |
| 4 | 120 | 1.0 | 2.0 | 0.600 |
| 4 | 60 | 1.0 | 2.0 | 0.606 |
| 4 | 40 | 1.0 | 2.0 | 0.613 |
| 6 | 80 | 0.7 | 2.1 | 0.606 |
| **5** | **80** | **1.0** | **2.5** | **0.588** |

\* Before the three-round delay described below. The constants were chosen on the same seeds as the reported figures.

Wrong guesses:

- A Gaussian estimate said that 1.2 decoys a second would do. The simulation needed twice that.
- Steady traffic is not the worst case. Batches can be recognized, and what remains of bursty traffic is quieter.
- A slower release (1.35 instead of 1.5 times the arrival rate) did not help: 0.616 against 0.605.
- The fast path for small backlogs leaked on restarts, because a large backlog is small while clients begin to post it.
  Delaying that path by three rounds took the discriminant from 0.605 to 0.576.

## Fresh seeds

The constants were tuned with `-leak-seed 0`. These are the only other seeds that were run, with the constants unchanged: the
default defence at 0.1/s and a 10-minute cut.

| `-leak-seed` | Bursty | Batch oracle | Steady |
| --- | --- | --- | --- |
| 1000 | 0.553 | 0.576 (0.592) | 0.573 (0.583) |
| 2000 | 0.554 | 0.576 (0.589) | 0.573 (0.582) |
| 3000 | 0.552 | 0.576 (0.589) | 0.573 (0.582) |
| 4000 | 0.553 | 0.575 (0.590) | 0.574 (0.584) |

The worst is 0.592 against the tuned 0.588, so the aim holds. The whole report was repeated with seed 1000, and no figure moved
by more than 0.01. The threat model quotes that run, with the worst background and attacker for each case.

## Exclusion during a batch

`go test ./internal/member/private/pacing -run BatchExclusion -v -leak-trials 1000 -leak-seed 1000` models one member of 6,000 that posts 500
entries at 8 a round, on steady background with decoys. The attacker knows when the batch runs and the mean background rate. It
excludes random members in each round, and names the one with the highest likelihood. An adaptive attacker would do better.

| Excluded per round | Author named |
| --- | --- |
| 1% | 7.5% |
| 5% | 58.1% |
| 45% | 100.0% |

Pacing does not apply, since nobody misses 30 consecutive blocks, and the decoy rate varies too slowly to mask a single round.

## A pause followed by a cut

The pacer counted missed blocks, and a pause has none. So a group could pause the ledger, keep a suspect out of the next few
blocks, and watch its whole backlog arrive unpaced after everyone else's. Decoys did not help either: none were drawn during
a pause, so the total backlog had only Poisson noise.

`go test ./internal/member/private/pacing -run ReportPause -v -leak-trials 2000 -leak-seed 1000` drives the production `Pacer` and `Drain`
with a queue per Zipf author, a capacity of 80 and an ideal allowance. The figures are the discriminant's AUC for 0.1 entries a second,
the worse of the steady and batch oracle backgrounds. The cut starts when the ledger resumes. Spoiled rounds have blocks without entries.

| Before the cut | Defence | Cut of 3 blocks | 8 | 15 | 29 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| 60 s pause | as before | 0.90 | 0.96 | 0.96 | 0.98 | 0.66 |
|  | drain | 0.61 | 0.96 | 0.96 | 0.98 | 0.65 |
|  | drain + stalls | 0.61 | 0.66 | 0.67 | 0.65 | 0.64 |
|  | drain + decoy backlog | 0.60 | 0.93 | 0.96 | 0.98 | 0.60 |
|  | **all three** | 0.60 | 0.60 | 0.60 | 0.60 | 0.58 |
| 600 s pause | as before | 0.51 | 0.53 | 0.92 | 1.00 | 0.96 |
|  | drain | 0.69 | 0.82 | 0.92 | 1.00 | 0.94 |
|  | drain + stalls | 0.69 | 0.84 | 0.85 | 0.86 | 0.85 |
|  | drain + decoy backlog | 0.65 | 0.78 | 0.88 | 0.91 | 0.84 |
|  | **all three** | 0.65 | 0.58 | 0.58 | 0.59 | 0.58 |
| 60 s spoiled | as before | 0.90 | 0.96 | 0.96 | 0.98 | 0.66 |
|  | **all three** | 0.90 | 0.67 | 0.67 | 0.67 | 0.66 |
| 600 s spoiled | as before | 0.51 | 0.53 | 0.92 | 1.00 | 0.96 |
|  | **all three** | 0.51 | 0.94 | 0.94 | 0.93 | 0.90 |

- The **drain** is the public release of [admission.md](admission.md#the-backlog-of-a-pause).
- A **stall** is 30 rounds in which none of a member's queued entries is saved. Until that backlog is gone, a missed block counts
  for the rounds of backlog that it carries, at most 8. A fixed weight of 8 would pace a member at peak load after 4 missed blocks out
  of 85, and pacing alone takes twice the pause.
- The **decoy backlog** draws decoys for the paused rounds and releases them with the drain.

The attacker's best cut falls from 0.98 to 0.60 after a 60 s pause, and from 1.00 to 0.65 after 600 s. Three cells got worse, all short
cuts after 600 s, which used to hide among full blocks. Spoiling stays effective, because a lost decoy is not retried. An aggregator
also sees the number of attempts in the tables that it spoils, which was not simulated.

The experiments above were repeated with seed 1000 for 0.01, 0.1 and 0.5 entries a second. The aim's figure is still 0.592.

**Simulator seed 327094 at 5f30cda** is the pacing of a member's own outage, not of a pause. Its recovery ran from round 86403 to
86608 at 0.25 to 0.54 entries a round, and ended 6 s after the checker's 120 s. With a longer timeout the seed passes. Pacing may last
three rounds per missed block, so that limit does not hold for a member that missed more than 40.

## What remains

Discriminant only, no defence / default. The likelihood ratio was about 0.01 higher in the scenario above.
The rates are ranks 6,000, 3,000, 50, 5 and 1 of Zipf 1.0 authors. "10 outages" adds the scores of ten, on steady traffic
with the default defence (500 samples).

| Entries/s | Outage | Bursty | Batch oracle | Steady | 10 outages | Backlog drained in |
| --- | --- | --- | --- | --- | --- | --- |
| 0.00008 | 10 min cut | 0.51 / 0.50 | 0.51 / 0.50 | 0.51 / 0.50 | 0.51 | 0 s |
| 0.00008 | 10 min restart | 0.50 / 0.50 | 0.50 / 0.50 | 0.50 / 0.50 | 0.51 | 0 s |
| 0.00008 | 20 s cut | 0.50 / 0.50 | 0.50 / 0.50 | 0.50 / 0.50 | 0.50 | 0 s |
| 0.00008 | 60 s cut | 0.50 / 0.50 | 0.50 / 0.50 | 0.50 / 0.50 | 0.50 | 0 s |
| 0.00017 | 10 min cut | 0.52 / 0.50 | 0.52 / 0.51 | 0.51 / 0.50 | 0.52 | 0 s |
| 0.00017 | 10 min restart | 0.50 / 0.50 | 0.51 / 0.50 | 0.50 / 0.50 | 0.51 | 1 s |
| 0.00017 | 20 s cut | 0.50 / 0.50 | 0.50 / 0.50 | 0.50 / 0.50 | 0.50 | 0 s |
| 0.00017 | 60 s cut | 0.50 / 0.50 | 0.50 / 0.50 | 0.50 / 0.50 | 0.50 | 0 s |
| 0.01000 | 10 min cut | 0.96 / 0.58 | 0.97 / 0.62 | 0.93 / 0.60 | 0.80 | 18 s |
| 0.01000 | 10 min restart | 0.63 / 0.60 | 0.78 / 0.64 | 0.72 / 0.62 | 0.83 | 17 s |
| 0.01000 | 20 s cut | 0.53 / 0.52 | 0.54 / 0.53 | 0.53 / 0.52 | 0.57 | 0 s |
| 0.01000 | 60 s cut | 0.59 / 0.53 | 0.60 / 0.53 | 0.58 / 0.53 | 0.59 | 2 s |
| 0.10000 | 10 min cut | 1.00 / 0.55 | 1.00 / 0.58 | 1.00 / 0.57 | 0.72 | 400 s |
| 0.10000 | 10 min restart | 0.99 / 0.55 | 1.00 / 0.57 | 1.00 / 0.57 | 0.71 | 404 s |
| 0.10000 | 20 s cut | 0.76 / 0.71 | 0.78 / 0.72 | 0.73 / 0.69 | 0.94 | 0 s |
| 0.10000 | 60 s cut | 0.96 / 0.57 | 0.97 / 0.61 | 0.93 / 0.59 | 0.79 | 18 s |
| 0.50000 | 10 min cut | 1.00 / 0.75 | 1.00 / 0.83 | 1.00 / 0.82 | 1.00 | 399 s |
| 0.50000 | 10 min restart | 1.00 / 0.74 | 1.00 / 0.82 | 1.00 / 0.81 | 1.00 | 404 s |
| 0.50000 | 20 s cut | 0.99 / 0.98 | 1.00 / 0.98 | 0.99 / 0.97 | 1.00 | 1 s |
| 0.50000 | 60 s cut | 1.00 / 0.66 | 1.00 / 0.75 | 1.00 / 0.73 | 0.97 | 40 s |

- The busiest members stay detectable, and evidence accumulates over repeated outages.
- A cut of fewer than 30 blocks is not paced unless it follows a stall, so that failovers and quick restarts keep their latency. It is the best attack
  for someone who can cut a link.
- A backlog of about six entries is released quickly by design, and reaches 0.64.
- Development ledgers of fewer than 1,000 members have no decoys ([at first, no ledger of that size had any](caveats.md)), so that an idle one has empty blocks. They get the pacing row at best.
- A member without an outbox does not know how long it was away, and assumes [10 minutes](#a-member-without-a-past).
  [pacing-state.md](pacing-state.md) covers restarts.
- Colluding members can subtract their own decoys. This was not simulated.

## Cost

Calculated: 2.5 decoys a second are 216,000 entries a day, 54% on top of 400,000, or about 0.8 TB in ten years in each full
ledger copy. They take 3% of a round's capacity and no bandwidth, since frames have a fixed size. After its own outage a
member's backlog waits up to two thirds of the outage's length on average, and new entries queue behind it.

## A member without a past

A member with an empty disk could not tell that it was not new, and sent its clients' backlog at full speed. But a new member's arrival is just as public
as a return. Both are now paced as after the 10-minute outage of the experiments, once the ledger has 600 blocks. Counting the whole ledger as
missed would have slowed a new member's first hour to its queue over 3,600 rounds. The case of a longer real outage was not simulated.
