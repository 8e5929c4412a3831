# A ledger idled for eight rounds after its members started

**Finder.** 2,500 members needed 10 to 26 s to start instead of 7 to 11, and 6,000 settled after 30 s. Counting the members' states twice a second showed all of them connected
in round 9, and no share until round 16.

**Cause.** The handshakes saturate one machine, so the workers ask for the fallback schedule, which uses every eighth round. A worker tells its members when that ends, but it knew members
only by their shares. A process begins with a probe, so new members never heard it.

**Fix.** The notice also goes to sessions that have only probed. `TestEndOfFallbackReachesMemberThatHasOnlyProbed` checks that.

**A second cause** showed once that was fixed. Of 700 members on four threads, 246 were overdue in the round of block 1, and so [never got it](../stalled-members.md). Each dialed a replica, and took no part
for up to five rounds. The resend had covered only sessions that had been sent a block. It now covers every round from a session's first late part.

**Result.** With the first fix and 6,000 members on 32 threads, the ledger settles after 14.8, 17.7 and 18.4 s, against 25.5, 21.2 and 31.3 s in alternating runs. With both, 2,500 settle after
12.9, 13.9 and 13.2 s, against 19.0, 18.6 and 27.1 s. Those commits differ in other changes too. The second fix alone, with 700 members on four saturated threads, gave 13.9, 15.2 and 21.9 s against 18.7, 23.1 and 16.0 s.
What remains is the servers' recovery and election, about 3.5 s, 36,000 handshakes, the probe, and the three full blocks that the benchmark waits for. Dialing standbys later would halve the handshakes, and was not built.
