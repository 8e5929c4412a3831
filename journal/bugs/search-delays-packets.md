# Searches over binary records delayed a member's packets

## How it showed

An independent tester of privacy served the same searches from two members, of which one had posted 40 binary records of 60 KB. That
member sent 28 of 79 parts after their window, up to 216 ms late, and the idle one none.

## Cause

The gate stops private work only at I/O. Normalizing one body took about 100 ms without any, and four searches occupied both processors.

## Fix

Every loop over the characters of a document counts its steps with `gate.StepCounter`, which waits for the gate after 512 of them. That
covers the normalizer, the matcher and the builder of the text index, which had the same fault without any search. Locating matches
no longer collects and sorts all of them, and keeps one position per character, not per decomposed byte.

## Test

`TestWorkOnLargeDocumentWaitsForGate` counts the waits for four kinds of document, and failed before. Three runs of the tester's experiment, on
32 cores with load averages of 55 to 240, then gave 6 late parts of 474 for the busy members, and 1 for the idle ones.

## Cost

A search pauses during the send window. The two halves still shared one scheduler and one collector. The send path waited for a
collection in progress, which takes 30 to 80 ms with 100,000 queued entries, until the private half got [its own process](private-process.md).
