# Member resources before padded rounds

These figures predate decoys, packs and the archive. They come from real processes on one 32-core machine, with nine
replicas on loopback. "Load" is the one-minute load average.

## One member

Processor time is from commit 749990e. The other figures of this section and the next are from a590c0d, unless noted.

### Throughput

`meridian submit --wait` posts a JSON Lines batch of 1 KB entries to `meridian dev`, three times, at load 16 to 38.

| Batch | Result | Target |
| --- | --- | --- |
| 60 entries with one ordering key | 60 rounds in every run | 0.95 entries a round: met |
| 500 entries with distinct keys (`--ordering-field`) | 62.7, 62.9, 62.9 s | 70 s: met |

### Processor time

In `meridian dev --members 20 --swarm-members 5980`, member processes post 40 sealed records a second in total, and wait for each
with a second request. The figures are user plus system time from `/proc/PID/stat`, with packet shaping and the inbox.
A range covers every such process in three intervals of 40 s, at load 7 to 24.

| The member posts | Processes | % of a core | Target of 1% |
| --- | --- | --- | --- |
| Nothing | 6 | 0.87 to 1.02 | Met on average; one of 18 samples is above it |
| 0.5 records a second | 4 | 1.05 to 1.27 | **Missed** |
| 3.8 records a second | 10 | 2.1 to 4.1 | **Missed** |

### Memory

The figures are peak resident sizes (`VmHWM`), including the program file. All meet the target of 40 MB.

| State | Roster | Processes | Peak |
| --- | --- | --- | --- |
| After two minutes of the run above | 6,000 | 20 | 26 to 30 MB |
| With an outbox filled by ten consecutive batches of 1,000 entries | 6,000 | 6 | 33 to 36 MB |
| Catching up a day, at 749990e | 5 | 3 | 31 to 33 MB |
| Catching up a day with a full outbox | 5 | 1 | 37 MB |

## Catch-up

The ledger has 86,400 blocks and 400,000 entries, the generator's default. A node starts on an empty directory while
four other members post 10 entries a second in total. The three phases ran in turn, three times, without a void round.

| Phase | Duration (target: 60 s) | Other members' p99 latency | Load |
| --- | --- | --- | --- |
| No catch-up | 20 s each | 1.28, 1.28, 1.27 s | 32, 16, 42 |
| Member, until it has verified the day | 35.1, 35.3, 35.3 s | 1.28, 1.26, 1.28 s | 24, 16, 24 |
| Replica, until `/readyz` succeeds | 34.3, 35.3, 35.3 s | 1.30, 1.28, 1.28 s | 17, 22, 36 |

Each p99 covers 196 to 372 entries. The member's inbox was complete within 0.1 s after its ledger copy.
With a full outbox, one catch-up took 40.7 s. At 749990e and without posts, a member took 33.1, 32.6 and 33.4 s.
