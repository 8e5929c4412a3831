# `--until` omitted the record whose time it was given

## How it showed

An independent tester of records copied times from a CSV export into `--until`, on a ledger with rounds of 1,250 ms. Records were
missing, with exit code 0.

## Cause

The commands and the console cut a time to whole seconds, and the filter compared exact times.

## Fix

Both print the fraction if there is one, and `--since` and `--until` also accept the console's format. Extending `--until` to the end of
its second was rejected: it could add a later record to a disclosure, and would differ from the API.

## Test

`TestPrintedTimeSelectsItsRecord`, which failed before.

## Cost

A program that reads these times must accept the fraction that RFC 3339 allows.
