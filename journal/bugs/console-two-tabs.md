# Two tabs saved an unanswered post twice

**Found by** an independent tester of the clients.

**Symptom.** One tab lost the reply to a post. A second tab repeated it with success. The first tab then repeated it too, and made a second record.

**Cause.** The tabs share the idempotency key in local storage, and the first success removed it.

**Fix.** A tab also keeps the keys of its own unanswered posts in memory, until it gets an answer or the user dismisses the notice there.

**Test.** `TestConsole/repetition_in_another_tab`. **Cost.** None.
