# A change could bring back a member's replaced key

**Found by** an independent tester of the operator's tools, as a lead. `--update` accepted a stale public file, which would put a possibly stolen key back in force.

**Cause.** The review knew only the earlier keys of groups, operators and servers.

**Fix.** It refuses to give any member a signing key that the chain has named before. The ledger's own rules are unchanged, since released chains must stay valid.

**Test.** `TestRetiredMemberKeyCannotReturn`. **Cost.** Undoing a member's rotation needs `key rotate`.
