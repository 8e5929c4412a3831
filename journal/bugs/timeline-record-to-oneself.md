# The timeline lacked the recipients of a record to oneself and others

**Found by** an independent tester, as a lead. It listed the record once, as received, without `to`.

**Cause.** The timeline takes a record that both archives have from the inbox.

**Fix.** `/v1/records` adds `to` from the outbox. The direction stays `received`, on which programs may rely, and the console and the text output still name only the author.

**Test.** `TestTimelineHasTheRecipientsOfARecordToOneself`.
