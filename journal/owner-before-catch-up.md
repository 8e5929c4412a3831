# A first-release directory was adopted before its owner could be seen

**Found by** the project's own review. With an empty ledger copy, a member accepted another member's inbox.

**Cause.** That format shows its owner only through a sealed record's block. A block that the node had yet to fetch counted as no evidence.

**Fix.** The private half stays closed until the ledger copy has reached such a block.

**Test.** `TestVersion1DirectoryWaitsForTheBlocksThatShowItsOwner`.

**Cost.** An upgrade without the ledger copy serves requests only after that catch-up.

With only public entries, or with pruned blocks, no wait brings evidence. A [later fix](unproven-owner.md) asks the operator.
