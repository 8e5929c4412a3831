# Console: repeated posts and stable lists

Options marked [A] were rejected by argument and never built.

## A post without a response

The idempotency key was a script variable, so a lost response, a reload and a second post gave two copies.

| Option | Result |
| --- | --- |
| Derive the key from the content [A] | Needs no storage, but silently drops a deliberate second record with equal content. |
| Keep the whole draft in session storage [A] | Lost with the tab. In local storage it would leave plaintext on a shared computer. |
| Keep one key in local storage [A] | Another post in between replaces it. |
| One key per content hash in local storage, written before the request | Chosen. The response deletes it, and so does a refusal of the first request, but not of a repetition. |

The hash is 32-bit FNV-1a, because `crypto.subtle` is absent on a remote origin without TLS. A collision gives status 409,
never a loss. Until the post is confirmed, the browser's profile reveals its time and can confirm a guess of its content.
`first_submission_time` comes from the node's `Date` header: a browser clock that is ahead would defeat the node's check.

The first version returned the form to sealed on the response. After a lost response it stayed public for the next
record, so the reset now precedes the request.

## Rows that move

The inbox reloaded its newest page twice a second, so a click could hit another record's button. Its stack of cursors
started at the list's end, so Newer skipped every record that had arrived since.

Freezing the list only under the pointer [A] fails for touch and keyboard. Instead a page is loaded once per navigation,
from one cursor in the URL, and arrivals only add a notice. Alarms and status changes moved rows too, so alarms now follow
the view, and a row keeps all its buttons in every state. A search's disclosure ends at the newest match that was counted,
or it would reveal records that arrived after the user decided.

## Hangs

One loop fetched health and then the view, with a timeout of 15 s. A shorter timeout [A] would fail slow searches and slow
links. Health now has its own loop, and marks the node after 2 s without aborting the request.

## Readers inherited from another post

The reset to sealed left the previous post's recipients in the form, so the retry of a failed public post went to them.
Staying public after a failure [A] publishes the next, unrelated record. The fault was the leftover list, and it could also
misdirect the retry of a sealed post after another one. The form now clears its recipients after every post, at the cost of typing them again.

## Back and reload

"The newest page" named no cursor, so it had other rows after Back. A cursor in the URL [A] would make a bookmark of the inbox
show old records for ever. The page's anchor, the scroll offset and the open blocks are instead in the history entry's state,
which Back and a reload keep and a link does not.

A token that can only post has no outbox, so its posts are listed from session storage. That has their IDs and recipients. It has no
bodies, because browsers write it to disk.

"No new blocks" after a pause was the node's fault: it counted the paused rounds among the last 16. The console had hidden that
alarm during the pause, so its count was also one too high. It now shows exactly the node's alarms.
