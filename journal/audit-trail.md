# One audit trail

**Problem.** In a pilot, `sitefs audit tower` omitted a delete and a directory move that another office had made, with no warning. The runbook for ransomware starts with that command, and it did not show the account.
A search for a file also missed the move of its directory, and a lost disk took its log along.

| Option | Why not |
|---|---|
| Answer from tombstones and former locations in the index | Instant and offline, but only the last event of a name, with no address and no administrators' actions |
| Records in the feed | Every office, also a job site, would download every other's records, and a new office would have only 14 days |
| Each office searches its own log on request | An office that is cut off or destroyed answers nothing at all, and a pair has two logs |
| Small immutable objects, merged into files sorted by path | The fastest search, but a second log-structured store with its own compaction and collection |
| **Segments in the bucket that are replaced until they are full, each with a Bloom filter** | Chosen |

These were weighed on paper; only the last was built. Replacing the open segment wastes bytes, so its interval grows with its size. In return there are few objects and no compaction: at 16 million saves a month, an estimated 12,000.
The filter has every ancestor of every path, so a directory is one key. Directory deletes and moves have keys of their own, or every search would match its ancestors in every segment.

**Knowing what is missing.** The first design put "stored up to this time" in each site's status. That is 15 to 35 s behind, so the delete of ten seconds ago would have been absent, and an office would have looked complete for its first 45 s
of an outage. Named snapshots already had a request that every gateway confirms, so a search uses that. The confirmation names the log. One rule then covers a lost disk, a takeover and an outage:
a log that nobody has confirmed has a gap at its end. That needs no record at shutdown, which would have delayed a takeover.

Gaps are records in the same array, because programs already parse that array and its `gap` action. A failing exit code would have broken their scripts whenever one office is down.

Records have a sequence, and not a strictly increasing time, as the cursor: a clock that was once set to the future would have distorted every later time.

**Found by review.** After a put whose reply is lost, the next segment starts at the same record. The search took the start of the "next" segment as the end of the other, and could skip the longer one once it had enough matches.
The random test did not find that, so a case of its own does.

## Measurements

[The manual](../docs/audit-trail.md#storage) has the figures. I had guessed 8,000 records in a segment, and realistic paths give about 5,000. So at the firm's rate one search covers about three weeks, not a month, before it
says where to continue. A cache of the filters, or one merged filter for each day, would be the next step. Neither is built.
