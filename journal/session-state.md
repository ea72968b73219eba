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
