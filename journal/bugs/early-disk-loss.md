# A disk that was lost in a member's first hour hid its public entries

**Found by** the project's own review. Lists lacked the entries, without an omission.

**Cause.** An empty disk counted as a delayed first start until the member had been active for 3,600 rounds.

**Fix.** A node with an empty disk reports `lost_outbox` if any block between its activation and its start has an entry that does not look sealed. That alone causes no refusal.

**Test.** `TestEarlyDiskLossIsReported`.

**Cost.** A member that first starts after its activation, and after another member's public entry, needs `outbox dismiss-loss` once.

**Snapshots stay undetected** (`TestKnownIssueSnapshotHidesLostPublicEntries`): the disk is that of a restart, and headers count participants without naming them.

| Attempt | Result |
| --- | --- |
| The rule above at every start | It reports the snapshot, and also every ordinary restart during which anybody posted a public entry. Operators would learn to dismiss it. |
| Drawing one-time keys until they carry a tag of 10 bits | 29 ms of processor time per entry, as the mean of 100. One foreign entry in 1,024 would still raise a false report, and each further bit doubles the time. |

Two more were not built. Marking the decoy that follows a public entry would let a stolen key file attribute that entry. Servers could report the last round
in which they saw a member, but forget it when they restart.
