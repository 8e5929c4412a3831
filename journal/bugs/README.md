# Bugs

Each page has the finder, the symptom, the cause, the fix, the test and the cost.

- [A follower lost a held record when its inbox was rebuilt](hold-after-unscanned-blocks.md)
- [A short ledger copy was never repaired](short-copy-scan.md)
- [A CSV file with a split value in every row was saved](csv-split-value.md)
- [A CSV row was saved with shifted values](csv-surplus-cell.md)
- [A backup failed while its member split segments](backup-during-a-split.md)
- [A backup that had lost its last blocks was restored without an error](truncated-backup.md)
- [A backup that was cut before its first segment restored as an empty ledger](backup-without-segments.md)
- [A backup whose transfer was cut short passed its check](truncated-backup-transfer.md)
- [A batch item could be sealed to one reader and public to another](ambiguous-batch-fields.md)
- [A block in the first round of a pause](lost-quorum-test.md)
- [A block without a witness can be replaced](unwitnessed-block.md)
- [A bound just after a sent record still selected it](outbox-time-bounds.md)
- [A busy member missed rounds on an overloaded host](private-process.md)
- [A cancellation got no tombstone if many were waiting](omitted-tombstones.md)
- [A cancellation took effect after its refusal](refused-cancellation.md)
- [A cancelled public entry that a rotated standby saved was not archived](rotated-standby-entry.md)
- [A cancelled record was sent despite a reported loss](loss-before-the-archive.md)
- [A chance collision failed a lockstep test](lockstep-seed.md)
- [A change could bring back a member's replaced key](returning-member-key.md)
- [A change could bring back an erased group key](returning-group-key.md)
- [A change could put an erased group or operator key in force](erased-unused-key.md)
- [A change could put an erased server key in force](erased-unused-server-key.md)
- [Evicted connections kept their headers, and so exceeded the memory limit](evicted-headers.md)
- [A checkpoint hid a discarded branch](checkpoint-after-a-fork.md)
- [A checkpoint hid a pending rotation from a restored key file](checkpoint-hides-rotation.md)
- [A checkpoint hid the loss of an outbox](checkpoint-hides-lost-outbox.md)
- [A client's clock replaced the lookup](client-clock.md)
- [A command without flags posted a file again](csv-other-reading-without-flags.md)
- [A confirmed post's key returned after a crash of the browser](console-confirmed-key-returns.md)
- [A console row stayed "Unverifiable" after the node had found the record](console-unverifiable-row.md)
- [A console test's click could miss its button](missed-click.md)
- [A copy of a file was posted again if one command named both](copy-in-one-command.md)
- [A crash of the browser made the console save a post twice](console-browser-crash.md)
- [A cut disclosure was saved as a whole one](truncated-download.md)
- [A damaged commit slot dropped an archive's last records](outdated-commit-slot.md)
- [A delivered record was briefly reported cancelled](void-cancellation-reported.md)
- [A disclosure and a retired key confirmed the recipients](disclosed-request-tag.md)
- [A disclosure lacked the records of the upgraded queue](upgraded-queue-hidden.md)
- [A disk loss under the second release was not reported after an upgrade through the third](chained-upgrade-hides-loss.md)
- [A disk loss under the second release was not reported after the upgrade](upgrade-hides-outbox-loss.md)
- [A disk that was lost in a member's first hour hid its public entries](early-disk-loss.md)
- [A dismissal during a pause had no effect](dismissal-in-a-pause.md)
- [A distant member denied saved records](distant-member-reads.md)
- [A first record of placeholders became the header](csv-first-row-of-words.md)
- [A first-release directory was adopted before its owner could be seen](owner-before-catch-up.md)
- [A follower ended if the node restarted in its first five seconds](follower-first-poll.md)
- [A follower kept a saved record queued](follower-forgets-a-pack.md)
- [A follower skipped records after a fork](cursor-after-a-fork.md)
- [A fork with a change went undetected](fork-with-a-change.md)
- [A frozen public process looked healthy](frozen-public-process.md)
- [A full disk causes a second fetch](full-disk-fetch.md)
- [A full outbox exceeded its memory limit under the race detector](outbox-memory-limit.md)
- [A gateway's own 200 counted as the node's answer](gateway-success.md)
- [A halt after workers caught up in a pause](worker-checkpoint-halt.md)
- [A halt during a replica's key rotation](rotated-replica-certificate.md)
- [A held rotation marker delayed new submissions](held-marker.md)
- [A later entry inherited the debt of a cancelled one](debt-of-a-cancelled-entry.md)
- [A list request during a stop got status 500](read-during-a-stop.md)
- [A long poll outlived its token](long-poll-outlived-its-token.md)
- [A loss of the outbox went unreported after a start in a pause](loss-during-a-pause.md)
- [A lost body was returned as an empty one](lost-body.md)
- [A lost commit file ended the report of a lost outbox](loss-report-copy.md)
- [A lost commit file restored discarded records](discarded-log-tail.md)
- [A lost outbox was reported for future blocks](outbox-loss-round-duration.md)
- [A lost outbox went unreported if the node already had the blocks](outbox-lost-beside-blocks.md)
- [A member denied a member that was already admitted](stale-roster.md)
- [A member did not start after a kill and the replacement of its directory](address-after-replaced-directory.md)
- [A member kept a discarded branch that it could not compare](uncomparable-branch.md)
- [A member ran without an API when its private process could not start](private-process-start.md)
- [A member that missed the resolution of a fork kept its discarded branch](resolved-fork-with-a-change.md)
- [A minority partition that moves stops all blocks](moving-partition.md)
- [A moved or upgraded node refused keyed requests](move-refused-requests.md)
- [A newcomer's outbox stayed closed or silent after its first start with a checkpoint](newcomer-with-checkpoint.md)
- [A newly generated key undid cancellations](replaced-key-cancellation.md)
- [A node refused to cancel a record and then sent it](cancellation-after-checkpoint.md)
- [A node reported `cancelled` for a record that its standby had saved](cancelled-but-saved-by-a-standby.md)
- [A node that restarted in a pause confirmed a cancellation that its standby ignored](cancellation-in-a-pause-beside-a-standby.md)
- [A parent directory without fsync stopped a node](parent-directory-fsync.md)
- [A part of a backup passed for a release's complete copy](part-of-a-backup.md)
- [A proxy's JSON 404 or 503 counted as the node's refusal](proxy-json-errors.md)
- [A proxy's error passed for the node's refusal](proxy-errors.md)
- [A pruned copy was not compared with an older checkpoint](pruned-hashes.md)
- [A public entry of 1,024 random bytes was saved twice after an unnoticed restore](opaque-entry-saved-twice.md)
- [A public entry that was repeated after a restore lost its proofs](repeated-entry-proof.md)
- [A public entry was saved twice after a key rotation](public-entry-after-rotation.md)
- [A public entry was saved twice after a restore under the first release](upgrade-after-restore-duplicate.md)
- [A public entry was saved twice after an upgrade through another release](chained-upgrade-duplicate.md)
- [A read was stale after ledger time stepped back](read-after-a-time-step.md)
- [A readmitted member stayed revoked on its old directory](readmitted-member.md)
- [A rebuild dropped records with a retired key](rebuild-dropped-retired-keys.md)
- [A rebuild of the sent archive dropped public entries silently](rebuild-dropped-public-entries.md)
- [A record of the upgraded queue was saved twice, or reported cancelled](upgraded-queue-repeated.md)
- [A record that began in a gap was reported for only 3,600 blocks](late-record-after-gap.md)
- [A record that was saved twice had two heights](second-copy-location.md)
- [A record was sent again after a refused cancellation](cancellation-in-flight.md)
- [A refusal advised the flag that was already passed](advice-to-state-a-time.md)
- [A repeated rotation marker stalled a member, and hid a lost secret](repeated-marker.md)
- [A replaced token was accepted once more](replaced-token.md)
- [A replica could erase a retired key before its change was durable](key-erased-before-sync.md)
- [A replica that became a worker with the same key could never start](server-role-change.md)
- [A report was posted again after the upgrade](report-posted-again-after-upgrade.md)
- [A resized group hid a fork](fork-after-a-resize.md)
- [A restart before the duplicate report hid a standby's public entries](restart-before-duplicate-report.md)
- [A restart cancelled a partly saved record](partly-saved-cancellation.md)
- [A restart showed which member had a backlog](restart-shows-backlog.md)
- [A restarted member sent nothing on a saturated host](recheck-on-a-saturated-host.md)
- [A restore during a key rotation delivered a cancelled record](pending-rotation-restore.md)
- [A restore ended the authorship proofs of sealed records](authorship-after-restore.md)
- [A restored archive was called damaged](restored-archive-index.md)
- [A restored outbox hid public entries without an omission](unreported-outbox-loss.md)
- [A restored outbox sent records whose tombstones were pruned](pruned-tombstones.md)
- [A resumed node sent what its replacement had cancelled](resumed-writer.md)
- [A resumed virtual machine answered from its old tip](read-after-a-resume.md)
- [A returned node's lists hid its standby's entries while two groups were down](one-group-reports-a-duplicate.md)
- [A returned node's lists lacked its standby's public entries](returned-node-lists.md)
- [A revoked member misjudged what it knows](revoked-member-answers.md)
- [A revoked member with an unused key never got its last records](revoked-member-key.md)
- [A revoked member's repetition of a saved request got 403](revoked-repetition.md)
- [A rollback across a change of replicas permitted a second vote](second-vote-after-a-change.md)
- [A saved record stayed unverifiable](unverifiable-stays.md)
- [A search by counterparty listed fewer records than it counted](counterparty-count-and-list.md)
- [A search by recipient omitted saved records after a restore](recipient-search-after-restore.md)
- [A search depended on white space, and missed copied text](search-white-space.md)
- [A search found an amount after the letters HS](search-amount-after-a-label.md)
- [A search found opposite signs and ranges](search-signs-and-ranges.md)
- [A search found other numbers](search-numbers.md)
- [A search missed X12 messages with the check digit in its own element](search-x12-check-digit.md)
- [A search missed amounts with European grouping](search-grouped-amounts.md)
- [A search missed container numbers in CSV rows](search-csv-rows.md)
- [A search missed names in mixed spellings](search-names.md)
- [A search missed tariff codes and voyage numbers in other spellings](search-labels-in-records.md)
- [A search of sent records for a frequent text is slow](slow-search-of-sent-records.md)
- [A search over binary records outlasted the client](search-binary-records.md)
- [A second node displaced the first](second-node-precedence.md)
- [A server became ready without a quorum](ready-without-quorum.md)
- [A server could time a member's close](timed-close.md)
- [A server could time a member's handshake and its catch-up reads](timed-handshake-and-catch-up.md)
- [A standby node cancelled saved records and sent cancelled ones](standby-cancellation.md)
- [A standby of the third release confirms a wrong cancellation](old-standby.md)
- [A standby of the third release missed a tombstone](tombstone-mixed-releases.md)
- [A standby once stayed unwritable after its active node froze](standby-after-a-freeze.md)
- [A standby refused requests although it had the rotated key file](standby-after-a-rotation.md)
- [A standby that took over with the previous key file dropped its queued records](takeover-with-previous-key.md)
- [A standby with the previous key file reported no omission](standby-previous-key.md)
- [A standby's lists lacked the first node's public entries](standby-lists.md)
- [A standby's outbox page lacked the active node's latest record](standby-outbox-page.md)
- [A started node could ignore its trusted checkpoint](trusted-checkpoint-after-restart.md)
- [A stray file blocked a restore, and a linked index a backup](foreign-files-in-backups.md)
- [A subgroup does not hide private work](control-groups.md)
- [A test asked a replica that was no longer the aggregator](aggregator-lookup-test.md)
- [A timeline cursor skipped sent records while the outbox's disk was slow](recipient-cursor-slow-outbox.md)
- [A token on a pipe prevented the replacement of the others](secret-on-a-pipe.md)
- [A token that was installed with `cp -p` was ignored](token-with-equal-time.md)
- [A transient disk error made a member refuse new idempotency keys](transient-index-errors.md)
- [A value that was split in every row was saved shifted](csv-split-value-in-every-row.md)
- [A worker's admin address gave the genesis as the current configuration](worker-as-admin.md)
- [An entry of a replaced round named its author](entry-of-a-replaced-round.md)
- [API calls timed out while no private process could start](private-process-refusal.md)
- [Absent members counted as connected after a change](presence-after-change.md)
- [After a power loss, a cut-off member refused its saved data](archive-ahead-of-ledger.md)
- [Aggregators that never reached each other](aggregators-in-step.md)
- [An archive could be emptied between a freshness check and the read](archive-reset-during-read.md)
- [An archive's rebuild races with pruning](rebuild-races-with-pruning.md)
- [An author got the wrong receipt, or no proof of authorship](proofs-of-own-entries.md)
- [An empty parameter widened a disclosure](empty-disclosure-filter.md)
- [An event stream skipped blocks after an early reconnection](event-stream-start.md)
- [An intact restored directory was reported as damaged](check-of-a-restored-directory.md)
- [An interrupted backup or restore could not always be repeated](interrupted-backup.md)
- [An old request without a time was saved twice after a lost outbox](request-age.md)
- [An omitted row with a surplus cell hid a file's other readings](csv-other-reading-with-a-wide-total.md)
- [An outbox cursor skipped new submissions after a restore](outbox-cursor-after-restore.md)
- [An outbox log that was overwritten in place went on acknowledging requests](overwritten-outbox-log.md)
- [An outbox log that was truncated during a move raised no alarm](truncated-copy.md)
- [An outbox search listed records twice during an index repair](outbox-search-repetitions.md)
- [An outbox search was not in submission order](outbox-search-order.md)
- [An outbox that had lost its end opened without an alarm](truncated-outbox.md)
- [An overloaded ledger certified blocks without entries](attempt-window-under-a-stride.md)
- [An unconfirmed cancellation was forgotten with its tombstone's block](unconfirmed-cancellation-pruned.md)
- [An unreadable sector closed an archive](unreadable-archive-sector.md)
- [An unreadable sector of the sent archive was never repaired](unreadable-sent-log.md)
- [An unreadable sector prevented the start](unreadable-sector.md)
- [An unwritable index directory grew memory](unwritable-index.md)
- [An upgrade from the first release reported an intact outbox as lost](upgrade-false-outbox-loss.md)
- [An upgraded archive did not report a lost key](upgrade-hid-lost-key.md)
- [Another reading posts a file again](csv-other-reading.md)
- [Anybody could postdate a receipt](postdated-receipt.md)
- [Attempts against muting, silent members and strangers](muting-attempts.md)
- [Backups omitted the index of pruned blocks](pruned-index-backup.md)
- [Blocks before an admission can exist nowhere](blocks-before-an-admission.md)
- [Blocks fetched after a raised retention had no hash records](extension-without-hashes.md)
- [CSV exports lacked the new ID of a resealed record](resealed-id-in-csv.md)
- [CSV rows were misread without a notice](csv-second-reading.md)
- [Cancellations misordered the rest of a batch](split-pack-order.md)
- [Cancellations of the second release were lost with the disk](version-2-tombstones.md)
- [Checkers that FIFO order and the long window had weakened](checkers-after-fifo-order.md)
- [Ctrl-C on a pipeline posted truncated input](interrupted-pipe.md)
- [Delays that remain, and why](inherent-delays.md)
- [Every page of saved submissions waited for a round](slow-saved-outbox-pages.md)
- [FIFO order began too readily](fifo-order-began-too-readily.md)
- [Filters of the outbox list hid a known loss](outbox-filters-hide-loss.md)
- [Finding records of the first release depended on the compiler](version-1-compressor.md)
- [Followers never resumed after a certificate renewal](renewed-certificate.md)
- [Footers of reports became records](csv-report-footers.md)
- [Four limits of the outbox that no fix can remove](limits-of-the-outbox.md)
- [Guessing between downtime and a restore caused duplicates and refusals](permanent-index.md)
- [Imported blocks left no hash after pruning](imported-hashes.md)
- [Invalid UTF-16 became U+FFFD](invalid-utf16.md)
- [Lists of sent records hid the blocks of a lost key](lost-key-sent-lists.md)
- [Lists of unsaved submissions ignored a lost outbox](unsaved-lists-after-loss.md)
- [Lists that preceded the duplicate report lacked a standby's public entries](lists-before-the-duplicate-report.md)
- [Long rounds ended a follower](follower-long-rounds.md)
- [Members left workers that were only slow](worker-changes-under-overload.md)
- [Members sent one entry a round if rounds were short](rate-history.md)
- [Members stayed on isolated servers](isolated-servers.md)
- [Members that had fallen behind never caught up](members-stay-behind.md)
- [Merged and resealed records lost their proofs of authorship with the outbox](sealing-nonce.md)
- [No alert fired for a member's full disk](stored-height-alert.md)
- [No flag read a file with a total and a doubtful record](csv-record-lines.md)
- [Old entries starved under repeated outages](starved-backlog.md)
- [One bad sector in an index of pruned gaps stopped a member](unreadable-outbox-index.md)
- [One batch queued its keyless items twice](batch-queued-twice.md)
- [One of two alternating processes cancelled a record that the other had sent](overlapping-terms.md)
- [One old process in 200 displaced a running one](time-like-incarnation.md)
- [One restart hid a lost disk](restart-hid-lost-disk.md)
- [One unusable token file kept another, replaced token valid](unusable-token-file.md)
- [Overflows that four colluders can provoke](overflows-under-a-stride.md)
- [Packing changed a record's submission time](merged-submission-time.md)
- [Private data stayed on the discarded branch of a fork](discarded-branch.md)
- [Public entries that the node learns of after its scan](public-entries-after-the-scan.md)
- [Reads got 503 after all servers restarted in a pause](reads-after-a-restart-in-a-pause.md)
- [Records without an ordering key arrived out of order](order-per-recipient.md)
- [Replicas could see that private work had held back pruning](held-back-pruning.md)
- [Replicas signed against their trusted checkpoint](trusted-checkpoint-signing.md)
- [Replicas waited for a block that they had signed](sole-witness.md)
- [Restored replicas forked after a restart](restart-after-a-restore.md)
- [Restored replicas refused their witnesses](later-members-as-witnesses.md)
- [Restores across changes of servers](restore-across-server-changes.md)
- [Returning members catch up slowly on busy links](returning-members.md)
- [Rounds that resumed late](late-resumption.md)
- [Row counts became records, and some quoted files were misread](csv-footers-and-line-ends.md)
- [SIGHUP stopped a node for good](hangup-signal.md)
- [Search missed Windows-1252 before a closing quotation mark](search-closing-punctuation.md)
- [Search missed a container number before a weight or a type code](search-field-after-a-check-digit.md)
- [Search missed words in Windows-1252](search-windows-1252.md)
- [Searches over binary records delayed a member's packets](search-delays-packets.md)
- [Servers that restarted in a pause served nobody](restart-in-a-pause.md)
- [Some pauses refuse requests](refusals-in-a-pause.md)
- [Spellings of one container number gave different records](search-container-numbers.md)
- [Split values were still saved shifted](csv-split-value-with-padding.md)
- [Stale reads after a worker's checkpoint](worker-checkpoint-stale-reads.md)
- [Stalled clients took a busy server above 256 MB](server-heap-headroom.md)
- [Stand-alone workers hid a pause](worker-hides-pause.md)
- [Tariff codes and voyage numbers were read as quantities](search-tariff-codes.md)
- [Tests that were looser than in the third release](restored-test-limits.md)
- [Text output lacked the new ID of a resealed record](resealed-id-in-text.md)
- [The acknowledged ID of a resealed record was lost with the outbox](resealed-record-id.md)
- [The alarm `exclusion` can name an honest group](false-exclusion-alarm.md)
- [The alarm for a missing group key expired](missing-key-alarm.md)
- [The console answered for an earlier state of the page](console-pending-requests.md)
- [The console announced new records late](console-late-notices.md)
- [The console misreported five outcomes](console-outcomes.md)
- [The fork procedure halted the ledger if only members held the longer branch](fork-held-only-by-members.md)
- [The import of a member's `ledger/` was reported as damaged](import-of-a-members-ledger.md)
- [The node issued a receipt that can identify an author](linked-receipt.md)
- [The roster test failed on a saturated machine](roster-test-under-load.md)
- [The rule `collision` took the copies of a split record for retries](collisions-of-split-records.md)
- [The rule `overheld` ignored cancellations](overheld-and-cancellations.md)
- [The timeline lacked the recipients of a record to oneself and others](timeline-record-to-oneself.md)
- [The upgrade ended queued requests of an intact outbox](upgrade-dropped-queue.md)
- [The upgrade ended the queue of a node that had started from a checkpoint](upgrade-after-checkpoint.md)
- [The wire test failed on two cores](wire-on-two-cores.md)
- [The wire test lacked its events by chance](wire-coverage.md)
- [The witness of a shorter branch stopped no server](fork-with-a-shorter-branch.md)
- [Three faults of blocking a sender](blocking-a-sender.md)
- [Two fixes for standbys were incomplete](incomplete-standby-fixes.md)
- [Two promises that a lost outbox broke](held-after-a-new-key-file.md)
- [Two leaks of sealed records that have no fix](sealing-limits.md)
- [Two limits of the recovery of lost disks](lost-disk-limits.md)
- [Two tabs saved an unanswered post twice](console-two-tabs.md)
- [Upgraded workers let a second node displace an old member](random-incarnation-precedence.md)
- [What a proof cannot show](proof-limits.md)
- [`--until` omitted the record whose time it was given](printed-times.md)
- [`/v1/outbox?before=0` listed every submission](outbox-before-zero.md)
- [`cancel` stopped at its first ID](cancel-every-id.md)
- [`change show` omitted a new order of replicas](hidden-server-order.md)
- [`checkpoint export` replaced a checkpoint with an older one](checkpoint-export-overwrites-newer.md)
- [`disclose` failed if its reader paused](disclose-to-paused-reader.md)
- [`inbox --follow --limit` succeeded despite omissions](followed-inbox-omissions.md)
- [`store import` turned off a new member's pruning](import-disabled-pruning.md)
- [`submit` succeeded for a record that was being cancelled](submit-during-a-cancellation.md)
- [`until=0001-01-01T00:00:00Z` selected every record](zero-until.md)
- [`verify` named the wrong configuration, and accepted two branches in one file](disclosure-configurations.md)
- [A ledger idled for eight rounds after its members started](slow-start.md)
- [The wire test began before a member had its first blocks](wire-test-start.md)
