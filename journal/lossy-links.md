# Members on long lossy links and on slow links

A third of the members are 250 ms away with 0.5% loss in each direction, and the rest 30 ms. The targets are a p99 of 2.8 s,
1.7 s for the near members, and 99% of rounds for a member on 10 Mbit/s. They must hold with CUBIC and with BBR, with slow
start after idle, and without privileges. The first measurement, of a small roster, gave 5.9 s with CUBIC and 3.5 s with BBR.

## Floor

At 6,000 members a member sends each group 46 KB a round (32 segments, of which the late part has 8), and receives 145 KB.
A loss-based window averages `1.22 / sqrt(0.005)` = 17 segments, or 100 KB/s, and is often half of that. So:

- One connection cannot carry the chain. A half takes 75% of one, a third 50%, and a quarter 37%.
- Some late part loses a segment in 11% of rounds. It then arrives after 375 ms instead of 125 ms, or after a timeout
  if no segment follows the lost one.
- A record waits up to 1 s for its round, plus the lead, plus the block's arrival. With a lead of 0.48 s, a release at
  0.55 s and three flights, that is 2.65 s. A missed round costs two more seconds.
- The overall p99 is below 2.8 s if under 3% of the far members' records exceed it.

## Method

One busy machine, 8 cores, 3 x 3 replicas and 120 members in network namespaces joined by TUN delay lines, MTU 1,500.
Routes select the congestion control. Each slow member has its own 10 Mbit/s link with 30 ms and a 50 ms queue. Loads last
40 to 80 s, at a rate that gives the busiest member at most the 4.3 entries a second that it has among 6,000.

With the table of 6,000 members, each of 120 would supply 5.3 decoys, and upload four times as much. Two substitutes:

| Traffic | Flags | Per round |
| --- | --- | --- |
| Large roster | `--rate 9 --projection-count 2 --cell-count 128 --round-capacity 30`, and `getPaddedContentSize` patched to 132 attempts | 50 KB to each group, 145 KB of content |
| Small roster | `--rate 23`, the defaults for 120 members | 78 KB to each group, 72 KB of content |

Servers work less than at 6,000 members, so real blocks leave later. A run has only about 500 entries, and Zipf authors put
17 to 56% of them on the far link. The figures marked * are therefore computed from a trace of every member's send instants,
outcomes and blocks, for a record at every instant. They omit collisions.

## Options

Large roster, CUBIC, one run each, two runs at a time. Each row changes one thing in the design without the backlog rule.
Differences below one percentage point are noise.

| Variant | Far p50 / p99 (s)* | Above 2.8 s* | Far members' rounds |
| --- | --- | --- | --- |
| Any four of six stripes | 1.76 / 2.56 | 0.7% | 99.3% |
| Whole content from one group | 2.74 / 9.33 | 47.5% | 97.7% |
| Any two of three stripes (lead of at most 450 ms) | 2.14 / 5.82 | about 9% | 99.5% |
| Thirds | 2.21 / 4.50 | 5.8% | 99.2% |
| Thirds, `TCP_THIN_LINEAR_TIMEOUTS` | 2.15 / 4.16 | 4.4% | 98.7% |
| Thirds, three empty frames behind each stripe | 1.96 / 2.95 | 1.6% | 99.7% |
| Thirds, an empty frame every 200 ms | 1.93 / 3.89 | 1.8% | 99.0% |
| No lead; 8 rounds had no block | 1.92 / 9.95 | 34.4% | 56.7% |
| Early part at the near members' instants | 2.01 / 5.56 | 6.5% | 93.5% |
| Late part may go to another worker than the early part | 1.96 / 4.22 | 2.5% | 97.5% |
| `--submission-deadline 300ms`; near p99* 1.59 s instead of 1.61 s | 1.84 / 3.64 | 1.3% | 98.7% |
| BBR, as `TCP_CONGESTION` would give where permitted; two runs | 1.76 / 4.20 in the worse | 1.2%, 3.2% | 98.8%, 97.1% |
| BBR servers, members select Reno | 1.71 / 3.94 | 2.0% | 98.1% |

Under BBR, one stall of a connection, probably its 4-segment probe of the round trip, cost up to three rounds. The **backlog
rule** sends the next submission to the standby if a late part leaves behind unacknowledged bytes.

| Far records above 2.8 s* | Large roster, BBR | Small roster, CUBIC |
| --- | --- | --- |
| Without the rule | 3.2% | 8.6% |
| Backlog rule | 1.5% | 4.4% |
| Alternate in every round | 3.4% | 6.3% |

On 10 Mbit/s, a small roster's early parts take 160 ms. Members whose instant was just before their late parts missed rounds,
and the six slow members took part in 98.0%. A member that has seen a queue now sends them earlier: 100% in the next run.

## Choice

A member on a long path sends its early part directly behind the previous late part, and leads by up to 48% of a round. If it
sees loss, it takes any four of six Reed-Solomon stripes from its active and standby connections, and applies the backlog
rule. That costs it 1.5 times the download; other members take one copy. Every input is a worker's report, the arrival of a
block, or the kernel's acknowledgment state, and none is the outbox.

Thirds with empty frames came close, with fewer bytes. They need three or four more writes per stripe, and one group can
withhold the block. An unprivileged process can select only Reno, unless the system already offers BBR.

| Final design, every member a process | p99 of entries (s) | Near (s) | All* | Near* | Slow members' rounds |
| --- | --- | --- | --- | --- | --- |
| Large roster, CUBIC | 2.48 | 1.65 | 2.37 | 1.67 | 100% |
| The same | 2.33 | 1.60 | 2.34 | 1.59 | 100% |
| Large roster, BBR | 2.25 | 1.58 | 2.31 | 1.60 | 99.4% |
| The same, busier machine | 2.41 | **1.95** | 2.34 | **1.77** | 99.1% |
| The same, busier machine | 2.56 | **1.89** | 2.31 | **1.84** | 100% |
| Small roster, CUBIC, busier machine | **3.12** | **1.81** | **3.77** | **1.78** | 100% |
| Small roster, BBR | **2.82** | 1.62 | 2.16 | 1.59 | 100% |

A small roster with CUBIC misses the target: its decoys take 78% of what one connection carries on average. The near members
have no margin, because one late far member keeps a round open until the deadline.

After an outage of 40 s, all 40 far members took part again within 4 s, and a full copy had closed its gap of 72 KB blocks
within about 10 s. That run timed out before the held entries were saved; one with 30 s and 26 KB blocks passed the check of all entries.

## Wrong guesses

- Two of three stripes were expected to suffice. They hide one retransmission, but the windows themselves are too small.
- Falling back to whole contents after a timeout kept far members behind for 64 rounds: 10.9% above 2.8 s.
- A lead below 50 ms only delays a near member's records, because no round closes that early.
- When all members start together on an overloaded machine, their first late rounds can still cause a longer stride (1 run of about 30).

## Patches of the rejected options

Against "Spread a block over six connections on a long path", where `selectStripes` tested `path.isLong` instead of
`isSpread`. Its parent has two of three stripes. `knob` reads an integer from the environment, with a default. Thirds are
`PERGROUP=1 SPARE=0`.

```diff
--- a/internal/member/public/lead.go
+++ b/internal/member/public/lead.go
@@ -54 +54 @@
-	return parameters.RoundDuration * 48 / 100
+	return parameters.RoundDuration * time.Duration(knob("LEAD", 48)) / 100
--- a/internal/member/public/send.go
+++ b/internal/member/public/send.go
@@ -142 +142 @@
-		if path.isLong && c != nil && c.isOpen() && c.countOverdueAnswers(now) == 0 {
+		if knob("KEEP", 1) > 0 && path.isLong && c != nil && c.isOpen() && c.countOverdueAnswers(now) == 0 {
--- a/internal/member/public/stagger.go
+++ b/internal/member/public/stagger.go
@@ -21 +21 @@
-	if path.isLong {
+	if path.isLong && knob("EARLY", 1) > 0 {
--- a/internal/member/public/stripes.go
+++ b/internal/member/public/stripes.go
@@ -57 +57 @@
-	if path.isLong {
+	if path.isLong && knob("SPREAD", 1) > 0 || knob("SPREAD", 1) > 1 {
@@ -81 +81 @@
-			if w.isReady() && groupCount < connectionsPerGroup && (shift == 0 || group != (int(pool.identity.index)+shift)%ledger.GroupCount) {
+			if w.isReady() && groupCount < knob("PERGROUP", 2) && (shift == 0 || group != (int(pool.identity.index)+shift)%ledger.GroupCount) {
@@ -100 +100 @@
-	r.count = uint8(max(0, len(connections)-spareCount))
+	r.count = uint8(max(0, len(connections)-spareCount*knob("SPARE", 1)))
--- a/internal/transport/connection.go
+++ b/internal/transport/connection.go
@@ -7,0 +8 @@
+	"os"
@@ -84,0 +86,5 @@
+		for _, delay := range map[string][]time.Duration{"tail": {70, 320, 570}, "idle": {200, 400, 600, 800}}[os.Getenv("FILLER")] {
+			if frame.Kind == 4 {
+				time.AfterFunc(delay*time.Millisecond, func() { c.Send(node.Frame{Kind: 255}) })
+			}
+		}
@@ -161,0 +168,3 @@
+		if kind == 255 {
+			continue
+		}
--- a/internal/transport/frame.go
+++ b/internal/transport/frame.go
@@ -80,0 +81,3 @@
+	if kind == 255 {
+		return kind, nil, nil
+	}
--- a/internal/transport/options_linux.go
+++ b/internal/transport/options_linux.go
@@ -30,0 +31,6 @@
+	if os.Getenv("THIN") != "" {
+		_ = setOption(raw, "TCP_THIN_LINEAR_TIMEOUTS", unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
+	}
+	if name := os.Getenv("CONGESTION"); name != "" && os.Args[2] == "members" {
+		_ = raw.Control(func(d uintptr) { _ = unix.SetsockoptString(int(d), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) })
+	}
```

Alternating in every round adds `if path.hasLoss && part != nil { c.backlogCount++ }` after `c.recordBacklog(path)` in `sendLateParts`.
