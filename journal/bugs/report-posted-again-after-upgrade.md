# A report was posted again after the upgrade

**Found by** an independent tester of the fixes, on real processes.

**Symptom.** The third release had posted a report with three `Subtotal` and three `Average` rows under `--summary-rows omit`. After the upgrade, the same command posted every record again.

**Cause.** Later fixes omit more rows, which changes all idempotency keys. The search for earlier readings mixes only the last four doubtful rows.

**Fix.** It also tries the rows that the third release omits. That covers row counts and notes as well as footers.

**Test.** Two cases of `TestOtherReadingOfAPostedFileIsRefused`. **Cost.** With a row flag, each reading of a file is split once more.
