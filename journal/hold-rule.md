# The hold rule

## Problem

Padding removed the public entry count on which pacing, stalls and the drain relied. A backlog must still not overflow the table:
an overflow is public, so an attacker who brings the load near K = 128 can probe for one member's part. The design gave a rule with one debt per
member, and asked for two changes: an entry's debt counts only the bad rounds since its submission, and a failover costs no extra latency.

## Method

`go test ./internal/member/private/hold -v` runs the production rule and admission schedule on queues: 6,000 members, Zipf 1.0,
42.5 entries a round, no collisions, three seeds. The variants ran on a floating-point copy of the admission rule.

| Debt of an entry queued for a of an outage's b rounds | Highest load after a 60 s pause | Overflows | Drained after |
| --- | --- | --- | --- |
| a, as asked | 172 to 204 | 6 to 8 | 143 to 144 s |
| min(b, 2a) | 122 to 136 | 0 to 2 | 101 to 116 s |
| min(b, 4a) | 108 to 124 | 0 | 100 s |
| **min(b, 4a), and the first round's entries spread over 4** | 90 to 98 | 0 | 100 s |
| The same, on the real schedule | 90 to 111 | 0 | 100 to 106 s |

With debt a, the first round releases 0.6 times the arrival rate times the harmonic sum of b, which grows without bound.
The last change is needed because no attempt is allowed in the first round after a pause, so the second carries two rounds of arrivals.

| After 2 void rounds, eight times | Highest load | Overflows |
| --- | --- | --- |
| Everything at once | 138 | 2 |
| **One void round per round, oldest first** | 98 | 0 |

The second void round's entries then wait one more round, but no longer than those of the first.

Under tenfold overload, goodput is 44 to 50 a round during the first 50 rounds, while admission halves five times, and 71 to 83 afterwards (five seeds).

## Failures and wrong guesses

- The simulator found entries that waited for an hour. The rounds between the genesis and the first block had counted as an outage.
- It also found single entries that waited for minutes on an idle ledger of a few members, after long faults or a wrong clock. Each member now releases
  2.5 / roster size further entries a round. That equals its mean decoy rate, and is negligible at 6,000 members.
- Releasing particular entries does not work with ordering keys, since a released entry waits behind a held one and they then leave
  together. The rule counts per ordering key. The cost: behind n held entries of one key, the newest n entries of that key wait.

[overflow-leak.md](overflow-leak.md) replaces this rule, and moves its load model to `test/countleak`.
