package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/pair"
	"sitefs/internal/replication/presence"
	"sitefs/internal/replication/relay"
	"sitefs/internal/server/admin"
	"sitefs/internal/server/admin/audit"
	"sitefs/internal/server/blocklist"
	"sitefs/internal/server/config"
	"sitefs/internal/server/settings"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/internal/storage/record"
)

const maxDeniedRetryInterval = 10 * time.Second

// volume is one start of one volume of a gateway.
type volume struct {
	gateway    *gateway
	supervisor *supervisor
	// configuration is the volume's view.
	configuration *config.Config
	logger        *slog.Logger
	bucket        *s3store.Store
	store         objectstore.Store
	identity      *identity
	member        *volumeMember // nil for a single gateway.
	term          pair.Term
	stateDisk     platform.Disk
	spaceGuard    *kv.SpaceGuard
	site          *site.Site
	fileServer    *fileServer
	relays        *relay.Client
	presence      *presence.Tracker
	presenceFeed  *feedChannel
	requests      *objectstore.Counter
	audit         *audit.Log
	blockList     *blocklist.List
	settings      *settings.Replica // nil unless this is the first volume, and the file has a settings.secret.
	admin         *admin.Service
	closers       []io.Closer

	// openedMember is that of member, for tasks that start before it.
	openedMember atomic.Pointer[pair.Member]

	// mayBeRetired asks watchRetirement for a check.
	mayBeRetired atomic.Bool

	stop context.CancelCauseFunc
	// damagedStoreName is the store that ended the previous start, if any.
	damagedStoreName string
	// rebuiltNames are the files and stores whose damage is not reported yet.
	rebuiltNames []string
}

func (v *volume) run(ctx context.Context) (err error) {
	defer func() {
		for _, closer := range slices.Backward(v.closers) {
			err = errors.Join(err, closer.Close())
		}
	}()
	s3Config := v.configuration.GetS3Config()
	s3Config.SharedLimits = &v.gateway.budgets.link
	if v.bucket, err = s3store.New(ctx, s3Config); err != nil {
		return err
	}
	defer v.bucket.Close()
	v.store = objectstore.WithPrefix(v.bucket, v.configuration.Store.Prefix)
	if failure := v.supervisor.failure.Load(); failure != nil && errors.Is(*failure, ErrRetired) { // The site stays closed until it is reinstated.
		if err := v.retryWhileDenied(func(ctx context.Context) error { return v.checkNotRetired(ctx, v.store) })(ctx); err != nil {
			return err
		}
	}
	isNew, err := v.openStateDirectory(ctx)
	if err != nil {
		return err
	}
	siteConfig, err := v.newSiteConfig(ctx, isNew)
	if err != nil {
		return err
	}
	return platform.RunTasks(ctx, platform.System{}, v.relays.Run, func(ctx context.Context) (err error) {
		if v.configuration.Pair.IsEnabled() {
			return v.runMember(ctx, siteConfig)
		}
		return v.runSingle(ctx, siteConfig)
	})
}

func (v *volume) runSingle(ctx context.Context, siteConfig site.Config) error {
	directory, err := pair.Detach(&siteConfig)
	if err != nil {
		return err
	}
	if siteConfig.State, err = v.openLocalState(directory); err != nil {
		return err
	}
	return v.serve(ctx, pair.Term{Site: siteConfig})
}

// serve opens the site and answers its clients until ctx ends. A single gateway has one term, with only a site.
func (v *volume) serve(ctx context.Context, term pair.Term) (err error) {
	if term.Site.CheckVolume != nil { // The site's monitor learns from this first request whether the store is reachable.
		term.Site.CheckVolume = v.retryWhileDenied(func(ctx context.Context) error { return v.checkVolume(ctx, v.site.Store) })
	}
	v.term, v.stateDisk = term, term.Site.Journal.Disk
	// v.admin is set before the site runs. A member that only uploads its saves has none.
	term.Site.OnBatches = func(batches []*record.Batch) {
		v.admin.ObserveBatches(batches)
		v.observeRetirement(batches)
		v.presenceFeed.observeBatches(batches)
	}
	term.Site.VFS.Audit = func(client vfs.Client, event vfs.Event) {
		v.audit.AddEvent(client, event)
		v.admin.ObserveClientEvent(client, event)
	}
	term.Site.GetDetails = func() *record.SiteDetails { return v.admin.GetDetails() }
	term.Site.Membership.MergeFile = v.mergePeerFile
	v.site, err = site.Open(term.Site)
	defer func() { err = errors.Join(err, v.site.Close()) }()
	if err != nil {
		return err
	}
	if err := v.openBlockList(); err != nil {
		return err
	}
	defer v.closeSettings()
	if err := v.openSettings(); err != nil {
		return err
	}
	if err := v.reportRebuiltFiles(ctx); err != nil {
		return err
	}
	v.openPresence()
	v.fileServer = newFileServer(v.gateway.smb, v.getSMBVolumeConfig())
	defer v.fileServer.GetVolume().Close() // If run is not reached.
	if v.admin, err = admin.Listen(v.getAdminConfig(v.gateway.release)); err != nil {
		return err
	}
	// The site outlives the server, whose handles close through it.
	siteContext, stopSite := context.WithCancel(context.WithoutCancel(ctx))
	err = platform.RunTasks(ctx, platform.System{}, v.admin.Run, v.runPortal, v.maintainReserve, v.watchRetirement, v.presence.Run,
		func(context.Context) error { return v.site.Run(siteContext) },
		func(context.Context) error {
			if v.member != nil { // The floating address outlives the server too, so that clients see their connections close.
				v.member.followFileServer(siteContext, v.fileServer, term)
			}
			return nil
		},
		func(ctx context.Context) error {
			defer stopSite()
			return v.fileServer.run(ctx, v.waitReady)
		},
	)
	if err != nil && !errors.Is(err, ErrRetired) {
		return err
	}
	return errors.Join(err, v.writeDrainedFile())
}

// waitReady also reads the blocks and the changes of settings that were made while the gateway was stopped.
func (v *volume) waitReady(ctx context.Context) error {
	if err := v.waitUntilReinstated(ctx); err != nil {
		return err
	}
	err := v.site.WaitReady(ctx)
	if err == nil && v.site.Monitor.IsReachable() && !v.term.Site.Membership.IsCurrent {
		var reads sync.WaitGroup
		reads.Go(func() { v.admin.SynchronizeSettings(ctx) })
		v.admin.SynchronizeBlocks(ctx)
		reads.Wait()
	}
	if err == nil {
		err = v.waitForSettings(ctx)
	}
	if err == nil {
		v.supervisor.failure.Store(nil)
	}
	if err == nil && v.member != nil {
		err = v.term.WaitUntilServing(ctx)
	}
	return err
}

// openStateDirectory locks the directory and reads its identity. A new directory needs the store.
func (v *volume) openStateDirectory(ctx context.Context) (isNew bool, err error) {
	directory, err := lockStateDirectory(v.configuration.StateDirectory)
	if err != nil {
		return false, err
	}
	v.closers = append(v.closers, directory)
	if err := removeDrainedFile(directory); err != nil {
		return false, err
	}
	if v.damagedStoreName != "" {
		if err := renameStore(directory, v.damagedStoreName, damagedSuffix); err != nil {
			return false, err
		}
	}
	if err := v.loadIdentity(directory); err != nil {
		return false, err
	}
	if v.identity != nil {
		if v.identity.Site != v.configuration.Site {
			return false, fmt.Errorf("%w: site is %q, expected %q, the site of state_directory %q", config.ErrInvalid, v.configuration.Site, v.identity.Site, directory.Name())
		}
		return false, v.raiseStateVersion(directory)
	}
	v.logger.Info("joining the volume", "bucket", v.configuration.Store.Bucket)
	volumeID, err := checkStore(ctx, v.configuration, v.bucket, v.store)
	if err == nil {
		err = cmp.Or(v.claimVolumeID(volumeID), v.checkNotRetired(ctx, v.store))
	}
	if err != nil {
		return false, err
	}
	v.identity = &identity{FormatVersion: singleStateVersion, VolumeID: volumeID, Site: v.configuration.Site, ServerGUID: []byte(rand.Text())[:16]}
	if err := writeIdentity(directory, v.identity); err != nil {
		return true, err
	}
	return true, v.raiseStateVersion(directory)
}

func (v *volume) newSiteConfig(ctx context.Context, isNew bool) (_ site.Config, err error) {
	c := v.configuration
	var feedConfig feed.ClientConfig
	if v.relays, feedConfig, err = newRelayClient(c, v.bucket, v.identity.VolumeID, v.logger); err != nil {
		return site.Config{}, err
	}
	var bucket objectstore.Store = v.bucket
	if !c.Feed.DisableDelegation {
		bucket = v.relays.WrapBucket(bucket, c.Store.Prefix)
	}
	v.requests, v.audit = objectstore.NewCounter(objectstore.GuardPuts(bucket, c.Store.Prefix)), audit.New(filepath.Join(c.StateDirectory, "audit"), int64(c.Log.AuditMaxSize), v.logger)
	v.closers = append(v.closers, v.relays, v.audit)
	siteConfig := site.Config{Runtime: platform.System{}, Logger: v.logger, Name: c.Site, Bucket: v.requests, Prefix: c.Store.Prefix}
	siteConfig.VFS.Audit, siteConfig.VFS.GetStoreTime = v.audit.AddEvent, v.bucket.GetServerTime
	siteConfig.VFS.CopiesAmbiguousSaves = v.copiesAmbiguousSaves
	if !isNew {
		siteConfig.CheckVolume = v.retryWhileDenied(func(ctx context.Context) error { return v.checkVolume(ctx, v.store) })
		siteConfig.CheckConditions = v.retryWhileDenied(func(ctx context.Context) error { return verifyBucket(ctx, v.bucket, v.store) })
	}
	siteConfig.Cache.MaxCacheBytes, siteConfig.Cache.MaxJournalBytes = int64(c.Cache.MaxSize), int64(c.Journal.MaxSize)
	siteConfig.Cache.MaxJournalRecords, siteConfig.Cache.BudgetShare = c.Journal.MaxRecords, v.supervisor.cacheShare
	siteConfig.Cache.HasMemoryFor = v.gateway.memory.hasMemoryFor
	if !c.Feed.DisableDelegation && !c.Feed.DisableDeltas {
		siteConfig.Cache.CanSendDeltas = v.relays.CanSendDeltas
	}
	siteConfig.Feed = feedConfig
	if !c.Feed.DisableDelegation {
		siteConfig.Cache.Checker = v.relays
	}
	if siteConfig.Cache.Disk, err = platform.OpenDirectory(c.StateDirectory); err != nil {
		return siteConfig, err
	}
	if err := site.DetectPartialRestore(siteConfig.Cache.Disk); err != nil {
		return siteConfig, err
	}
	v.spaceGuard = kv.NewSpaceGuard(siteConfig.Cache.Disk, v.logger, func() bool { return ctx.Err() == nil && !v.canPeerTakeOver() })
	if siteConfig.Index.KV, err = v.openKeyValueStore("index", v.gateway.budgets.indexMemory); err != nil {
		return siteConfig, err
	}
	if siteConfig.Cache.KV, err = v.openKeyValueStore("cache-index", v.gateway.budgets.cacheIndexMemory); err != nil {
		return siteConfig, err
	}
	return siteConfig, nil
}

// openLocalState opens the store in a directory of the state directory.
func (v *volume) openLocalState(directory string) (kv.Store, error) {
	return v.openKeyValueStore(filepath.Join(directory, "state"), v.gateway.budgets.stateMemory)
}

// retryWhileDenied makes denied access an outage for check, as it is for a running gateway. Otherwise
// expired credentials would keep a restarted gateway from serving its cache and its unstored saves.
func (v *volume) retryWhileDenied(check func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		backoff := platform.Backoff{Minimum: time.Second, Maximum: maxDeniedRetryInterval}
		for {
			err := check(ctx)
			if !errors.Is(err, objectstore.ErrAccessDenied) {
				return err
			}
			v.logger.Error("the store denies access; `sitefs doctor` checks the credentials", "error", err)
			if err := backoff.Sleep(ctx, platform.System{}); err != nil {
				return err
			}
		}
	}
}

// checkVolume verifies that store holds the volume of the state directory, and that the site may use it.
func (v *volume) checkVolume(ctx context.Context, store objectstore.Store) error {
	retirementCheck := platform.NewGroup(platform.System{}) // The start waits for both, so they run at once.
	retirementCheck.Go(func() error { return v.checkNotRetired(ctx, store) })
	stored, err := readVolume(ctx, v.configuration, store)
	if err == nil && stored.ID != v.identity.VolumeID {
		err = fmt.Errorf("%w: bucket %q holds volume %016x, expected %016x, the volume of state_directory %q",
			ErrWrongVolume, v.configuration.Store.Bucket, stored.ID, v.identity.VolumeID, v.configuration.StateDirectory)
	}
	return cmp.Or(err, retirementCheck.Wait())
}
