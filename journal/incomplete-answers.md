# Answers that say what they lack

## Problem

Release 1436264 gave short answers with status 200. A lost `inbox/` after pruning listed 0 of 6 records, because a first scan that
began above height 1 was taken for a new member. The outbox chose between its own list and the archive's by comparing two counts,
so 3 repeated public entries hid 3 sealed records. The timeline read only the archives, and missed what only the outbox had. A filter
by recipient dropped every record from the first release, which stored no recipients.

## The record of coverage

The commit file of each archive now has one range of blocks for each cause of a gap. The scanner writes it in the same transaction
as the records. One function turns the gaps that overlap a filter into omissions, for every endpoint.

| Option | Result |
| --- | --- |
| Refuse with 503 or 410 | Rejected. The loss is permanent, so the member could never read its remaining records. |
| Derive gaps from the first stored block | Rejected. It cannot tell an archive that scanned a pruned block from one that did not. |
| A list of exact ranges | Not built. Two gaps of one cause merge into one range, which only overstates them, and the state keeps a fixed size. |

A record can begin in a gap and end after it. An incomplete record within 3,600 blocks therefore extends the gap.

## Detecting a lost outbox

Only the outbox identifies public entries, and the node cannot always know that it lost one.

| Option | Result |
| --- | --- |
| Report every downtime, or every outbox that starts after the admission | Rejected. Rounds start with half of the members, so every late one would get exit code 6 for ever. |
| A marker beside the key file | Rejected. That directory may be read-only, and is lost with the machine. |
| Decoys that their author can recognize | Rejected. A stolen key file would then remove their noise. |
| Chosen: evidence in the blocks before the start | An own sealed record that the outbox lacks, or, for a new outbox, a round in which all members took part. |

The second sign is rare with 6,000 members, so a member that posts only public entries can still lose them unreported. The first
version never saw that sign at all: it took an empty directory for a new outbox, but the directory already had its owner marker. Only
a run on real processes showed that, and a process test now covers it.

A later review found the opposite error. An outbox has no log before its first submission, so an idle member that was killed reported
a loss for ever. Blocks that the ledger copy already has are now no sign. The owner can also dismiss the report, which makes a third sign
affordable: a new outbox of a member that has been active for 3,600 rounds. One-time keys that their author can recognize would need no
sign at all. Searching for a key with 10 marked bits would take about 20 ms an entry and still claim one foreign entry in 1,000, so we did not build it.

## Making the outbox and the timeline agree

The archive is in ledger order and cannot take a record late. Scanning again for each repeated request needs every block, which
a member that prunes lacks. The timeline therefore merges a cached, sorted list of the saved submissions that the archive lacks. The
list is empty on a healthy node, and is refreshed from counts in the outbox's index. Subtracting it makes the comparison of counts exact.

Recovering all recipients of an old record takes one X25519 operation for each of 6,000 members. A filter names one member, so it
tests only that member's keys. Such a filter still reads every record of the first release.

## Search

`TSTU4100237` missed `TSTU 410023-7` and UTF-16. Deleting all separators on both sides was rejected: the query would match
`TSTU410023 75 kg`, and a disclosure would reveal that record. The index now omits all separators, and the matcher applies the
stricter rule of docs/archives.md to the candidates. The decoder for UTF-16 is ours, because the library's reports no offsets for highlighting.

One million events, old and new alternately on a shared machine, averages in milliseconds:

| Query | 1436264 | New |
| --- | --- | --- |
| Container number, page | 57, 43, 47 | 60, 56, 48 |
| Container number, count | 42, 36, 37 | 45, 39, 38 |
| Last 5 digits, count | 88, 46, 46 | 87, 85, 89 |
| Absent word, count | 147, 158, 144 | 160, 181, 174 |

Short numbers are slower, probably because digits on both sides of a separator now form trigrams. Rejecting one 800-byte body
takes 1.5 µs instead of 0.6 µs in ASCII, and 35 µs instead of 19 µs in Chinese.

A new version of the text index used to discard the whole index, during which every read failed. Now only the segments are rebuilt,
8 in each step of the scan: 27 s for a million records, with a peak of 32 MB. The first search during that time took 7.2 s.

## When `lost_outbox` is reported

The node reports `lost_outbox` for the blocks before its start in these cases.

- The outbox comes from `meridian store restore`, is a copy of the files, or has lost transactions.
- Those blocks hold a sealed record of its own that the outbox lacks.
- The outbox is empty, and every member took part in one of those rounds, or the member has been active for 3,600 rounds.
- The outbox is missing, and `sent` has records.
- At the upgrade from the second or third release, `sent` has a record that the outbox lacks.
- The outbox and `sent` are empty, and any member has saved a public entry since this one's activation, or a checkpoint skips blocks after an active member's admission. A late first start also gives that.

It reports later blocks too if they hold such a sealed record. A report then grows while another node with its key runs.
