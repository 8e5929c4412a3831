# Members sent one entry a round if rounds were short

**Found by** `TestOnlyBacklogsOfOutagesAreHeld` with rounds of 200 ms: four runs of four had 119 to 126 violations of `overheld`. It had passed with 275 ms.

**Cause.** With [named rounds](../named-rounds.md), a header's rate is in force only after the rounds that its predecessor names, which last two seconds.
That is 10 rounds at 200 ms, and 7 at 275 ms. `admission.Schedule` retained 8 headers, so at 200 ms it had always dropped the header that decided the next round.
A member that does not know the rate declares one write. Workers and replicas used the oldest retained rate, which was not yet in force. The checker was right.

**Fix.** A schedule retains the rates of 33 headers, since a header names at most 32 rounds. A starting member reads as many. The rules that use
the gaps and the participation of recent headers still have 8.

**Test.** `TestRatesOfNamedRoundsAreKnown` checks the rate of every named round, for rounds from 100 ms to 1 s. The fault test is unchanged, and passes at 200 ms.

**Cost.** A schedule, which is copied by value, grows by about 470 bytes, and a starting member reads 25 more blocks. Neither is timed.

**Open.** A worker that has just restarted or skipped to a checkpoint lacks the earlier headers, and enforces the oldest rate that it has. If that rate
is a decrease, it can refuse valid shares until the decrease is in force. This follows from the code, and has not been observed.

The fault test has a separate weakness. The checker recognizes a barrier after a partition only once the member's connections have timed out, after about 9 s.
With rounds of 150 ms, as on five processors, the partitions last 6.75 s, so four runs of four had no barred block. Each had a void round, and therefore repeated
with 300 ms. Without one, the test would fail with "a rule has no case". `markCertainBarriers` should also accept a partition that the connections survive,
which needs the partition's end in the history.
