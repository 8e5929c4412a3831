# Subjects, links and custody

**Problem.** A terminal posted a hand-over, the trucker accepted it, and the terminal retracted it. Neither later record repeated the container's number, so `search` and
`disclose` gave only the retracted hand-over, and `verify` called it valid.

**Choice.** A record has sealed, signed fields: a subject, and the IDs of a record that it acknowledges and of one that it corrects. A search selects its matches and all that link to them.

| Option | Verdict |
| --- | --- |
| The author's node copies the target's subject into a linked record | Misses targets that match only by their text, and trusts every author to do it. |
| Index a linked record under its target's text | The target is usually in the archive of the other direction, so the index would depend on the order of two scans. |
| Follow the links of every match forwards | 30 ms for a container, but every page of a frequent text would pay for all its matches. |
| Follow the links of every row backwards | Quick for a page of a frequent text, but a count took 6 to 7 s. |
| Backwards, with attempts forwards whose limit quadruples | Chosen. |

100,000 sent events with subjects and 100,000 acknowledgements, on disk, on two leased cores of an AMD EPYC, three runs each:

| Search | Without links | One fixed limit of 4,096 | Chosen |
| --- | --- | --- | --- |
| A container, 16 results | 7 to 11 ms | 26 to 39 ms | 27 to 41 ms |
| A text in 4,000 events: first page; count | | 0.63 to 0.76 s; 7.0 to 7.3 s | 0.77 to 0.98 s; 1.1 to 1.2 s |
| A text in 20,000 events: first page; count | 3 ms; 33 to 39 ms | 47 to 51 ms; 6.1 to 6.5 s | 14 to 16 ms; 3.4 to 3.7 s |

What stands in the way is the hash index: 60% of that time is lookups, and one of an absent key reads a page of each of its runs. A filter in memory for each run would remove most.
An archive without links pays nothing, since its commit file says so.

**Only an author can correct.** A node refuses anything else, but a hostile one need not. The index therefore keys a correction by its target and its own author, so that others are
never found, and cannot bury the valid one. A verifier can check that only if the file has both records, since an ID hides its author. No proof can show that a correction does not exist.
The disclosure of one ID stays one record, because revealing more than was asked for is the worse mistake; the command warns instead.

**Repetitions.** `submit` now fills the fields of events by itself, so a run that an earlier release began is repeated with fields. The request's tag and the digest by which recipients
drop repetitions therefore do not cover them.

**Custody** needs to know to whom a record hands over, and a third recipient cannot see the other recipients. Taking whoever acknowledges as the holder would make customs the holder of every
container. So a hand-over names its receiver in a fourth field. A member sees only its own records, so a hand-over that does not continue the chain is reported as conflicting, and the chain may
continue from either end. A correction keeps the index of the record that it replaces; otherwise correcting a seal number would make all later hand-overs conflict.
