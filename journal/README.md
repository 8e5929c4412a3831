# Journal

Each page records one decision: the problem, the options with their figures, and what failed. A page describes the code of its time,
and later pages can replace it. [docs/](../docs) describes the product. All reviews are by language models.
[bugs/](bugs/README.md) has a page for each single bug.

## The padded round

- [The count leak](count-leak.md)
- [The padded round in workers and aggregators](padded-round.md)
- [The count proof](count-proof.md)
- [The selection circuit and its session](selection-circuit.md)
- [The split share and the decoy keys](split-share.md)
- [What overflows reveal, and the rules that prevent them](overflow-leak.md)
- [The hold rule](hold-rule.md)
- [Why an off-peak backlog drains slowly](off-peak-drain.md)
- [Admission control](admission.md)
- [Service under jamming](jamming.md)
- [An alarm about a flooded table at every operator](flood-alarm.md)
- [The pacing state across restarts](pacing-state.md)
- [Named rounds: slowing down instead of failing](named-rounds.md)
- [A window of rounds instead of a gap controller](round-window.md)
- [Full links: stop the uploads, then measure](full-links.md)

## Round protocol 4

- [Decoys that nobody knows: overview and evidence](protocol-4.md)
- [The switch: messages, keys, changes of aggregator, upgrade and results](protocol-4-switch.md)
- [Tests that the switch changed or deleted](test-changes-of-the-switch.md)
- [Attempts for which every string is valid](uniform-attempts.md)
- [Joint decoys and the aggregators' session](joint-decoys.md)
- [The release rule, and the size of a table](fifo-release.md)
- [Members that cannot write](muted-members.md)
- [What a recipient sees of the author's other writes](allowance-leak.md)

## Cryptography

- [The DPF construction](construction.md)
- [Master seeds: deriving half of each DPF key](master-seeds.md)
- [The audit](audit.md)
- [Table geometry and peeling](table.md)
- [Attempt encryption](envelope.md)
- [Sealed records and the inbox](seal.md)
- [Packs of version 3, and delivery by position](record-format.md)
- [Compressing a port's list](record-compression.md)
- [Packs, receipts and disclosures](packs.md)
- [Proofs that show one entry of a pack](pack-proofs.md)
- [One curve library](curve-library.md)
- [Curve arithmetic in floating-point lanes](vector-curve-arithmetic.md)
- [Retired keys](retired-keys.md)
- [When a member's old signing key still counts](retired-member-keys.md)

## Ordering and recovery

- [The round protocol: departures from the initial design](round-protocol.md)
- [Consensus: Tendermint's locks, certified views, abstention after a restart](consensus.md)
- [Members as witnesses](witnesses.md)
- [Failover of a member's worker](failover.md)
- [One slow server: ejection by comparison](slow-servers.md)
- [Ejections and demotions on real machines](false-ejections.md)
- [Elections on noisy hosts](noisy-hosts.md)
- [Closing blocks: a retry in the round after a void one](closing-blocks.md)
- [A member's choice of worker, and its spare connection](worker-choice.md)
- [The start-up barrier without a clock](restart-barrier.md)
- [Catching up with padded blocks](catch-up.md)
- [Fetching a gap on a public schedule](gap-schedule.md)
- [Has this node caught up?](caught-up.md)
- [Ledger formats, receipts and operator procedures](ledger-formats.md)
- [Proofs that do not grow with the roster's history](receipt-size.md)
- [Limits of a configuration, and growing a roster](configuration-limits.md)

## Members

- [The boundary between a member's halves](member-boundary.md)
- [A member's traffic and its disk](member-disk.md)
- [The outbox and the writer](outbox.md)
- [Sending without waiting: plaintext queue, packs in memory, and runs](runs.md)
- [Unordered and packed single records](single-records.md)
- [Repeats and cancellations when the outbox may be old](restored-outbox.md)
- [A member on several machines](replicated-member.md)
- [The archive and its search](archive.md)
- [Subjects, links and custody](linked-records.md)
- [Documents](documents.md)
- [Sharing history](sharing.md)
- [Blocking a sender](blocked-senders.md)
- [Answers that say what they lack](incomplete-answers.md)
- [Files that can be read in two ways](input-files.md)
- [Resuming a batch](batch-resume.md)
- [Answers of a node that is behind](fresh-reads.md)
- [Bounding an HTTP listener](http-limits.md)
- [Console: repeated posts and stable lists](console.md)
- [Subscriptions, webhooks and small clients](subscriptions.md)

## Storage and operations

- [Storage: segments, a manifest-free index and a slotted state file](storage.md)
- [Storage with full blocks](padded-storage.md)
- [A replica's window and cold archive](cold-archive.md)
- [Switching protocols at a block](staged-upgrades.md)
- [A successor for a lost operator](succession.md)
- [Binding directories to their node](directory-ownership.md)
- [Operations: void rounds, diagnosis and pruning](operations.md)
- [Capacity forecasts, and diagnoses that name a server](capacity.md)

## Speed

- [Where the time goes](where-the-time-goes.md)
- [The main job on separate machines](reference-network.md)
- [The servers at the world load](world-load.md)
- [The critical path among 90 noisy servers](critical-path.md)
- [Summing the workers' tables](table-reduction.md)
- [Constant work: a failure must not add load](constant-work.md)
- [Datagrams or TCP for distant members](datagrams.md)
- [A transport for far members at the world load](far-transport.md)
- [Datagrams below the frame interface](datagram-wiring.md)
- [When early parts leave](early-part-phase.md)
- [A server's work per byte](public-frames.md)
- [A member's processor time](member-processor-time.md)
- [A member's wake-ups](member-wakeups.md)
- [A member that is stalled](stalled-members.md)
- [Servers on 1 Gbit/s links, and overload](server-links.md)
- [Members on long lossy links and on slow links](lossy-links.md)
- [Processor time outside the DPF](processor-time.md)
- [The cost of a round](round-cost.md)
- [The cost of a submission](submission-cost.md)
- [The expansion kernel](kernel.md)
- [The portable build at 6,000 members](portable-kernel.md)
- [Send window, deadline, release and round duration](timing.md)
- [Transport](transport.md)
- [6,000 members on one machine](one-machine.md)
- [Separate machines: feedback loops that one machine does not show](separate-machines.md)
- [Member resources before padded rounds](member-resources.md)
- [Benchmark method](benchmark-method.md)
- [The baseline](baseline.md)
- [Performance of the third release](third-release-performance.md)
- [Performance of the first release](first-release-performance.md)

## Tests

- [Checking each promise against a recorded run](promise-check.md)
- [The fault harness and its checker](fault-harness.md)
- [Deterministic simulation](simulation.md)
- [Checking sealed records independently](record-checks.md)
- [Reproducing overload on one machine](overload-simulation.md)
- [The Spin model: fitting an exhaustive search into five minutes](model.md)
- [What a member's packets show](wire-leak.md)
- [Curious servers](curious-servers.md)
- [Dishonest servers](dishonest-servers.md)
- [Dishonest members](dishonest-members.md)
- [Duration of `make test`](test-duration.md)
- [Chance failures of the operator, cluster, member and console tests](chance-failures.md)
- [Chance failures of the unit, wire and fault tests](chance-failures-of-unit-and-wire-tests.md)

## Reviews

- [Review of the padded round](padded-round-review.md)
- [Review of the cryptographic code](cryptographic-review.md)
- [Review of round protocol 4: the count](protocol-4-review-count.md)
- [Review of round protocol 4: authorship and integrity](protocol-4-review-authorship.md)
- [Review of the release rule, muting, table slices, datagrams, documents and the machine link](review-of-release-and-datagrams.md)
- [Review of the succession and of a member on several machines](review-of-succession-and-replication.md)
- [Review of closing blocks, the muted mark, the link meter and shares](review-of-closing-blocks-and-muting.md)
- [Review of the overload design](overload-review.md)
- [Review of sealed records](seal-review.md)
- [Review of runs, public frames, vector kernels and the cold archive](review-of-runs-and-transport.md)
- [Assumptions about TCP and files, read against Linux](kernel-assumptions.md)
- [Structure review](structure-review.md)
- [Review of changed fault tests and of security fixes](test-review.md)
- [Review of the tests changed for named rounds and runs](test-review-named-rounds-and-runs.md)
- [Review of the tests changed for protocol 4](test-review-protocol-4.md)
- [Review of the tests changed against chance failures](test-review-chance-failures.md)
- [Review of the tests changed for closing blocks, muted members and full links](test-review-closing-blocks.md)
- [Every warning, caveat and option](caveats.md)
- [Trial by a new user](trial.md)
- [Trial of the custody work](trial-of-custody-work.md)
