# A parent directory without fsync stopped a node

**Found by** an independent review of the design, and shown with injected errors. If fsync of the directory above `data_dir` returned EINVAL, a replica did not
start and a member answered submissions with 500.

**Cause.** The node syncs that directory to make its own name durable, and tolerated only a denied read. It tolerated that inside its own directories too.

**Fix.** EINVAL, EROFS and a denied read are tolerated for the one directory above the node's own, and for no other.

**Test.** `TestParentWithoutFsyncIsAccepted`, with a parent on procfs. **Cost.** None.
