# Review of the release rule, muting, table slices, datagrams, documents and the machine link

A language model that wrote none of the code reviewed commit 6d5a7032, and the machine link at 3e0aa35f, in about 25 minutes. This is no human audit and no proof.
The question: can an observer, one or two groups, or a few members learn who writes, when or how often?

| Part | Verdict |
| --- | --- |
| Release rule | Two breaks. Finding 3 is fixed, and commit 079277e2 answers finding 2 |
| Delayed headers | A break by the network alone. Finding 1 is fixed, with a stated remainder |
| Table slices | No break found |
| Datagrams | No break found |
| Documents and shares | No new break. They make finding 2 easier |
| Machine link | One break, finding 4, which is now limited |

## Method

I read `private/release`, `protocol/{margin,sizing,reduction}`, `transport/datagram` and its carriers, and `member/machines` with the link and its streams. Of the writer I read the
offers, leases and transfers, of the public half the headers, reports and timeouts, and of the archive the contents and shares. For each input I asked who chooses its value and its time.
Each finding has a deterministic test of the product's own components, with scripted servers or a scripted network.

## Findings

### 1. The network could mute all members but one, unseen (fixed)

[An earlier review](protocol-4-review-authorship.md) left this open. The attacker delays the frames to a member by 50 ms more in each round, up to 3.5 s. The timeouts adapt, and a block still arrives every round.
But the member's latest header no longer names the current round, so its shares are empty. They are accepted, and it counts as a participant.

| Attacker | Muted and counted, before | Alarms | After |
| --- | --- | --- | --- |
| The network | 40 of 40 rounds | None | 0, and `excluded` |
| With one or two groups that claim to have no block | 40 | None | 0, and `excluded` |
| With one or two groups that send headers in time, but no outcomes | 40 | None | 0, and `excluded` |

The last row is a second cause, which I had not expected: the writer needs a lease as well as a header, and only an outcome renews it. One group without the network cannot do this, because the other two send both.

A muted member's share now names no keys, so no worker lists it. The participant count falls, and below the minimum the round is void. The share has the usual size, and the miss blames no worker. The member is muted if:

- it has a header that names the round, but no outcome of any such header's round; or
- it has none, and cannot exclude one: it has verified one whose predecessors it lacks, or two groups or one constant worker have sent nothing since its last submission but one.

A paused ledger still restarts on empty shares, since its workers report in time. The test is `TestMemberThatDelayedFramesMuteIsNoParticipant`, with a removal in `test/defences`.

| Other fix | Why not |
| --- | --- |
| Withhold every share outside the window | A paused ledger would never restart |
| Send a probe | The early part has left by then, so the round would have a second one |
| Believe a reported height | One group could then keep any pause from ending |
| Mark empty shares, and let the aggregators count only marked or only unmarked ones | It is exact, and the better design. It changes the audit lists, and I did not build it |

**The cost.** A round that had its minimum only with muted members is now void. In the simulator's load seeds 50 to 59, eight were about equal and one recovered faster. Seed 56, whose far members start near that minimum,
rose from 1.97 to 4.78 extra rounds of traffic, with a limit of 4. I then exempted members before their start-up barrier, which count while muted anyway. That gave 3.51, but on a later commit, so the exemption's own gain is not known.

**What remains** is visible in the headers, but may raise no alarm. After each stall of three rounds, an attacker can mute members for about two. A member that returns from an absence counts
during its barrier. An attacker that cuts off just under half of the roster, and then most of the others, thus leaves few members that can write. I derived both from the code, and did not test them.

### 2. Void rounds accumulate lists until a table overflows

While the roster has a backlog, each list gets one write, so lists last longer and overlap. In the round in which the backlog ends, all get the full allowance. The margin has room for three.
In a model on the real rule, one list of 240 entries starts every 30 rounds, so two never overlap. A group then voids rounds for 600 s:

| Void rounds in twelve | 0 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- |
| Most writes of lists in one table | 8 | 24 | 32 | 64 | 136 | 149 |

With 42 single entries, the last two exceed K = 160 without any colluding member. At that threshold the group can void and repeat the round with and without a suspect, as in
[finding 1 of the count review](protocol-4-review-count.md). It learns at least who is sending a list. I did not simulate that step. The attack needs steady lists or documents, and is a visible outage.
`test/countleak` and the rule's own model have a constant three lists, and so missed it.

I proposed a slow rise of the lists' writes. The rule's author refuted that: lists run in parallel, so their total tends to the offered load whatever each may use. Their starts must be held instead.
Commit 079277e2 does that. I have not reviewed it.

### 3. An offer with other keys counted as carried (fixed)

The count review required that a round is lost if the offer was not taken. The writer checked whether the offer was still in the mailbox, but `Take` also removes one with other keys.
The round's time stayed released, and the next round carried two spans: 44 entries in eight such rounds, and 20 with the fix. The test is `TestOfferWithOtherKeysReturnsItsTime`.

Of that review's other requirements, no span exceeds s, and a test checks that. The exact leak above four colluders is to be stated in the threat model. Tests show the overflows that it needs, but none runs the search.
The search is exact only while rounds are left out, since every other round takes new arrivals first.

### 4. The network can make a member's machines preempt each other without end

A machine preempts after 500 ms without a datagram from the chosen one. Dropping those for 600 ms in every 5 s gave 119 preemptions in ten minutes, with two machines and with three. Each new machine
counts as a participant at once, and writes only after the previous leases. By my reading the alarm's 15 s restart after each change. I tested only the rule of succession.
Its author has limited a process to two preemptions in five minutes, and added an alarm at the fourth leader in ten. I have not reviewed that.

### 5. Smaller points

- The link has no replay check, so old flags can fake or hide a chosen machine. That achieves no more than dropping datagrams. Its streams bind fresh session IDs.
- A worker can decide one bit about a member's wake-up time in each round: an acknowledgment counts for the timeouts when it is read, not at the cutoff. A flood of 8,192 datagrams after the cutoff also moves arrivals ahead of it.
  TCP has like limits. I measured neither.
- A session's waiting reports, up to about 4 MB, are outside the server's memory budget. They wait only while its sender waits for a slot.
- The recipient of a list or document sees the rounds in which the author's other entries displace it. The threat model states that.

## What held

| Attack | Why it fails |
| --- | --- |
| A share in two sums | A worker obeys one verdict and takes its table once. The collector adds no contributor twice to a slice, and a repeated part goes only to the same aggregator |
| A reducer reads other workers' tables, or subtracts partial sums | Each table has a fresh mask that only the aggregator knows, which saw whole tables before. Parts stay in their group |
| An observer of a group's links | Sizes and routes follow from the number of workers with an accepted share |
| A repeated nonce | Each direction has its own exported key, a connection has one session, a repair gets a new number, and the count and bytes are limited |
| Replay, reflection, amplification | The window follows authentication. Datagrams go only to the address of the authenticated TCP peer, and repairs are limited |
| A geometry that stops a worker | All valid pairs of data and parity counts decode: `TestEveryValidGeometryDecodes` |
| Datagrams that follow the outbox | Geometry and rate depend on frame sizes and reports, and a member writes only in its window |
| The link's packets follow the outbox | One size, random instants, and equal work for an empty queue, unless the link is configured as private |
| A foreign or replaced chunk, or a forged shared record | A chunk's key covers its sender, the digest is checked at each read, and a share is verified against the recipient's own chain |

## Not checked

- No attack ran against real processes, and I measured no packet timing. The link's 200 sends a second give an observer many more samples than the rounds do.
- The election and merging of replicated outboxes, `disclosure.VerifyShare`, and the upload handlers.
- Restarts, gaps and damaged tables under the release rule: I read them, and ran only the existing tests.
