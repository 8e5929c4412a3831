# A successor for a lost operator

## The problem

Every block needs a majority of every group, and every change all three operators. One operator that vanished ended the chain. Letting two operators replace the third
is no answer by itself: they would name a front as the successor, hold all three shares, and see every author.

## The design

A succession is a block whose change replaces one group and nothing else. Majorities of the other two groups certify it, offline. One rule admits it:
**a header whose hash the verifier has been given may lack one group in its certificate.** Everything else is unchanged. Catch-up, checkpoints, receipts and
backups carry the block like any transition, and the minimum of participants makes rounds wait for more than half of the members.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where acceptance is | A setting and a flag | A field of the genesis file reaches every command for free, but a file from two operators would carry it unseen. So would a `trusted_checkpoint` |
| Who certifies | A command on each stopped replica | Consensus among two groups: a second quorum rule in the code that runs every second, for an event that may never come |
| The roster | Cannot change | Two operators could otherwise revoke members until those that accept are a majority |

## The last block

The lost group may have collected the others' signatures for one more block, and delivered it to a member that is now offline. The survivors then hold that block signed but uncertified.
A succession at its height would replace a saved block. Asking the members as witnesses misses the offline one.

So the succession **keeps** that block, and the survivors certify both. Its hash goes into the settings too. We tried to bind both blocks to one hash, but a node
verifies the kept block before it has seen the succession, so that needed a second certificate format.

If only one group has built the block, the other cannot check it, because the lost group's decryption shares never reached it. Two rules were possible:

1. It signs on the first group's word. One dishonest group could then insert any block.
2. It signs a succession without the block, which proves that the block has no certificate, and the first group then gives the block up (chosen). That fails only if the group that
   signs first and the lost one are both dishonest.

## The model

`model/succession.pml` came before the code, and has 2.0 million states for two honest groups of three. It **refuted our first design.** That let a replica sign any number of successions, so that
operators could correct a mistyped address. A replica could then sign one that replaces the block, and afterwards one that keeps it. The second signature is also a signature of that block,
which the returning group completes. A replica now signs no block at the height of a succession that it has signed, and its file `succession-v1.json` remembers both.

Each rule has a case that fails without it: the fence, the check of the signed block, giving it up, the own group's word, the rule above, and the setting.

## A lost disk

The fence was only a file in `data_dir`. With one emptied certifier and one replica that never certified in each surviving group, a returning group could get an ordinary block certified beside the succession.

| Option | Assessment |
| --- | --- |
| Learn the fence from the replies of start-up recovery | The other certifiers are stopped. An empty disk would have to wait for all of its group, in every ordinary outage too |
| Require all replicas to certify | One more dead replica would end the chain |
| **A replica certifies only hashes that its settings accept, and signs no block while its chain lacks one** | Chosen. The settings need those hashes two steps later anyway. A mistyped hash stops that replica, with a warning |

Settings that are restored from before the certification still lose the fence. The model has no disks, so only tests cover this: `TestSuccession` removes the files before the lost group returns.

## Results

`TestSuccession` runs the procedure on processes under load, with a last block that the lost group could still certify. The lost group returns between certification and acceptance, and gets no block.
With two of five members no round succeeds, and with three they resume. No entry was lost, repeated or misordered.

## What remains

- [An independent review](review-of-succession-and-replication.md) found that a replica could certify after an empty disk, which is fixed. It also found that the public entries of a replaced round recur, which is not.
- Two published successions could split the members. Nothing but the operators prevents that.
- A replica whose disk is older than its last signature certifies what it should refuse, as it would vote.
- A node that has missed both a succession and a later switch of protocol needs the new release installed by hand.
