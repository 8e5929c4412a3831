# A first-release directory was adopted before its owner could be seen

**Found by** the project's own review. With an empty ledger copy, a member accepted another member's inbox.

**Cause.** That format shows its owner only through a sealed record's block. A block that the node had yet to fetch counted as no evidence.

**Fix.** The private half stays closed until the ledger copy has reached such a block.

**Test.** `TestVersion1DirectoryWaitsForTheBlocksThatShowItsOwner`.

**Cost.** An upgrade without the ledger copy serves requests only after that catch-up.

**What remains.** With only public entries, or with pruned blocks, the directory is what this member's own could be, and no wait brings evidence
(`TestKnownIssueVersion1DirectoryWithoutEvidenceIsAdopted`). A refusal would stop the ordinary upgrade of every such member.

**Tried and undone.** The private half answered 503 until a setting named the owner, unless the outbox had a sealed record of the member's own. No other proof exists: the seed of a public
entry derives from a key or nonce that the outbox does not store, and a record in an inbox can have several recipients. In `TestUpgradeContinuesTheChain`, only the author of sealed
records could then upgrade without that setting. A release's data must open without one, and the node could not check the operator's statement either.
