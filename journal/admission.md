# Admission control

## Problem

Peeling recovers almost nothing from an overloaded table. Failed entries retry, so without admission a backlog stops the ledger
for good. The rule sees only public counts, acts 2 rounds late, and must give the same header on every replica.

## Simulation

`internal/protocol/admission/simulation_test.go` runs the production decoder and rule round by round: 6,000 members, Poisson
arrivals at 40 a second with Zipf 1.0 authors, and a retry in the next round. It has no network, encryption or ordering
keys, and latency ends at the successful send instant. Quiet members post less than once in 4 s. Goodput is honest entries
saved per second; the worst goodput is the lowest 5-round mean.

Jammers use their whole allowance and ignore the probability. They write garbage, valid ciphertexts, a different value
per projection (partial), garbage in cells that they agree on (disjoint), or garbage only while the allowance is at least 4 (intermittent).

```
go test ./internal/protocol/admission -v -run Report -report 2x181/8/80
```

| Measurement | Median (range) of 9 seeds |
| --- | --- |
| 40/s: retried attempts, % | 0.128 (0.0978 to 0.175) |
| 40/s: p99, s | 0.993 (0.992 to 0.993) |
| 40/s: throttled rounds | 0 |
| batch of 500: saved after, s | 63 (63 to 64) |
| batch of 500: throttled rounds | 0 |
| 400/s: worst goodput after 10 s | 80 |
| 3,000 at once: goodput in the first 10 s | 38.5 (37 to 39.4) |
| 3,000 at once: worst goodput after 10 s | 80 |
| 60 s pause: backlog saved after, s | 86 (81 to 90) |
| 60 s pause: drained after, s | 86 (81 to 91) |
| 60 s pause: quiet p50 of the backlog, s | 59.2 (57.9 to 60.5) |
| 60 s pause: quiet p50 in the next 60 s, s | 1.73 (0.995 to 3.56) |
| 60 s pause: quiet p99 in the next 60 s, s | 62.1 (57.6 to 68.1) |
| 60 s pause, then 5 empty blocks: drained after, s | 95 (92 to 101) |
| 60 s pause at 4.6/s: drained after, s | 8 (6 to 9) |
| 60 s pause, load rises from 20/s: drained after, s | 86 (79 to 90) |
| 60 s pause, load falls to 4.6/s: drained after, s | 17 (15 to 17) |
| 60 s pause at 4.6/s, 60 jammers: drained after, s | 40 (25 to 46) |
| 2 s pause: backlog saved after, s | 3 (3 to 4) |
| 5 spoiled rounds: goodput in the next 5 s | 54.2 (51.8 to 57.6) |
| 5 spoiled rounds: under 40 queued after, s | 14 (12 to 17) |
| 30 spoiled rounds: goodput in the next 5 s | 57.6 (55.4 to 59.4) |
| 20 garbage jammers: quiet p99, s | 4.92 (4.76 to 5.14) |
| 20 garbage jammers: goodput | 39.6 (38.9 to 40.4) |
| 60 garbage jammers: quiet p99, s | 4.09 (3.96 to 4.22) |
| 60 garbage jammers: goodput | 36 (35.8 to 36.5) |
| 60 valid jammers: quiet p99, s | 3.9 (3.7 to 4.39) |
| 60 partial jammers: quiet p99, s | 4.06 (3.92 to 4.39) |
| 60 intermittent jammers: quiet p99, s | 2.95 (2.93 to 2.98) |
| 60 disjoint jammers: quiet p99, s | 3.23 (3.06 to 3.39) |
| 60 disjoint jammers: goodput | 34.6 (33.3 to 34.8) |
| 130 garbage jammers: quiet p99, s | 4.89 (4.58 to 5.15) |
| 130 garbage jammers: goodput | 33 (32.5 to 33.4) |
| 200 garbage jammers: goodput | 30.3 (29.8 to 30.9) |
| 300 garbage jammers: goodput | 11.6 (11.3 to 11.9) |

On 3 x 384 with capacity 800, 400 entries a second are never throttled, and p99 is at most 1.1 s for all but the ten
busiest members (`TestLargeTableCarriesTenTimesPeak`).

## Options

Medians on 2 x 181. Each row below the chosen rule changes one thing. This table predates the two sections after it. "Never" means not within the run.

| Rule | Goodput at 400/s | 3,000 at once: first 10 s | Pause backlog, s | Goodput after 5 spoiled rounds | After 30 | Quiet p99, 60 garbage | 60 valid | Goodput, 130 garbage |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| No admission | 0 | 0 | never | 75.4 | 12.2 | never | never | 0.0199 |
| Probability only, allowance 8 | 80 | 32.9 | 74 | 60.2 | 23.8 | never | never | 0.00664 |
| Initial design: aim at 130, at most double | 80 | 48 | 74 | 8.2 | 0 | 2.63 | 3.79 | 4.41 |
| **Chosen** | 80 | 38.5 | 76 | 54.2 | 57.6 | 2.6 | 3.81 | 33 |
| Chosen, no probability floor | 80 | 38.5 | 76 | 54.2 | 17.2 | 2.6 | 3.81 | 33 |
| Chosen, `peak` equal to `low_loss` | 80 | 48 | 75 | 52.6 | 54.6 | 2.6 | 3.81 | 23.7 |
| Chosen, 1.25 x capacity instead of 3 | 77.6 | 38.5 | 77 | 49.4 | 50.8 | 2.6 | 7.44 | 33 |
| Chosen, void rounds ignored | 80 | 38.5 | 78 | 54.2 | 57.6 | 2.6 | 3.81 | 33 |

- **No doubling limit.** Load is concave in the rate, so scaling the rate by limit/load overshoots only by noise and new
  arrivals. The initial rule recovered slowly from spoiled rounds, which one dishonest server can cause.
- **A probability floor.** At allowance 1 the honest load is at most participants times probability. Below 4% for 6,000
  members, the rule would only be reacting to garbage. The floor is 100% for 240 members or fewer.
- **Two table limits.** A lower probability does nothing to jammers. With one limit, 130 of them made the rule shut out
  the honest members of a table that still decodes. The higher limit costs about one round in the response to a burst.
- **3 times the capacity.** The batch is a random sample of the decoded ciphertexts. If honest members back off as soon
  as it is full, jammers with valid ciphertexts take their positions.
- **The bounds on undecoded cells and on capacity** in the allowance gain little on 2 x 181, and matter on 3 x 128.
  There, without the first, 20 garbage jammers raise the quiet p99 from 1.9 to 6.8 s. Without the second, 60 valid jammers
  raise it from 3.8 to 9.5 s. The second costs 1 to 2 s of drain time after a pause.

## The backlog of a pause

The target is that a 60 s pause drains within 120 s. **Drained** means that no entry has been unsaved for more than two rounds, later
arrivals included, counted from the first block after the pause. It took 170 s with 300 real members and 169 s in the model.

The first guess blamed pacing and decoys. Pacing never applied after a pause, and decoys cost 1 s. The cause is equal shares. About 800
members send at once, the allowance falls to 1, and the busiest member's queue keeps growing by 3 a round until the others are done. It
then gains only 8 - 4.3 a round, in half-empty blocks. The calculated floor is 71 s: 263 entries at 3.7 a round.

`admission.Drain` gives every member a share in proportion to its backlog instead. Medians (range) of 41 seeds, in seconds, with decoys:

| Release | 40/s | Five empty blocks first | Load rises from 20/s during the pause | 4.6/s | 4.6/s, 60 jammers |
| --- | --- | --- | --- | --- | --- |
| At once | 169 (151 to 192) | 183 | 169 | 9 | 35 |
| At once, without decoys | 168 (151 to 186) | 180 | 165 | 9 | |
| Fill 0.95, speed at least 0.8, admission ignored | 89 (71 to 121) | 109 | 134 | 7 | |
| The same, speed scaled by allowance / W | 86 (70 to 114) | 103 | 95 | 7 | |
| The same, speed at least 1 | 123 (96 to 150) | 153 | 129 | 7 | |
| The same, speed at least 0.5 | 84 (75 to 97) | 95 | 88 | 7 | |
| The same, fill 1.0 | 88 (79 to 101) | 100 | 92 | 7 | |
| The same, fill 0.9 | 86 (81 to 93) | 95 | 85 | 8 | 112 |
| **The same, scaled only when admission falls** | 86 (81 to 93) | 95 | 86 | 8 | 34 |

Real processes, 6,000 members, `--duration 190s --fault freeze --fault-target quorum --fault-at 10s --fault-duration 60s`, at a load average
of 99 to 220 on 32 cores:

| Release, seed | Block gap, s | Drained after, s | Attempts per entry | p99, s | Slowest entry, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| At once (4400126), 1 | 61.3 | 139, with no load for the last 20 | 2.16 | 95 | 99 |
| **Drain**, 1 | 61.1 | 83 | 1.04 | 107 | 139 |
| **Drain**, 2 | 62.0 | 95 | | 116 | 145 |

One more run with the drain was stopped without a report. At a load average above 220, most rounds were void from 50 s after the pause.

**The cost** falls on quiet members, who used to go first. Their entries of the pause wait a median of 59 s instead of 48 s. Those of
the next minute queue behind them: the median is 1.8 s instead of 1.0 s, and the p99 62 s instead of 33 s. If the load falls to
4.6/s during the pause, the drain takes 17 s instead of 9 s. The model omits the decoys of the paused rounds, about 150 entries.

Rejected:

- **No decoys in full blocks.** It gains nothing, and whoever fills blocks could switch the decoys off.
- **One draw per queued entry, always.** With up to 64 draws, fewer than 40 entries were queued after 134 s instead of 150 s. It needs a
  high allowance, at which 60 jammers stop the ledger, and a few large batches would starve quiet members.
- **A larger capacity.** By the same measure 120 takes 117 s and 160 takes 106 s, but capacity sets every member's download in every round.

With 300 members the busiest posts 6.4 a second, so no release can drain its queue in 120 s.

## Jamming

With 60 jammers the allowance fell to 1, and 34.2 of 40 entries a second were saved. The allowance applies to jammers too, and
they cannot be told from busy members. Fixed allowances show what any controller can reach. Medians of 9 seeds:

| Allowance | Goodput, garbage | Goodput, disjoint | Quiet p99, s: garbage | Disjoint | Valid |
| --- | --- | --- | --- | --- | --- |
| 1 | 34.5 | 34.5 | 2.5 | 2.8 | 3.6 |
| 2 | 36.1 | 34.1 | 4.1 | 8.7 | 9.6 |
| 3 | 36.1 | 0.05 | 7.3 | never | 15.3 |
| 4 | 34.8 | 0 | 15.9 | never | 21.4 |
| Rule with `low_loss` 0.9, undecoded density 0.5 | 34.2 | 34.1 | 2.6 | 2.9 | 3.8 |
| 0.9, 1.0 | 34.3 | | 2.7 | | 3.8 |
| 1.1, 1.0 | 35.9 | 34.2 | 3.9 | 2.9 | 3.9 |
| **1.2, 1.0** | 36.0 | 34.6 | 4.1 | 3.2 | 3.9 |
| 1.5, 1.5 | 36.2 | 34.3 | 6.3 | 5.6 | 4.3 |

The chosen limits reach the best fixed allowance against each kind of jammer, and change no overload figure. They raise the
quiet p99 with 20 jammers from 2.8 to 4.9 s, and on 3 x 128 from 1.9 to 3.9 s.

**No controller saves all 40 on 2 x 181.** A member gets at most about 1.5 entries a round through the garbage, and the two busiest post
4.3 and 2.2. A larger table does: 2 x 362 saves 38.9, and 2 x 512 saves 40.0. Against disjoint jammers it takes 2 x 768.
