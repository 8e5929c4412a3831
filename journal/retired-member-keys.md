# Retired signing keys of members

## Problem

A record signed with a member's old key, 1,001 blocks after its rotation, reached the inbox under that member's name, and `verify`
exited with 0. [We had chosen that](seal.md#cost-of-trial-decryption) when a queued record kept its first signature, and had only
flagged such records. It made rotation useless against a thief.

## What the releases save honestly

We ran both released programs on one `dev` cluster, and rotated four members while their records were queued.

| Queued by | Rotated under | Records | Saved with the retired key |
| --- | --- | --- | --- |
| edd0bbd | edd0bbd | 12 | 10, in blocks of version 1 |
| edd0bbd | edd0bbd, just before the upgrade | 40 | 2 in blocks of version 1, and 34 in blocks of version 2 |
| edd0bbd | 1436264 | 90 | 62, in blocks of version 2 |
| 1436264, 12 entries each | 1436264 | 20 | 0 |

Our guess was that 1436264 always seals again, so that the header's version would settle the matter. It checked only the
recipients' keys of a migrated record. The opposite guess, that a record in flight needs a few blocks of grace, was wrong too: a
share names its configuration, so none crosses a change.

## Options

| Rule for a retired key | Result |
| --- | --- |
| Never valid | Loses rows 1 to 3 |
| Valid for some blocks after any rotation | Keeps them, and gives every future thief that time |
| A new header or change version marks blocks of this release | Exact for the future. Both released Go clients and verifiers then refuse every new receipt, and a forgery in a block of 1436264 stays valid |
| Proposals mark a rotation through an unused parameter | Released parsers accept it, but a rotation proposed with an old program would leave the key valid, unnoticed |
| Valid in blocks of version 1, and for 1,000 blocks after a rotation in such a block | Chosen. Keeps rows 1 and 2 |

The 1,000 blocks can only follow a rotation made by the first release, in which the key was valid anyway. A further rotation or a
revocation ends them. The number is a judgement: about 17 minutes of rounds, and a pause for the upgrade does not count.

## What the rule costs

Row 3 cannot be kept. Its disclosure has a rotation in a block of version 2, and then a record by the old key, exactly like the
forgery. The thief holds the same key file as the honest node, so no byte of the record tells them apart. We refuse both. The same holds
for row 2 beyond 1,000 blocks.

Such a record stays in every archive that has it, with its flag and its receipt. The node refuses its disclosure and says why, and
a new scan ignores it. Its author can still vouch for it with `receipt --prove-authorship`, which signs with the current key, or
post it again. `disclosure/testdata/1436264` has a real file of each of the first three rows.

A proof of authorship already refused a key that was replaced before its entry's block.
