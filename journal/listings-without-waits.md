# Listings that do not wait, and opens that stream

## The problem

An office keeps the last version of a file that it has whole, so that an outage leaves the file readable. Once a listing has described the
next version, no open may return the earlier one. So a listing first waited for the download: 3 s, and from the 17th second up to 24 s.
Opens waited too, and then returned the old version, which invites a conflict.

`sitefs-testbed large-save --size 96 --write-rate 4 --reader-link 20:20:20 --open-after 1s --listings`, one run each, on three cores of a busy machine:

| | First byte | Opens that got the old version | Listings: p50, p99, maximum | Whole file; floor 16.4 s |
|---|---|---|---|---|
| 5c889882 | 31.2 s | 6 | 1.9 ms, 14.7 s, 14.8 s | 33.0 s |
| This change, with [pulled packs](pulled-packs.md) | under 0.01 s | 0 | 1.3 ms, 6.6 ms, 12.3 ms | 21.7 s |

The first bytes had been pushed while the file was written. With a writer of 110 MiB/s the first byte took 0.17 s and listings 10.3 ms at p99, over a download
of 44 s that passes the 30 s bound. The two changes were measured only together. The first byte and the listings are this one's; a prototype of the other alone gave 23.1 s for the whole file.

## The design

The code first moved from `vfs` to `filesystem/fallback`, with the same totals for 300 seeds in each of three modes.

- **A listing describes the cached version** while the next one arrives. The gateway remembers the device, whose read-only opens then get that version at once.
  Only that device is bound, since everyone else is better served by the new version.
- **The grace ends when the version is whole, or at the 30 s bound.** The bound counts from the put, whose time a gateway does not know. The save time is never later, so the grace
  ends 29 s after it, but 20 to 28 s after the arrival whatever the clocks say. A fixed 20 s would fail two existing scripts, which expect downloads of 20 and 25 s to be whole when they are first listed.
  The cost: if the author's clock is ahead by about the feed's delay, and that is over 2 s, a listing can be late by the difference.
- **Each version has its own deadline.** Before, a file that was saved again during each download kept the deadline of the first version.
- **An outage renews the grace,** because the bound applies to a connected office.
- **A device that has opened the new version is described it,** and its user then loses the cached one, as after a read. Describing the cached one would go backwards for that user. At first such a listing ended the grace
  for all, so that no colleague's listing could follow it with the old version. A model tester showed the cost: a file browser lists while its user reads, so an outage 5 s after a save made the file unreadable for the
  whole office. It also showed that an open's size was forgotten at the close. Both are fixed. The price is that two users of one office can be described different versions during the grace.
- **An open that lacks over 32 MiB is answered at once.** It fetches the manifest first, since an edit of a large file otherwise counts as missing altogether.
  If the link has been silent for a second, it waits as before, and so finds the outage.
- **The first notification stays,** at the arrival, and listers get a second one. Deferring it would keep clients with leases from asking for the new version.

## The waits that remain

| Case | Why | Test that needs it |
|---|---|---|
| The version is over 30 s old and was not being fetched, as for a file unused for 3 days | The cached version is a wrong answer on a live link, and the new one is unreadable on a dead one. Only the link can tell which it is | `TestListingBeforeOutageDetectionKeepsFallback`, `listing_in_outage_makes_cached_file_unreadable.py` |
| The link has been silent for a second when the grace ends | The same | None |
| The version was saved before the gateway started, or does not directly follow the version served | After a restore from an old disk, clients may have seen it already. A skipped version may be overdue | None |
| The store is failing the fetch of a version under 17 s old: 3 s, once | Only the test, which expects the new size as soon as the store has recovered | `TestListingDescribesTheVersionThatOpensGet` |

## What failed

- Skipping the wait for any fetch that had run for 6 s failed `rename_in_outage_makes_listed_file_unreadable.py`. Its gateway had started under 20 s before, so the version had no grace at all. A version that is saved
  after the start now has one.
- After the bound, a listing describes a version that is not whole, and an outage then makes the file unreadable. That is [edits1-9](bugs/edits1-9.md), which now begins at 20 to 28 s without a wait.
- Offices that took turns by lock file got conflict copies, in 8 of 8 runs of a model tester: the next editor had listed the directory, so its read-only open got the cached version (listed-lock-1). A device that holds the document's lock file now asks for the new version.
- A device that has listed gets the cached version during a fetch of any length, so a late reload makes a needless copy more often: [listed-reload-1](bugs/listed-reload-1.md).
- [K28](bugs/K28.md) remains for up to 32 MiB, where an open still waits for the whole version.

## Checks

One simulated seed in four ends with three devices that list, copy and partly read a file while its versions cross a slow link, with an outage or a power loss in mid-transfer.
Eight mutations each fail a check there. Once responses could overtake each other, 1 seed in 1,600 found a fault whose cause is in 5c889882 too: a user who had read part of
the third version got the second when that became whole. The name's state now records the save time of what its partial readers have read. A search for that seed is too slow for CI, so a scenario test guards it.
The probe calls `vfs` as the file server does, and has no leases or client caches.

## Failing seeds

Of 15,000 plain and extended seeds from 1,700,000,001 on, 16 fail the probe.

| Seeds | Cause |
|---|---|
| 13, such as 1700000825: "went back from version 2 to 1" | A user who is bound to the third version is listed it again after the second has become whole. The probe takes that listing to bind the office, and a colleague then gets the second. No user goes back. Six were rerun with a probe that also counts earlier listings as being ahead, and passed; the other seven have the same message. That correction is not applied, since it has had no second reader |
| 1700000053 with `--extended`: a read fails after 128 s. 1700006857 has the same error | Two versions queue for over 50 s on the link, so requests time out and are repeated. The model's link keeps the time of canceled requests, so the repetitions time out too. Ranking reads before prefetches would also avoid it |
| 1700005493: a listing waits 7 s | The version came with a snapshot, which gives it no grace |
