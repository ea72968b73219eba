# Open bugs

[The manual](../docs/known-issues.md) lists every open bug, and says which have a script that is expected to fail. Those are the `open` rows of [`scripts.tsv`](../test/regression/scripts.tsv).
A bug's file in [`bugs/`](bugs) says what was tried. One without a file had no fix tried, or is in the file of a related bug: search `bugs/` for its ID.
This page has what is known of the bugs without a script, and the leads. Where it names a bug that the manual no longer lists, that bug is fixed, and one that the manual marks *Script* has got its test since.

## Without a test

| ID | Priority | What a user sees | Why no test shows it |
|---|---|---|---|
| K15 | 2 | Uploads stall for seconds while a store node is cut off, so a lost disk takes more saves. | Not reproduced: in six partitions of 9 s, two of each of three nodes, the slowest of 366 saves was stored in 1.2 s. In ten more, with four sites at 28 saves/s on two shared cores, the slowest of 611 probes appeared in 1.8 s |
| K39 | 2 | Many whole reads of one file of over 100 MB slow a gateway's saves. | Not attempted. It needs 2.3 GiB/s of reads and saturated processors |
| [K45](bugs/K45.md) | 2 | The stand-in store can lose an object with two disks. | It is a limit of the testbed, which no deployment uses |
| [core5-9](bugs/core5-9.md) | 2 | After a primary was killed, another office briefly showed a save's backup file before the earlier save of the document. | It was seen once, and reproduced only with a new client GUID |
| [other-6](bugs/other-6.md) | 2 | In the 1,000-fault check, a few reads find a file missing, and a few saves get a needless or duplicate copy. | The last three runs had no missing file, three needless copies (see [check-7](bugs/check-7.md)) and one duplicate, which were not traced |
| [check-8](bugs/check-8.md) | 3 | Under overload, a temporary file got two copies, one with the wrong site's name. | It was seen once. The copies of the rolling upgrade had a cause that is fixed |
| [desktop-1](bugs/desktop-1.md) | 3 | An editor who moves to another office gets a needless report. | Only the full desktop matrix shows it, and not in every run |
| [check-5](bugs/check-5.md) | 2 | In overloaded runs with pairs, editors of busy files have no save acknowledged for 5 minutes. | The 1,000-fault check with pairs on 8 cores. Each restart keeps the share closed for up to 20 s for contested files |
| K14 | 3 | Beside bulk traffic, saves took over 30 s to appear. | It needs saturated processors, and the link emulator is the suspect |
| [turns-2](unpacked-content.md#results) | 3 | Taking turns made copies in 120 of 800 handoffs of formats that unpack. | It needs the real applications |
| [scale-1](bugs/scale-1.md) | 3 | After the rename of a tree under load, a site has one unexpected file. | It was seen once, and 40 reruns did not repeat it |

## Remainders without a test

The tests of these bugs pass, and each file in [`bugs/`](bugs) describes a narrower case that remains. Nobody has written a test for it yet, unless a reason follows.

clients3-9, saves8-5, core6-7, spec-5, default-4, K23, core2-3, pilot-2, dashboard-4, seeds-12, stall2-4, sessions-3, sessions-4, review-2, saves5-9, resolve-1, clients6-4, clients6-14, clients-7, clients1-12, edits2-4, order-1, pairs4-2 and seeds-9107884. migrate-7 has no script at all. Those of clients6-1 and clients6-2 are closed by reasoning only.
Those of K29 and other-7 did not reproduce on real processes, and those of [seeds-6](bugs/seeds-6.md), [clients4-6](bugs/saves3-5.md) and [clients6-7](bugs/clients6-6.md) not reliably.
operator2-7 takes 9 minutes to show. K47's two gateways with one name break no check.

## Unconfirmed leads

Models saw these in their fuzzers and recorded histories, and had no time to reduce them to a script or to rule out their harness.

- In one slow run, four creates of a temporary name got `NAME_COLLISION`. In one 1,000-fault check, the rename of a shared temporary name did not find its file.
- An office received six unopened versions of a 700 kB file instead of three, in one run.
- Four replayed reads got `END_OF_FILE` where Samba succeeded. [K50](bugs/K50.md) has a harmless cause that fits, but it was not checked against the captures.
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
