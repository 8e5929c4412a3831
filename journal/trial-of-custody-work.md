# Trial of the custody work

A language model that had written none of the code tried commit c61b61f2 from the manual and the API contract, on `meridian dev --members 6`.
The machine was saturated and the cluster had idle priority, so times are indicative.

| Part | Result |
| --- | --- |
| Subjects, acknowledgements, corrections, DCSA and EPCIS retractions | Hold in search, disclose, verify and custody, also at a time and with a conflict |
| Documents | Equal bytes, also after a SIGKILL of the author's node. A live record overtakes one. **200 KB in 45 s is not confirmed:** every transfer met an overflow or its slowdown |
| Hash-only record | Holds; `verify --file` refuses a changed byte |
| Sharing | Holds, with author, time, links and sharer |
| Subscriptions | Long poll, events and a signed webhook with backoff stay complete and ordered across a SIGKILL. The refusal of remote webhooks was not tried |
| Blocking and purging | Hold, and lists say so |
| Console, clients, flood alarm | Their tests exist; they were read or listed, not run. All nine replicas counted the alarm in this trial |

## Defects

1. **The slowdown outlasts the manual's.** It says "Each overflow of the table halves those shares for 600 blocks". Heights 32 and 77 overflowed.
   `GET /v1/documents/estimate?size=200000` stayed at 134 s until about height 677, then gave 69 s, where 41 s was expected. That transfer was unsaved after 55 s.
2. **Ordinary use overflows the default development ledger.** Two members ran `meridian submit --to member-3 bl.pdf` with 200 KB each, beside a few records.
   Both printed "takes about 41s", and took 102 s (with the kill) and 109 s. A later document alone took 133 s. The manual says "40 s for 200 KB".
   Neither `status` ("Alarms: none") nor the outbox names the cause.
3. **A retraction to fewer recipients gets no warning.** After `submit --to member-2,member-3 event.json`, `submit --to member-2 retraction.json` prints "1 saved",
   and member-3 lists the event as uncorrected. The manual says "Address it to the same recipients", but `submit` made this link itself.
4. **Three misleading messages.** Other bad input got clear errors.
   - `submit --public bl.pdf`: "size exceeds 65536 bytes, the limit of a sealed record". The manual says "up to 1,024 bytes".
   - `submit --to member-1 --hands-to member-2 --subject A`: "items[0]: a hand-over to "member-2" needs a subject, and that member among the recipients", although it has a subject.
   - `inbox unblock member-4`, which is not blocked, exits with 0 and prints only "member-0 is blocked from height 1 on."
