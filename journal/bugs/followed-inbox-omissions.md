# `inbox --follow --limit` succeeded despite omissions

**Found by** an independent tester of the clients, by reading. A node that had skipped blocks printed a notice, and the command exited with 0.

**Cause.** Only the list without `--follow` turned omissions into an exit code. **Fix.** With a limit, the follower does too.

**Test.** `TestFollowedInboxWithALimitReportsOmissions`. **Cost.** None.
