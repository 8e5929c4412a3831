# Replicas could see that private work had held back pruning

**Found by** the [review of overload](../overload-review.md), by reading. After its retention is raised, a member fetches the earlier blocks. If its outbox
or an archive had delayed pruning beyond the new retention, it fetched nothing.

**Cause.** The store's first height decided whether to fetch.

**Fix.** While pruning is held back, the store records where it would start otherwise. If the new retention begins below that height, the member
fetches and stores the blocks like any other, and then deletes them. Earlier releases ignore the new empty file.

**Test.** `TestFetchAfterARaisedRetentionDoesNotShowThePruneLimit` compares the traces of three members.

**Cost.** One needless fetch, with its disk space. Backups omit the file, so a member that is restored with a raised retention still fetches nothing.
