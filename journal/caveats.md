# Every warning, caveat and option

**Problem.** No caveat may excuse a wrong result, a loss or a leak under the defaults that could be fixed. A model read the README, the pages for members
and operators, the protocol, the limits in the other specifications, the settings and the help of the commands other than `bench`. It searched the code comments for warnings.

## Fixed

| Caveat | Why it was not acceptable | Test |
| --- | --- | --- |
| A node stops when its ledger copy cannot be written | The outbox can fill the disk, so the exit shows activity | `TestTrafficIsIndependentOfTheDisk`, `TestStoreWithRetriesOpensOnAFullDisk` |
| At most 64 blocks wait for a member's disk | A hanging fsync changed its traffic | The first of those, and `TestEntriesAreSentWhileTheLedgerSyncHangs` |
| A node does not start with an outbox or inbox that it cannot open | Only a member that writes or receives has much to damage | `TestUnopenableFilesKeepCoverTraffic` |
| After a failed fsync a member restarts at a lower height | It retracted `saved` without a power loss | `TestAnyFailedDiskCallIsRetried` |
| Only a *starting* node refuses to seal with an old roster | A node that was cut off kept sealing to a replaced key for any length of time | `TestOutdatedRosterSealsNoRecord` |
| Ledgers under 1,000 members have no decoys | Their count leak was 0.92 against 0.59. The threshold is now a ledger parameter, which is 0 except in `dev`, `bench` and test clusters | `TestSmallLedgerHasDecoysByDefault` |
| A change once voided 3 rounds | The docs promise at most one | `TestMembersOfOneProcessShareTheCostOfAChange` |

[member-disk.md](member-disk.md) has the design and the measurements.

## Inherent

| Caveat | Reason |
| --- | --- |
| Entry counts expose a busy member, a fast batch or a large record; observers see who is offline | Every member gets every entry. The initial design states this limit; [count-leak.md](count-leak.md) has the defences |
| A dishonest group or colluding members shrink the anonymity set; garbage passes the audit; raw payloads are linkable | Stated limits of the initial design |
| A dishonest server can void rounds or stop the ledger; rounds need half of the roster | Progress assumes crashes only, and pausing is what protects anonymity |
| Groups of 3 can fork with an old disk and a silent replica in each; delete `consensus` after a snapshot; never repeat `store init` | A replica cannot tell these from an ordinary restart or a first start |
| A lost outbox, or damage to both of its copies, loses unsaved requests; lost operator, group and seal keys | No other copy may exist, except a backup |
| A submission that failed with a disk error can reappear | The disk also refused its removal. An idempotency key makes the retry safe |
| After 32 MiB of blocks without a working disk, the later ones are fetched again, visibly; a stalled height fires an alert | Memory is bounded, and someone must repair the disk. Both show a disk fault and not its cause |
| Records sealed within 10 minutes of a rotation, or queued before it, can use the old key | The author cannot know of a block that it has not received. Servers of all three groups can extend that time by reporting a pause |
| Processor contention shows in packet timing; a member's machine, API traffic and metrics are trusted; erasure is best effort | Outside the process's control |
| `submit` takes equal input for a repetition | It cannot tell a retry from a second event, and a duplicate is permanent. It prints a notice if the input is already saved |

## Kept by choice

| Caveat | Reason |
| --- | --- |
| A power loss lowers a member's height until it has caught up | Nothing is lost. An fsync per block would add to every entry's latency |
| A node does not start if `ledger/` cannot be opened | That directory does not depend on what the member writes, and an existing one opens on a full disk |
| Catch-up connections are not shaped, and a server can time a node's reaction to a close | No longer dependent on the disk, but still on processor load. Not measured |
| Sealed records have transferable signatures and no forward secrecy; nothing is post-quantum | Custody records must be provable, and readable again after a lost disk |

## Not the default

| Option | Consequence |
| --- | --- |
| `retain_blocks`, `checkpoint` | After a lost outbox, a repeated request that is older than the first block is saved again and identifies its author. Keeping every entry ID would grow without bound, and would not cover a checkpoint. Asking a server would name the entry. The page for these settings now says so |
| `--unordered`, `--ordering-field`, many ordering keys | A fast batch shows in the counts. The default is one key |
| `allow_remote_api`, `#token=` in the console's URL, `--prove-authorship`, `--allow-pause` | Each is explicit, and its description states the cost |
| `DisableShaping` | An option for test clusters. No setting of a production node reaches it |
