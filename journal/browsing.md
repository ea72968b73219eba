# Browsing without downloading

## Problem

A thumbnailer downloaded 30 times the headers that it read. A Finder listing cost a round trip and the content for each file, and a crawler evicted the working set and subscribed its office to every file.

## Headers and scans

A device's earlier handles predict whether it reads only headers, or scans. In scenarios, headers of 32 KiB then download 3.14 times their size, and two crawlers over three times the cache evict no file of the working set.
Files up to 256 KiB, imported files and tiny headers exceed 4 times.

A scanning device starts no subscription. It counts as scanning only after a quarter of the cache or 16 GiB, so a crawler's first files still subscribe (prefetch-1).

- **Failed:** ignoring all of its reads. A person who follows the versions of one large file soon counts as scanning too, and lost the pushes in `TestThreeUnopenedVersionsEndASubscription`. So such a read still renews a subscription.
- **Rejected:** taking 4,096 files without a pause for a crawl. A busy load generator, or a render node, would lose all pushes.

## Small streams

A version repeats its named streams of up to 4 KiB in its metadata. The content keeps them too, so export, verification and the merge are unchanged. Reading one stream of each of 40 uncached files at 250 ms took 0.04 s on real processes, with no download in the scenario.
Streams from before format version 4 are not copied, since that would make a version for each file. If the office has cached only an earlier version, an open of a stream still waits for the head, as any open does.

## The offline attribute

It was in df049876, and [was removed](bugs/journal-22.md).

| Client | What its documentation or source says |
|---|---|
| Windows | Explorer reads an offline file only for an explicit action, and makes no thumbnail (The Old New Thing, 3 May 2017; Samba's `vfs_offline` manual) |
| macOS | `smbfs_is_dataless_access_allowed` refuses an open only if the file is also a reparse point with the tag of Azure File Sync. We never set that |
| Linux | A search of public source found no test of the bit in its client. The kernel's source was not read in full |
| Backup tools | SyncBack and Duplicati have settings that skip offline files, so the manual and the changelog warn of it |

No Windows or macOS client was run.

- Only listings have the attribute, and clients cannot set it. A client that writes back the attributes that it has listed would otherwise mark the file in every office.
- It is an estimate: one lookup of the manifest up to 1 MiB, and three chunks above. A small file whose header was read, or whose prefetched chunks were evicted, counts as cached.
- Those lookups raised the gateway's processor time from 1.7 to 5.7 µs for each listed file. With a set of the files found cached since the last eviction, a repeated listing took 3.6 against 3.2 µs, on a busier machine. The first listing still pays.
- The first attempt, a369c147, failed 21 of 25 seeds because the simulation compared this attribute between sites. It now leaves it out.
