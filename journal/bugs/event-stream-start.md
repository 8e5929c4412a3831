# An event stream skipped blocks after an early reconnection

**Found by** independent testers of the clients. A stream without `from` that was cut before its first block resumed at the later tip.

**Cause.** The client had no event ID to send back.

**Fix.** Such a stream begins with the ID of its starting height and no data. By the standard for server-sent events, that sets `Last-Event-ID` and dispatches nothing.

**Test.** `TestEventStreamNamesItsStartBeforeItsFirstBlock`. **Cost.** A hand-written parser must ignore an ID without data.
