# The console misreported five outcomes

**Found by** an independent tester of the console, in Chromium. The tests are subtests of `TestConsole`.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| The page announced 1 match, and the disclosure held 30. Old warnings stayed | The file was bounded by the newest match, but a repair adds older ones | The matches are counted again before the file is saved, and on every refresh while the list has an omission | `repaired list` |
| Repeating a cancelled post showed a success | The returned state was ignored | Any state that will not be saved is an error, and the form keeps its content | `paused rounds` |
| A stored cancellation showed "refused" | 409 and 503 also mean unconfirmed | After an error the row reads its state, and shows "Cancellation pending" | `pending cancellation` |
| A reload dropped the newest rows | The page was read again in the other direction, where the size limit ends it earlier | It is read until it has its number of rows | `restored list of large records` |
| An unconfirmed post had the time of the node's last answer, and no description | The notice showed the lower bound that is sent to the node | It shows the time of the post, its size and its readers | `unconfirmed post notice` |

**Cost.** One more count per disclosure. The browser keeps the readers of an unconfirmed post until it is confirmed or dismissed.
