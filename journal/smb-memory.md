# Gateway-wide limits on clients

**Problem.** Every limit was per connection or per session. 100 clients that stopped reading took 3 GiB. Nothing limited unstored mkdirs, deletes and renames, at 3 KB each.
With 2,000 recursive watchers a save took 141 ms instead of 2.

**Payload.** Waiting alone lets suspended laptops hold the budget for the 60 s of the write timeout. Closing connections alone would hit healthy clients on a saturated link.
So large buffers wait for a semaphore, each connection's pipeline shrinks as the total grows, and only connections that make no progress are closed, and only beyond a quarter of the budget.
Progress is a counter that a timer compares, so a request reads no clock.

**State.** A fixed limit per user is too small for a migration or too large for 2,000 users. A user may instead hold as much as remains free. The estimates against the live heap and stacks:

| Object | Counted | Measured |
|---|---|---|
| Read handle | 2.5 KB | 0.7 KB |
| New file with an unflushed write | 10.5 KB | 3.0 KB |
| Directory handle with the longest pattern | 6.4 KB | 2.5 KB |
| Directory handle with a waiting notification | 29 KB | 18 KB |

The test with 1,500 clients first opened one file 45,000 times, and took 41 s: an open and a close visit every handle of the file. That led to the limit per file.
With 30 files the gateway had 263 MiB resident, and 666 MiB once 300 clients had stopped reading.

**Unstored changes.** The first version refused writes in the SMB layer. That was wrong: the file system then does not know that a write is missing, and would save the rest.
It now refuses data itself, and the SMB layer refuses names and metadata, early enough that a delete fails before CLOSE. One user in an outage, at the default limit
(`go test ./test/admin -run BacklogOfNamespace -v -max-records 1000000`):

| Operation | Accepted | Resident |
|---|---|---|
| mkdir | 316,000 | 1,110 MiB |
| Create and delete | 158,000 | 1,405 MiB |
| Rename | 167,000 | 1,233 MiB |
| mkdir with 60 KB of extended attributes | 14,000 | 1,840 MiB |

The last row was too close to 2 GiB, so variable-length metadata now counts one and a half times: 9,600 were accepted, in 1,496 MiB.
Scattered one-byte writes take 80 bytes of extents each and hardly any journal space, so extents have a limit of their own.

**Watchers.** Moving the fan-out to another goroutine would still wake 2,000 requests for each change, on the processors that the save needs. So a crowded directory's changes are queued once,
and delivered in batches at a fixed rate. Up to 32 watchers are notified at once, as before.
At first a large batch only counted for more of that rate. At 130 saves a second the batches then grew until 2,000 watchers got 285 replies in 6 s,
so a batch that would lengthen the round by a second now becomes an overflow.

**All at once.** A full backlog of mkdirs alone had 1,443 MiB resident. With 341 MiB of counted watchers and 300 stalled readers on top, the peak was 1,621 MiB, far below the sum of the budgets.

**One limit over all budgets.** That run had a small index and no scattered writes. With both, the peak was 2,043 MiB, and the collector took most of the processors.

| Option | Verdict |
|---|---|
| Smaller fixed budgets | Their sum must leave room for 384 MiB of index caches, so every outage would hold half as many saves, although the budgets are hardly ever full together. Not built |
| One pool of estimates | Misses whatever nobody counts, and the estimates are up to three times too high. Not built |
| **The budgets as they are, and a share of the measured free heap for each user** | Chosen: 1,817 MiB. It costs one atomic load per check |

Refusing everybody at a threshold would let one client stop the office, so the rule is that of the other pools: those who hold most go first.
The measure is that of the last collection, so after memory is freed, an idle gateway can go on refusing them for up to two minutes.
