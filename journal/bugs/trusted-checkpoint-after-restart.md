# A started node could ignore its trusted checkpoint

**Found by** an independent tester of the operator's tools, in two ways. From the 16th change of a ledger on, a restarted member followed replicas with retired
keys and answered `saved` on their chain. And a node whose stored chain already contradicted a new `trusted_checkpoint` ran on it without an alarm.

**Cause.** The trusted headers are a field of the configuration that no encoding holds, so the configuration snapshot dropped them. Stored blocks were verified only
when they arrived, under the checkpoint of that time.

**Fix.** The snapshot's configuration gets the headers of the genesis. At every start the store checks its transitions, its tip and its block of the trusted
height, and refuses to open if one contradicts them. A member that has pruned that height can check only its transitions and the rounds of later blocks.

**Tests.** `TestSnapshotKeepsTheTrustedCheckpoint`, `TestStoredChainThatContradictsTheTrustedCheckpointIsRefused`.

**Cost.** Such a node does not start until its operator moves `ledger` aside.
