# A server could time a member's close

**Found by** the [review of our assumptions about the kernel](../kernel-assumptions.md), and now measured. On a `dev` cluster, a proxy gave two members
an invalid TLS record about once a second for 150 s, and timed the close. Both had `GOMAXPROCS=1`, and one posted batches without pause. The
second run swapped their roles. The machine's load average was over 200 on 32 cores.

| Median, in two runs | Busy member | Idle member |
| --- | --- | --- |
| Before: delay of the close | 35 and 39 ms | 8 and 10 ms |
| After: delay of the close | 518 and 704 ms | 598 and 540 ms |
| After: distance from the member's usual instant in the round, within 60 ms of it | 0.9 and 1.0 ms | 5.5 and 0.8 ms |

Before, one probe identified the busy member with an AUC of 0.80 and 0.74. Afterwards the delay is the time to the member's next scheduled instant,
which is random for each member and visible anyway. Its AUC, 0.34 and 0.76, follows that instant and not the role.

**Cause.** The reader closed the socket as soon as it had read the invalid data, and private work delays the reader.

**Fix.** A member's host stops using an ended connection at once, but closes its socket only in the next flush. That covers invalid frames and records,
key updates, the peer's own close, and catch-up connections, which were closed right after their last response was verified.

**Test.** `TestShapedHostClosesASocketOnlyInFlushOrClose`. **Cost.** A server learns of a close up to a round later.

Late handshakes and catch-up reads have [their own entry](timed-handshake-and-catch-up.md).
