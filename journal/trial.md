# Trial by a new user

A model that had written none of the code wrote two scripts from `docs/` and the API contract alone, and ran them on a
fresh clone of commit cdf506f. It read the source only after writing them. Current times are in
[command-times.md](../docs/command-times.md).

## Ceremony and freight documents

Three operators and five members each had a directory and a network namespace. Only `.pub` files, the genesis and change
files passed between them.

| Step | Result |
| --- | --- |
| Ceremony, `store init`, nine replicas, four members | Worked at the first attempt |
| Five EPCIS samples and a 500-line batch, sealed to a carrier and an insurer | Saved in 4.6 s and 62.7 s |
| Both recipients read | 505 of 505 bodies equal byte for byte |
| A third member reads | Empty inbox; 507 payloads of one length, without container numbers or EPCIS text |
| Receipt, verified without a network | Valid; exit code 1 with an altered payload |
| CRLF, byte order marks and blank lines in batch, settings, genesis, key and token files; UTF-16 settings | All worked. The batch saved again with LF was recognized as already posted |
| Admission of a member, signed on three copies | Saved in 0.5 s; the member's first record was saved 3 s later |

## API contract against `meridian dev`

Flags, `cluster.json` and its `command`, resume, emptied data directories, JSON fields, events and the status codes
202, 400, 401, 404, 409, 413 and (for a batch) 429 were as specified, apart from the findings below. Each of a receipt's
38 values was altered in turn, and `verify` refused all 38 files.

## Findings

| Finding | Change |
| --- | --- |
| **Wrong answer.** For 1.6 to 2.5 s after a start on an emptied directory, the inbox was 200 and empty, and a saved entry's receipt was 404 | These reads wait for the catch-up. The first inbox response now came after 1.7 s, with all 15 records |
| Right after the author saw `saved`, the recipient's inbox lacked the record in 3 of 21 reads | The read waits for the latest released round: 0 of 15 |
| While the inbox scanned old blocks, every page took 2,008 ms | A full page does not wait: 7 ms |
| A 2 MiB body gave Python's `urllib` a connection reset instead of 413 | The node reads and discards up to 64 MiB |
| `export entries` was the slowest command: 311 s for 4 million entries at load average 60 to 146 | Concurrent block ranges, and no second escaping pass for ASCII. The two were not timed separately. 100,000 entries, alternately at load 29 to 46: 13.1, 10.5 and 12.5 s before; 3.7, 3.8 and 4.0 s after, with equal output |
| `submit --to` refused a new member right after `change submit` returned | Documented: members get the block later |
| A change without two signatures is refused with only the first missing operator's name | None; `change show` lists both |
| `wait=30` is refused | None; the message suggests `30s` |

An immediate 503 during catch-up would have been simpler, but a script that restarts a node and reads does not expect
it. Refusing until the node is current would lock a revoked or offline member out of its own inbox. The node therefore
waits up to 5 s, and answers from its copy once its chain has stalled. The cost is one round per read of the newest
page while the ledger is paused. The waits cause no network traffic.

## Not changed

- Catch-up verifies on one core and requests on a 50 ms grid. It meets its 60 s target with little margin.
- Trial decryption costs about 100 us an entry on one core, so rebuilding an inbox of a large ledger takes minutes.

## Failed measurements

The first throughput run used a 6,000-member roster with 3,203 online, 800 to a process with `GOMAXPROCS=2`, while the
load average rose from 32 to 87. In 85 s, 66 rounds were void, and only 9 of 60 ordered and 108 of 500 unordered entries
were saved. The last block had 3,027 participants against a minimum of 3,001, so late members are the likely cause; the
void reasons were not read. The published throughput is from a 12-member roster.

The first generated ledgers had their certificates in the wrong order. Nodes trust their own disks and extended them,
but a new member correctly refused block 1. The generator's test now verifies its output.

# Second trial: a cargo claim

Another model, which also had written none of the code, used `meridian dev --members 6` from the documentation alone, at a
load average of 200 to 360. It read the source afterwards. Each step ran once.

| Step | Result |
| --- | --- |
| CSV with a byte order mark and semicolons, a JSON array, five EPCIS files, 200 DCSA events, Latin-1 EDIFACT, Arabic and Hebrew | Posted; one container's records found by the commands, and by Chromium through nginx |
| Disclosure of a record and of a search; after a key rotation; after pruning | Valid |
| Each value of two disclosures and a receipt altered in turn | 256 of 256 refused |
| List, reread, cancel; restricted tokens; TLS; the Go examples in another module | As documented |
| Configuration, history, absent members, pending admission, activation, backup with `--base` | As documented |
| In each group one replica rolled back, one stale and one frozen | Rounds resumed without a fork |
| A member restored after a rotation and a revocation, used at once | Its record arrived; the revoked recipient gave 400 |
| `"to": null`; no `--to`; a revoked member's `submit`; `--cell-count 32000` | Refused |
| Revocation with 3 of 6 members offline; restore of all nine replicas | Saved, after an alarm; rounds resumed |
| Another member's or a deleted `data_dir`; a world-readable key | Refused |
| A repeated file after a lost or old disk; a lost reply and a reload in the console | Saved once |
| A replica's rotation | Its key file returned to the size of one key |
| Four 4 MB batches of empty names, 12 stalled uploads, 1,024 long polls, 1,000 refused 64 KiB records | 60 MB peak; another batch took 4 ms; metrics answered |
| A second node with one key; an unopenable inbox | The alarm named the cause; the first node missed no round |

Not tried: dishonest aggregators and receipts by retired keys, which need altered programs; a 256 MB memory cap; the alert
rules; a replaced key file; Go 1.27.

## Findings

| Finding | Change |
| --- | --- |
| **Wrong answer.** "Jürgen" and an Arabic name had no match in JSON from Python's encoder, which writes `\u00fc`. Nor had a CSV cell with quotes | A body with JSON escapes is indexed and matched in both readings. Decoding at submission would have missed unsplit files and the API |
| **Wrong answer.** After a lost disk `outbox` omitted the earlier records | It merges the archive, as a search does, if that has more saved records. Always merging would list a healthy outbox in ledger order |
| A pending member's record waited because "the roster has no active member with this node's key" | The text names the activation |
| `key rotate` on a key of `dev` lacks the `.pub` file | None; the error names `key export`, which works |
| `--cell-count 32000` is refused with "expected 8 to 21845", although the documented limit is 2,048 cells in all | None |
| `Example_followInbox` fails if other records name its container | None |

## Searches that read every record

A scan decoded each record by reflection, into new buffers, and converted its case one byte at a time. It now finds the body
in a reused frame and converts 8 bytes at a time. The two were not timed separately. Several cores were not tried, because
a member that is short of processor time is observable. `BenchmarkArchive`, a million records, alternately at load 74 to 92:

| Count of | Before | After |
| --- | --- | --- |
| A word in every record | 7.4, 6.0, 5.7 s | 1.4, 2.3, 1.2 s |
| A word in a fifth of them | 2.0, 1.7, 1.7 s | 1.1, 1.2, 0.9 s |
| Two absent letters | 6.5, 10.2, 7.2 s | 0.9, 0.8, 0.8 s |
| An absent word with one distinct trigram | 0.78, 1.01, 0.82 s | 0.18, 0.18, 0.17 s |
| A container number | 119, 84, 94 ms | 70, 86, 96 ms |

## Ported tests, compared with edd0bbd

Five checks had been lost, and were restored: 401 under load; an empty token; sealing with a roster that is verified but not
stored; which entries follow the attempt window; and the cause of an unopenable store, whose check matched the request's own path.
The entries after the attempt window now take up to five rounds, because of the hold rule. The other freshness,
oversized-body, follower, batch, console and writer tests are as strict as before.
