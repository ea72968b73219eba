# Packet links

## Problem

[The proxy link](testbed.md) ends each TCP connection on loopback, so it has no slow start, loss or bottleneck queue. It gave f44568d a p99 of 0.4 s.
Separate machines with CUBIC, full file sizes and 0.1% loss gave over 30 s.

| Option | Verdict |
|---|---|
| Model TCP in the proxy | Not built. It would measure the model, and carries no UDP |
| `tc netem` between network namespaces | The kernels that we test on have no netem |
| **A TUN device per site, with the queue, loss and delay in user space** | Chosen. The kernel's own TCP and UDP run unchanged, and faults such as a dropped flow are a few lines |

Both ends stay on 127.0.0.1. Each route has two alias addresses, and the link rewrites a packet to one as a packet from the other, so the nodes need no namespace each.
The route carries the congestion control and the window limit. That matters, because the test machines default to BBR, which hides most of the problem.
Jitter does not reorder packets, and there is no cross traffic.

## Against separate machines

f44568d with five sites, 36 saves/s, full sizes, CUBIC and 0.1% loss, for 45 s. Save-to-open p99 in seconds.

| Links | Small, warm | Large, warm | Probes that timed out |
|---|---|---|---|
| Separate 4-core gateways, two runs | over 30, twice | 57, 53 | 56, 197 |
| Packet links on one 8-core machine, three runs | over 30, 20.8, 19.3 | 44, 47, 32 | 105, 20, 19 |

Both collapse in the same way. The emulation is somewhat kinder; we did not trace why.

## The machine is part of the measurement

- Before UDP segmentation offload, five sites saturated 8 cores: d954f75 had a p99 of 4.5 s there, and 1.1 to 2.1 s on 32.
- A new virtual machine faults in its host at the first touch of each page. Write and delete a large file on tmpfs before the first run.
- Three runs with a 40 GB backlog gave no result, because we ended them after 220 s. The copy then used one connection, which carried 200 MB/s on another machine.
- The p99 over all saves is that of the few largest files that a run draws. Tuned rclone gave 4.1, 12.6 and 15.5 s on three 8-core machines, and 4.3 to 6.0 s on 32 cores.
  Tuned SeaweedFS gave 4.3, 7.7 and over 30 s, and tuned Syncthing 13.1, 17.0 and 24.4 s. The manual has the peers' runs on 32 cores.
