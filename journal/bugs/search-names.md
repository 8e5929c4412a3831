# A search missed names in mixed spellings

## How it showed

An independent tester of records saw `Søren Müller` miss `SOREN MUELLER`, with exit code 0. A tester of input files saw `Nuku'alofa`
miss the same name with the apostrophe U+02BB or U+02BC.

## Cause

A text was normalized twice: with the digraph for every umlaut, and for none. Unicode classifies those two apostrophes as letters, so
they were not skipped.

## Fix

The normalized text marks the second letter of a digraph as optional, and the matcher is an automaton that may omit each such letter
of the query or the text. All apostrophes have one form, and so have all dashes.

The index needs one key for all spellings, so it omits any run of a and e after a, o or u. Indexing every combination would grow
exponentially. The text index has version 4.

## Test

`TestNamesAgreeWithOracle` enumerates every spelling of seeded names, and compares matcher and index with that. It failed before, as did
the reported cases in `TestSpellingsAreFoundInEveryEncoding`.

## Cost

The text index is rebuilt once in the background. A match cannot start inside a letter, so `Eller` no longer finds `Müller`.
