# Oversized files, holes and the limit of named streams

## Problem

A review replayed complaints about other gateways, and three answers were wrong:

- Explorer checks the free space and sets the size before it copies. A file larger than the journal passed both, beside 1 PiB of free space, and failed at 90% of the journal.
- A sparse image of 40 GiB with 3 MiB of data reported nearly all of it as allocated. Only the first 4 MiB of a query were searched for zeros.
- A named stream over 32 MiB got `DISK_FULL`.

## Refusing a size

| Option | Result |
|---|---|
| Report the journal's free space | Not built: Explorer would refuse a tree larger than the journal, which succeeds as the journal drains |
| Reserve space when the size is set | Not built: holes and server-side copies would hold space that they never use |
| Refuse a size that adds more than an empty journal takes from one client | Chosen. It counts the growth, so a large database can still be extended |

A sparse file is exempt. A server-side copy needs no space either, but `FSCTL_DUPLICATE_EXTENTS` requires the size to be set before the source is named. Its source is open by then, so a device that has
another file of that size open is exempt too. If it uploads instead, it fails midway as before. An allocation size stays a hint: refusing it would fail the save of a program that then writes less.

The cost: a file without the sparse attribute can no longer be extended by a terabyte at once. Two regression scripts did that, and now set the attribute first.

## Holes

The journal's extents have the exact holes. A manifest has none, but zeros contain no chunk boundary, so a hole is a run of chunks of the largest size with a known hash. That needs no change of the format,
and works for the files of earlier releases. A query downloads the manifest. A listing does not, since that of 1 TiB has 262,000 chunks, and so gives the full size until the manifest is in memory.
A count in the version would repair that; it was not built. Whatever is unknown counts as data, such as writes of another device that the handle has not merged, because a backup skips what is reported as a hole.

## Named streams

ReFS answers `FILE_SYSTEM_LIMITATION` for a stream over its 128 KiB, according to two users' reports, and sitefs now does the same.
