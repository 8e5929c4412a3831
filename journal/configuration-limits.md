# Limits of a configuration, and growing a roster

## Configurations that validate but cannot run

`change propose --cell-count 32000` was accepted. Its table of 82 MB exceeds the 64 MiB frame, so no later block could be built.

| Option | Result |
| --- | --- |
| Tighten `Validate` | Verification calls it, so a saved chain with a large table would stop verifying |
| Check in the commands only | A change file from an older program would still stop the ledger |
| `CheckLimits` in the commands and where a replica accepts a change | Chosen. Deciding and verifying a block still use the old rules, so replicas of two releases cannot disagree on a block |

The frame limit was the wrong bound to look for. With padding, three products grow faster than the table:

| Cost per round | Defaults, 6,000 members | Worst valid configuration | Limit |
| --- | --- | --- | --- |
| A member's upload, with ceil(5K / members) decoys | 226 KB | 213 GB (1 member) | 16 MiB |
| Expanded decoy keys, 4K tables of two blocks a cell | 671 MB | 2.2 TB | 2 GiB a second |
| A server's input, one of three down | 130 MB | 290 GB | 512 MiB |

These are computed from the encodings. The upload limit admits the former default table with two members (12.9 MB), so that an
upgraded ledger can save a change that leaves its table alone. The limits keep frames and memory bounded. They cannot know the
operators' links, so a block without a table can still save a correction.

Each boundary ran for 10 s under `meridian bench --rate 1` on one shared 32-core machine, and saved every entry:

| Boundary | Members | Table, capacity | Upload per member and round | Void rounds |
| --- | --- | --- | --- | --- |
| Smallest roster | 2 | 2 x 32, 20 | 908 KB | 0 |
| Smallest tables | 12 | 2 x 8 and 4 x 4, 10 | 104 and 84 KB | 0 |
| Upload | 5 | 2 x 256, 160 | 14.1 MB | 0 |
| Two cells an attempt | 200 | 1 x 256, 160 | 235 KB | 0 |
| Largest table | 200 | 1 x 2,048, 40 | 564 KB | 0 |
| Expanded keys | 200 | 2 x 819, 160 | 1.3 MB | 0 |
| Largest capacity, 5 s rounds | 200 | 2 x 1,023, 640 | 5.6 MB | 0 |
| Earliest and latest schedules | 12 | 2 x 64, 40 | 525 KB | 0 |
| Attempts a second, 100 ms rounds | 200 | 2 x 64, 64 | 131 KB | 70 |

The machine's load average rose from 6 to 212 during these runs. The last had 32 void rounds at a load of 90 and 15 at 27,
and none with 40 members. The limits on members and on a server's input were not run.
In the simulator 8% of the smallest tables count as damaged, so the defaults have four cells an attempt.

One default table for all rosters would make each of 12 members upload 6.0 MB a round. A table computed from the member count
would change with every admission. Four sizes keep every default roster under 10 Mbit/s.

## Pending members

An admitted member counted toward the minimum of participants before it had connected, so a change could at most double
the roster: 11 changes from 5 to 6,000.

| Option | Result |
| --- | --- |
| Count only members that took part recently | Whoever cuts members off lowers the minimum, and so the anonymity set |
| Activate on first connection | Servers would change the roster without the operators' signatures, and each activation would add a transition to every receipt |
| A signed, irreversible activation | Chosen: two changes |

Activations list indices, 4 bytes each, because every receipt carries them. The size limit of a change rose from 256 KiB to 1 MiB.

A member is active at once if two thirds of the resulting roster are connected. A simple majority would leave no slack
for one failure, and a rule that ignores who is connected lets single admissions add up to a pause.
