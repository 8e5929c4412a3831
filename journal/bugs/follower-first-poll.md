# A follower ended if the node restarted in its first five seconds

**Found by** an independent tester of the clients. `inbox --follow` exited with 3 although it had connected.

**Cause.** A follower resumes only after the node has answered once, and its first request was a long poll.

**Fix.** The first request does not wait for a record. A restart before its answer, about one round, still ends the follower with an error, as a wrong address does.

**Test.** `TestFollowerSurvivesARestartInItsFirstLongPoll`. **Cost.** One more request.
