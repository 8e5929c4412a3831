# A full outbox exceeded its memory limit under the race detector

**Found by** a developer. `TestFullOutboxHasBoundedMemory` measured 8.59 MB with `-race`, against a limit of 8.39 MB.

**Cause.** Each request had two slices with one element per submission, and fields for a cancellation and a failure that few requests have.

**Fix.** One slice holds the sequences and offsets. Requests without a cancellation or failure share one empty value. The test now measures 7.94 MB with `-race`.

**Cost.** One allocation for each cancellation or failure.
