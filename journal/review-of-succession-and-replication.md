# Review of the succession and of a member on several machines

A model that wrote neither feature made this review. It is no human audit.

## Method

The code was read line by line, against `model/succession.pml`, [succession.md](succession.md), [replicated-member.md](replicated-member.md) and the manual: the ledger's rules for certificates and
changes, the ceremony, the fence and the replica's recovery; package `replication`, the merging of outboxes and subscriptions, and the forwarding of requests.
Three findings have a deterministic in-process test. No process test, simulator or model checker was run.

## Findings

All are fixed. The second has [its own page](bugs/entry-of-a-replaced-round.md).

**1. One lost disk lets a succession replace a saved block.** `certify` refuses a replica without a consensus state. But start-up recovery writes a state, with `HasLostDisk` and without the signed block, and that replica
then certifies. With the group's third replica, which never signed the block, it is a majority. The other group takes that as proof that the block has no certificate, and gives it up, although its own disks are intact.
Recovery needs replies of the lost group, so that group must have answered while its shares and signatures did not arrive. One dishonest group can arrange that. The model has no disks, so it could not show this.
`certify` now refuses a replica whose state has `HasLostDisk` at that height.

**2. A replaced round can name the author of a public entry.** Elsewhere a decrypted round is always saved, so no server sees an entry twice. A succession can replace a round that the lost group, or one survivor, has decrypted.
Members then accept the succession one by one, and the same entry appears soon after its author joins. The test shows only the recurrence. With a sealed record in its place, no one-time key recurred after the restart.
A fix must change the entry or hold it back, and a public entry's payload cannot change.

**3. A machine that has run by itself can drop acknowledged subscriptions.** The file with the higher version wins, and nothing checks that both have one history, as `ErrDiverged` does for outboxes.
As a follower, such a machine confirms the leader's changes and stores none. As a voter, it replaces the new leader's file, cursors included. The file now has [an identity of its history](replicated-member.md#histories).

**4. Status 503 can follow a request that took effect.** A follower repeats a repeatable request whose leader has failed. If no leader follows, or the next one refuses, the answer is 503, although the first may have committed it.
The manual said that 503 means that nothing was stored. A follower now answers 500 once a call was lost, also in place of 429, and of the 404 that a repeated deletion gets.

## What held

- No way was found for two operators to be followed without the setting. A certificate may lack one group only for an accepted hash, replicas do not order a succession, and all three groups' signatures do not replace the setting.
  A kept block's change still needs three operators. Neither a genesis file nor a checkpoint carries an acceptance.
- `checkReplica` has the model's rules, for intact disks. A fenced replica is suspended, which stops its votes, shares and signatures.
- Blocks, checkpoints, the store's checks and witnessed headers all use `Certificate.Verify`, and a configuration inherits the accepted hashes through clones, snapshots and rewinds.
  The exception is the witness's check under an earlier configuration, which lacks them and so refuses.
- No single fault was found that loses or repeats an acknowledged submission or cancellation. The cases were abandoned proposals, a leader elected alone, ties between slots, empty and copied disks, and a changed number of machines.

## Not checked

- Backups, the cold archive, archives, receipts, disclosures, shares and the clients were traced to their calls of the verifier. None was run across a succession.
- An empty disk also loses the fence. With such a loss in both surviving groups, a lost group that returns could seemingly get a block certified beside the succession. The settings now [keep the fence too](succession.md#a-lost-disk).
- The writer's recovery after a takeover, its watermark, documents in flight, webhooks, the preemption rule, and the link's timing.
