# Several volumes in one gateway

## The problem

Every gateway had the whole firm's index, at 200 bytes a file: 200 GB at a billion files. A five-person job site received 2.7 Mbit/s for other
offices' projects, every office could read every project, and two neighboring offices exchanged saves through a bucket 250 ms away.
The current figures are in [the manual](../docs/scale.md#several-volumes). The [SMB server](smb-volumes.md) and [pairs](pairs-with-several-volumes.md) have their own entries.

## Structure

| Option | Result |
|---|---|
| One process for each volume | Not built. An office has one address and port 445, and the limits of disk and link would be divided in advance |
| One process, with a supervisor for each volume | Chosen. The supervisor does what systemd does for a gateway with one volume, which still exits on an error |

A `[[volumes]]` table inherits nothing from the top level. Inheritance would shorten a file with many prefixes, but a table that names another endpoint
and forgets its key would send the firm's signed requests there. Every tool gets a view of the configuration with one volume, so none had to learn of volumes.

Each volume has its own block list. A common one would have let whoever holds a job site's credentials unblock a user at the head office.

## Common limits

| Option | Result |
|---|---|
| Equal fixed parts | Not built: with 16 volumes, the only busy one would have a sixteenth of the cache |
| First come, first served | A volume in an outage takes the whole journal. With the rule switched off, it took 7.75 of 8 MiB in the test |
| Half reserved in equal parts, half common | Chosen for what cannot be taken back: journal bytes and records, pins and write buffers. The same test stops at about 6 MiB |
| A cache limit of the larger of 1/*n* and what the others leave | Rejected on paper: an idle volume that filled the cache first would keep nine tenths for ever |
| Max-min fairness | Chosen for cached content. It ignores age between volumes, so an idle one can keep as much as a busy one |

The rule also applies to the disk when that is smaller than `journal.max_size`, and a volume that needs disk space evicts from the others synchronously.

Transfer windows stay with each volume, since one whose store hangs would hold a common window. I expected a backlog in one volume to delay the small saves
of another, which cannot overtake it. One run of each, on a 50 Mbit/s link, gave a p99 of 479 ms against 487 ms with the backlog in the same volume. So there is no scheduler across volumes.

## A relay gave away other volumes

A relay reads any key outside its prefix, because imported files are there. With two volumes in a bucket, an office with the secret of one could read every
object of the other through it. `import` likewise adopted the other volume's objects as files. Reading the relay's key filter for the access test showed both.

| Option | Result |
|---|---|
| Require a version ID outside the prefix | Rejected: it relies on version IDs being secret |
| Refuse keys that look like a volume's directories | Rejected: the list would have to follow every new kind of object |
| Look for a volume object at each ancestor of the key | Chosen. The requests run beside the read. A negative answer is kept only after a successful read, since `init` refuses a prefix in use |

The gateways' own policy reads the whole bucket, so the manual asks for a bucket for each confidential volume. A policy for one prefix was not written,
because it could not be checked on Amazon S3 that a missing key still gives 404 under a condition on `s3:prefix`.

## Removed volumes

A warning would let a renamed volume start empty, and hide its users' own unstored saves. So the gateway refuses to start. Reading a journal without
its site would need a second recovery, with pairs' slots. Instead a clean stop with nothing unstored leaves the file `drained`, and any doubt refuses.
A member of a pair never writes it, since it can receive saves as a standby afterwards.

## Restarts filled the disk

With the delay cut to 40 ms, a retired volume restarted 84 times and grew to 1.4 GB: each opening of the journal allocates a segment of 16 MiB, and these starts
freed none. At the real delay that is about 46 GB a day, on the disk of the other volumes. A retired volume now asks the store before it opens its journal, and any
other failure with an open journal is limited to ten starts. The journal itself still keeps those segments, and the limit of ten has no test.

## The cost of an idle volume

Memory met its target at once. The processor did not, and 44% of the profile was Go's scheduler waking threads: each volume has about 60 timer events
a second, of which 30 are Pebble's compaction schedulers. One run of 20 s each, with one sequencer for each further volume:

| 16 volumes (one alone took 3.9) | Percent of a core |
|---|---|
| At first | 19.0 |
| Polling loops and heartbeats on common ticks | 14.7 |
| Also without Pebble's timer | 10.9 |

Without its timer Pebble would not add compactions while a long one runs, so the product keeps the timer and puts it on the common tick. That variant was
not measured by itself. The final figure, with two sequencers for each volume, is 0.74 to 0.82% a volume against a target of 0.5. The heartbeats, ten a second
to each sequencer, were the largest work in the first profile. Slowing them in an idle volume would change failover times, and was not tried.

## Open

- A busy volume beside 15 idle ones had a p99 of over 500 ms, against 330 to 395 ms alone. The 30 idle sequencers and the store shared its 4 cores on an overloaded
  machine, and common ticks make their heartbeats a burst. The causes were not separated.
- The regional exchange met 0.3 s at a load average of about 50, and missed it twice at about 135. It has not run on a quiet machine.
- Two tests failed at first because they looked for a stopped volume's error on the standard output of `status`. It is on standard error.
