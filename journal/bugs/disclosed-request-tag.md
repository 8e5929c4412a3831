# A disclosure and a retired key confirmed the recipients

**Found by** the [review of sealed records](../seal-review.md). Whoever held the author's key file from before a rotation, and guessed the idempotency
key, could test guesses of a later record's recipients against its disclosure.

**Cause.** A keyed record's request tag derives from the first entry secret, so that a repetition is recognized after any rotation. The disclosure of
an unpacked record shows that tag.

**Fix.** A member with a retired secret seals each new keyed record as a pack, whose disclosure shows a salt from the current secret instead. Other
records need nothing: their tag is random, or their secret is not retired. A tag without the recipients would have made them drop different records as repetitions.

**Test.** `TestDisclosureAndRetiredKeyConfirmNoRecipient`.

**Cost.** An entry of such a record holds 706 instead of 821 bytes, and the record's ID is none of its `entry_ids`. Records that were submitted before the rotation, or
by an earlier release, stay as they are.
