# Resuming a batch

**Problem.** An interrupted `meridian submit` must be safe to repeat, because the ledger cannot delete a duplicate. Two
equal lines can be two real events, so equal content alone must not suppress a record.

The first three options were rejected by reasoning and not built.

| Identity of a record | Failure |
| --- | --- |
| Random key, kept in a state file | Standard input has no natural place for the file, and losing it duplicates the batch. |
| File name and line number | A renamed file or an added blank line duplicates records; tomorrow's file of the same name conflicts. |
| Content and occurrence number | A line that also occurred in yesterday's file is silently dropped. |
| Hash of all the file's records, recipients, content, occurrence number | An edited file is a new batch; an equal file is never posted again. |

**Choice.** The last, because it never drops a line of a new file. `--batch-id` replaces the file hash and so covers both
of its failures. The hash is over the decoded records, so saving a file with another encoding does not change the batch.

**Measured.** On `meridian dev` with 12 members, a 500-line sealed batch was interrupted after 3 s, with 16 records saved,
and run again. The second run took 60 s, at the allowance of 8 writes a round. The recipient had 500 records of the batch.

**A full outbox.** The API queues a request whole or not at all, so waiting alone would never finish a request that is
larger than the outbox. The sender first halved the request after every 429, down to single records. Those are not packed,
and take the outbox's reserve for urgent records. It now halves only if the outbox is empty, and otherwise waits.
