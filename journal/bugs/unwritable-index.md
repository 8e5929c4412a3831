# An unwritable index directory grew memory

**Found by** a [review of the member's disk](../member-disk.md). While only the index could not be written, a member kept 40 more bytes for each entry.

**Cause.** `Add` took its entries before it tried to flush, so each retry of the owner added more.

**Fix.** A full table is flushed first, and `Add` takes nothing if that fails. The owner replays from the cursor once the directory is writable.

**Test.** `TestUnwritableDirectoryDoesNotGrowMemory`.

**Cost.** Until then, lookups of entries by ID fail, and so do the checks of keyed requests that need them.
