# Delays that remain, and why

We looked for a fix for each of these. [Later attempts](muting-attempts.md) closed none either.

## Slow drains

A member with one entry sees the same headers after a pause at the mean load and at peak, because every table is padded. A rule that sends it within 15 s in the first case
puts 200 attempts a round into the second, and K is 160. Some load in between lies at the threshold, where an overflow shows single members to one group.
[Rules that react to the first overflow leak too](../off-peak-drain.md). Only a larger table allows a faster drain.

## Dishonest members and strangers

| Attack | Result |
| --- | --- |
| Jamming | The [larger table](overflows-under-a-stride.md) restores 20 entries a second with 130 jammers (`TestFirstReleaseGoodputWith130Jammers`). Jammers cannot be excluded: servers that could tell who wrote garbage could tell who wrote an entry |
| Silent members close the stall window | To a worker, 130 adjacent members that acknowledge nothing look like a link that dropped those stripes. Ignoring both would bring back the collapse on slow links. Remembering such members would only limit repetitions |
| Strangers delay handshakes | A connection has no key before its handshake. Reserving slots for the servers' addresses helps no member |

## Dishonest servers

Progress is promised only if servers fail by crashing.

| Attack | Why no small change helps |
| --- | --- |
| A worker withholds its table | The sum needs every accepted share. Repeating the round without that worker's members would open two sets, whose difference shows what they wrote. Excluding it from later rounds needs evidence, and to the others a withheld table looks like an aggregator that denies having it |
| An always overdue aggregator excludes a member | To its peers it looks like an honest one on a slow ledger, where [each demotion voids rounds](attempt-window-under-a-stride.md) |
| A group confirms a height that does not exist | To the restarted member, this looks like the only honest group, while two others hide later blocks. Writing then would repeat attempts, and the barrier trusts no clock that could tell the two apart |
