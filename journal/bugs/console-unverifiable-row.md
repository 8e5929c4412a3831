# A console row stayed "Unverifiable" after the node had found the record

**Found by** an independent tester, as a lead. Only a new load of the list showed "Saved".

**Cause.** The console polled only queued and submitted rows.

**Fix.** It also polls unverifiable rows, and accepts a final state for them.

**Test.** `TestConsole/unsaved_states`.
