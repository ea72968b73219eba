# The journaled state of write sessions

## The problem

Recovery derived each session from its bytes: it wrote again what differed from the base, and merged the other sessions by the order of their logs. It forgot writes that changed no byte,
reads, merges, refusals and drafts. Three model testers found 17 losses and wrong results from that. Each earlier repair had added another guess.

## The rule

After a restart or a takeover, a handle gives the same result as without it, or its reclaim is refused and its writes are a cut-off save.

| Option | Why not, or why |
|---|---|
| Refuse every session that needs a merge | A prototype took the changed results from 229 to 2 in 2,000 cases, and the refusals from 163 to 1,470. Every shared database got an error at a handover |
| Journal the requests, and replay them | Not built. It needs the bytes of every overwritten write, and another release would replay them under other rules |
| **Journal the state** | One function visits a type's fields for both directions. Each request journals the bytes in which the encoding has changed, and every 64th a checkpoint |

- A state names its buffers by the tags of their write logs, and is in one atomic group with those entries. Recovery takes the last state that has all its logs. Only a standby may take an earlier one than the last, because it gets a record before the bytes of an unanswered write.
- A draft stays a draft if a handle continues its branch. A flush that was durable before its state is repeated in package `openfile`.
- A read that cannot get the file's lock within 100 ms records the handles as lost until the next state.
- `TestEveryFieldHasRecoveryRule` fails for a field that nobody has listed as recorded, derived, a reason to refuse, or harmless to reset.
- df049876 and this code refuse each other's write handles. Neither misreads the other's records.
- The size that a device learns from a listing or from another open is recorded only with the next request on that file. It matters to a write at that size after a colleague's truncation.

## Results

The design review's test has 2,000 interleavings of several writers, each with one kill.

| | df049876 | Refusing every merge | Journaled state |
|---|---|---|---|
| Changed results | 229 | 2 | 0 |
| Refused reclaims | 163 | 1,470 | 46 |

`TestRestartChangesNoResult` adds named streams, changes of metadata, pending deletes, remote saves, second restarts and starts as a standby. It allows a refusal only after a refused write.
In 1,800 cases it had 38 such refusals. One case differed by a duplicate copy, which it also gets without a restart in 4 runs of 60, so the test ignores duplicates in cases with a remote save.

## Cost

Median of a 4 KiB write by a Python client to a single gateway, in µs, two runs on a busy machine:

| | df049876 | Now |
|---|---|---|
| Sequential | 108, 91 | 140, 122 |
| With about 4,000 separate unflushed ranges | 152, 83 | 868, 862 |

Those figures precede [the encoding in chunks](bugs/restart2-2.md). A read or a size query through a durable write handle journals a record if it changes the state,
and in a pair it then waits for the standby. That was not measured.

A model tester measured the gateway's CPU time for 3,000 random 512-byte requests through a durable write handle. See [restart2-2](bugs/restart2-2.md).

| | df049876 | Now |
|---|---|---|
| Unflushed writes | 0.4 s | 4.8 s |
| A read and a write, with a flush per 100 | 1.0 s, 15 MB written | 8 s, 100 MB written |
| Reads | 0.2 s, nothing written | 1.7 s, 9 MB written |
