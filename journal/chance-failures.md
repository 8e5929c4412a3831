# Tests that failed by chance

About half of the CI runs had one failure that did not repeat. This entry covers `test/operations`, `cluster`, `member`, `console` and `clients`.
One pass of them takes about 20 minutes of three cores, so repetition cannot find a failure of 1 in 50. We read every test beside the code that it
waits for, and then tried to force each suspect.

## What found the failures

| Method | What it finds | Result |
| --- | --- | --- |
| Reading | Any assumption about time or order | Every kind below. Four were later forced, and the others were never seen |
| Stopping the whole process tree for 0.3 to 2 s, every 7 s | Alarms, void rounds | One failure in the console, and one of the product |
| Stopping only the test's process for 0.5 to 2.8 s, every 2 s | States that pass unseen | Nothing. It hits a window of 20 ms once in a hundred times |
| A delay of 0.3 to 1.5 s before a fifth of all requests, commands and signals | The same, far more often | The margin of the upgrade test |
| Stopping one random node for 0.3 to 2 s, every 2 s | Assumptions that all nodes keep pace | Three failures, the most of any method |
| A fixed delay at the suspect line | One race, every time | One of four suspects was real |

We had expected the first way of stopping to find the most. It finds little, because the ledger stops with the test, and so every order of events stays the same.

## Kinds

| Kind | Example | Now |
| --- | --- | --- |
| A single request to a member that may be behind | About 60 requests failed their test on the documented 503 | `catchuptest` repeats only that refusal. Tests of a 503, and of starvation, use a plain client |
| A race with the next round | The upgrade test cancelled a record some milliseconds after submitting it. Release 359ac9d sends it in the next round, and the test then waited for ever. **Forced** | A record that was too late stays, and another is submitted |
| A state that ends by itself | A long record had to be partly saved when the ledger stopped, and had 5 rounds left. **Forced** | Its author is paused once half is saved |
| A right answer that the test did not expect | `--activate-connected` left out a member that had stalled for five rounds. **Forced** | The proposal is compared with the aggregator's list, and made again only if that has changed |
| A timeout no longer than the product's own wait | The console waited 60 s for the end of an alarm that lasts 60 s. **Forced** | Timeouts against hangs are 3 to 5 minutes |
| A number of rounds in place of a condition | One round until the observer had the last block; two until a record's first entry, or until a used round was lost | Each waits for its condition |
| A signal that takes effect later | A copy or removal of a data directory right after SIGSTOP, or after killing only the parent | `PauseAndWait`, `KillWithChildren` |
| A port that the kernel gives out again | Each console page gets a new origin from a new port. With the previous page's port no document loads, by our estimate in one run of 150 | Ports stay reserved for the whole test |
| A page that shows a result before it has finished | A post's row can precede the response's handling, which then cleared the next post's fields | Posts wait for the idle form |
| The browser driver's own events | A reload that ended early explains the one failure of the two crash subtests, and a621ef96 had fixed it. Clicks used node IDs that a refresh invalidates | The test polls for the new document, and clicks by position |
| A window that moves on | The chart of 120 rounds was checked about 100 s after the posts | It is checked after 15 s |
| An exact figure that a missed round changes | All bars of the upload chart had to be equal | Equal among rounds of one kind, which must include writing and idle ones |
| A change of the product | The block before a post may now be an empty closing block | The test takes the nearest one with entries |

## Runs

Each cell has the runs of the whole suite, and how many of them failed. All but two were disturbed in one of the ways above, and had fewer cores than CI gives.
So the figures show what was tried, and are too few for a rate. Three failures of the middle column remain possible, and are listed last.

| Suite | Before any change | After the changes from reading | After those for the forced failures |
| --- | --- | --- | --- |
| `operations` | 1, none | 4, 2 | 1, none |
| `console` | 1, 1 | 2, 1 | 1, none |
| `member` | 1, none | 4, 1 | 1, 1: the product's fault below |
| `cluster` | 1, none | 3, none | 1, none |
| `clients` | not run | 1, none | not run |

**One failure was the product's.** [Evicted connections kept their headers](bugs/evicted-headers.md), which exceeded a member's memory limit in one run of six. Reading had judged that limit safe, from a usual margin of 44 MiB.
Only repetition found it.

After that fix, one CI run passed all five suites in both tiers. We then repeated the tests with the least margin on two cores, while stopping processes. None failed.

| Tests | Runs | Nearest to a limit |
| --- | --- | --- |
| Starvation of a member's clients, and tokens | 13 | 145 to 170 MiB in the private process, which may have about 200 |
| A server's memory | 7 | 191 to 209 of 256 MB |
| Killed replicas, lost quorums, workers and webhooks | 7 | |
| Second nodes, succession and roster | 4 | |
| The short tier of `operations` | 3 | |

## What remains

- A member that stays behind for less than a minute no longer fails these suites, except in `TestNoKindOfClientStarvesAnother`.
- On one core, that test's 1,000 concurrent records took over the 30 s that the API lets a request queue, in one of two runs. On two cores they take 3 s. Its job has three.
- Four console subtests and `TestTokensAndTLS` wait for a moment without any alarm. With a node stopped every 2 s, `excluded` never ended. We kept the assertion.
- The upgrade test's packed record ends after about 20 rounds. A test process that is delayed for that long while the ledger runs on still fails.
- The two tests of a second node assume that the first keeps its rank, which it loses after about 2 s without an answer. We never saw that.
- `testHangingNode` has a limit of 5 s in real time, of which the console needs 2.5.
- The console shows an outage's error for 3 s, and several subtests must poll within them.

## A later failure

`TestFirstNodeKeepsItsKeyAcrossWorkersUntilItFreezes` failed in one of the next five CI runs: the resumed node was still writable. **It is open.** One group's report raises the alarm that the test awaits, but a node stands down only for two.
That is the likely cause. The log has only the alarm's onset, so it does not show whether a second report came, and a product bug is not excluded.

Commit c73eb610 awaited the stand-down, and was in the fifth run. An independent review found it looser: only the hang timeout bounded the stand-down, and the other node's write no longer overlapped it. We undid it.
The review proposes to save that entry first, to bound the wait in blocks, and to require that the resumed node makes no attempt and that each entry is saved once.
