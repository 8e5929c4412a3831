# Returning members catch up slowly on busy links

**Found by** a developer who tried to reproduce the [low participation](late-resumption.md) of `far-members-cut`.

**Symptom.** Two runs on real processes had 120 members and 3 x 3 replicas. The far third, at 250 ms with 0.5% loss, was cut off for 60 s.

| A server's link toward members | Participation after the return | The far members |
| --- | --- | --- |
| 33 Mbit/s | Over 7/8 within 10 s, no stride | Had all blocks after about 35 s. Their backlog was saved after 118 s |
| 14 Mbit/s | The same | Still lacked blocks after 6 minutes. 469 entries were unsaved when the near members exited, after about 155 s |

The harness waited indefinitely in the second run. It now fails two minutes after the end of the load.

**Cause.** A replica gives old blocks half of the rate that rounds would leave after the loss of another server, and at least 1/60 of its link.
The slower link left only that minimum: 270 KB/s from all replicas, for about 170 MB.

**Not fixed.** No change was tried. A larger budget takes link time from the rounds of all members, and needs measurements at full size on an idle machine.

**Test.** `TestKnownIssueReturningMembersCatchUpSlowlyOnBusyLinks`. With a high declared link rate, its members catch up in time.

**The low participation did not recur.** In the simulator, with stripes at 45 to 65% of each link and cuts of 20 or 60 s, all members took part again within 10 s.
Up to a quarter of the seconds then had no new block. A run with 300 members overloaded the shared machine before its fault began, and was stopped.
