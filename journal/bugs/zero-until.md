# `until=0001-01-01T00:00:00Z` selected every record

**Found by** an independent tester of the clients, by reading. Programs send that time for a variable that was never set.

**Cause.** It is Go's zero time, which filters take for no bound. **Fix.** The API and the commands refuse it.

**Tests.** `TestUntilInYearOneIsRefused`, and a case of `TestInvalidRequestsQueueNothing`. **Cost.** None.
