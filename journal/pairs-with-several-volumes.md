# Pairs with several volumes

## Problem

A gateway serves several volumes, and an office has one pair: one link, one floating address, one SMB port. Each volume has its own bucket, which is the third vote of [the election](pairs.md#who-serves), and any of them can be down.
The aims were that no volume's outage stops another's takeover, that the simulated protocol stays as it is, and that a pair with one volume still upgrades from 9e351ba one member at a time.

## Options

Only the last was built.

| Option | For | Against |
|---|---|---|
| One election and one session for all volumes | One primary by construction | The record is in one bucket, whose outage would stop every takeover. Timelines belong to a journal, and each volume has one |
| The first volume leads, and the others follow its primary | A rule of one line | The same outage: while the first volume needs `--force`, nobody has the address |
| An address for each volume | No coordination | Clients need a name for each volume, and two members share the cache and link budgets of one office |
| **An unchanged election for each volume, and a group above them** | No save depends on the group, which only requests handovers and delays puts | A volume can be the primary at the member that clients do not reach |

## The group

The member with the higher **rank** serves clients, and requests a handover of every volume that it is not the primary of. A term answers no client without the rank, and ends when it is lost.
The rank travels in each volume's heartbeat. The listener routes a connection by the volume ID that its first heartbeat always had, so the protocol has one new field and no new message. A gateway with one volume sends no rank, and behaves as before.

| Question | Rule | Why not the simpler one |
|---|---|---|
| Who takes the rank? | The primary of the first volume that has one, by volume ID, unless the peer has it | "Always the first volume's primary" moves every client when a former primary returns with the one volume that needed it |
| Both have it after a split | The higher wins. A rank counts only if its member is an unreplaced primary or asks for a volume | A returning primary announces its rank before it reads its successor's heartbeat |
| A volume cannot move to the serving member | After 5 s the other member outranks it, if it can take all the rest | This one rule covers a stopped volume, a store that only one member lacks, and a volume that only one lists |
| The primary is less healthy than its standby for one volume | It asks to be outranked, and hands nothing over alone | The volume would be served by nobody for those 5 s, or for good if another is unprotected |
| The link fails, and both members put every record | The other volumes wait up to 2 s for the election of the first whose store answers. Its winner goes on at once | Each member won the buckets nearer to it: `TestOneMemberWinsEveryVolumeWhenTheLinkFails` served 1 of 3 volumes without the wait |

The wait costs one more round trip to the store in a takeover from a silent primary. It is skipped if the peer's machine refuses connections.

## What failed

| Found by | Fault | Fix |
|---|---|---|
| A test with puts of 900 ms | A primary never learned of its successor while the link was down. A refusal that arrived after the hedge interval of 600 ms was dropped, so it put again and never read. That needs no second volume, only a satellite link | A late refusal makes the next request a read |
| The same test, in 2 of 3 runs | When the link returned, the member without the rank took it. A heartbeat had made the record's evidence void before any was confirmed | A peer that was last heard as the primary counts until it is silent again |
| The same | Wrong guess: that the 5 s had elapsed during the silence. They had, and now count only while the peer is heard, but that was not the cause | |

## Checks

`group_test.go` runs both gateways on a fake clock. Its random kills, stops, cut links, stopped volumes, takeovers and outages of one store must end with one member serving every volume; 200 seeds of 12 faults passed, and `make test` has 4 of 8.
`test/admin/pair_volumes_test.go` has real processes. The deterministic simulation has one volume, so it does not cover the group.

| Measured, on a loaded machine | Result |
|---|---|
| Real processes, two volumes, a kill while one store is cut off: the other volume's slowest save | 1.9 and 2.1 s, one run for each volume |
| Network namespaces, a floating address, two volumes: until smbclient reads again | 0.13 s after a handover, 2.1 s after a power loss; one run |
| 64 volumes on the fake clock | A handover in 0.2 s, a takeover in 1.8 s. Each member's decision makes the group read all members, which took about 4% of a core for each gateway |

## Not built

- The volumes' connections are separate, so a small save does not overtake another volume's large one on the link. TCP shares it between them.
- Members with no volume in common have no link, and both take the address.
