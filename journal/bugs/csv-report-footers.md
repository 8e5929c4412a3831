# Footers of reports became records

**Found by** an independent tester of the clients.

**Symptom.** The last rows `Printed 2027-01-09 08:00,,,Page 1 of 1`, `Average,,,7150` and `Generated on,09/01/2027,,` were posted without a notice.

**Cause.** A row with an unusual first cell was a note only if it had no other cell.

**Fix.** So is a sparse row whose unusual first cell names a statistic, the report's origin or a page, or ends with a colon.

**Regression.** A tester of the fix found that the records `Created,2027-01-07 08:00,DEHAM,` and `Max,3,1500` were taken for notes, and lost under `--summary-rows omit`.
A verb alone is no label now, a footer follows a record, and a full row with several numbers is a record.

**Not fixed.** Only its meaning tells another label from the ID of a sparse record, such as `Spare,,,500` (`TestKnownIssueFooterWithAnUnknownLabelIsPosted`).

**Test.** `TestReportFooterIsNotARecord`. The tester's script passes. **Cost.** A record with such a first cell needs `--record-lines`.
