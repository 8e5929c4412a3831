# The console announced new records late

**Found by** an independent tester of the fixes to freshness.

**Symptom.** After [every list began to wait for a block](read-after-a-resume.md), an open inbox announced a record up to 31 s late, and took 3.6 s to open.

**Cause.** The console repeats a search after ten times its duration, and took the wait for work of the node. One page needed up to four such requests.

**Fix.** The node states its wait in `Server-Timing`, and the console subtracts it. The requests that follow a page's own pass `stale=true`.

**Test.** `TestConsole/waits_delay_no_refresh`. **Cost.** One response header.
