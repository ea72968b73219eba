// Package gateway wires the configuration to the running gateway and sequencer processes.
package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/enrollment"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/pair"
	"sitefs/internal/replication/presence"
	"sitefs/internal/replication/relay"
	"sitefs/internal/server/admin"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/audit"
	"sitefs/internal/server/blocklist"
	"sitefs/internal/server/config"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/internal/storage/record"
	"sitefs/internal/storage/syncprobe"
)

// Memory of the two key-value stores beside the index.
const (
	stateMemoryBytes      = 64 << 20
	cacheIndexMemoryBytes = 64 << 20
)

const maxDeniedRetryInterval = 10 * time.Second

// gateway is one start of a gateway.
type gateway struct {
	configuration *config.Config
	release       string
	holdSocket    func(net.Conn) func() // That of smb.Config.
	logger        *slog.Logger
	bucket        *s3store.Store
	store         objectstore.Store
	// directBucket is bucket for the site's requests that no relay carries.
	directBucket  *objectstore.DenialTimer
	identity      *identity
	member        *pairMember // nil for a single gateway.
	term          pair.Term
	stateDisk     platform.Disk
	spaceGuard    *kv.SpaceGuard
	syncMonitor   *syncprobe.Monitor
	site          *site.Site
	fileServer    *fileServer
	authenticator *enrollment.Authenticator
	relays        *relay.Client
	presence      *presence.Tracker
	presenceFeed  *feedChannel
	requests      *objectstore.Counter
	audit         *audit.Log
	blockList     *blocklist.List
	memory        memoryMonitor
	admin         *admin.Service
	closers       []io.Closer

	// openedMember is that of member, for tasks that start before it.
	openedMember atomic.Pointer[pair.Member]

	// mayBeRetired asks watchRetirement for a check.
	mayBeRetired atomic.Bool
	// hasSeenRetirement is set from a batch that retires the site, and wasStoreUnreachable from an outage, until a check has ended.
	hasSeenRetirement, wasStoreUnreachable atomic.Bool
	// hasReadKeys is set once authenticator knows the volume's trust and revocations.
	hasReadKeys atomic.Bool
	// hasOpenedInOutage is set while a share that had been closed serves without an answer from the store.
	hasOpenedInOutage atomic.Bool

	stop context.CancelCauseFunc
	// abandonIfStopping reports whether the process is being stopped. If so, Run returns without closing the stores.
	abandonIfStopping func() bool
	// damagedStoreName is the store that ended the previous start, if any.
	damagedStoreName string
	// rebuiltNames are the files and stores whose damage is not reported yet.
	rebuiltNames []string
}

func (g *gateway) run(ctx context.Context) (err error) {
	configuration := g.configuration
	if err := configuration.ValidateGateway(); err != nil {
		return err
	}
	memoryBytes := max(baseMemoryBytes, configuration.Journal.MaxRecords*recordMemoryBytes) + int64(configuration.Index.Memory)
	limitMemory(memoryBytes)
	watchMemory := func(ctx context.Context) error { return g.memory.run(ctx, memoryBytes, g.logger) }
	defer func() {
		for _, closer := range slices.Backward(g.closers) {
			err = errors.Join(err, closer.Close())
		}
	}()
	if g.bucket, g.store, err = configuration.OpenStore(ctx); err != nil {
		return err
	}
	defer g.bucket.Close()
	if err := g.openAuthenticator(); err != nil {
		return err
	}
	isNew, err := g.openStateDirectory(ctx)
	if err != nil {
		return err
	}
	siteConfig, err := g.newSiteConfig(ctx, isNew)
	if err != nil {
		return err
	}
	g.syncMonitor = syncprobe.New(platform.System{})
	probeDisk := func(ctx context.Context) error { return g.syncMonitor.ProbeDisk(ctx, siteConfig.Cache.Disk) }
	return platform.RunTasks(ctx, platform.System{}, g.relays.Run, g.followEnrollment, watchMemory, probeDisk, func(ctx context.Context) (err error) {
		if configuration.Pair.IsEnabled() {
			return g.runMember(ctx, siteConfig)
		}
		return g.runSingle(ctx, siteConfig)
	})
}

func (g *gateway) runSingle(ctx context.Context, siteConfig site.Config) error {
	directory, err := pair.Detach(&siteConfig)
	if err != nil {
		return err
	}
	if siteConfig.State, err = g.openLocalState(directory); err != nil {
		return err
	}
	return g.serve(ctx, pair.Term{Site: siteConfig})
}

// serve opens the site and answers its clients until ctx ends. A single gateway has one term, with only a site.
func (g *gateway) serve(ctx context.Context, term pair.Term) (err error) {
	if term.Site.CheckVolume != nil { // The site's monitor learns from this first request whether the store is reachable.
		term.Site.CheckVolume = g.retryWhileDenied(func(ctx context.Context) error { return g.checkVolume(ctx, g.site.Store) })
	}
	g.term, g.stateDisk = term, term.Site.Journal.Disk
	// g.admin is set before the site runs. A member that only uploads its saves has none.
	term.Site.OnBatches = func(batches []*record.Batch) {
		g.admin.ObserveBatches(batches)
		g.observeRetirement(batches)
		g.presenceFeed.observeBatches(batches)
	}
	term.Site.GetDetails = func() *record.SiteDetails { return g.admin.GetDetails() }
	term.Site.Feed.AreChangesHeld = g.mayHaveMissedRetirement
	term.Site.PrepareFormat = g.requireKeys
	term.Site.Membership.MergeFile = g.mergePeerFile
	g.site, err = site.Open(term.Site)
	defer func() { err = errors.Join(err, g.site.Close()) }()
	if err != nil {
		return err
	}
	if err := g.checkRetirementAtTakeover(ctx); err != nil {
		return err
	}
	if err := g.openBlockList(); err != nil {
		return err
	}
	if err := g.reportRebuiltFiles(ctx); err != nil {
		return err
	}
	g.openPresence()
	if g.fileServer, err = newFileServer(g.getServerConfig(), g.configuration.SMB.Listen); err != nil {
		return err
	}
	g.fileServer.onClose = g.recordClosedShare
	if g.admin, err = admin.Listen(g.getAdminConfig(g.release)); err != nil {
		return err
	}
	// The site outlives the server, whose handles close through it.
	siteContext, stopSite := context.WithCancel(context.WithoutCancel(ctx))
	return platform.RunTasks(ctx, platform.System{}, g.admin.Run, g.runPortal, g.maintainReserve, g.watchRetirement, g.stayCurrentWithoutStore, g.closeIfDeniedAfterOutage, g.presence.Run,
		func(context.Context) error { return g.site.Run(siteContext) },
		func(context.Context) error {
			if g.member != nil { // The floating address outlives the server too, so that clients see their connections close.
				g.member.followFileServer(siteContext, g.fileServer, term)
			}
			return nil
		},
		func(ctx context.Context) error {
			defer stopSite()
			return g.fileServer.run(ctx, g.waitReady)
		},
	)
}

// waitReady also reads the blocks that were made while the gateway was stopped.
func (g *gateway) waitReady(ctx context.Context) error {
	if err := g.waitUntilReinstated(ctx); err != nil {
		return err
	}
	if err := g.waitWhileDeniedAfterClose(ctx); err != nil {
		return err
	}
	err := g.site.WaitReady(ctx)
	if err == nil && g.site.Monitor.IsReachable() && !g.term.Site.Membership.IsCurrent {
		g.admin.SynchronizeBlocks(ctx)
	}
	return err
}

// openStateDirectory locks the directory and reads its identity. A new directory needs the store.
func (g *gateway) openStateDirectory(ctx context.Context) (isNew bool, err error) {
	directory, err := lockStateDirectory(g.configuration.StateDirectory)
	if err != nil {
		return false, err
	}
	g.closers = append(g.closers, directory)
	if g.damagedStoreName != "" {
		if err := renameStore(directory, g.damagedStoreName, damagedSuffix); err != nil {
			return false, err
		}
	}
	if err := g.loadIdentity(directory); err != nil {
		return false, err
	}
	if g.identity != nil {
		if g.identity.Site != g.configuration.Site {
			return false, fmt.Errorf("%w: site is %q, expected %q, the site of state_directory %q", config.ErrInvalid, g.configuration.Site, g.identity.Site, directory.Name())
		}
		return false, g.raiseStateVersion(directory)
	}
	g.logger.Info("joining the volume", "bucket", g.configuration.Store.Bucket)
	volumeID, err := checkStore(ctx, g.configuration, g.bucket, g.store)
	if err == nil {
		err = g.checkNotRetired(ctx, g.store)
	}
	if err != nil {
		return false, err
	}
	g.identity = &identity{FormatVersion: singleStateVersion, VolumeID: volumeID, Site: g.configuration.Site, ServerGUID: []byte(rand.Text())[:16]}
	if err := writeIdentity(directory, g.identity); err != nil {
		return true, err
	}
	return true, g.raiseStateVersion(directory)
}

func (g *gateway) newSiteConfig(ctx context.Context, isNew bool) (_ site.Config, err error) {
	c := g.configuration
	g.directBucket = objectstore.NewDenialTimer(g.bucket, platform.System{})
	var feedConfig feed.ClientConfig
	if g.relays, feedConfig, err = newRelayClient(c, c.Feed, authorizedAuthenticator{g.authenticator, g.directBucket}, g.bucket, g.identity.VolumeID, g.logger); err != nil {
		return site.Config{}, err
	}
	var bucket objectstore.Store = g.directBucket
	if !c.Feed.DisableDelegation {
		bucket = g.relays.WrapBucket(bucket, c.Store.Prefix)
	}
	g.requests, g.audit = objectstore.NewCounter(objectstore.GuardPuts(bucket, c.Store.Prefix)), audit.New(filepath.Join(c.StateDirectory, "audit"), int64(c.Log.AuditMaxSize), g.logger)
	g.closers = append(g.closers, g.relays, g.audit)
	siteConfig := site.Config{Runtime: platform.System{}, Logger: g.logger, Name: c.Site, Bucket: g.requests, Prefix: c.Store.Prefix}
	siteConfig.VFS.Audit, siteConfig.VFS.GetStoreTime = g.audit.AddEvent, g.bucket.GetServerTime
	siteConfig.VFS.CopiesAmbiguousSaves = g.newDirectoryMatcher(func(directory config.Directory) bool { return directory.CopyAmbiguousSaves })
	if !isNew {
		siteConfig.CheckVolume = g.retryWhileDenied(func(ctx context.Context) error { return g.checkVolume(ctx, g.store) })
		siteConfig.CheckConditions = g.retryWhileDenied(func(ctx context.Context) error { return verifyBucket(ctx, g.bucket, g.store) })
	}
	siteConfig.Cache.MaxCacheBytes, siteConfig.Cache.MaxJournalBytes = int64(c.Cache.MaxSize), int64(c.Journal.MaxSize)
	siteConfig.Cache.MaxJournalRecords = c.Journal.MaxRecords
	siteConfig.Cache.HasMemoryFor = g.memory.hasMemoryFor
	if !c.Feed.DisableDelegation && !c.Feed.DisableDeltas {
		siteConfig.Cache.CanSendDeltas = g.relays.CanSendDeltas
	}
	siteConfig.VFS.IsLinkSilent = g.relays.AreSessionsSilent
	siteConfig.Feed = feedConfig
	if !c.Feed.DisableDelegation {
		siteConfig.Cache.Checker = g.relays
	}
	if siteConfig.Cache.Disk, err = platform.OpenDirectory(c.StateDirectory); err != nil {
		return siteConfig, err
	}
	if err := site.DetectPartialRestore(siteConfig.Cache.Disk); err != nil {
		return siteConfig, err
	}
	g.spaceGuard = kv.NewSpaceGuard(siteConfig.Cache.Disk, g.logger, func() bool { return g.abandonIfStopping() || ctx.Err() == nil && !g.canPeerTakeOver() })
	if siteConfig.Index.KV, err = g.openKeyValueStore("index", int64(c.Index.Memory)); err != nil {
		return siteConfig, err
	}
	if siteConfig.Cache.KV, err = g.openKeyValueStore("cache-index", cacheIndexMemoryBytes); err != nil {
		return siteConfig, err
	}
	return siteConfig, nil
}

// newDirectoryMatcher reads the paths of the configured directories as a command does.
func (g *gateway) newDirectoryMatcher(isSelected func(config.Directory) bool) func(path string) bool {
	return g.configuration.Directories.NewMatcher(api.SharePaths(g.configuration.SMB.GetSharePaths()).ListPastedPaths, isSelected)
}

// openLocalState opens the store in a directory of the state directory.
func (g *gateway) openLocalState(directory string) (kv.Store, error) {
	return g.openKeyValueStore(filepath.Join(directory, "state"), stateMemoryBytes)
}

// retryWhileDenied makes denied access an outage for check, as it is for a running gateway. Otherwise
// expired credentials would keep a restarted gateway from serving its cache and its unstored saves.
func (g *gateway) retryWhileDenied(check func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		backoff := platform.Backoff{Minimum: time.Second, Maximum: maxDeniedRetryInterval}
		for {
			err := check(ctx)
			if !errors.Is(err, objectstore.ErrAccessDenied) {
				return err
			}
			g.logger.Error("the store denies access; `sitefs doctor` checks the credentials", "error", err)
			if err := backoff.Sleep(ctx, platform.System{}); err != nil {
				return err
			}
		}
	}
}

// checkVolume verifies that store holds the volume of the state directory, and that the site may use it.
func (g *gateway) checkVolume(ctx context.Context, store objectstore.Store) error {
	retirementCheck := platform.NewGroup(platform.System{}) // The start waits for both, so they run at once.
	retirementCheck.Go(func() error { return g.checkNotRetired(ctx, store) })
	volume, err := readVolume(ctx, g.configuration, store)
	if err == nil && volume.ID != g.identity.VolumeID {
		err = fmt.Errorf("%w: bucket %q holds volume %016x, expected %016x, the volume of state_directory %q",
			ErrWrongVolume, g.configuration.Store.Bucket, volume.ID, g.identity.VolumeID, g.configuration.StateDirectory)
	}
	return cmp.Or(err, retirementCheck.Wait())
}
