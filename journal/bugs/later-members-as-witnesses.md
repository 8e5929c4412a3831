# Restored replicas refused their witnesses

**Found by** an independent tester of the core, on real processes.

**Symptom.** The replicas and the founding members were restored from before an admission. The admitted members kept running with all blocks, and the ledger forked.

**Cause.** Their keys were not in the restored configuration, so their handshakes failed and nobody saw their certificates.

**Fix.** A replica that starts with blocks and without a consensus state accepts unknown keys as guests until rounds resume. It sends a guest the usual
welcome, to which members of the previous release also answer with a proof. It discards the guest's shares, and may ask it for blocks. After it has restored a
change, it does not vote for five rounds, because only then can it verify the next certificates.

**Test.** `TestMemberAdmittedAfterTheBackupsIsAWitness` in `internal/sim`.

**Cost and limits.** In that period, anybody who reaches the port learns the replica's height and time, and can occupy its 256 guest connections. A disk
snapshot whose `consensus` file was not deleted looks intact, and accepts no guest.

By default a member's copy starts at its admission. If no other node has the blocks before that, the ledger waits with `missing_blocks` instead of forking.
