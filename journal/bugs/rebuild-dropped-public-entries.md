# A rebuild of the sent archive dropped public entries silently

**Found by** an independent tester of the operator's tools. After a restore of the outbox alone, one flipped bit in `sent/log` left 4 of 7 records
and no omission.

**Cause.** A rebuild needs blocks, keys and the outbox, and only the first two were checked.

**Fix.** Before a rebuild, the scanner reads the intact frames of the old log. The blocks of entries that the outbox no longer recognizes become
`lost_outbox`. The old log stays as `log.replaced`.

**Test.** `TestRebuildReportsThePublicEntriesThatTheOutboxHasLost`. **Cost.** One more read of the log. An entry is still missed if the damage
covers both of its frames, and the range has no other such entry around it.
