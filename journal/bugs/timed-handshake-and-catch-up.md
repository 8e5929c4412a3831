# A server could time a member's handshake and its catch-up reads

**Found by** the [review of our assumptions about the kernel](../kernel-assumptions.md). [The fix of the close](timed-close.md) left both.

## Handshake

**Cause.** A dial pauses private work for 150 ms. A server that delayed its TCP or TLS handshake beyond that got the reply as soon as the member ran.

**Fix.** After the pause, a handshake writes only at multiples of 100 ms, and private work pauses for 20 ms around each. It does so even if nothing has
arrived. A pause that began at the arrival would let the server search for the latest arrival that still makes an instant, which is the reaction time again.
We rejected waiting for the next flush: that can take most of a round, twice per handshake, and every distant member would pay it.

**Test.** `TestReplyToALateHandshakeLeavesAtAScheduledInstant` failed before. We did not measure how well a server could tell members apart, before or after.

**Cost.** A handshake that takes over 145 ms takes up to 115 ms longer for each of its two writes. While a dial hangs, as to a server that drops all
packets, private work pauses for a fifth of the time or slightly more.

## Catch-up

**Cause.** Only the connections to workers were polled and had a fixed window. On a catch-up connection a read sent the delayed ACK, and autotuning moved the window.

**Fix.** All of a member's connections are polled. Those of a catch-up have a window of 1 MiB.

One connection fetched responses of 1.5 MiB on loopback, with an MTU of 1,500, on a machine with a load average of about 150. The first two rows have a `tcp_rmem` maximum of 6 MiB.

| | Before | After |
| --- | --- | --- |
| Window after each of 12 responses, prompt reader | 818 to 3,013 KiB | 1,024 KiB |
| The same after 4 responses, reader 1.5 s late | 2,598 to 3,087 KiB | 1,024 KiB |
| Median time of 36 requests | 6 ms | 10 ms |

**Test.** `TestCatchUpReadSendsNoAcknowledgment` counted 100 ACKs in 200 reads before.

**Cost.** A connection carries at most 1 MiB per round trip, so the eight of a gap reach its 56 MiB/s only up to 140 ms. That is calculated: the test kernel has no netem.

**Distant members.** An independent tester saw a catch-up take 63 s instead of 36 s, in one run. We repeated it behind emulated links, with both versions side by side on
one loaded ledger with rounds of 500 ms, three times before this fix and four times after it. The gap takes about the same bytes and time, so the transfer does not starve.

| Link and gap | Before | After |
| --- | --- | --- |
| 600 ms, 10 Mbit/s, 140 blocks | 19 to 21 s, 10.9 to 12.3 MB | 18 to 21 s, 10.8 to 11.8 MB |
| 1 s, 20 Mbit/s, about 250 blocks | 31 to 35 s, 20.2 to 20.7 MB | 30 to 38 s, 20.1 to 21.4 MB |

The tester's figure was the time until `is_caught_up`, which rarely holds when the round trip exceeds a round. Sampled once a second for 80 s, it never held on the first link,
in either version. On the second it first held after 37, 61 and 80 s before, and after 50 s, 76 s and twice never afterwards. These runs are too few to exclude a cost there.

## What remains

A server that sends more than about 2 MiB ahead of the reader closes the window, and sees the read that opens it. Any finite buffer has that limit.
We found no small remedy. Dropping the connection at the limit shows how much had been read until then, and would hit honest backlogs. Reading only
while private work pauses would let one server pause it for good. `TestKnownIssueReadAfterABurstSendsAWindowUpdate` shows it.
