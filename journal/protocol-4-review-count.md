# Review of round protocol 4: the count

A language model that wrote none of the code reviewed commit ae53890 in about 25 minutes. This is no human audit and no proof.

The question: can one deviating group, with a few members and a network observer, learn anything about the number n of real attempts, or tell them from decoys?

**Verdict: ship after finding 1 is fixed, and finding 3 is stated in the threat model.** I found no break in the joint computation or in its wiring.

## Method

I read `protocol/{combine,submission}`, `protocol/keys.go`, `crypto/{decoy,selection,count,cell,peeling}`, `crypto/attempt`, and the generation, audit and
accumulation of `crypto/dpf`. Of the nodes I read the aggregator's keys, audit and sessions, the worker's keys, lists and verdicts, the replica's candidates and decryption, and the member's
path from a key frame to the late part. I also read `private/release`, which no node used yet. For each message I asked what its sender can change, and whether any later step then depends on a secret.

## Findings

### 1. The faster drain of a long backlog identifies authors

Beyond 2,160 rounds of backlog, [the FIFO rule](fifo-release.md) widens its span in proportion, and accepts overflows. But a lost round returns its interval, so the next round
offers the same entries. One group, without any member, can use both:

1. It lets no table be carried. Each lost round widens the span slightly, so n grows by one entry about every 27 rounds.
2. It learns each round's overflow bit, and then withholds its sum. The first overflow has n = K + 1.
3. It excludes one member. The overflow disappears exactly if that member has an entry in the interval.

In a model on the real rule, with 200 members, 40 entries/s and K = 160, the first overflow came after 3,858 to 4,586 lost rounds in ten seeds. The next ten rounds then gave the right answer for
95 of 100 members. The model omits the attempt window, so a real group must also let an empty block pass every few rounds. The outage raises alarms, but the promise has no such exception.

**Fix, not made here:** no round releases more than s rounds. If new entries must not wait behind a long backlog, give them one round of that span.

### 2. A group could make a member's processor load follow its outbox (fixed)

Every frame of session keys woke the writer, and every new key made it build its tables and encrypt again: 0.4 ms, and up to 0.19 ms for each entry. A writer without entries does neither.
A group could send thousands of keys a second, and so saturate a core exactly while the member has entries. Load shows in [packet timing](../docs/leakcheck.md#what-remains-observable). I did not measure that on the wire.

A round's keys now change at most six times, and a frame that changes nothing publishes no view. `TestGroupCannotRepeatTheWritersWork` sends 1,000 frames. A group can still
cause seven encryptions instead of one, at instants of its choice.

### 3. Above the tolerated number of colluders, the leak is exact

The repetition of finding 1 needs no long outage if colluders can reach the threshold. They search for n with their claims, in rounds that the group voids, and repeat that without a suspect. The difference
has no noise. With four colluders this needs an interval with more than K - 4W attempts, about one in 30,000 during a drain at peak. With eight and K = 160 it is about one in five (calculated).
An AUC over independent rounds does not measure this.

### 4. Smaller points

- A group can replace its key an eighth of a round before the take. A writer that is busy for that long sends an accepted, empty share. The hold rule notices the offer that was not taken, and the FIFO rule must count that round as lost too.
- An aggregator announces again at once when another group's key changes, and its workers then send a frame to every member. One replica can repeat that without limit. It costs bandwidth, and shows nothing.

## What held

| Attack | Why it fails |
| --- | --- |
| Two tables with the same real attempts and other decoys, whose intersection is n | A late part names one digest of three keys. Honest workers list, and honest aggregators count, only that digest, and each retires its key once, in memory |
| A mask, garbling or decoy used twice | Each belongs to one session, and only the final committee's session gets an input. All seeds cover three fresh nonces |
| Errors in products or MACs | The terms arrive before the challenge and the MAC key are opened, and the MACs are checked first |
| Another challenge or MAC key for one honest group | The check hashes cover both, so both groups abort. The hashes that left have 128 unknown bits |
| Other hellos, bundles or accepted sets for the two honest groups | Their contexts differ, and they compare those before a label or sum leaves |
| A shifted total | Openings must match the commitments. One honest group verifies each range proof. The six coefficients sum to the allowance, and the circuit's width covers 32 for every member |
| Other secret bits, or a forged output | An honest party holds each pair's input too, and outputs are authenticated |
| A sum after an overflow or a failed check | The session ends and erases its table. A worker sends its table only to its own group |
| Damage aimed at real attempts | The offset is committed before any attempt is visible, and the tag covers the slot |
| Marks in an attempt | Torsion, branch, root, sign, spare bits, the length of a full payload and all 64 bits of a slot are uniform. A retry is encrypted afresh |
| Sizes, logs, metrics and alarms | They depend on the overflow bit, the accepted set and the opened table only |

Each finding of the two design reviews that still applies is fixed in the code, and has a removal in `test/defences`. One recommendation is not built: there is no alarm for a sustained loss of a few attempts.
Without key tables, one group cannot aim that loss.

## Not checked

- I read the list of `test/defences`, and ran only the two removals about a member's changes of keys. No attack ran against real processes.
- The FIFO rule's wiring, the sizing and `test/countleak` were not written yet. They need a review of their own.
- The vector kernels, the DPF's seed distribution, the uniformity of sealed payloads, and the decryption of a candidate from before the upgrade.
- Timing on a server, and whether the compiler keeps constant-time code constant.
