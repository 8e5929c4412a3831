# Subscriptions, webhooks and small clients

**Problem.** Every integrator stored a cursor and wrote the same retry loop. The loops that we had written ourselves, in the Go client and the
console, had each taken a proxy's JSON error for the node's refusal at some time, and saved a record twice.

## A subscription is a stored query of the inbox

| Option | Why not |
| --- | --- |
| A queue of copies for each subscription | It doubles the disk writes at the moment a record arrives, which is private work that grows with the number of subscriptions |
| Acknowledging single IDs | It needs unbounded state, and permits processing out of order |
| **A filter and one cursor** | Chosen. Reads go through the inbox's handler, so freshness, omissions, forks and new filters apply without more code |

The cost is that a rare filter searches again from its last match at each poll. The text index bounds that, as for any search.

All subscriptions share one file with a checksum, since a flipped bit in a cursor would skip records silently. An acknowledgement rewrites it with two syncs.
The file is outside `inbox/`, because users delete that directory to rebuild it, and a rebuilt inbox has the same cursors. A backup copies it before the
inbox, so a restore can repeat records and never skips one. A cursor beyond the inbox is refused for the same reason.

## Webhooks

A webhook's request is the only network traffic of a member that depends on its records. By default it therefore goes to a loopback address. `localhost` is
mapped without a resolver, because even a DNS query would show an arrival. Redirects and proxies from the environment are ignored. The setting is checked again
at each delivery, so removing it stops stored webhooks too.

The first version compared old and new subscriptions, to restart only the changed loops. It missed a deletion followed at once by an equal creation: the old
loop then acknowledged a late page for the new subscription, which skipped the earlier records. We found that by reading. Now any change of a webhook restarts all
loops, and a loop acknowledges only if the cursor is still the one from which it read. That is also 25 lines shorter.

## Clients

Both use only their standard library. Following acknowledges a page when the loop asks for more, so the default is at least once. Their test puts a gateway in
front of the node that forwards every request and replaces every second answer by its own 404.
