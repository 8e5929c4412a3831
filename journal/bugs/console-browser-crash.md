# A crash of the browser made the console save a post twice

**Found by** an independent tester of the clients.

**Symptom.** The reply to a post was lost, and Chromium was killed 2 s later. After its restart, the repetition made a second record.

**Cause.** The idempotency key was only in local storage, which the browser writes to its disk some time later.

**Fix.** The request waits for a strict IndexedDB transaction that stores the key. Each page load and each post copies those keys back to local storage.

**Test.** `TestConsole/repetition_after_a_browser_crash`.

**Cost.** Two synced writes per post. A browser that cannot write to IndexedDB cannot post, and says so.
