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
