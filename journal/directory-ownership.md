# Binding directories to their node

A member on another member's `data_dir` served its inbox and sent its entries. With `data_dir` deleted it answered 202, because
`fdatasync` succeeds on an unlinked file.

| Identity to store | Problem |
| --- | --- |
| Roster index or name | Unknown to a new member until it has fetched its admission |
| A hash of `entry_secret` | Lost with a replaced key file; replicas have none |
| Public signing keys, related through the key file or the chain (chosen) | A replaced key is undecided until catch-up |

Markers are names of empty files: they cannot be torn, and need no fsync of their own when 6,000 members start together.

An exit is visible on the network, so a member exits only on what markers and the chain show. Evidence in an unmarked outbox or
inbox makes the private half refuse while cover traffic continues. Idempotency keys are stored hashed, so an outbox with only public
entries shows no owner; neither does a replica's consensus state.

Detachment is checked after each sync and before each use of a path, by comparing inodes. A sticky flag would let a submission
change what the ledger loop sees, so the check keeps no state. The outbox itself detects [an overwritten log](bugs/overwritten-outbox-log.md).
