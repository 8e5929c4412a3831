# What a recipient sees of the author's other writes

## Problem

A recipient knows which entries of a block it can open. A list took every write that single records left, so its recipient could subtract: 7 instead of 8 meant one other entry in that round.
It learned when and how often the author writes, for as long as the list lasted. Documents already left one write free.

## Options

All writes share one allowance, so some recipient sees any scheduler that gives a busy class the writes of an idle one. The figures are calculated, for 8 writes and a list of 2,338 entries.

| Option | Recipient of the list sees | Cost |
| --- | --- | --- |
| Lists get 6 writes, and single records wait for the other 2 | Nothing | The recipients of single records see the list instead. A port at 4.3 records a second queues until the list ends |
| The list leaves as many writes as the busiest recent round had | That peak, and each new one | The peak is the author's rate. Beside one record a second the list takes about 650 s instead of 330 |
| Random dips in the list | The mean, after enough rounds | The writes of the dips |
| A second allowance | Nothing | Every member uploads twice as much, and the table's margin for colluders doubles |
| Leave two writes | The third and later entries of a round | 390 s, and a document of 256 KB misses its 40 s |
| Leave one write in every round (commit 63ce2a89) | The second and later entries of a round | 334 s instead of 292. With 1,000 shippers, 422 s |
| **Leave one write that the same recipient could open** | The same | Only the shared stream is slower |

The last option uses that a shipper cannot count another shipper's entries. Its own stream is first in every round but the one in which it starts, and there it does not know how many entries precede it.
Two shippers with adjacent streams can add up one round.

## What remains

The leak is reduced, and not closed. At 0.1 other entries a second, 0.5% of the rounds show one, instead of 10%. At one a second it is 26% instead of 63%, and the busiest author's rate shows as before.
A 1 KB record that does not compress has two entries. The threat model states this, and `TestKnownIssueRecipientOfAListSeesASecondOtherWrite` shows it.
