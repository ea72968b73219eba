package cluster

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"sitefs/internal/storage/continuity"
	"sitefs/testbed/link"
)

// Action injects a fault into one node or ends it.
type Action string

// The actions of ApplyFault.
const (
	// Kill sends SIGKILL. Stop sends SIGTERM first. Start returns when the node answers.
	Stop  Action = "stop"
	Kill  Action = "kill"
	Start Action = "start"
	// KillAndLoseHandles also removes a gateway's proof that its unsynced writes have survived, as a power loss does.
	KillAndLoseHandles Action = "kill-and-lose-handles"
	// Pause sends SIGSTOP and Resume sends SIGCONT.
	Pause  Action = "pause"
	Resume Action = "resume"
	// Partition cuts a node from all other nodes, but not a gateway from its clients.
	Partition Action = "partition"
	Heal      Action = "heal"
	// Split cuts only the link between the members of a pair. Rejoin restores it, as Heal does.
	Split  Action = "split"
	Rejoin Action = "rejoin"
	// SnapshotDisk saves a copy of the node's disk. OldDisk restarts the node from that copy.
	SnapshotDisk Action = "snapshot-disk"
	OldDisk      Action = "old-disk"
	// EmptyDisk restarts the node without its data.
	EmptyDisk Action = "empty-disk"

	// The other actions apply to a site with a packet link. DropFlows makes its existing connections
	// silent for ever, and DropIdleFlows those that have been idle for 2 seconds.
	DropFlows     Action = "drop-flows"
	DropIdleFlows Action = "drop-idle-flows"
	BlockUDP      Action = "block-udp"
	UnblockUDP    Action = "unblock-udp"
	HalveRate     Action = "halve-rate"
	RestoreRate   Action = "restore-rate"
)

var packetLinkActions = map[Action]func(*link.PacketLink){
	DropFlows:     func(l *link.PacketLink) { l.DropFlows(0) },
	DropIdleFlows: func(l *link.PacketLink) { l.DropFlows(2 * time.Second) },
	BlockUDP:      func(l *link.PacketLink) { l.SetUDPBlocked(true) },
	UnblockUDP:    func(l *link.PacketLink) { l.SetUDPBlocked(false) },
	HalveRate:     func(l *link.PacketLink) { l.ScaleRate(0.5) },
	RestoreRate:   func(l *link.PacketLink) { l.ScaleRate(1) },
}

// ApplyFault applies action to the node called name.
func (c *Cluster) ApplyFault(ctx context.Context, action Action, name string) error {
	if faults, isStoreAction := storeFaults[action]; isStoreAction {
		if name != WholeStore {
			return fmt.Errorf("node is %q, expected %q for %s", name, WholeStore, action)
		}
		return c.SetStoreFaults(ctx, faults)
	}
	name, err := c.resolveRole(ctx, name)
	if err != nil {
		return err
	}
	if p := c.pairs[name]; p != nil {
		return c.applyPairFault(ctx, action, p)
	}
	n := c.nodes[name]
	if n == nil {
		return fmt.Errorf("node is %q, expected one of %s", name, strings.Join(slices.Sorted(maps.Keys(c.nodes)), ", "))
	}
	return c.applyNodeFault(ctx, action, n)
}

func (c *Cluster) applyNodeFault(ctx context.Context, action Action, n *node) error {
	if n.isRemote || c.hasHosts() && n.siteLink == nil && slices.Contains([]Action{Partition, FlapLink}, action) {
		return fmt.Errorf("%s of %s is not possible from this host, which acts only on its own processes and site links", action, n.name)
	}
	n.logger.Debug("fault", "action", action)
	switch name, value, _ := strings.Cut(string(action), "="); Action(name) {
	case SlowLink:
		return c.slowLink(n, value)
	case PausePeriodically:
		return n.pausePeriodically(value)
	}
	switch action {
	case RestoreLink:
		n.slowLink.end()
	case Kill:
		n.kill()
	case KillAndLoseHandles:
		n.kill()
		return os.RemoveAll(filepath.Join(n.getPath(dataDirectoryName), continuity.RunDirectory))
	case Stop:
		n.stop()
	case Start:
		return n.start(ctx)
	case Pause, Resume:
		n.periodicPause.end()
		return n.setPaused(action == Pause)
	case SlowDisk:
		return n.slowDisk.replace(func() (func(), error) { return n.startSyncDelay(ctx) })
	case RestoreDisk:
		n.slowDisk.end()
	case FlapLink:
		return n.flappingLink.replace(func() (func(), error) { return c.startFlapping(n), nil })
	case Partition, Heal:
		n.flappingLink.end()
		c.setPartitioned(n, action == Partition)
		c.setSplit(n, action == Partition)
	case Split, Rejoin:
		if !c.state.HasPairs || n.siteLink == nil {
			return fmt.Errorf("%s needs a pair, and %s is not in one", action, n.name)
		}
		c.setSplit(n, action == Split)
	case SnapshotDisk:
		return n.snapshotDisk(ctx)
	case OldDisk, EmptyDisk:
		return replaceDisks(ctx, []*node{n}, action == OldDisk)
	default:
		apply := packetLinkActions[action]
		if apply == nil {
			return fmt.Errorf("action is %q, expected kill, kill-and-lose-handles, stop, start, pause, resume, partition, heal, split, rejoin, snapshot-disk, old-disk, empty-disk, "+
				"slow-store, throttle-store, restore-store, slow-disk, restore-disk, slow-link, restore-link, pause-periodically, flap-link or one of %v",
				action, slices.Sorted(maps.Keys(packetLinkActions)))
		}
		packetLink, ok := n.siteLink.(*link.PacketLink)
		if !ok {
			return fmt.Errorf("%s needs a site of the wan profile, and %s is not one", action, n.name)
		}
		apply(packetLink)
	}
	return nil
}

func (c *Cluster) setPartitioned(n *node, isPartitioned bool) {
	c.partitionMutex.Lock()
	defer c.partitionMutex.Unlock()
	n.isPartitioned.Store(isPartitioned)
	for _, route := range c.routes {
		route.route.SetPartitioned(route.source.isPartitioned.Load() || route.target.isPartitioned.Load())
	}
}
