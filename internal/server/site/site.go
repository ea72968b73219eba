// Package site assembles one gateway's journal, cache, index, feed client, uploader and file system
// from injected disks, clock and network. The gateway process and the simulation both run it.
package site

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/replication/bucketcopy"
	"sitefs/internal/replication/drafts"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/loads"
	"sitefs/internal/replication/maintenance"
	"sitefs/internal/replication/pin"
	"sitefs/internal/replication/references"
	"sitefs/internal/replication/repair"
	"sitefs/internal/replication/replica"
	"sitefs/internal/replication/uploader"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/continuity"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// Config holds what a site needs from its environment. Open fills in the dependencies within the
// component configurations; the caller sets their disks, key-value stores and limits.
type Config struct {
	Runtime platform.Runtime
	Logger  *slog.Logger
	Name    string
	// Bucket is the whole bucket, and Prefix the part of it that sitefs writes.
	Bucket objectstore.Store
	Prefix string
	// State holds the local state that does not depend on the index.
	State kv.Store
	// CheckVolume must succeed before the site follows the feed, and CheckConditions before it
	// uploads. They wait while the store is unreachable, and may be nil.
	CheckVolume, CheckConditions func(context.Context) error
	// OnBatches receives the feed batches after they are applied, and GetDetails completes the site's
	// status. They are called only during Run, must not block, and may be nil.
	OnBatches  func([]*record.Batch)
	GetDetails func() *record.SiteDetails
	Membership Membership
	// PrepareFormat, if set, is called before the format is raised, once every gateway of sites supports it. It describes
	// what the raise must still wait for.
	PrepareFormat func(ctx context.Context, sites []string) (awaited []string, err error)

	Journal journal.Config
	Cache   cache.Config
	Index   index.Config
	Feed    feed.ClientConfig
	VFS     vfs.Config

	Uploader    uploader.Config
	Maintenance maintenance.Config
}

// Site is an assembled gateway without its network servers.
type Site struct {
	config Config
	// isRebuilding is set while the local state has rebuildKey.
	isRebuilding atomic.Bool
	isRecovered  platform.Event
	hasStarted   platform.Event
	// hasRepublished is set once the changes of displaced batches have been applied.
	hasRepublished platform.Event
	// acknowledgementKey is set before the site follows the feed.
	acknowledgementKey string
	outdatedGateways   atomic.Pointer[[]string]
	disk               diskIdentity
	clockErrors        clockErrorLog
	// plainObjects reads adopted content.
	plainObjects *bucketcopy.Bucket
	repairer     *repair.Repairer
	loads        *loads.Exchange
	references   *references.Tracker

	Monitor  *objectstore.Monitor
	Store    objectstore.Store
	Journal  *journal.Journal
	Cache    *cache.Cache
	Index    *index.Index
	Replica  *replica.Replica
	Feed     *feed.Client
	Uploader *uploader.Uploader
	Drafts   *drafts.Store
	Volume   *vfs.Volume

	Continuity  *continuity.Tracker
	Maintenance *maintenance.Task
	History     *history.Reader
	Pins        *pin.Set
}

// Open recovers the site's local state. It does not use the network. After an error, the result is valid only for Close.
func Open(config Config) (*Site, error) {
	s := &Site{config: config, Monitor: objectstore.NewMonitor(config.Bucket, config.Runtime)}
	s.hasStarted, s.hasRepublished = config.Runtime.NewEvent(), config.Runtime.NewEvent()
	s.disk.isChecked = config.Runtime.NewEvent()
	s.Store = objectstore.WithPrefix(s.Monitor, config.Prefix)
	s.plainObjects = &bucketcopy.Bucket{Store: s.Monitor, Runtime: config.Runtime, Prefix: config.Prefix}
	if err := s.openStorage(); err != nil {
		return s, err
	}
	s.openSynchronization()
	if err := s.openVolume(); err != nil {
		return s, fmt.Errorf("open file system: %w", err)
	}
	s.Cache.FinishRecovery()
	if err := s.reportJournalDamage(context.Background()); err != nil {
		return s, err
	}
	if err := s.resumeFeedRecovery(); err != nil {
		return s, err
	}
	if err := s.recoverUnlessRebuilding(); err != nil || config.Membership.OnOpened == nil {
		return s, err
	}
	return s, config.Membership.OnOpened(s)
}

// Close releases what Open has opened. Call it after Run has returned, and before closing the key-value stores.
func (s *Site) Close() (err error) {
	if s.Cache != nil {
		err = s.Continuity.Stop(s.Cache.Close)
	}
	if s.Journal != nil {
		err = errors.Join(err, s.Journal.Close())
	}
	if s.config.Membership.OnClosed != nil {
		s.config.Membership.OnClosed()
	}
	if s.Index != nil {
		err = errors.Join(err, s.Index.Close())
	}
	return err
}

func (s *Site) openStorage() (err error) {
	c := s.config
	c.Journal.Runtime, c.Journal.Logger = c.Runtime, c.Logger
	if s.Journal, err = journal.Open(c.Journal); err != nil {
		return fmt.Errorf("open journal: %w", err)
	}
	s.Continuity, err = continuity.Open(continuity.Config{
		Runtime: c.Runtime, Journal: s.Journal, Disk: c.Journal.Disk,
		Provenance: c.Membership.Provenance, WaitForStandby: c.Membership.WaitForStandby,
	})
	if err != nil {
		return err
	}
	c.Cache.Runtime, c.Cache.Logger, c.Cache.Journal = c.Runtime, c.Logger, s.Journal
	c.Cache.Store, c.Cache.Bucket, c.Cache.IsStoreReachable = s.Store, s.plainObjects, s.Monitor.IsReachable
	c.Cache.OnStoredDamage = func(content *record.Content, err error) { s.repairer.AddReadFailure(content, err) }
	c.Cache.RewriteManifest = func(ctx context.Context, content *record.Content, rewrite cache.ManifestRewriter) error {
		return s.repairer.RewriteManifest(ctx, content, rewrite)
	}
	c.Cache.ArePacksForwarded = func() bool { return s.Feed.ArePacksForwarded() } // The feed is opened later.
	c.Cache.GetStoreSilence = s.Monitor.GetSilence
	if s.Cache, err = cache.Open(c.Cache); err != nil {
		return fmt.Errorf("open cache: %w", err)
	}
	if s.Index, err = openServedIndex(c, s.Store); err != nil {
		return err
	}
	s.plainObjects.Index = s.Index
	s.Replica, err = replica.Open(replica.Config{
		Runtime: c.Runtime, Site: c.Name, Journal: s.Journal, Cache: s.Cache, Index: s.Index, State: c.State, Logger: c.Logger,
		IsIrreplaceable: isIrreplaceable, IsDiverged: c.Membership.isDiverged,
		HoldsArrivals: func() bool { return !s.disk.hasCheckEnded.Load() }, // Until then, bases may be missing unnoticed.
	})
	return err
}

func openIndex(c Config, store objectstore.Store) (*index.Index, error) {
	c.Index.Runtime, c.Index.Logger, c.Index.Store = c.Runtime, c.Logger, store
	c.Index.DerivesDirectoryTimes, c.Index.Replicate = true, c.Membership.ReplicateFeed
	opened, err := index.Open(c.Index)
	if err != nil {
		return nil, fmt.Errorf("open index: %w", err)
	}
	return opened, nil
}

func (s *Site) openSynchronization() {
	c := s.config
	c.Feed.Runtime, c.Feed.Logger, c.Feed.Site, c.Feed.Store = c.Runtime, c.Logger, c.Name, s.Store
	c.Feed.State, c.Feed.Index = observedReplica{s.Replica, s}, s.Index
	c.Feed.OnEntryObject = func(object []byte) {
		if err := s.Cache.AcceptEntryObject(object); err != nil {
			c.Logger.Warn("pushed content was not cached", "error", err)
		}
	}
	c.Feed.ShowEarlyOutcomes = s.Replica.ShowEarlyOutcomes
	c.Feed.Packs, c.Feed.ReadCached, c.Feed.FindDeltaBase = s.Cache, s.Cache.ReadCached, s.Cache.FindDeltaBase
	c.Feed.OnMissingPacks, c.Feed.Recovery = s.Cache.ForgetPacks, feedRecovery{s}
	c.Feed.IsPutHeld = c.Membership.isPutHeld
	s.Feed = feed.NewClient(c.Feed)
	c.Maintenance.Runtime, c.Maintenance.Logger, c.Maintenance.Site = c.Runtime, c.Logger, c.Name
	c.Maintenance.Index, c.Maintenance.Feed, c.Maintenance.Store = s.Index, s.Feed, s.Store
	s.Maintenance = maintenance.New(c.Maintenance)
	c.Uploader.Runtime, c.Uploader.Logger, c.Uploader.Store = c.Runtime, c.Logger, s.Store
	c.Uploader.Replica, c.Uploader.Cache, c.Uploader.Feed = s.Replica, s.Cache, s.Feed
	s.repairer = repair.New(repair.Config{Runtime: c.Runtime, Logger: c.Logger, Site: c.Name, Index: s.Index, Cache: s.Cache, Replica: s.Replica, Feed: s.Feed})
	c.Uploader.HasExpired = s.repairer.HasExpired
	c.Uploader.KeepDamagedEdit = func(ctx context.Context, directoryID uint64, edit *record.Version) error {
		return s.Volume.KeepDamagedEdit(ctx, directoryID, edit) // The volume is opened later.
	}
	c.Uploader.IsUndoPending = func(tombstone *record.Version) bool { return s.Volume.IsUndoPending(tombstone) }
	c.Uploader.IsNameHeld = func(view *replica.View, key namespace.Key) bool {
		return s.Volume.IsHotJournalUnchecked(view, key, s.Feed.IsCurrent) || s.Volume.AwaitsJournalDelete(view, key, s.hasSeenPeerChanges)
	}
	s.Uploader = uploader.New(c.Uploader)
}

func (s *Site) openVolume() (err error) {
	c := s.config
	c.VFS.Runtime, c.VFS.Logger, c.VFS.Replica, c.VFS.Cache = c.Runtime, c.Logger, s.Replica, s.Cache
	c.VFS.IsStoreReachable, c.VFS.IsIndexRebuilding, c.VFS.MarkUsed = s.Monitor.IsReachable, s.isRebuilding.Load, s.Feed.MarkUsed
	c.VFS.MarkSaved, c.VFS.IsFeedCurrent = s.Feed.MarkSaved, s.Feed.IsCurrent
	if c.VFS.ReserveSave == nil {
		c.VFS.ReserveSave = s.Uploader.ReserveSave
	}
	c.VFS.AnnouncePack = s.Feed.AnnouncePack
	s.History = history.NewReader(history.Config{Runtime: c.Runtime, Logger: c.Logger, Replica: s.Replica, Index: s.Index, Bucket: s.plainObjects, Store: s.Store})
	s.Pins, err = pin.Open(pin.Config{Runtime: c.Runtime, Logger: c.Logger, Journal: s.Journal, Replica: s.Replica, Cache: s.Cache})
	if err != nil {
		return err
	}
	c.VFS.History, c.VFS.Pins = s.History, s.Pins
	salvage := func(ctx context.Context, id uint64) error { return s.Volume.SalvageCutOffSave(ctx, id) } // The volume is opened later.
	s.Drafts, err = drafts.Open(drafts.Config{Runtime: c.Runtime, Replica: s.Replica, Cache: s.Cache, Store: s.Store, Logger: c.Logger, SalvageCutOffSave: salvage})
	if err != nil {
		return err
	}
	c.VFS.Drafts = s.Drafts
	s.loads = loads.NewExchange(loads.Config{
		Runtime: c.Runtime, Logger: c.Logger, Site: c.Name, Store: s.Store, SyncJournal: s.Replica.SyncInBackground, Imported: importedBatches{s.Replica},
	})
	c.VFS.Loads, c.VFS.MayLackPeerState = s.loads, c.Membership.MayLackPeerState
	s.references = references.NewTracker(references.Config{
		Runtime: c.Runtime, Logger: c.Logger, Store: s.Store, MayPrefetch: s.Cache.MayPrefetch,
		MaxWindowBytes: references.ComputeMaxWindowBytes(s.Cache.Statistics().MaxCacheBytes),
	})
	c.VFS.References = s.references
	c.VFS.GetSplitTime, c.VFS.GetSplitPosition = c.Membership.GetSplitTime, c.Membership.GetSplitPosition
	c.VFS.Recovery = vfs.RecoveryConfig{Journal: s.Journal, Continuity: s.Continuity}
	s.Volume, err = vfs.New(c.VFS)
	return err
}

// Run does the site's background work until ctx ends or a component fails.
func (s *Site) Run(ctx context.Context) error {
	defer s.Journal.WaitForSyncs()
	return platform.RunTasks(ctx, s.config.Runtime,
		s.Cache.Run, s.Replica.Run, s.Volume.Run, s.Pins.Run, runAfter(s.checkDisk, s.publishStatuses), s.Maintenance.Run, s.finishRebuild,
		s.joinVolume, s.acknowledgeCollections,
		runAfter(s.Feed.WaitCaughtUp, s.raiseFormatVersion),
		runAfter(s.isRecovered.Wait, s.finishStart),
		s.repairer.Run, s.recordOrigin, s.Index.UpgradeDirectoryTimes,
		s.uploadChanges, s.receiveState, s.Monitor.Run,
	)
}

func (s *Site) joinVolume(ctx context.Context) error {
	return runAfter(s.config.CheckVolume, runAfter(s.registerDisk, s.useVolume))(ctx)
}

func (s *Site) uploadChanges(ctx context.Context) error {
	upload := runAfter(s.waitForUndoneDeletes, runAfter(s.waitForDisplacedDirectories, s.Uploader.Run))
	return runAfter(s.config.CheckConditions, runAfter(s.waitForServedFormat, upload))(ctx)
}

// useVolume runs the tasks that need a checked volume and a registered disk.
func (s *Site) useVolume(ctx context.Context) error {
	exchangeLoads := func(ctx context.Context) error { return s.loads.Run(ctx, s.Volume.ImportLoadRecords) }
	trackReferences := func(ctx context.Context) error { return s.references.Run(ctx, s.Volume) }
	return platform.RunTasks(ctx, s.config.Runtime, s.Feed.Run, exchangeLoads, trackReferences, runAfter(s.isRecovered.Wait, s.Uploader.StreamBacklog), runAfter(s.isRecovered.Wait, runAfter(s.waitForServedFormat, s.storeDrafts)))
}

// runAfter returns a task that calls run once check, which may be nil, has succeeded.
func runAfter(check, run func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		if check != nil {
			if err := check(ctx); err != nil {
				return err
			}
		}
		return run(ctx)
	}
}

// observedReplica tells its site of the batches that it has applied, and of a damaged snapshot.
type observedReplica struct {
	*replica.Replica
	site *Site
}

func (r observedReplica) ApplyBatches(ctx context.Context, batches []*record.Batch, lastHash []byte) error {
	if err := r.Replica.ApplyBatches(ctx, batches, lastHash); err != nil {
		return err
	}
	r.site.repairer.ObserveBatches(batches)
	if r.site.config.OnBatches != nil {
		r.site.config.OnBatches(batches)
	}
	return nil
}
