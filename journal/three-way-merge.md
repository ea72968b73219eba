# One three-way merge

## Problem

The view, the uploader and the apply function each decided some races, by comparing whole versions by save ID and metadata by time stamp. On real processes a tag
put old data back or revived a deleted file, a rename and a save left two files with one ID, and an ACL change landed on another user's file that had taken the name.
When the simulation got checks for file IDs, ACLs and streams, each failed 4 to 30% of the seeds.

## Options

| Option | Verdict |
|---|---|
| Entries hold sibling versions, and the apply function derives conflict copies | Not built. A derived copy has no key of its own, so saving or deleting it has nothing to make its put conditional on, and old gateways could not share the bucket |
| Keep the puts, and share one pure function | Chosen |
| Compare streams by their bytes when a race is found | Not built: the view cannot do I/O. Each write gives the stream a random ID instead |
| The uploader merges metadata and puts the result | A metadata record does not raise the generation, so the apply function must merge again, and would mistake the first merge's remote grants for local ones. The put carries its ancestors, and only the apply function's merge is stored |
| An index of all file IDs | 55 million more rows. Instead an ID is a token that a rename takes from the source's row, and only renamed files have a row that says where they went |
| A file keeps its ID through a save by temporary file | Clients expect a rename to keep the ID. A separate document ID continues instead |
| A grant conflicts with every racing revocation of the same right | Safe whatever the groups contain, but "remove Bob" and "add Carol" would drop Carol. Only overlaps that are visible in the SIDs count |

A queue that loses becomes *superseded* in one transaction. It leaves the view, its metadata changes are published, and its saves go into the history of a put that repeats
the head. So a queue is always one line of changes, and lineages are gone. Old journals are split at replay. A cycle of renames is found by a search, not by a timeout.

A write that changes nothing is recognized by the hash that the upload computes anyway. It is marked with `unedited_data_ids` rather than given the old data ID, because
its own site's load record already names the new one.

## Contention

A site whose round trip is longer than the interval between other sites' saves won each conflict by time and lost each put, and made a copy every time. It now gives up
the name after two lost puts, and its line of edits keeps one copy. The search for copies reads 16 names at each end of the series instead of all.

## Wrong guesses

| Guess | What happened |
|---|---|
| Only a tag needs its streams merged | The winner of a conflict lost the loser's tags |
| Every row of the same document can be merged into an outcome | After a rename the source's row is a fork. Its later stamp undid a revocation when the file was renamed back |
| A change of metadata reaches its file if the name still has the ID | For 2 s after a rename other sites show the source too, and changes made there were lost |
| A reduced put shows who replaced a version | A colleague's delete between two saves by one author left no handoff. Hence `follows_handoff` |
| Previous names stay valid | A directory merge changes their directory ID |
| An owner keeps `WRITE_DAC` in a copy if the other ACL grants it to that SID | The property test found a denial through a group |
| Sites agree on one copy if each takes the first free name | Not once one of them supersedes a copy. Whoever stores the second removes the duplicate |

## Costs

A race with a tag costs one more put, for the history. Each new file ID costs the apply function one more read. A temporary file that has inherited the document's original ACL gets
its current one, where NTFS would reset it. [A later entry](file-identity.md) replaces the merge of descriptors and the care for file IDs.
