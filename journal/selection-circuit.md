# The selection circuit and its session

**Problem.** Selecting decoys lies between the audit and the release of the sums, so all of its time adds to a member's wait. The prototype had 1,900 AND
gates at D = 128, and took 2 ms without label commitments.

**Decisions.**

- **An interval instead of D comparisons.** The selected positions are `(j < start) ^ (j < end) ^ wrapped`, and a conversion to unary costs one AND gate a
  position. D = 256 takes 560 gates: 0.46 ms to garble with commitments, and 0.15 ms to evaluate. D need not be a power of two.
- **SHA-256 instead of fixed-key AES.** At this size AES could save about 0.1 ms. The tables are sent before the total is known, which needs adaptive security, and
  that is easier to argue with a random oracle.
- **The garblers subtract their own mask in the clear.** That removes an adder. An input that both garblers know needs no commitments: one of them is
  honest, so the evaluator compares their labels.
- **The output is permutation bits and one digest,** 289 bytes instead of 4,112 for the labels. Every message after the audit fits in one packet.
- **The nonce is the commitment to the coin,** so the coin adds no message.

For all three groups together, the work before the audit is 1.8 ms at K = 128 and 0.50 ms at K = 4. After it, 0.54 and 0.33 ms.

**A weakness of the first version.** Openings were bound to the caller's hash of the accepted set only. Had that hash omitted the proofs, a member and the
evaluator could have given the garblers different commitments, and obtained labels for two totals, and so the garbling's offset. The three columns of
commitments are now in the context.

**Tests.** Of 19 planted faults, the first tests missed four: either challenge of the count proof omitting its points, a transcript without one
coin, and a group giving both peers the same half of a seed. The last lets every group compute n, and changes no result. Each now has a test.

**What remains.** The evaluator learns `n > K` one message before the garblers, and can then void the round, so that the overflow is never published. A
fair output would take another message delay and gain nothing, since any group can also void the round afterwards.
