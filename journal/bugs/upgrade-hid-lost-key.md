# An upgraded archive did not report a lost key

**Found by** an independent tester of the operator's tools. A member lost its disk and key under an earlier release. After the upgrade, its inbox
listed 1 of 4 records without an omission.

**Cause.** The first two formats did not record with which keys blocks were scanned, and their conversion assumed all of them.

**Fix.** If the key file lacks an earlier key, the first scan after an upgrade reports that key's blocks after the last record that the archive has of them.
This includes the third format, which may itself be a conversion.

**Test.** `TestArchiveOfAnEarlierFormatReportsALostKey`. **Cost.** An upgraded archive that did scan those blocks with the key can get a needless omission.
