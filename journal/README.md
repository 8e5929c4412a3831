# Journal

Each page records one decision: the problem, the options with their figures, and what failed. A page describes the code of its time,
and later pages can replace it. [docs/](../docs) describes the product. All reviews are by language models.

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
- [The pacing state across restarts](pacing-state.md)

## Cryptography

- [The DPF construction](construction.md)
- [Master seeds: deriving half of each DPF key](master-seeds.md)
- [The audit](audit.md)
- [Table geometry and peeling](table.md)
- [Attempt encryption](envelope.md)
- [Sealed records and the inbox](seal.md)
- [Packs, receipts and disclosures](packs.md)
- [Proofs that show one entry of a pack](pack-proofs.md)
- [One curve library](curve-library.md)
- [Retired keys](retired-keys.md)
- [When a member's old signing key still counts](retired-member-keys.md)

## Ordering and recovery

- [The round protocol: departures from the initial design](round-protocol.md)
- [Consensus: Tendermint's locks, certified views, abstention after a restart](consensus.md)
- [Members as witnesses](witnesses.md)
- [Failover of a member's worker](failover.md)
- [The start-up barrier without a clock](restart-barrier.md)
- [Catching up with padded blocks](catch-up.md)
- [Fetching a gap on a public schedule](gap-schedule.md)
- [Has this node caught up?](caught-up.md)
- [Ledger formats, receipts and operator procedures](ledger-formats.md)
- [Limits of a configuration, and growing a roster](configuration-limits.md)

## Members

- [The boundary between a member's halves](member-boundary.md)
- [A member's traffic and its disk](member-disk.md)
- [The outbox and the writer](outbox.md)
- [Unordered and packed single records](single-records.md)
- [Repeats and cancellations when the outbox may be old](restored-outbox.md)
- [The archive and its search](archive.md)
- [Answers that say what they lack](incomplete-answers.md)
- [Files that can be read in two ways](input-files.md)
- [Resuming a batch](batch-resume.md)
- [Answers of a node that is behind](fresh-reads.md)
- [Bounding an HTTP listener](http-limits.md)
- [Console: repeated posts and stable lists](console.md)

## Storage and operations

- [Storage: segments, a manifest-free index and a slotted state file](storage.md)
- [Storage with full blocks](padded-storage.md)
- [Binding directories to their node](directory-ownership.md)
- [Operations: void rounds, diagnosis and pruning](operations.md)
- [Capacity forecasts, and diagnoses that name a server](capacity.md)

## Speed

- [Constant work: a failure must not add load](constant-work.md)
- [Datagrams or TCP for distant members](datagrams.md)
- [When early parts leave](early-part-phase.md)
- [A member's wake-ups](member-wakeups.md)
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
- [Performance of the first release](first-release-performance.md)

## Tests

- [Checking each promise against a recorded run](promise-check.md)
- [The fault harness and its checker](fault-harness.md)
- [Deterministic simulation](simulation.md)
- [Reproducing overload on one machine](overload-simulation.md)
- [The Spin model: fitting an exhaustive search into five minutes](model.md)
- [What a member's packets show](wire-leak.md)
- [Curious servers](curious-servers.md)
- [Dishonest servers](dishonest-servers.md)
- [Dishonest members](dishonest-members.md)
- [Duration of `make test`](test-duration.md)

## Reviews

- [Review of the padded round](padded-round-review.md)
- [Review of the cryptographic code](cryptographic-review.md)
- [Review of the overload design](overload-review.md)
- [Review of sealed records](seal-review.md)
- [Assumptions about TCP and files, read against Linux](kernel-assumptions.md)
- [Structure review](structure-review.md)
- [Review of changed fault tests and of security fixes](test-review.md)
- [Every warning, caveat and option](caveats.md)
- [Trial by a new user](trial.md)

## Bugs

Each page has the finder, the symptom, the cause, the fix, the test and the cost.

- [A backup that had lost its last blocks was restored without an error](truncated-backup.md)
- [A batch item could be sealed to one reader and public to another](ambiguous-batch-fields.md)
- [A block in the first round of a pause](lost-quorum-test.md)
- [A bound just after a sent record still selected it](outbox-time-bounds.md)
- [A cancellation got no tombstone if many were waiting](omitted-tombstones.md)
- [A cancelled record was sent despite a reported loss](loss-before-the-archive.md)
- [A chance collision failed a lockstep test](lockstep-seed.md)
- [A change could bring back an erased group key](returning-group-key.md)
- [A client's clock replaced the lookup](client-clock.md)
- [A cut disclosure was saved as a whole one](truncated-download.md)
- [A distant member denied saved records](distant-member-reads.md)
- [A fork with a change went undetected](fork-with-a-change.md)
- [A halt after workers caught up in a pause](worker-checkpoint-halt.md)
- [A halt during a replica's key rotation](rotated-replica-certificate.md)
- [A loss of the outbox went unreported after a start in a pause](loss-during-a-pause.md)
- [A lost body was returned as an empty one](lost-body.md)
- [A lost outbox was reported for future blocks](outbox-loss-round-duration.md)
- [A moved or upgraded node refused keyed requests](move-refused-requests.md)
- [A newly generated key undid cancellations](replaced-key-cancellation.md)
- [A node refused to cancel a record and then sent it](cancellation-after-checkpoint.md)
- [A parent directory without fsync stopped a node](parent-directory-fsync.md)
- [A proxy's error passed for the node's refusal](proxy-errors.md)
- [A public entry was saved twice after a key rotation](public-entry-after-rotation.md)
- [A read was stale after ledger time stepped back](read-after-a-time-step.md)
- [A rebuild of the sent archive dropped public entries silently](rebuild-dropped-public-entries.md)
- [A record that began in a gap was reported for only 3,600 blocks](late-record-after-gap.md)
- [A record that was saved twice had two heights](second-copy-location.md)
- [A refusal advised the flag that was already passed](advice-to-state-a-time.md)
- [A replaced token was accepted once more](replaced-token.md)
- [A replica that became a worker with the same key could never start](server-role-change.md)
- [A restart showed which member had a backlog](restart-shows-backlog.md)
- [A restore ended the authorship proofs of sealed records](authorship-after-restore.md)
- [A restored outbox hid public entries without an omission](unreported-outbox-loss.md)
- [A restored outbox sent records whose tombstones were pruned](pruned-tombstones.md)
- [A resumed node sent what its replacement had cancelled](resumed-writer.md)
- [A revoked member with an unused key never got its last records](revoked-member-key.md)
- [A search by recipient omitted saved records after a restore](recipient-search-after-restore.md)
- [A search found opposite signs and ranges](search-signs-and-ranges.md)
- [A search found other numbers](search-numbers.md)
- [A search missed amounts with European grouping](search-grouped-amounts.md)
- [A search missed container numbers in CSV rows](search-csv-rows.md)
- [A search missed names in mixed spellings](search-names.md)
- [A search over binary records outlasted the client](search-binary-records.md)
- [A second node displaced the first](second-node-precedence.md)
- [A standby node cancelled saved records and sent cancelled ones](standby-cancellation.md)
- [A started node could ignore its trusted checkpoint](trusted-checkpoint-after-restart.md)
- [A stray file blocked a restore, and a linked index a backup](foreign-files-in-backups.md)
- [A test asked a replica that was no longer the aggregator](aggregator-lookup-test.md)
- [A timeline cursor skipped sent records while the outbox's disk was slow](recipient-cursor-slow-outbox.md)
- [A worker's admin address gave the genesis as the current configuration](worker-as-admin.md)
- [Absent members counted as connected after a change](presence-after-change.md)
- [Aggregators that never reached each other](aggregators-in-step.md)
- [An archive could be emptied between a freshness check and the read](archive-reset-during-read.md)
- [An author got the wrong receipt, or no proof of authorship](proofs-of-own-entries.md)
- [An event stream skipped blocks after an early reconnection](event-stream-start.md)
- [An interrupted backup or restore could not always be repeated](interrupted-backup.md)
- [An old request without a time was saved twice after a lost outbox](request-age.md)
- [An outbox cursor skipped new submissions after a restore](outbox-cursor-after-restore.md)
- [An outbox log that was truncated during a move raised no alarm](truncated-copy.md)
- [An outbox search listed records twice during an index repair](outbox-search-repetitions.md)
- [An outbox search was not in submission order](outbox-search-order.md)
- [An outbox that had lost its end opened without an alarm](truncated-outbox.md)
- [An unreadable sector prevented the start](unreadable-sector.md)
- [An upgraded archive did not report a lost key](upgrade-hid-lost-key.md)
- [Backups omitted the index of pruned blocks](pruned-index-backup.md)
- [CSV rows were misread without a notice](csv-second-reading.md)
- [Cancellations misordered the rest of a batch](split-pack-order.md)
- [Cancellations of the second release were lost with the disk](version-2-tombstones.md)
- [Finding records of the first release depended on the compiler](version-1-compressor.md)
- [Followers never resumed after a certificate renewal](renewed-certificate.md)
- [Invalid UTF-16 became U+FFFD](invalid-utf16.md)
- [Lists of sent records hid the blocks of a lost key](lost-key-sent-lists.md)
- [Lists of unsaved submissions ignored a lost outbox](unsaved-lists-after-loss.md)
- [Members stayed on isolated servers](isolated-servers.md)
- [No alert fired for a member's full disk](stored-height-alert.md)
- [One batch queued its keyless items twice](batch-queued-twice.md)
- [Private data stayed on the discarded branch of a fork](discarded-branch.md)
- [Records without an ordering key arrived out of order](order-per-recipient.md)
- [Replicas signed against their trusted checkpoint](trusted-checkpoint-signing.md)
- [Restored replicas forked after a restart](restart-after-a-restore.md)
- [Restored replicas refused their witnesses](later-members-as-witnesses.md)
- [Restores across changes of servers](restore-across-server-changes.md)
- [Row counts became records, and some quoted files were misread](csv-footers-and-line-ends.md)
- [SIGHUP stopped a node for good](hangup-signal.md)
- [Searches over binary records delayed a member's packets](search-delays-packets.md)
- [Servers that restarted in a pause served nobody](restart-in-a-pause.md)
- [Spellings of one container number gave different records](search-container-numbers.md)
- [Stale reads after a worker's checkpoint](worker-checkpoint-stale-reads.md)
- [Stand-alone workers hid a pause](worker-hides-pause.md)
- [The acknowledged ID of a resealed record was lost with the outbox](resealed-record-id.md)
- [The alarm for a missing group key expired](missing-key-alarm.md)
- [The console misreported five outcomes](console-outcomes.md)
- [The upgrade ended queued requests of an intact outbox](upgrade-dropped-queue.md)
- [The wire test lacked its events by chance](wire-coverage.md)
- [Upgraded workers let a second node displace an old member](random-incarnation-precedence.md)
- [`--until` omitted the record whose time it was given](printed-times.md)
- [`cancel` stopped at its first ID](cancel-every-id.md)
- [`change show` omitted a new order of replicas](hidden-server-order.md)
- [`inbox --follow --limit` succeeded despite omissions](followed-inbox-omissions.md)
- [`until=0001-01-01T00:00:00Z` selected every record](zero-until.md)
- [`verify` named the wrong configuration, and accepted two branches in one file](disclosure-configurations.md)
