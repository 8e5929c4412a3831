# A record that began in a gap was reported for only 3,600 blocks

**Found by** an independent tester of records. An author stopped in the middle of a pack, and the recipient lost those blocks. The
author completed the pack over 3,600 blocks later. A search of that time listed 0 of 80 records, and no omission.

**Cause.** Any block after a gap with an entry of an unfinished record extended the gap for good. Most such records finish a round later,
so without a window no answer would ever have been complete again. The window turned "unknown" into "nothing is missing".

**Fix.** The window is gone. The commit file lists the blocks with such entries, and a block leaves the list when its records are
complete. The list has 64 elements. A block that stays for 3,600 blocks, or is displaced, becomes a permanent gap.

**Tests.** `TestRecordThatBeganInAGapIsReportedAfterAnyDelay`, `TestEveryBlockWithAnIncompleteRecordStaysInAGap`.

**Cost.** The commit file has version 4. A node with `unscanned_blocks` reports an omission for the newest blocks while a record
of several entries is arriving. Blocks that an earlier release scanned beyond its window are not examined again.
