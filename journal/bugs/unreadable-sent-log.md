# An unreadable sector of the sent archive was never repaired

**Found by** an independent tester of the repair of sectors.

**Symptom.** With one bad sector in `sent/log`, lists and new receipts got 503, also after a restart.

**Cause.** Before a rebuild, the node searches the old log for entries that the outbox has lost. That search skipped damaged frames, but ended at a read error.

**Fix.** It reads a bad sector as zeros.

**Test.** `TestUnreadableSectorOfTheSentLogIsRepaired`. **Cost.** None.
