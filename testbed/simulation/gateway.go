package simulation

import (
	"errors"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/platform/memdisk"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

var errGatewayDown = errors.New("gateway is down")

type gatewayMachine struct {
	*machine
	siteName        string
	disks           disks
	backup          *backup
	maxSyncDuration time.Duration
	hasSmallCache   bool
	diskHistory
	// suspectRequestCount counts the requests for which term.maySuspectSplit held, and takeoverTime is that of the last one's term.
	suspectRequestCount       int
	takeoverTime              time.Duration
	isDiskFull, isDiskStalled bool
	// syncDelay is added to each sync.
	syncDelay time.Duration
	// run is the body of each process, and onKilled, which may be nil, follows its death.
	run      func(*process, site.Config) error
	onKilled func()
	// pair is set for an office with two members. It has no disks or processes of its own.
	pair *officePair
	// adjustConfig, if not nil, changes the configuration of each new process.
	adjustConfig func(*site.Config)
	// isResolverDisabled is set by probeLostPut. The gateway then cannot learn of other names than the probed one.
	isResolverDisabled bool

	// site is nil unless the current process answers clients.
	site *site.Site
	// writeLock admits one writing client at a time, as share modes would.
	writeLock *platform.Semaphore
	// observed holds the contents that clients have read or saved at each fixed name.
	observed map[string][]*content
	// isCached is set for each fixed name that was read, unless it was then found deleted by another site.
	isCached map[string]bool
	// diskFreedAt is when the disk last stopped being full. An earlier read may have cached nothing.
	diskFreedAt time.Duration
	// afterRead, if not nil, runs after each such read.
	afterRead func(name string)

	// crash, if not nil, runs after operationsUntilCrash further disk operations.
	crash                func()
	operationsUntilCrash int
	isSyncFailing        bool
	// mayStop is set once a failed sync has given the process a reason to exit.
	mayStop bool
}

func (s *simulation) newGateway(name, siteName string) *gatewayMachine {
	g := &gatewayMachine{
		machine:  s.newMachine(name, drawElement(s, 5*time.Millisecond, 50*time.Millisecond, 125*time.Millisecond)),
		siteName: siteName, disks: newDisks(), hasSmallCache: s.drawChance(0.2),
		maxSyncDuration: drawElement(s, time.Millisecond, 30*time.Millisecond),
		observed:        map[string][]*content{}, isCached: map[string]bool{},
	}
	if g.run = g.runSite; s.options.HasSMBClients {
		g.run = g.runSiteWithFileServer
	}
	return g
}

func (s *simulation) addGateway(name, siteName string) *gatewayMachine {
	g := s.newGateway(name, siteName)
	s.gateways = append(s.gateways, g)
	g.start()
	return g
}

func (g *gatewayMachine) start() {
	if g.process != nil && !g.process.isDead {
		g.kill(false)
	}
	started := g.startProcess()
	g.writeLock, started.createCounts, g.mayStop = platform.NewSemaphore(started, 1), map[string]int{}, false
	config := g.newSiteConfig(started)
	started.Go(func() {
		err := g.run(started, config)
		if started.isDead {
			return
		}
		if wasStopped := err == nil && started.runContext.Err() != nil; !wasStopped && !g.mayStop && !errors.Is(err, journal.ErrFull) {
			g.fail("%s stopped: %v", g.name, err)
		}
		g.trace("exited: %v", err)
		g.kill(false)
		g.scheduler.Sleep(time.Second)
		if g.process == started && !g.isStopped { // The service manager restarts it, unless a repair has.
			g.repairedAt = g.scheduler.Now()
			g.start()
		}
	})
}

func (g *gatewayMachine) runSite(owner *process, config site.Config) error {
	opened, err := site.Open(config)
	if err != nil {
		return err
	}
	owner.Go(func() {
		if opened.WaitReady(owner.ctx) == nil && !owner.isDead {
			g.trace("ready")
			g.site = opened
		}
	})
	return opened.Run(owner.ctx)
}

func (g *gatewayMachine) newSiteConfig(owner *process) site.Config {
	onOperation := func(isSync bool) error { return g.onDiskOperation(owner, isSync) }
	g.disks.files.SetHook(func(operation memdisk.Operation, _ string) error {
		return onOperation(operation == memdisk.OperationSync || operation == memdisk.OperationSyncDirectory)
	})
	config := site.Config{
		Runtime: owner, Logger: owner.logger, Name: g.siteName, Bucket: storeClient{owner}, Prefix: storePrefix, State: hookedStore{g.disks.state, onOperation},
		OnBatches: func(batches []*record.Batch) {
			g.observeStatuses(batches)
			g.checkDirectoryOrder()
		},
	}
	config.Journal.Disk, config.Journal.SegmentBytes = g.disks.files, drawElement[int64](g.simulation, 4<<10, 32<<10)
	config.Index.KV = hookedStore{g.disks.index, onOperation}
	config.Cache.Disk, config.Cache.KV = g.disks.files, hookedStore{g.disks.cacheIndex, onOperation}
	config.Cache.InlineBytes, config.Cache.ChunkBytes, config.Cache.PackBytes, config.Cache.FetchBytes = 600, 256, 1024, 512
	if g.options.Seed%3 == 0 { // Files span several packs, so that they are streamed while they are written.
		config.Cache.ChunkBytes, config.Cache.PackBytes = 32, 256
	}
	config.Cache.MinFreeBytes, config.Cache.MaxCacheBytes, config.Cache.MaxJournalBytes = 1, 64<<20, 64<<20
	config.Cache.SyncInterval = drawElement(g.simulation, 250*time.Millisecond, 5*time.Second)
	if g.hasSmallCache {
		config.Cache.SyncInterval = 0 // It also paces the release of journal space.
		config.Cache.MaxCacheBytes, config.Cache.MaxJournalBytes = 16<<10, 16<<10
	}
	config.Uploader.MinCopiedBytes = 1
	if len(g.collectors) > 0 || g.uplink != nil { // The first process of a member precedes the collectors, and reopens its journal.
		config.Cache.MaxResumeAge = maxResumeAge
	}
	config.Feed.Relays, config.Cache.Checker = relays{owner}, contentChecker{owner, cache.NewPackVerifier(owner)}
	config.Feed.Tuning, config.Maintenance, config.Index.ShardBytes = g.tuning, g.maintenance, 512
	for _, sequencer := range g.sequencers {
		config.Feed.Sequencers = append(config.Feed.Sequencers, dialer{owner, sequencer})
	}
	if len(g.sequencers) == 2 && g.drawChance(0.2) { // The sequencers compete.
		config.Feed.Sequencers[0], config.Feed.Sequencers[1] = config.Feed.Sequencers[1], config.Feed.Sequencers[0]
	}
	if g.adjustConfig != nil {
		g.adjustConfig(&config)
	}
	return config
}

// kill ends the current process, and leaves the disks as the next one will find them.
func (g *gatewayMachine) kill(isPowerLoss bool) {
	g.process.kill(!isPowerLoss)
	g.site, g.disks = nil, g.disks.clone(g.simulation, isPowerLoss)
	if g.onKilled != nil {
		g.onKilled()
	}
}

// call runs operation in the gateway's process. It fails if the process dies first.
func (g *gatewayMachine) call(caller *client, operation func(*session) error) error {
	if g.site == nil {
		return errGatewayDown
	}
	opened := &session{client: caller, process: g.process, site: g.site, ctx: g.process.ctx, writeLock: g.writeLock}
	var err error
	finished := g.scheduler.NewEvent()
	g.process.Go(func() {
		err = operation(opened)
		finished.Set()
	})
	if finished.Wait(opened.ctx) != nil || opened.process.isDead {
		if opened.beingRead != nil { // The read of a dead process returns too late for readHandle to tell a scanner's user.
			caller.isKnown[opened.beingRead] = true
		}
		return errGatewayDown
	}
	return err
}
