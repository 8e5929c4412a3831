# A readmitted member stayed revoked on its old directory

**Found by** an independent tester of the operator's tools, as a lead. It repeats on real processes: a revoked member rotates its key file and is admitted under a new name.
Its node stays `revoked` and answers 403 on the old `data_dir`, and is active on an empty one.

**Cause.** A revoked node fetches no further blocks.

**Not changed.** The outbox and the archives in that directory belong to the revoked member, whose unsent records must not appear under another name. The alarm and the manual now name the steps.
