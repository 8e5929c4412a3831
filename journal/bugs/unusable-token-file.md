# One unusable token file kept another, replaced token valid

**Found** after the [fix for pipes](secret-on-a-pipe.md), and left without a test.

**Symptom.** After the pipe of the read token was created again, a replaced `api_token_file` did not apply, so the revoked token stayed valid. A removed or
world-readable token file had the same effect. The node raised `secret_file`, but named only the unusable file.

**Cause.** All token files were loaded together, and any error discarded the whole result.

**Fix.** An unusable file or a new pipe keeps only its own previous token. The alarm lasts until it is repaired, also across a restart of the private process.
Two files with one token still leave all previous tokens in effect, with the alarm, since it is unknown which is meant.

**Test.** `TestTokenIsReplacedWhileAnotherTokenFileIsUnusable`. **Cost.** None.
