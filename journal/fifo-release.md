# One FIFO rule, and the size of a table

## Problem

With joint decoys a table shows its count only by overflowing. The hold rule then has one job: keep a backlog from filling a table. An earlier simulation showed that
one cursor in submission time does that in 70 lines, and drains a pause of 60 s in 63 s instead of 104. It had no late blocks, exclusions, slowed rounds or damaged tables.

## What the first design missed

| Case | What went wrong | Change |
| --- | --- | --- |
| Outcomes arrive while later rounds are in flight | Two cursors must discard the later rounds' progress, and stall if every second round is lost (argued) | Keep intervals: a round takes the oldest held time, and a lost round returns it |
| Half of the members return from an exclusion | The other half is not behind, so its lists keep all their writes (calculated) | The table's size covers that case, which lowers s from 1.8 to 1.7 at 200 entries/s. No rule needs the participant count |
| Jamming with retries, after a pause | 85 of 4,068 tables overflowed | See below |
| A restart | The downtime would count as a backlog | It has no entries, so it is skipped |
| An outage of days | New entries would wait as long again | Beyond 2,160 rounds, the backlog drains proportionally faster |

Under jamming the allowance is 1, so busy members collect entries whose time the rule has already released. They send those just when the backlog resumes.

| The backlog drains slowly | Overflows at 40 entries/s | At 200 entries/s |
| --- | ---: | ---: |
| Until a table is decoded again | 1 of 2,034 | 84 of 2,034 |
| While the allowance is reduced | 0 | 19 |
| **The same, and half as long afterwards** | 0 | 0 |

The first two did not drain at all in that time. The last drains at a fifth of the speed, so that void rounds under lasting jamming do not add up without bound.

## Result

The model has Zipf authors at peak, three lists, and four colluders that claim all their writes in every round. Outcomes are 0 to 2 rounds late. With nine strategies, both loads and
six seeds, none of about 38,000 tables overflows. The fullest have 150 of 160 and 564 of 576 attempts. An attacker that sees no overflow learns nothing, but the bound is four
standard deviations, so about one table in 30,000 can overflow during a drain at peak. These runs do not replace the AUCs of `test/countleak`.

A pause of 60 s at 40 entries/s drains in a median of 63 s, and 55 to 69 s over nine seeds. The busiest member's own allowance sets the longer times.

The costs: new entries wait behind the backlog, and if fewer than one round in s is used, the backlog grows even at low load.

## Sizes

`sizing.Derive` takes the longest round up to 1 s in which the load fits K <= 640 and W <= 32. Shorter rounds would cut the wait, but a member's cost per round is fixed. They
have not been measured against each other on a network.

| Peak; busiest member | Round | K | W | Table | s |
| --- | --- | ---: | ---: | --- | ---: |
| 1; 0.5 | 1 s | 96 | 8 | 3 x 128 | 7.55 |
| 40; 4.3 | 1 s | 160 | 8 | 3 x 128 | 2 |
| 200; 20 | 1 s | 576 | 32 | 3 x 512 | 1.7 |
| 400; 40 | 0.5 s | 576 | 32 | 3 x 512 | 1.7 |

A table of 4 x 256 would need a third less AES than 3 x 512, but 32 more words from every member, and four members' garbage would fill half of it.
