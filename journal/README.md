# Design journal

Each entry records one design decision: the problem, the options that were tried, their numbers, and what failed.
Entries describe the code as it was when they were written. [The manual](../README.md#manual) describes it as it is.

## Bugs

- [One file for each bug](bugs): who found it, its cause, its fix and its test
- [Open bugs and unconfirmed leads](open-bugs.md), and [the limits of the promises](limits-of-the-promises.md)
- [Contradictions in the manual](manual-contradictions.md)
- [The regression suite](regression-suite.md), and [how strict the checks are](strict-checks.md)

## Conflicts and the local view

- [Conflict verdicts and load records](conflict-verdicts.md)
- [One verdict](one-verdict.md), [unproven and overtaken saves](unproven-saves.md), and [one recognizer of the steps of a save](save-steps.md)
- [Evidence from unpacked content](unpacked-content.md)
- [The rules for stale saves in their own package](staleness-package.md)
- [Detecting stale editors](base-versions.md)
- [Bases after a lost disk](lost-bases.md)
- [Deletes that a remote save makes void](void-deletes.md), replaced by [one three-way merge](three-way-merge.md)
- [Revocations, file IDs and stored prefixes](file-identity.md)
- [Revocations by lineage](access-lineage.md)
- [Stream writes that no live file takes](orphaned-streams.md)
- [The order of one client's changes in a directory](directory-order.md)
- [The local view and the uploader](local-view-and-uploader.md)
- [Leases must not delay a save or hide a reload](leases-and-publication.md)
- [Reclaiming handles, and refusing lost ones](reclaiming-handles.md)
- [Working copies and syncs](working-copies.md)
- [Write sessions](write-sessions.md)
- [Saves that go on over another device's bytes](interleaved-saves.md)
- [Running write sessions in the file system](open-file-executor.md)
- [Answered writes that survive a kill and a takeover](recoverable-writes.md)
- [Versions that an open session holds](held-versions.md)
- [Drafts: what other offices may see](drafts.md)
- [One client and the journal](journal-shares.md)
- [Reads in an outage](outage-reads.md)
- [Listings that do not wait, and opens that stream](listings-without-waits.md)
- [Pulling the packs that a link cannot take](pulled-packs.md)

## Storage

- [Pairs: replication and election](pairs.md)
- [A slow disk in a pair](slow-disks.md)
- [The journal's format](journal-format.md)
- [How saves and cached content are laid out on disk](content-layout.md)
- [Index encoding](index-encoding.md)
- [Snapshots](snapshots.md)
- [Garbage collection](garbage-collection.md)
- [History and restore](history-and-restore.md)
- [Retention that does not guess](retention.md)
- [Raising the format in a mixed fleet](format-upgrade.md)
- [A key for each gateway, and format version 6](gateway-keys.md)
- [Import](import.md)
- [Migration from a file server](migration.md)
- [Damage, repair and copies of the bucket](damage.md)
- [A bucket that goes back: restores and rollbacks](rollback.md)

## Between offices

- [Ordering the feed without a leader](feed-ordering.md)
- [Presence](presence.md)
- [One resolver for each intent, a commit window, and failing over on silence](intent-resolution.md)
- [A store that throttles, or is slow](store-throttling.md)
- [Uploads behind contested files](contested-files.md)
- [Slowing the heaviest writers](back-pressure.md)
- [A busy directory's backlog](backlog-groups.md)
- [One commit for a client's batch](batch-commit.md), which is not in the product yet
- [Save-to-open between offices](save-to-open.md)
- [A transport for lossy links](transport.md)
- [Policers and shallow queues](policers.md)
- [The cost of a slow node](slow-nodes.md)
- [Prefetch from the pattern of misses](pattern-prefetch.md)
- [Prefetching what other offices opened with a document](reference-lists.md)
- [Browsing without downloading](browsing.md)
- [Sharing a link fairly](fair-scheduling.md)
- [No request waits on a dead path](dead-paths.md)
- [Fewer store writes between a save and its open](one-store-write.md)
- [Large files across both links at once](cut-through.md)
- [Small files as differences](small-deltas.md)
- [Large files as differences](large-deltas.md)
- [Bytes that the bucket already has](known-bytes.md)
- [Delta upload and bulk transfer](delta-upload.md)
- [Checking reused chunks after the commit](late-check.md)
- [Sending packs before the uploader asks for them](streaming.md)
- [Which offices get a file's later versions](subscriptions.md)
- [Oversized files, holes and the limit of named streams](sizes-and-holes.md)
- [Stall detection in the S3 client](s3-client.md)

## SMB and speed in the office

- [Checking the SMB server without Windows or macOS](smb-client-compatibility.md)
- [Open state of the SMB server](smb-open-state.md)
- [Names that Windows tells apart](names.md)
- [Directory times](directory-times.md)
- [Gateway-wide limits on clients](smb-memory.md)
- [Blocking a user](blocking-users.md)
- [How an SMB connection executes requests](smb-request-execution.md)
- [SMB signing](smb-signing.md)
- [Speed in the office](in-office-speed.md)
- [One sync for each acknowledged step](one-sync.md)
- [Parallel saves](parallel-saves.md)
- [Reads, locks and the gateway's own load](reads-and-locks.md)

## Operation

- [Following the manual as a new user](installation.md)
- [Monitoring without shared clocks or connections](monitoring.md)
- [Commands at millions of files](commands-at-scale.md)
- [Status that claims only what is known](status-and-dashboard.md)
- [A page for staff](page-for-staff.md)
- [Resolving conflicts, and true reports](conflict-resolution.md)
- [Provenance in restores, imports and copies](provenance.md)
- [Safe defaults](safe-defaults.md)
- [Operating and checking pairs](operating-pairs.md)

## Testing

- [The deterministic simulation](simulation.md)
- [Simulating desktops](simulation-of-desktops.md)
- [Simulating SMB clients](simulation-of-smb-clients.md)
- [A reader beside a writable handle of its cache](readers-beside-writers.md)
- [Tracing the failed seeds of the SMB clients](failed-smb-seeds.md)
- [Simulation speed](simulation-speed.md)
- [The independent audit](audit.md)
- [The desktop matrix](desktop-matrix.md)
- [The testbed's instruments](testbed.md)
- [Packet links](packet-links.md)
- [The stand-in store](stand-in-store.md)
- [Assumptions about S3, SMB and libraries](assumptions.md)

## Results

- [Baseline: the first complete version](baseline.md)
- [Against the last release](against-the-last-release.md)
- [Finds, and how many of them a fix caused](finds-and-regressions.md)
- [The journaled state of write sessions](session-state.md)
- [Proof for stale saves](stale-save-proof.md)
- [Parked features](parked-features.md)
- [Leaving an overloaded relay](overloaded-relays.md)
- [Where the time goes](where-the-time-goes.md)
- [Edits at full size](edits-at-full-size.md)
- [Earlier results](earlier-results.md)
- [The firm at full file sizes](full-sizes.md)
- [A load with edits](load-with-edits.md)
- [Sixty offices, and the firm at once](sixty-offices.md)
- [A large tree, and 100 sites](scale-tree-and-global.md)
