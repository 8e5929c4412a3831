# A confirmed post's key returned after a crash of the browser

**Found by** an independent tester of the [earlier fix](console-browser-crash.md).

**Symptom.** Chromium was killed 2 s after a repetition was confirmed. The notice returned, and a new post with equal content was not saved.

**Cause.** The crash lost the removal from local storage, and recovery only added keys.

**Fix.** Recovery also removes a key that IndexedDB once had and has no more. Each key names its database by a random ID, so the keys of a release or of an evicted database stay.

**Test.** `TestConsole/confirmation_before_a_browser_crash`.

**Cost.** One more item in IndexedDB.
