# Commands at millions of files

## Problem

`gc`, `export` and `verify` had been timed on 8,000 files. `scale-commands` now fills a volume with real entry objects
and packs, runs every command, and checks its counts. All figures here come from a shared machine with a load average
between 25 and 900, so times are pessimistic. `docs/export.md` has the results.

## What it showed

Memory was bounded already: plans and lists are on disk. The cost is requests, one or more per file, and about
0.6 ms of CPU for each, most of it in the S3 SDK.

| Gap | How it showed | Change |
|---|---|---|
| 128 requests at once, 64 in `export` | By arithmetic 3,200 a second at 40 ms, or 5 hours for 55 million | 512 for headers. 128 for content, where each can hold 8 MiB |
| `verify --read-content` fetched each entry object twice | 2.04 GETs per file | One GET |
| A goroutine per file | Growing stacks took about a fifth of the profile of the commands | Long-lived workers |
| Each of six operations on an exported file opened every directory of its path | 2.2 ms of CPU per file | The parent is opened once |
| An export to a bucket made each directory before it went on | By arithmetic 12 directories a second at 40 ms, or 100 hours | The workers make them |
| `export --delete` held every obsolete directory's path | By reading | A stack as deep as the tree |

Only the GET count was measured alone.

Skipping the header of a name that has one version would save `gc` nothing: the search for unused packs needs every
header, and both phases share the remembered ones.

## Wrong measurements

- `wait4` reported the same peak memory for every command, even `status`. Linux counts the parent's memory from before the
  `exec`. The tool samples `VmHWM` instead.
- The first run at 5 million files failed its own check: `gc` deleted 423 versions too many, and 10 packs too few. The store's counters
  showed 424 extra puts of entries. The tool had repeated unconditional puts that timed out, and so stored duplicates, which
  `gc` handled correctly. Its puts are conditional now. The remaining commands of that run were started separately on the same volume.
