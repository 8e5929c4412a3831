# Two leaks of sealed records that have no fix

**Found by** the [review of sealed records](../seal-review.md).

## The receipt of a second-release pack links its entries

The saved commitment is one hash over the bindings of all entries, so a verifier needs all of them to recompute it. Listing the bindings instead of the
entries hides nothing, because anybody with the blocks computes each entry's binding. Only a zero-knowledge proof of that hash would do, which is new
cryptography. Refusing the receipt would take the only proof from saved records; their disclosures list the same entries. The author can post such a
record again. The node now [asks for consent](linked-receipt.md).

## A key file opens all earlier records

A member that has lost its disk rebuilds its archives from its key file and the public blocks. A thief of that file has exactly the same inputs, and so
gets the same records. Erasing old keys at a rotation would stop both, and turn a lost disk into lost records.
Test: `TestKnownIssueKeyFileOpensAllEarlierRecords`.
