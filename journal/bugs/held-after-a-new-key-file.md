# Two promises that a lost outbox broke

The [review of the tests](../test-review-named-rounds-and-runs.md) found that two fault tests had been loosened when [runs](../runs.md) landed. Both have their earlier strictness again.

## A saved record stayed held after a new key file

A recipient holds a pack until the earlier positions of its run are saved. An author that has lost its outbox finds its open runs by reading its own entries. With a newly generated key
file it cannot read them, so it does not know who waits. `TestRandomEventsKeepEveryAnswerTrue` hid that by sending one more record. Without it, 1 of 600 seeds failed.

A recipient cannot tell an author that is down with an intact disk from one that has lost everything. So somebody must tell it, and the author does not know whom to tell.

| Option | Verdict |
| --- | --- |
| End a hold at every key change of the author, or a few blocks after it | An ordinary rotation would break the order: the author fills its holes after the restart |
| The author sends every member an empty pack of a new run | 750 entries at 6,000 members, each of which names its author to eight rivals |
| One signed entry that every member recognizes | The only entry that anybody could attribute |
| **The operators' change says that the key file is new** | The event is public anyway, and depends on no outbox |

`Change.Replace` lists those members. `change propose` fills it for each public file that `key rotate` did not write, so nobody has to decide anything. Recipients treat it as they treat a revocation.

A node that has lost its disk and starts from a checkpoint still cannot read its last entries, and no public event marks that. It remains a known issue.

## Records of the second to fourth releases lost their one-time keys

Those releases derived the keys from the request's seed and the compressed bytes. The fourth recovered them by compressing and sealing the repeated requests again. That went with the sealed outbox, because Go does
not keep its compressor's output stable.

No compressor is needed: the author can decrypt the saved message, which holds the very bytes. `Message.FindKeySeed` takes them from the archive, and tries the keys and nonces of that time.
It needs only the first request of a pack, where the fourth release needed all of them. Random nonces and requests without an idempotency key were never recoverable.
