# Sixty offices, and the firm at once

The brief's firm had never run whole. 55 million files, full sizes and lossy links were each tried alone, with configurations written by hand for every machine.

## Running on a list of hosts

| Option | Result |
|---|---|
| The network's own delay and loss between machines | Rejected without a run: at 1,500 bytes a packet, a tunnelled network of virtual machines carries a few hundred Mbit/s for each machine, and a relay needs over 1 Gbit/s |
| A packet link on each site's machine, with its UDP forwarded as UDP | Rejected for the same reason |
| The same, with each UDP flow batched over TCP (`link/bridge.go`) | Chosen. The link decides delay and loss, and the network between machines adds neither loss nor reordering |

Each host derives the placement, the addresses, the passwords and the store's certificate from the list and one secret, so no host configures another, and they start in any order.
A TCP connection to the store ends at the bridge, on the far side of the link. So it has the link's round trip and loss, as before.

## `enterprise` with small files on one machine

`scripts/measure-wan.sh --profile enterprise --store-nodes 1 -- --duration 40s --files-per-project 10 --min-poll-interval 10ms`, on 32 idle cores and tmpfs, alternating, with about 30,000 samples a run.

| Build | Save-to-open p50, ms | p99 | Acknowledgement p99 |
|---|---|---|---|
| 9e351ba | 868, 315, 254 | 6,749, 589, 531 | 1,804, 103, 49 |
| 8e24dd12 | 429, 269, 293 | 818, 523, 561 | 272, 80, 84 |

No run had a violation. The first pair ran while the host withheld processors (92 and 23 s of waiting, against at most 5). The mean use was about 24 of the 32 cores, at a mean file size of 8 KiB.

## The questions for separate machines

1. Does the firm keep p99 at 0.65 s with 55 million files, full sizes and `wan` links together, within 4 cores and 2 GiB for a gateway? Fourteen indexes of 11 GB do not fit on one machine's disk.
2. Does `enterprise` keep 0.8 s at full sizes, which are 85 times the bytes that nearly filled 32 cores, and what does a job site see beside it?

The first needs a machine for each gateway, one store node, two sequencers, two relays and a client. The second needs about 20 machines for the sites, and more relays.

## `enterprise` at full sizes

b673cdb8 ran on virtual machines of 8 cores: 20 for the 61 sites, one store node in memory, two sequencers, a client, and the relays below. A site's machine also ran its link and its SMB clients.
The hosts withheld up to 49% of a machine's processor time, and 3 to 25% of most sites'. Each row is one run of 30 to 50 s with 23,000 to 39,000 samples, whose floor has a p99 of 258 to 283 ms.

| Run | Relays | Reads per save | Save-to-open p50, ms | p99 | Small p99 | Violations |
|---|---|---|---|---|---|---|
| 1, gateways on disks | 4 | 10 | 314 | 7,488 | 1,234 | 10 late |
| 2, on tmpfs from here on | 4 | 10 | 385 | 11,189 | 5,053 | 47 late |
| 3, with the job site's load | 4 | 0 | 332 | 22,980 | 2,283 | 198 late, one needless copy |
| 4 | 12 | 0 | 347 | 1,801 | 1,769 | none |
| 5 | 12 | 10 | 311 | 840 | 620 | none |
| 6, a sequencer and then a relay lose power | 12 | 0 | 329 | 1,435 | 1,314 | none |

The target of 800 ms is missed in every run.

- **Wrong guesses.** After run 1, the gateways' disks; after run 2, the largest office's reads, since its machine was 85% busy and two thirds of its gateway's profile served SMB. Removing each made nothing better.
- **The cause was the relays.** A site uses one relay, chosen by hash. In run 3 one relay's machine was the cluster's busiest, and had used 2.7 times the processor time of the least busy relay. A bridge there held 2.2 GB of queued packets,
  which a real network would have dropped, so the testbed may have worsened the overload. No site moved to an idle relay, because a slow relay is not a failed one (enterprise-1). No fix was tried.
- **Run 4 against run 5** is noise of the hosts, as far as can be told: 31% of the store's processor time was withheld in run 4, and its slow saves were small and from every site.
- **The needless copy** held a 2.1 MiB version that the largest office could read only after 11 s, and replaced 1 s later. That fits [K30](bugs/K30.md), but the load records were not kept, so it is not traced.
- **The job site,** in run 3, exchanged 8 saves/s with two offices: small saves had a p99 of 900 ms (491 samples, a third of them between the two offices) and a maximum of 6.5 s.
  With no project of its own it received 2.7 Mbit/s of feed, over the 2 that are its target, and sent 0.25.
- Not run: pairs, the loss of the largest office's primary, 160 million files.

## The firm at once

d4bd924c ran 14 gateways on their own machines and disks, with four relays, 55 million files and 180 s of load. [Scale](../docs/scale.md#the-whole-firm-and-sixty-offices) has the figures: p99 was 700 ms against a target of 650, with no violation.

- Of the 484 probes over 650 ms, 397 were of files over 1 MiB. So the tail is the large files, and not the namespace.
- `gc` was first started in an office, where it began to download the 8.3 GB snapshot over that office's link and onto a disk too small for it. It was stopped after 77 s and started on a relay's machine. The minutes' p99 were 672, 680 and 748 ms.
- Generating the namespace took 35 minutes on that machine, where the manual had 12, and its snapshot 146 s. The generator is one goroutine.
- Generated files have no content, so a gateway that reads one reports damage and tries its other relays. Each did so at its start.
- Not run: a snapshot's writing, the end of the collection, the history check with power losses, pairs, and the rename of 80,000 files.

Both questions took about 105 core-hours.
