# Files that can be read in two ways

Options marked [A] were rejected by argument and never built.

## CSV headers and summary rows

`submit --split csv` took the first row as the header unless a cell looked like a container number or a date. So
`BK100234,NLRTM,21450` became column names, as did a title with as many cells as the table, while the real header
`container,2027-01-05` was refused. A totals row became a record.

| Option | Result |
| --- | --- |
| More patterns for values [A] | Every company has its own identifiers, and a date is a valid column name. |
| Always require a flag for the header [A] | Never wrong, but it breaks every working command, and a flag that is always passed checks nothing. |
| Skip titles and totals automatically [A] | A title holds the vessel and the voyage, and Total is also a shipper. A wrong guess loses data. |
| Compare a row with the rows around it, and refuse without evidence | Chosen. A false alarm costs one flag. |

The price is that a table of only words in one letter case, such as `Carrier,Port` above `Maersk,Rotterdam`, now needs
`--header-line 1`. One case stays undecidable: a file without a header whose first row has words wherever the others have numbers.

We tried 133 generated variants of two tables. The first version had two faults. It posted a row of units that held only `-`,
because it expected a letter in a note. For two comment lines above the header it suggested the second comment, so it now
suggests the widest candidate. The checks raised the time to read a million rows from 7.2 to 7.9 s (one run each, at load 78).

## EPCIS envelopes

`--split json` dropped everything outside the event list except `@context`.

| Option | Result |
| --- | --- |
| Copy the fields into each event [A] | `sender` and `epcisHeader` are not fields of an event, so the record is no longer standard EPCIS. |
| Always post a document with one event [A] | Whole and valid, but recipients get another format. The idempotency keys change too, so a file that is resumed after an upgrade is posted twice. |
| Do so only if the document has such fields [A] | The format of a feed would change from one file to the next. |
| Refuse such a document until `--envelope` decides | Chosen. |

## Modification times

The command stated a file's modification time as its first submission time. A copy of a posted file is newer than the node's
start, so the node skipped its scan for repetitions. Never stating the time [A] would lose the refusal of a file that is
older than the retained blocks. It is now stated only if it is earlier than what the node assumes without it.

## Long cells in exports

A record has up to 87,384 characters in base64, and an Excel cell 32,767. Continuation rows [A] would break counting and
sorting, so the rest goes into ten columns at the end of the row, which are usually empty. In LibreOffice, an export of 11
records with formulas, long numbers and 64 KiB bodies had no formula cell, and was saved again with every body unchanged. Excel
was not available.

## The readings that `submit` tries

To recognize an earlier run, `submit` tries the choices that the current flags make, `--quotes`, `--envelope`, the first line as the header, and all or no repetitions of the header.
Of the doubtful rows it tries all, none, every mix of the last four, and those that the third release omits.
