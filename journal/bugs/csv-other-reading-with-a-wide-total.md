# An omitted row with a surplus cell hid a file's other readings

**Found by** an independent tester of the [earlier fix](csv-other-reading.md).

**Symptom.** A file that ended in `Total,13,5,400` was posted with `--summary-rows omit`, and saved again when `--record-lines` was added.

**Cause.** All readings derive from one pass that keeps every row. It failed on the width of a row that both commands omitted, which left no reading to look up.

**Fix.** That pass checks no widths. It posts nothing.

A command without flags derived no other reading, which was [fixed later](csv-other-reading-without-flags.md).

**Test.** `TestOtherReadingOfAPostedFileIsRefused`.

**Cost.** A pass that stopped at such a row now reads the whole file.
