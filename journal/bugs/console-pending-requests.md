# The console answered for an earlier state of the page

**Found by** a model that used the console as a clerk would.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The page showed 13 matches, and the only file disclosed 123 | The first download went on, and its busy button ignored the second click | Opening another list aborts the download, and says so |
| "Accepted" stood under a text that was never sent | The message did not name its post | It names the earlier post, and a click during a request gets an answer |
| A proxy's JSON 404, 408 or 429 led to a second copy | It counted as a refusal, which discards the idempotency key | Only a response with the node's header is the node's |
| Searches stayed stale on a healthy node | `stale` was part of the filter | It applies only while the node is behind |
| The overview kept an outage's warning | It loaded once | It loads again while it has an omission |
| A failed download's error lasted 3 s | A healthy node counted as the end of an outage | The error becomes a lasting advice to try again |
| Two tabs disagreed about a post | A tab cannot tell a confirmation from a dismissal in local storage | Confirmations are broadcast |
| A timeline counted public posts for its disclosure | The API had no count of provable records | `GET /v1/disclosure/count` |
| An ordering key and a draft stayed | Nothing cleared them | A post clears its key, and another token the form |

**Tests.** `test/console/pending_test.go`, one of them behind the example configuration of nginx. **Cost.** A timeline search that can match public posts reads its matches once more.
