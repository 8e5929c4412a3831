# Proofs that do not grow with the roster's history

**Problem.** A receipt proves its block from the genesis, so it lists every configuration change. Each takes 2.5 KB, and every admission is one.

| Option | Verdict |
| --- | --- |
| A receipt names only its configuration, and the verifier's checkpoint supplies it | Fails for a receipt that is newer than the checkpoint, and needs a second way to verify. |
| The verifier guesses which changes are missing | Without a checkpoint, the error would be a hash mismatch. |
| The prover omits the changes up to a height that the verifier names, and states their number | Chosen. The verifier restores them from its trusted checkpoint, and then runs the same checks as before. |

A proof for a trusted height holds only the later changes, so with a checkpoint at or above its block it has none. Any later checkpoint also verifies it.
Verification still applies every change, as loading the checkpoint does anyway. A proof of authorship with a key that is newer than its block keeps the changes up to
that key, because its signatures cover their number.
