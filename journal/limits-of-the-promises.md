# Limits of the promises

The manual of 3c69b17 qualified the [five promises](../docs/consistency.md#promises) in many places. The promises outrank the manual, so each limit is a bug unless it breaks none or cannot be fixed.
A model classified them. An ID is in [`bugs/`](bugs) if a fix was tried, and in [open-bugs.md](open-bugs.md) or [`scripts.tsv`](../test/regression/scripts.tsv) if it is open.
Three IDs are new: limits-1, limits-2 and limits-3.

## Durability

| Limit | Bug, or why it is none |
|---|---|
| Five seeds of the simulation lose an edit or leave it under no name | K1 to K5; K7 |
| Unstored saves are lost with a single gateway's disk, or its restore from a copy | Cannot be fixed. Saves must be accepted in an outage, when that disk has the only copy. A pair adds a second |
| The list of what was lost is capped, and not updated in an outage | No promise covers the list, and nothing can leave the site in an outage |
| Damage to a journal segment or blob loses those saves; without the mirror they are not named | K20. On a single gateway, destroyed bytes and names cannot be recovered |
| A disk read error or repeated damage stops the gateway | Breaks no promise. The stop prevents acknowledgements that the disk would not keep |
| A disk that another program fills stops the gateway | K34 |
| A crash drops writes that were not flushed | Breaks no promise. In SMB, FLUSH, CLOSE and write-through acknowledge a save, and a plain WRITE does not |
| An application that only closes the file after that crash gets no error | Cannot be fixed: the client sends no request. A rename that follows is clients1-3 |
| Cut-off saves expire after 30 days and need an administrator | Breaks no promise. They were never acknowledged, and are reported |
| A crash between a delete and a create leaves the file deleted | K44 |
| An edit of damaged content waits, or ends as a cut-off save with zeros; its rename can be undone | Cannot be fixed: the store has lost the other bytes. The user's own are kept and reported |
| Unstored edits of a retired site or an old disk can be unreadable after `gc` | Breaks no promise. `retire` declares the disk lost, and an old image is a lost disk. Holding content for every possible image would forbid all collection |
| A flush becomes a version after 4 to 20 s, or stays a draft under a lock; flushes can share a version | Breaks no promise: a draft is durable and stored, and publishing it would show half a transaction. The exceptions are clients-3, clients-4 and clients-12 |

## Both contents survive

| Limit | Bug, or why it is none |
|---|---|
| Of two racing backups, the later wins | Breaks no promise. A backup holds an earlier version of a document, not an edit |
| Of two racing disposable files, including any `*.lck` or `~$*`, the later wins | **limits-1**, priority 3, if the file is a document |
| Of two writes to one named stream, the earlier is only in history | **limits-2**, priority 2 |
| A *current* or *ambiguous* verdict makes no copy and no report | K16 to K19 |
| An overwrite by a device without a load record makes a copy only within 30 s | K16, K18 |
| A delete of a colleague's unread version makes a copy only within 30 s | Breaks no promise. By then the version is visible, so the delete follows it and does not collide. It is retained. For deletes within a save or a resolution, see history-4 and conflicts-14 |
| Load records that were not stored are lost after a restore from a recent disk image | **limits-3**, priority 2 |
| The bucket holds at most 8,192 load records for a user and site | K16: a save without a record |
| Retained versions expire after 400 days or by `gc --release`; a backup has no history | Breaks no promise, provided that a colliding edit has a name. Where it has none, that is the bug |
| Keeping both does not merge, or keep a database of several files consistent; locks hold in one office | Breaks no promise. There is no lock service by design, and each file's contents survive |
| A copy's name may have a number; a later save replaces its author's copy; a restart starts a new one | Breaks no promise. The name follows a fixed rule, and the later save continues the earlier |
| Runs with faults had duplicate and needless copies | K29, K30, K49, other-6 |
| The second of two renames of one directory has no effect | Cannot be fixed without a lock: a directory has one name. No content is lost, and the rename is reported |
| A renamed directory's old path works for 30 days | Breaks no promise. A later save fails with an error. An earlier end is K38, conflicts-16 or storage-17 |

## Fresh, ordered and whole

| Limit | Bug, or why it is none |
|---|---|
| One seed has sites that do not converge, and one has changes out of order | K6, K9 |
| On an overloaded machine, 1,399 reads were over 30 s stale | K8 |
| A read-only handle keeps its version | Breaks no promise. Otherwise its reads would mix two versions |
| A Linux machine sees a save only after its last process closes the file | K26 |
| Other tools' objects appear only after `import`; saves never reach plain keys | Breaks no promise. The promise covers changes that a site stores, and finding others would need listings |
| A damaged feed batch stops gateways and sequencers until it is repaired | Breaks no promise, since all of them assume that the store keeps its objects. Skipping the batch would hide stored changes; see bucket-15 |
| For 20 s, or throughout an outage, an open can get the previous version | The promises allow 30 s, and stale files in an outage. The exceptions are storage-3, storage-4 and K27 |
| A restored gateway shows old versions in an outage | Cannot be fixed. Without the store, an old image looks like a restart, after which cached files must stay readable |
| Its old pending saves can return | K43 |
| After a lost disk, a save whose put was in flight can be missing for seconds | Cannot be fixed: the new disk cannot know of a request that has yet to arrive. The save appears within the 30 s |
| No order holds between directories or clients, nor for subdirectories or metadata | Breaks no promise, which orders each file's versions |
| Order within a directory lapses with 16 unstored files, or with alternate flushes | K24 |
| Clients of one office see a new file grow, and write handles share a working copy | Breaks no promise. A new file has no other version to mix with, and SMB requires that writers see each other's writes |
| Linux can send a lost handle's cached writes through a new handle | K21 |
| Imported objects are checked by size only, so a bucket copy can serve an overwrite | K23, bucket-3, bucket-16. In the original bucket, the version ID identifies the bytes |
| Trimming assumes that a paused machine's clock shows the pause | K47 |

## Outages and pairs

| Limit | Bug, or why it is none |
|---|---|
| Two seeds have an unreadable cached file in an outage | K10 |
| After `takeover --force`, saves that only the other member has are missing | Cannot be fixed: their only disk is off. They return with it. The same without the command is K22 |
| Both members can serve at once | Cannot be fixed. A cut-off primary must accept saves, and looks like a dead one. Losses at the reunion are pairs-1 to pairs-3 and pairs-18 |
| An unprotected pair acknowledges on one disk | Breaks no promise. A single gateway does too |
| If the primary fails in an outage, nobody serves without `--force` | Cannot be fixed. The standby cannot know whether it is behind, so staying readable and never going backwards conflict; the second wins |
| Four of 300,000 pair seeds fail | K36; one was fixed in 6e18717 |
| A damaged index must be loaded from the bucket; a damaged cache index empties the cache | Breaks no promise. What the disk has lost is no longer cached, and such reads must fail. For a pair, see leads-15 |
| History needs the store | Breaks no promise. Those are uncached reads |
| Saves are refused at 90% of the journal for one client, at its limits on records and ranges, and under memory pressure | Breaks no promise. These define a full journal, keep room for other users' saves, and give an error. A refusal that outlasts its cause is K41 |

## All promises

| Limit | Bug, or why it is none |
|---|---|
| Offices with an old release follow that release's rules | Cannot be fixed in a released program. Effects on upgraded offices are operator-12, operator-13 and K46 |
| Windows, macOS, Amazon S3 and real design applications are untested | K61 |
| The 55 million files had no content, the 3 TiB cache was synthetic, and the 40 GiB recovery had no power loss | A gap in the evidence, not a known failure: K53, K61 |

## A second check of the losses and wrong answers

At 9e351ba, 23 losses and wrong answers were classed as limits. That stands only if two intentions send the same requests and the safer outcome is in place, or if the fault or the demand is beyond the promises.
A model that wrote none of the arguments checked each against its history, its script and, where the verdict depends on it, the code. The verdicts are model-labelled. None of the proposed fixes was built.

### Arguments that fail

| Bug | Why | Fix |
|---|---|---|
| [history-2](bugs/history-2.md) | The requests are the same, but the outcome is the unsafe one. After the listing and the read, the program's rename takes the other office's file: in a run, `contract.doc` held the minutes. The other intention is only a look at a stranger's temporary file | Until the device has renamed or deleted its own temporary file, show it that file under its name, in listings too, and the other under the conflict name. `findOwnTemporaryFile` then needs no rule about listings or loads |
| [saves4-3](bugs/saves4-3.md) | This reader takes no lock, and such readers of an existing file keep their version. Only the time of its open makes it read `1111222222` | In `pinFollowersBeforeRewrite`, let a writer's lock exempt only the followers that have locked too |
| [clients-7](bugs/clients-7.md) | The requests are the same, but the gateway has a lost handle's record with other data, and chooses a possible mix over an error | Done: `admitUnleasedAccess` also fails the first read at offset 0, once for each record and without consuming it. It costs one needless error. The mix remains if a new open takes that error first |
| [K47](bugs/K47.md) | A pause and then a crash are within the promises. No local clock shows the pause, but the bucket's floor does | Retire a change from the journal only after a read of the floor, begun after its append, shows its batch above the floor. The periodic read suffices. Two gateways with one name remain a misconfiguration that loses nothing |
| [pairs4-2](bugs/pairs4-2.md) | The control sends the same requests and gets the right answer, so the backlog decides, not an ambiguity. Whether the renamed file is an archive or a backup, its restriction is not meant for the new file. The error is on the safe side | Record in the revocation the save that its gateway showed at the old name, and exempt that save's descendants. A cut-off office's edit descends from the original, so pairs5-1 stays fixed. Versions must carry that ancestor, which is a change of format |
| [clients1-12](bugs/clients1-12.md) | No size fits both outcomes only because the listing answers before the outcome is known. The client sees the new version and then the old one, which no file server does | Let a listing of a cached file whose successor is being fetched wait, as an open does, until the fetch ends or the outage is detected. Or list and serve the cached version until then. A fetch of over 30 s keeps the limit |
| [clients2-25](bugs/clients2-25.md) | The requests are the same, and saving is safer. But half a file replaces a whole one, and a run lists no report | If the handle that wrote is then lost without a CLOSE, report the version as a possibly interrupted save, and retain its predecessor |

### Arguments that hold

| Bug | Reason |
|---|---|
| [clients-2](bugs/clients-2.md) | A flush of an emptied file is an acknowledged save. History has the last version |
| [saves4-1](bugs/saves4-1.md) | Its script passes now. Half a row from Linux still equals a whole one, and saving it replaces nothing |
| [clients-19](bugs/clients-19.md) | Reader and writer both lock, as in a database, where old pages would cause corruption. It is a file server's result, and no stored version is a mix |
| [leads-9](bugs/leads-9.md) | The second writer's update may depend on the half that it read. It is a file server's result, and a run lists the cut-off save |
| [links3-4](bugs/links3-4.md) | Another office's restriction can fall between the renames of a real save, and denying is safer. The variant after a restart is no limit: journal the time of the local restriction |
| [K26](bugs/K26.md) | One READ serves both processes. A whole old version is safer than a mix, and an error would fail both |
| [clients-5](bugs/clients-5.md) | The client adds the bytes after correct replies, on Samba too |
| [K13](bugs/K13.md) | Until the rename it is a delete, which must appear within 30 s. A file server shows the gap too, and nothing is lost |
| [K25](bugs/K25.md) | A FLUSH is a save, which must appear within 30 s. Other offices get only states that the engine has flushed |
| [K20](bugs/K20.md) | The disk destroys synced bytes in two files and returns no error |
| [K45](bugs/K45.md), [bucket-15](bugs/bucket-15.md) | The store loses acknowledged objects |
| [assumptions-3](bugs/assumptions-3.md) | The promises assume a versioned bucket, and S3 has no put that is conditional on that |
| [seeds-6](bugs/seeds-6.md) | It needs an old image and a full disk. Holding the tombstone could block the uploads that free the space, and the file returns whole |
| [K24](bugs/K24.md) | The stated trade-off is no ground. But the promises order each file's versions, not files, and the stored ones must appear within 30 s |
| [K51](bugs/K51.md) | The stated cost is no ground. But the promises cover stored changes, and the temporary file was never stored |
