# Switching protocols at a block

## The problem

Every new wire protocol so far needed all nodes to stop and restart together. 6,000 companies cannot meet at one minute. An executable that speaks two protocols would
avoid that, but it doubles the code that guards privacy, and a server could choose which protocol a member uses.

## The design

A change can name the next protocol. Nodes stage its executable beside their own, report that, and call `execve` once they have verified the change.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where the version is | A field of the configuration, hashed only if set, so earlier hashes stay | In `Parameters`: every change of the table would repeat it, and could lower it |
| Who is ready | One bit in each submission's header, and a count in each server's load report | A request to members: new traffic. Names instead of a count would need the audit lists |
| Which versions | Only the running one plus 1, so that a bit suffices | Any later one |
| The last old block | Replicas suspend themselves when they apply it, as they do for a fork, and deliver it for 1.5 s more | Dropping the server's identity closes the members' connections before the block leaves |
| Restarting | `execve`, with or without a supervisor | Exiting needs one |
| A later start of the old executable | It finds a marker in the data directory, before it opens anything | Reading the tip: the successor may have converted the files |

## A node that missed the change

It cannot fetch the change, because no server speaks its protocol any more. It sees only a TLS alert, which anybody on the path can forge.

1. **Switch at the alert.** The new executable could convert the data directory while the ledger still runs the old protocol, with no way back.
2. **A permanent notice protocol,** in which a server sends the certified change to any old peer. That is a second protocol in every executable, which can never change.
3. **Let the staged executable look** (chosen). After an alert, the node passes it its tip and keys on standard input. It fetches and verifies the chain in its own protocol, writes nothing,
   and exits with 0 if the change is there. A forged alert costs a probe of at most 16 s every 48 s.

The third also covers a running node that misses the last block, and a stand-alone worker, which has no disk for the marker.

## Privacy

The bit, the probe and the switch depend on a file that the member's operator installs, on alerts and on the chain. Two things could still have shown the outbox:

- A probe's packets are not shaped. The private process is paused while it runs, as for a dial. It therefore runs only [outside the attempt window](protocol-4-review-authorship.md#findings). The wire test does not cover a probe.
- The marker's sync shares the disk with the outbox. It therefore runs during the fixed 2 s in which a member stops, not before or after them.

## Results

`TestProtocolSwitch` builds a second executable that differs in its version, and runs 10 servers and 5 members that write in every round. With rounds of 250 ms, 3.25 s passed between
the last old block and the first new one. No entry was lost, repeated or misordered. That includes a member and a replica that were down, two nodes that staged late, and a replica that was upgraded too early.
