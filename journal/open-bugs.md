# Open bugs

[The manual](../docs/known-issues.md) lists every open bug that a user can see. The K rows here come from the journal and manual of 3c69b17, the `limits` rows from [the limits of the promises](limits-of-the-promises.md), and the rest from model testers and reviews.
The testers' other open finds are the `open` rows of [`scripts.tsv`](../test/regression/scripts.tsv). A K ID that is missing here is fixed, in whole or in part, and its file in [`bugs/`](bugs) says what remains.

Priority 2 is a loss, wrong answer, leak, crash or hang, and 3 is another broken promise. *Check* is a weakness of the tests.
Each script is an expected failure on real processes: `test/regression/run.py K24`. A row's file in `bugs/` says whether a fix was tried after 3c69b17.
A row without a file had no fix tried, so the row is its whole record. A regression or a find with a shared cause is in the file of the related bug: search `bugs/` for its ID.

## With a test

| ID | Priority | What a user sees | Test |
|---|---|---|---|
| [K16](bugs/K16.md) | 2 | A stale editor beside a scanner replaces a colleague's version with no conflict copy. It is reported. | [`scanned_stale_save_gets_no_copy.py`](../test/regression/stale_saves/scanned_stale_save_gets_no_copy.py) |
| [K19](bugs/K19.md) | 2 | One program overwrites another's edit on the same computer with no copy. Partly fixed. | [`second_program_save_gets_no_copy.py`](../test/regression/stale_saves/second_program_save_gets_no_copy.py) |
| [K24](bugs/K24.md) | 2 | With 16 or more unstored files in a directory, later saves can appear without an earlier one. | [`bulk_saves_appear_out_of_order.py`](../test/regression/feed/bulk_saves_appear_out_of_order.py) |
| [K25](bugs/K25.md) | 2 | Other offices read half a transaction of a database, other than SQLite, that sends no locks. | [`unlocked_database_publishes_half_transaction.py`](../test/regression/databases_and_logs/unlocked_database_publishes_half_transaction.py) |
| [K26](bugs/K26.md) | 2 | A Linux machine reads the old version for as long as one of its processes has the file open. | [`linux_open_descriptor_keeps_old_version.py`](../test/regression/linux_client/linux_open_descriptor_keeps_old_version.py) |
| [K30](bugs/K30.md) | 2 | A user who got the previous version, and reloads over 5 s later, gets a needless conflict copy. | [`late_reload_makes_needless_copy.py`](../test/regression/stale_saves/late_reload_makes_needless_copy.py). Three needless copies in the audit remain undiagnosed |
| K64 | 2 | Without a sequencer or relay, scattered 4 KiB writes upload 22 times their size, and the index never drops its `q` rows. | [`small_writes_upload_whole_chunks.py`](../test/regression/uploads/small_writes_upload_whole_chunks.py), for the upload only |
| [limits-3](bugs/limits-3.md) | 2 | After a restore from a recent disk image, a stale save beside a scanner replaces a colleague's version with no copy. | [`scan_after_recent_disk_image_gets_no_copy.py`](../test/regression/damage/scan_after_recent_disk_image_gets_no_copy.py) |
| [K40](bugs/K40.md) | 3 | A store that stalls for over 3 s fails uncached reads. | [`short_store_stall_fails_read.py`](../test/regression/object_store/short_store_stall_fails_read.py) |
| [K49](bugs/K49.md) | 3 | A rewritten stale lock file, a lost disk or a split pair can cause a needless copy, and a `nolease` mount a needless error. | [`own_stale_lock_makes_needless_copy.py`](../test/regression/stale_saves/own_stale_lock_makes_needless_copy.py), for the lock file only |
| [K51](bugs/K51.md) | 3 | Offices show different write times for one directory. | [`directory_times_differ_between_sites.py`](../test/regression/directories/directory_times_differ_between_sites.py) |

## Without a test

| ID | Priority | What a user sees | Why no test shows it |
|---|---|---|---|
| [K8](bugs/K8.md) | 2 | A busy directory's saves take over 30 s to appear on overloaded processors. After a long outage, so can those of a contested file. | [The 1,000-fault check](back-pressure.md#runs-of-the-1000-fault-check) on 8 cores beside CI, and the log of [`TestBusyDirectoryIsFreshSoonAfterAnOutage`](backlog-groups.md#what-remains) |
| K15 | 2 | Uploads stall for seconds while a store node is cut off, so a lost disk takes more saves. | Not reproduced: in six partitions of 9 s, two of each of three nodes, the slowest of 366 saves was stored in 1.2 s. In ten more, with four sites at 28 saves/s on two shared cores, the slowest of 611 probes appeared in 1.8 s |
| K39 | 2 | Many whole reads of one file of over 100 MB slow a gateway's saves. | Not attempted. It needs 2.3 GiB/s of reads and saturated processors |
| [K45](bugs/K45.md) | 2 | The stand-in store can lose an object with two disks. | It is a limit of the testbed, which no deployment uses |
| [simulation-1 and simulation-3](bugs/simulation-1.md) | 2 | A Mac's reader gets a mix after a save in its own office, or a conflict copy holds only the start of a save. | Only simulated clients have shown them |
| [seeds-7700162](bugs/seeds-7700162.md) | 2 | A save deletes the user's own file, with no copy, if a colleague swaps it onto the name of the file that was moved aside. Partly fixed. | The cases that remain have no scenario in the suite |
| [core5-9](bugs/core5-9.md) | 2 | After a primary was killed, another office briefly showed a save's backup file before the earlier save of the document. | It was seen once, and reproduced only with a new client GUID |
| [other-6](bugs/other-6.md) | 2 | In the 1,000-fault check, a few reads find a file missing, and a few saves get a needless or duplicate copy. | The last three runs had no missing file, three needless copies (see [check-7](bugs/check-7.md)) and one duplicate, which were not traced |
| [order-3](store-throttling.md#a-race-in-a-group-order-2) | 3 | With 2 s for each store request, a client whose saves keep backups has them appear up to 45 s after their acknowledgement. | It was measured on a virtual clock, like `TestOrderedSavesStayFreshOnASlowStore` with the style `autocad` at 0.25 saves/s |
| [check-8](bugs/check-8.md) | 3 | Under overload, a temporary file got two copies, one with the wrong site's name. | It was seen once. The copies of the rolling upgrade had a cause that is fixed |
| [desktop-1](bugs/desktop-1.md) | 3 | An editor who moves to another office gets a needless report. | Only the full desktop matrix shows it, and not in every run |
| [check-5](bugs/check-5.md) | 2 | In overloaded runs with pairs, editors of busy files have no save acknowledged for 5 minutes. | The 1,000-fault check with pairs on 8 cores. Each restart keeps the share closed for up to 20 s for contested files |
| K14 | 3 | Beside bulk traffic, saves took over 30 s to appear. | It needs saturated processors, and the link emulator is the suspect |
| [K28](bugs/K28.md) | 3 | Without a relay, a very large file can take over 30 s to reach another office. Partly fixed. | A test would measure the machine's speed |
| [K32](bugs/K32.md) | 3 | Hanging reads of intents delay changes once, by 10 s for each 64. Partly fixed. | The delay was calculated and never seen |
| [prefetch-1](browsing.md#headers-and-scans) | 3 | A crawler subscribes its office to the files that it reads before it counts as scanning. | It is a threshold, which a scenario crosses |
| [notices-1](bugs/notices-1.md) | 3 | A file that one user saved twice gets an unproven save unless its content proves the second. | A scenario expects that notice |
| [turns-2](unpacked-content.md#results) | 3 | Taking turns made copies in 120 of 800 handoffs of formats that unpack. | It needs the real applications |
| [enterprise-1](sixty-offices.md#enterprise-at-full-sizes) | 3 | Saves take over 30 s through an overloaded relay while others are idle. | It was seen on 28 machines, in three runs of three with four relays. No fix was tried |
| [scale-1](bugs/scale-1.md) | 3 | After the rename of a tree under load, a site has one unexpected file. | It was seen once, and 40 reruns did not repeat it |
| portal-1 | 2 | The page for staff shows a moved directory's hidden path after a save from a cut-off office. | Found by reading, and not reproduced. See [the page for staff](page-for-staff.md#an-independent-test) |
| portal-3 | 3 | Conflicts of a renamed project beneath an unlistable directory are not in the user's list. | It follows from the fix for hidden names |

## Remainders without a test

The tests of these bugs pass, and each file in [`bugs/`](bugs) describes a narrower case that remains. Nobody has written a test for it yet, unless a reason follows.

clients3-9, saves8-5, core6-7, spec-5, default-4, K23, core2-3, pilot-2, dashboard-4, seeds-12, stall2-4, sessions-3, sessions-4, review-2, saves5-9, resolve-1, clients6-4, clients6-14, clients-7, clients1-12, edits2-4, order-1, pairs4-2 and seeds-9107884. migrate-7 has no script at all. Those of clients6-1 and clients6-2 are closed by reasoning only.
Those of K29 and other-7 did not reproduce on real processes, and those of [seeds-6](bugs/seeds-6.md), [clients4-6](bugs/saves3-5.md) and [clients6-7](bugs/clients6-6.md) not reliably.
operator2-7 takes 9 minutes to show. K47's two gateways with one name break no check.

## Unconfirmed leads

Models saw these in their fuzzers and recorded histories, and had no time to reduce them to a script or to rule out their harness.

- One of the 10,000 seeds from 7700162 failed with `--pairs` at e803a802. Its number and output were not kept. A partial repeat failed at 7701539, with and without the fix of seeds-7700162: a needless copy in turn-taking, which is not traced.
- In one slow run, four creates of a temporary name got `NAME_COLLISION`. In one 1,000-fault check, the rename of a shared temporary name did not find its file.
- An office received six unopened versions of a 700 kB file instead of three, in one run.
- Four replayed reads got `END_OF_FILE` where Samba succeeded. [K50](bugs/K50.md) has a harmless cause that fits, but it was not checked against the captures.
- In an outage, a listed size went back to that of the cached version, twice. See [clients1-12](bugs/clients1-12.md).
- A write failed after a takeover, once. It is probably [pairs1-1](bugs/pairs1-1.md).
- A deferred review made a deleted directory again to hold its conflict copy.
- A temporary file that another office had deleted returned as a readable conflict copy.
- Runs of pack collection under faults left three extra conflict copies.
- On Linux, a writer with `> log` got `EIO` after a rotation, and `tail -f` of another machine's new log showed nothing.
- One seed of an intermediate build failed because a gateway lacked its own stored conflict copy after 30 s. Its output was not kept.
- SQLite in TRUNCATE mode got one needless copy of its journal under kills, and a Linux client one `EIO` during a reconnect.
- A Linux fuzzer met conflict copies in sequential use, and an `O_TRUNC` open that failed and left an empty file. `install` onto a colleague's open file deleted it.
- A file that was created through a named stream vanished in a kill after its data was closed, once. A stream was lost in a race of three offices for one name, once.
- After an upgrade from f44568d, stale saves into a restored directory got no conflict copy, in one run.
- An open new file, or flushes under a lock, hid a remote save for over 30 s.
- Chains of renames through another office's names left up to 32 duplicates, and one lost a racing tag.
- The fix of tools3-3 added a needless copy of unedited content in 8 of 80 races. A stale patch that writes the colleague's bytes again and adds to them got no copy.
- Nine failed seeds of `simulate --smb` at 5586ea88 were not traced. [Later ones](failed-smb-seeds.md) were.
- A fuzzer of imports and ACLs flagged one possible leak.

## Weaknesses of the checks

None of these has a test: each is a gap in what the tests can show, not a behaviour of the product. [K52, K54 and K63](strict-checks.md) are closed, and K53 and K55 to K58 narrowed.

| ID | Priority | What could reach a user unnoticed |
|---|---|---|
| K7 | check | Further rare races: each sweep of a million seeds found 8 to 25 new failures. |
| K53 | check | A loss by power failure on real processes: `check` and the audit inject only kills. The audit excuses an unread save of the last 5 s before a lost disk. |
| K55 | check | Further needless copies of a file after the oracle has excused one for K30, K17 or K47, and a save that an old disk repeats after its version was collected. Needless copies that [the excuses for pairs and tags](strict-checks.md#checks-that-are-weaker-than-the-manual) cover. |
| K56 | check | Faults outside the simulation: requests that hang over 3 s, SMB connections and [several commands](simulation-of-smb-clients.md#not-simulated), the gateway's wiring, a full disk under the index, data races. |
| K57 | check | Needless copies within 30 s of a real collision, or at any time after one in the audit, and races of ACLs and directories, which the audit omits. |
| K58 | check | Needless copies in the cells of the desktop matrix that accept either outcome (K16, K49). Its limits on notices were taken from a run. |
| K59 | check | A regression in the collector's holds, manifest expiry or late-outcome rule, which only directed tests guard. |
| K60 | check | Whatever failed three early runs whose output was not kept. |
| K61 | check | Any fault with Amazon S3, Windows, macOS or the systemd units, which were never run. |
| [K62](bugs/K62.md) | check | The differences from Windows behind the [expected failures and skips of smbtorture](../test/interop/smbtorture/expected.tsv). |
| K66 | check | A fault in the floating-address drop-in, or in an earlier fix that has no test. |
