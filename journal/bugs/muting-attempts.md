# Attempts against muting, silent members and strangers

We built each of these [remaining delays'](inherent-delays.md) remedies once as a build overlay. None is in the product, and each `TestKnownIssue` stays.

## An always overdue aggregator

The target's 7 rounds are two blocks that omit it, three void rounds, and two more blocks without its entries. The first five already reach the bound.

| Change | Longest run |
| --- | --- |
| Demotion after two rounds without a block instead of three | 7 rounds |
| The member holds contradictory reports against a worker only if the round has a block | 7 |
| Both | 7 |
| The second, and it avoids a worker for at least eight rounds instead of four | 7 |

## A restarted member

This takes a whole group. One worker cannot do it (`TestFalseFutureCannotBlockRestartedMemberUndetected`), although the README said so.

With the median of the three confirmed heights in the [barrier](../restart-barrier.md), the member writes again. But two dishonest groups then choose the
height, so the barrier can end before an earlier attempt is decided. `TestBarrierRoundCoversEveryEarlierWindow` failed with that change. The three barrier tests
of `test/collusion` did not notice it. Demanding a certificate for a height would not help, since the group can also confirm nothing.

## Silent members

The stall window ignored a connection for a minute after one of its stripes had stalled. With 130 silent members it was closed for 123, 0 and 0 ms in three
rounds. The first delay remains, and a new connection repeats it. A slow link stalls honest members too, so the window would then ignore that link for
a minute. We did not measure that.

## Strangers

The listener accepted every connection, gave a server's address its handshake at once, and queued up to 4,096 others. Behind 4,000 idle strangers, in one run each:

| | Today | With the queue |
| --- | --- | --- |
| A server's handshake | 5.8 s | 5 ms |
| A member's handshake | 5.8 s | 5.5 s |

So the idea works for servers alone. The prototype had a fixed address, and the product would have to resolve or learn them. It must also close the
connections beyond its queue, which the kernel now makes wait. That would hit 6,000 members that reconnect together, and we did not measure their recovery.
