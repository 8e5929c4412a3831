# Blocking a sender

**Problem.** One sender added 20 MB to an inbox in 40 s, and the recipient could neither stop nor delete it.

**Choice.** The inbox keeps a file of authors and ranges of heights, and skips their entries after trial decryption. A purge copies the log without one author's items.

| Option | Verdict |
| --- | --- |
| Hide the author in queries | Frees no space, and every page pays for the flood. |
| A set of names, without heights | A rebuild would drop the records from before the block, or restore those from before an unblock, below the cursors that readers have stored. |
| Purge by a rebuild from the ledger | Little code, but impossible once blocks are pruned, which is the usual state. |
| Punch holes into the log | Needs no free space, but depends on the file system, and the indexes would keep the author's keys. |
| Copy the log, and rebuild the index | Chosen. It costs time in proportion to what is kept. |

The commit file decides the purge: it describes the new log, and has a flag that makes the next start finish the rename. A test fails every file system call in turn and cuts the power.

The cursor of a record whose hold expires once counted the records that other authors released in that block. It now depends on its author's index alone, or a purge and a rebuild would
have moved it. One dependence remains: above the limit on the number of holds the oldest ends early, and a purged author's hold no longer counts in a rebuild.

A failed purge does not stop the scan. A flood may have filled the disk, and the copy needs more space than the next block does.

`blocked_sender` is the only omission that does not change the exit code. The member chose it, and it never ends, so every script would otherwise fail for ever.

On `meridian dev`, one sender of compressible records added 19.9 MB to an inbox in 35 s. Blocking it took 0.8 s, and the purge 1.2 s, after which the directory had shrunk from 22 MB to 56 KB. Both times are mostly the wait for a block.
The review found [three faults](bugs/blocking-a-sender.md), and that nothing showed who fills an inbox: incomplete packs and chunks are in no list. `inbox senders` reads the log for that. A counter for each sender
would be quicker, but every rollback, recovery and purge would have to maintain it.
