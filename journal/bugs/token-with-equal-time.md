# A token that was installed with `cp -p` was ignored

**Found by** an independent tester of the clients. The file kept its size and modification time. The old token still got 200, and the new one 401.

**Cause.** A file counted as unchanged while its inode, mode, size and modification time were.

**Fix.** The time of the inode's last change counts too.

**Test.** `TestOverwriteThatKeepsSizeAndModificationTimeApplies`. **Cost.** A second `stat` per file and check.
