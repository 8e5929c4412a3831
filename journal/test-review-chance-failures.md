# Review of the tests changed against chance failures

Each change was read by a model that had not written it. The question was whether a faulty product that failed the old test can pass the new one.
Tests of new mechanisms are not listed.

## Looser, and then corrected

| Commit | What could pass | Correction |
| --- | --- | --- |
| fcf30493, console | The upload chart compared bars only within a kind of round, so a node that changed its worker at every write compared no writing round with an idle one | The regular rounds must include both |
| 2bec3ff4, `TestNoKindOfClientStarvesAnother` | Its client repeated the 503 of a node that is behind, which is the starvation that it tests | It has a plain client again |
| c7b05caa, several machines | A trial was repeated without bound while the product's own log showed a stall, and such a log excused two alarms for good | At most three trials, and the alarms must end (5c07a48e) |
| 65e5bb8a, wire | Every refusal for being behind was repeated | Only in one trial (c1c3b035) |
| 5eae8244, `TestSuccession` | Any number of entries could fail as `round_replaced` | At most the three of each member that were unsaved |

## They accept more, and stay

| Commit | What is accepted now | Why, and the bound |
| --- | --- | --- |
| 2bec3ff4 | A member that is behind for up to a minute | The API documents that 503, and a starved host causes it. Every other refusal still fails. Only the tests of starvation and of the wire still see a slow catch-up |
| c1c3b035, wire | Such refusals in one trial of a cluster | Each fault recurs in two trials. A defect that shows in only one is logged and passes |
| f6e8d0f0, roster | An aggregator that at times omits a pending member, and says so in its own list | The command must activate exactly that list. A lasting omission is a timeout, and `TestPendingMemberStaysConnectedForFourMissedRounds` has the exact rule |
| 4d477236, rule `traffic` | A failover within two rounds of any server's change of ejections, also at members whose workers it does not concern | Members do leave ejected workers, and only their own report could say which one. In six histories the rounds that must be exact fell from 2,796 to 2,614. A planted failover at every write gave 12 violations instead of 17 |
| cc3592f1, rule `overheld` | No entries during a new process's barrier | It ends two rounds after an attempt window. A test shows that 18 rounds pass and 28 do not |
| 369baaaf, wire sizes | Any two frames beside a full resend | Each needs its exact size, and three are refused |
| c7b05caa, several machines | Any 503 that ends, and a 500 after a lost session | Requests are repeated under idempotency keys, and a refused one must never be saved. A document and a list without keys no longer pass through a follower here |
| 853613fa, several machines | An unrelated node that wins in up to two trials, each with a logged stall of the leader or of the servers. It no longer starts while the ledger does | A node that gets no answer for an attempt window ranks as new. Another member's log is the evidence for the servers' stall. A trial without a stall must pass |
| 4637163a, 6f97fb71, dc20d27b | Less load beside a cluster: two tests in sequence, longer rounds on a busy host, builds at a low priority | None of that load was part of a test's design. An idle host has the same rounds as before |

## As strict, or stricter

| Commits | Change |
| --- | --- |
| 828e3c9a, d0b91fab | Files are touched only once all threads have stopped. One test had killed a shell's zombie instead of the private process, and now kills the right one |
| 859b0b2e | Longer timeouts against hangs. The one assertion that shared a constant keeps its value |
| d6f4b881 | Conditions instead of numbers of rounds. The alarm of an unopenable store may now follow the node's first writable round, as the manual permits |
| 3681970a, ce449aec, f6e8d0f0 (upgrade), 438516f9 | Waits for metrics and used rounds. A cancellation must still succeed, and a record must still be partly saved |
| 9b66dab4, e5efee8b | Fake clocks, a probe for each answer, and a longer load around the benchmark's fault |
| 8744ea3b | Extra parts on datagrams are now detected |
| c7b05caa, the checks | A cursor counts only once it is confirmed, and no reply may be skipped or returned again |
| e83abc69 | The survivor must still give the same refusal, once it has caught up |
| 18e68782 | The succession is also tested with a replica that has not certified it, and without the fence's file |
