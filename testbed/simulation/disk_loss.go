package simulation

import (
	"time"

	"sitefs/internal/storage/record"
	"sitefs/testbed/simulation/scheduler"
)

// backup is a copy of a gateway's disks.
type backup struct {
	disks
	time time.Duration
	// contentCount is the length of model.contents at that time.
	contentCount int
}

// diskHistory counts the replacements of a gateway's disk.
type diskHistory struct {
	// diskNumber increases when the disk is replaced by an old or empty one.
	diskNumber int
	// undetectableRestoreCount counts the replacements that leave the gateway unaware of lost bases.
	undetectableRestoreCount int
	// splitCount counts the times that a member of a pair served without saves and loads of its peer.
	splitCount int
}

// lastStatus is a site's last status in the feed.
type lastStatus struct {
	sequence uint64
	time     int64
	// wasReordered is set once a status has followed a later one.
	wasReordered bool
}

func (g *gatewayMachine) backUp() {
	g.backup = &backup{g.disks.clone(g.simulation, true), g.scheduler.Now(), len(g.model.contents)}
}

// observeStatuses receives the batches that any gateway has applied.
func (s *simulation) observeStatuses(batches []*record.Batch) {
	for _, batch := range batches {
		for _, submission := range batch.Submissions {
			for _, change := range submission.Records {
				status := change.GetSiteStatus()
				if last := s.model.statuses[status.GetSite()]; status != nil && batch.Sequence >= last.sequence {
					s.model.statuses[status.Site] = lastStatus{batch.Sequence, status.Time, last.wasReordered || batch.Sequence > last.sequence && status.Time < last.time}
				}
			}
		}
	}
}

// isBackupOutdated reports whether the feed shows that the gateway went on after its backup. If not,
// nothing tells a restore from a power loss at the time of the backup.
func (g *gatewayMachine) isBackupOutdated() bool {
	last := g.model.statuses[g.siteName]
	hasSharedName := g.hasGateway(func(other *gatewayMachine) bool { return other != g && other.siteName == g.siteName })
	return !hasSharedName && !last.wasReordered && last.time > scheduler.Epoch.Add(g.backup.time+g.clockOffset).UnixNano()
}

// restoreDisks kills the gateway, and gives it the disks of its backup or empty ones.
func (g *gatewayMachine) restoreDisks() {
	g.kill(true)
	g.disks = newDisks()
	if g.backup != nil {
		g.disks = g.backup.clone(g.simulation, false)
		g.disks.files.SetCapacity(diskCapacityBytes)
	}
}

// replaceDisk loses the saves that the gateway has not stored.
func (g *gatewayMachine) replaceDisk() func() {
	if g.restoreDisks(); g.backup != nil {
		g.model.forgetUnstoredOrder(g)
		if g.hasRestoredBackup = true; !g.isBackupOutdated() {
			g.undetectableRestoreCount++
		}
	}
	g.diskNumber++
	g.hasLostDisk = true
	g.model.diskLossTimes = append(g.model.diskLossTimes, g.scheduler.Now())
	clear(g.observed)
	clear(g.isCached)
	g.model.excuseUnstored(g)
	return g.start
}

// acknowledgingDisk is the disk that a gateway had when it acknowledged a change of metadata.
type acknowledgingDisk struct {
	gateway    *gatewayMachine
	diskNumber int
}

func (g *gatewayMachine) getCurrentDisk() acknowledgingDisk {
	return acknowledgingDisk{g, g.diskNumber}
}

// isLost reports whether the disk has been replaced, so that the change may never have been stored.
func (d acknowledgingDisk) isLost() bool { return d.gateway.diskNumber != d.diskNumber }
