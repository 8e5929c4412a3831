# A long poll outlived its token

**Found by** an independent tester of the clients, on real processes.

**Symptom.** A poll of the inbox was opened, and its token was replaced. It then delivered a record that was posted 20 s later. A poll can last ten minutes, and an event stream for ever.

**Cause.** The token was checked only before the wait.

**Fix.** Polls and streams check it again whenever they wake, and a stream also before each block: a second tester had shown that a slow reader never waits. A poll then gets 401, and a stream ends.

**Test.** `TestReplacedTokenEndsItsLongPollAndItsStream`. **Cost.** One look at the token files per wake-up and event.
