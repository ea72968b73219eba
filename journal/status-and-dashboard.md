# Status that claims only what is known

## Upload rate

With the store stopped and 80 MiB unstored, `status` showed 1.5 Gbit/s on a 500 Mbit/s link, because it counted the body of every attempted put.

| Step | Link | `status` |
|---|---|---|
| Before, without relays | 0.0 Mbit/s | 1.5 Gbit/s |
| With relays, counting bytes as connections take them | 54 to 101 Mbit/s | 1.4 to 1.6 Gbit/s |
| Also a one-byte read before a large put, once one has failed | 0.0 Mbit/s | 10 to 12 kbit/s |

The guess that only the counter was wrong did not hold. A relay, or the testbed's TCP proxy, accepts a body before it learns that the store is down, so the retries were real.
Refusing large puts while the monitor reports an outage would save the probe, but the monitor sends no requests, and might never learn that the outage is over.

## Two gateways with one site name

| Option | Outcome |
|---|---|
| A disk ID in the status | Misses a cloned machine, and an old release sends none |
| Any change of the feed's writer ID, which is random for each process | Every restart has one. A dead process's last status can also be sequenced after its successor's first |
| Two writer IDs that each recur twice, after the other, within 45 s | Chosen. It needs no new field, and takes 30 to 45 s |

Neither gateway stops: both may hold unstored saves, and conditional puts keep both sites' edits anyway.

## Which sites have a path

A site has a file under its path once it has applied the file's version and every move of its directories. The index does not store where in the feed a directory moved,
and adding that would change its format and digest. The gateway remembers the moves that it has applied since it started, and assumes that any earlier batch held one.
So after a restart a silent site is "not yet confirmed" for every file in a directory.

## Double clicks

The dashboard has no scripts, and a page returns within a double click, so the second click hit the row that had moved up. One-time tokens in the rows cannot prevent that,
since the second click is on a new page. Now a row's button only opens a confirmation, which runs at most once and carries the ID of the version that was shown.
