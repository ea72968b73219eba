package scenarios

import (
	"cmp"
	"context"
	"crypto/sha256"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/platform/memdisk"
	"sitefs/internal/replication/feed"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
)

const (
	bucketPrefix   = ".sitefs/"
	syncDuration   = time.Millisecond
	defaultLatency = 10 * time.Millisecond
	// cacheBytes and journalBytes are small enough for a script to exceed.
	cacheBytes   = 16 << 20
	journalBytes = 24 << 20
)

type cluster struct {
	t      *testing.T
	ctx    context.Context
	tasks  sync.WaitGroup
	bucket *memstore.Store
	// sequencer is nil in the bucket-only mode.
	sequencer     *feed.Sequencer
	sequencerLink link
	gateways      []*gateway

	expressions map[[sha256.Size]byte]string
	// lastDuration is how long the previous command took.
	lastDuration     time.Duration
	rememberedFileID uint64
}

// gateway is one site's machine, which outlives the processes that run on it.
type gateway struct {
	cluster *cluster
	name    string
	link    link
	clock   skewedClock
	disks   diskSet
	backup  diskSet
	// adjustConfig, if not nil, runs before each start.
	adjustConfig func(*site.Config)

	// site is nil while no process runs.
	site        *site.Site
	stopProcess func()
	handles     map[string]vfs.Handle
	// lastRead holds the latest content that read-ascending saw at each path.
	lastRead map[string]string

	mu     sync.Mutex
	events []vfs.Event
}

type diskSet struct {
	files               *memdisk.Disk
	index, state, cache *kv.Memory
}

func newDiskSet() diskSet {
	return diskSet{memdisk.New(), kv.NewMemory(), kv.NewMemory(), kv.NewMemory()}
}

// cloneAfterPowerLoss keeps a random part of the unsynced file data, or none if source is nil.
func (d diskSet) cloneAfterPowerLoss(source rand.Source) diskSet {
	clone := diskSet{d.files.CloneAfterPowerLoss(source), d.index.Clone(), d.state.Clone(), d.cache.Clone()}
	for _, store := range []*kv.Memory{clone.index, clone.state, clone.cache} {
		store.Crash()
	}
	return clone
}

type skewedClock struct {
	platform.System
	offset atomic.Int64
}

func (c *skewedClock) Now() time.Time { return time.Now().Add(time.Duration(c.offset.Load())) }

func startCluster(t *testing.T, hasSequencer bool) *cluster {
	return startClusterOn(t, memstore.New(time.Now), hasSequencer)
}

func startClusterOn(t *testing.T, bucket *memstore.Store, hasSequencer bool) *cluster {
	ctx, cancel := context.WithCancel(context.Background())
	c := &cluster{t: t, ctx: ctx, bucket: bucket, expressions: map[[sha256.Size]byte]string{}}
	t.Cleanup(func() {
		cancel()
		c.tasks.Wait()
	})
	if _, err := feed.OpenVolume(ctx, platform.System{}, c.getStore()); err != nil {
		t.Fatal(err)
	}
	if hasSequencer {
		// Scripts rely on large content reaching a site only by its own fetches, so there are no relays.
		store := objectstore.WithPrefix(linkedStore{&c.sequencerLink, c.bucket, ctx}, bucketPrefix)
		c.sequencer = feed.NewSequencer(feed.SequencerConfig{Runtime: platform.System{}, Store: store, Logger: c.newLogger("sequencer")})
		c.tasks.Go(func() { _ = c.sequencer.Run(ctx) })
	}
	for _, name := range []string{"A", "B", "C"} {
		g := &gateway{cluster: c, name: name, lastRead: map[string]string{}, disks: newDiskSet()}
		g.link.faults.latency = defaultLatency
		c.gateways = append(c.gateways, g)
		g.start()
	}
	time.Sleep(time.Second) // For the streams to connect.
	return c
}

func (c *cluster) getStore() objectstore.Store { return objectstore.WithPrefix(c.bucket, bucketPrefix) }

func (c *cluster) newLogger(name string) *slog.Logger {
	return slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelError})).With("process", name)
}

func (g *gateway) start() {
	process := g.open()
	opened := g.site
	g.cluster.tasks.Go(func() {
		if err := opened.Run(process); err != nil && process.Err() == nil {
			g.cluster.t.Errorf("site %s stopped: %v", g.name, err)
		}
	})
}

// open recovers the site without starting its background work, and returns the process's context.
func (g *gateway) open() context.Context {
	c := g.cluster
	process, cancel := context.WithCancel(c.ctx)
	store := linkedStore{&g.link, c.bucket, process}
	config := site.Config{Runtime: &g.clock, Logger: c.newLogger(g.name), Name: g.name, Bucket: store, Prefix: bucketPrefix, State: g.disks.state}
	config.Journal.Disk, config.Journal.SegmentBytes = g.disks.files, 256<<10
	config.Cache.Disk, config.Cache.KV = g.disks.files, g.disks.cache
	config.Cache.MaxCacheBytes, config.Cache.MaxJournalBytes = cacheBytes, journalBytes
	config.Cache.MinFreeBytes = 1 << 20
	config.Index.KV = g.disks.index
	config.VFS.CopiesAmbiguousSaves = func(path string) bool { return strings.HasPrefix(path, "copy-ambiguous/") }
	if c.sequencer != nil {
		config.Feed.Sequencers = []feed.Dialer{sequencerDialer{store, func(conn feed.Conn) {
			c.tasks.Go(func() { _ = c.sequencer.Serve(c.ctx, conn) })
		}}}
	}
	if g.adjustConfig != nil {
		g.adjustConfig(&config)
	}
	opened, err := site.Open(config)
	if err != nil {
		c.t.Fatalf("open site %s: %v", g.name, err)
	}
	// Syncs take time, so that a power cut right after a reply finds a missing one.
	g.disks.files.SetHook(func(operation memdisk.Operation, _ string) error {
		if operation == memdisk.OperationSync {
			time.Sleep(syncDuration)
		}
		return nil
	})
	g.site, g.handles, g.stopProcess = opened, map[string]vfs.Handle{}, cancel
	opened.Volume.Subscribe(func(event vfs.Event) {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.events = append(g.events, event)
	})
	return process
}

// cutPower ends the process, which keeps only the disks from before the cut.
func (g *gateway) cutPower(source rand.Source) {
	synctest.Wait()
	g.disks, g.site = g.disks.cloneAfterPowerLoss(source), nil
	g.stopProcess()
	synctest.Wait()
}

// getClient parses "user" or "user.connection".
// getClient accepts "user", "user.connection" or "user.connection.host" as actor, followed by "@site" for a
// visitor from another office.
func (g *gateway) getClient(actor string) client {
	actor, home, _ := strings.Cut(actor, "@")
	parts := append(strings.Split(actor, "."), "", "")
	hash := sha256.Sum256([]byte(actor + cmp.Or(home, g.name)))
	user := parts[0] + "@" + cmp.Or(home, g.name)
	return client{g.cluster.ctx, g.site.Volume, vfs.Client{GUID: [16]byte(hash[:16]), User: user, Address: parts[0] + parts[2] + ".example"}}
}

func (c *cluster) listConnectedGateways() (gateways []*gateway) {
	for _, g := range c.gateways {
		if g.site != nil && !g.link.getFaults().isPartitioned {
			gateways = append(gateways, g)
		}
	}
	return gateways
}

// waitUntilConverged waits until the connected sites have nothing pending and are at one position.
func (c *cluster) waitUntilConverged() {
	const timeout, pollInterval = 5 * time.Minute, 250 * time.Millisecond
	hasConverged := func() bool {
		gateways := c.listConnectedGateways()
		for _, g := range gateways {
			intents, _ := g.site.Index.ListOpenIntents()
			if g.site.Replica.Statistics().PendingCount > 0 || len(intents) > 0 || !g.site.Feed.IsCurrent() ||
				g.site.Replica.Position() != gateways[0].site.Replica.Position() {
				return false
			}
		}
		return true
	}
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		time.Sleep(pollInterval)
		if synctest.Wait(); hasConverged() {
			return
		}
	}
	for _, g := range c.listConnectedGateways() {
		c.t.Logf("site %s: position %d, %+v", g.name, g.site.Replica.Position(), g.site.Replica.Statistics())
	}
	c.t.Fatalf("the sites did not converge in %s", timeout)
}
