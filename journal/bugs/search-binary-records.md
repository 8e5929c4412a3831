# A search over binary records outlasted the client

## How it showed

An independent tester of privacy stored 450 binary records of 60 KB. A search took over 70 s, and `disclose` reported after 60 s that
the node was down.

## Cause

Up to 16 MiB of each archive have no text index, and every search reads them. Half of the bytes of a binary body count as characters of
Windows-1252. Each was decomposed anew, in up to four variants of the body, and each backslash ran a regular expression and a JSON decoder.

## Fix

The normalized forms of those characters are cached, the digraph variants are gone, and escapes are decoded in place.

## Test

`TestBinaryDocumentIsMatchedWithFewAllocations` failed before. `BenchmarkMatches/binary` gives 4 ms for 60 KB. The tester's three
commands took 3.3 to 5.7 s, on a machine with a load average of about 300 on 32 cores.

## Cost

The cache takes 68 KB and the forms that occur.
