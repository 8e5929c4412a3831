# A restore during a key rotation delivered a cancelled record

**Found by** an independent tester of the clients. A member ran `key rotate`, restarted and wrote before the operators applied the change. After a restore with
the earlier key file, a cancelled record was delivered, a keyed public entry was saved twice, and a disclosure held one of four records without an omission.

**Cause.** A node uses the new entry secret from its restart on, but inferred a lost secret only from the keys on the ledger.

**Fix.** Before it sends anything under a secret whose key the ledger lacks, a node saves a rotation marker: one entry under the new secret, then one under the
previous. A node that finds the second but cannot derive the first has lost a secret. From there until the ledger has a newer key of its file, its downtime is
`missing_key`. The past of requests is unknown for the gap that holds the marker, and for those of a reported loss.

| Alternative | Why not |
| --- | --- |
| Keep the old secret until the change | A stolen key file would identify every entry until the operators act |
| Send nothing until the change | The member could not write for days |
| Refuse after every restore | Without a marker, nothing tells this restore from any other |

**Tests.** `TestRestoredKeyFileNoticesAPendingRotation`, `TestRotationMarkersPrecedeAllEntriesAndAreSavedOnce`, `TestMarkerFromARetiredKeyFileIsIgnored`,
and two new events in `TestRandomEventsKeepEveryAnswerTrue`.

**Cost.** Submissions wait for two consecutive attempts after the first restart. The old key file identifies one entry of the marker, which an idle member writes too. A
node that starts from a checkpoint after its marker, and before the change, saves [another one](repeated-marker.md).

**Open.** Without a readable marker the loss stays unnoticed: an earlier release made the rotation, or the restored node's checkpoint follows it. Such a node has the same files as
one that never rotated, and cannot tell the blocks apart. We tried a key horizon at the end of every gap that begins below the checkpoint. That refused new requests after an ordinary start
(`TestFirstStartFromACheckpointAcceptsANewRequest`), so it now applies [only while the loss is reported](checkpoint-hides-rotation.md).
