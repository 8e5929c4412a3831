# `submit` succeeded for a record that was being cancelled

**Found by** an independent tester of the clients.

**Symptom.** In a pause, `submit`, `cancel` and the same `submit` again ended with exit code 0. The record was never saved.

**Cause.** The command took every pending state for a success, whatever its reason. The [console](console-outcomes.md) already checked it.

**Fix.** The command names the record and exits with 5, since an earlier attempt may still turn out to have saved it.

**Test.** `TestRepetitionOfARecordWithAPendingCancellationIsNoSuccess`. **Cost.** None.
