// Package cache holds all file bytes at a site: working copies, saved content that is not stored
// yet (local content), and cached stored content. It also moves content to and from the store.
//
// Local content is a list of extents over append-only blobs and stored content. It counts against
// the journal and is never evicted. Stored content is a manifest of chunks, cached by chunk hash.
package cache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/storage/cache/blockfile"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/cache/lru"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// MaxContentBytes is the size limit of a file.
const MaxContentBytes = 1 << 40

var (
	// ErrJournalFull means that a write does not fit in the journal or on its disk.
	ErrJournalFull = errors.New("no space for unstored saves")
	// ErrTooLarge means that a write would exceed MaxContentBytes. It matches ErrJournalFull too.
	ErrTooLarge = fmt.Errorf("file would exceed %d bytes: %w", int64(MaxContentBytes), ErrJournalFull)
	// ErrUnavailable means that the content is not cached and the store did not provide it.
	ErrUnavailable = errors.New("content is unavailable")
	// ErrDamaged means that the only copy of local content is corrupt or missing.
	ErrDamaged = errors.New("local content is damaged")
)

// DefaultInlineBytes is the default of Config.InlineBytes.
const DefaultInlineBytes = 1 << 20

// DefaultMinFreeBytes is the default of Config.MinFreeBytes.
const DefaultMinFreeBytes = 256 << 20

// DefaultMaxJournalRecords is the default of Config.MaxJournalRecords.
const DefaultMaxJournalRecords = 1_000_000

// Config configures a Cache. Zero sizes and durations select the defaults.
type Config struct {
	Runtime platform.Runtime
	// Disk receives the directories "blobs" and "cache".
	Disk platform.Disk
	// Journal is nil in a tool that only calls IsCached, ReadCachedAt and Close, and so leaves the local content alone.
	Journal *journal.Journal
	// KV receives keys that start with 'C'. Losing it empties the cache and loses no save.
	KV kv.Store
	// Store is under the sitefs prefix. Bucket is not, and serves adopted objects.
	Store, Bucket objectstore.Store
	// IsStoreReachable must not block. nil means always.
	IsStoreReachable func() bool
	// ArePacksForwarded reports whether a relay passes uploaded packs on to other sites. It must not block. nil means never.
	ArePacksForwarded func() bool
	// GetStoreSilence returns how long the store has not responded. It must not block. nil means 0.
	GetStoreSilence func() time.Duration
	// CanSendDeltas reports whether Store now makes use of objectstore.WithPackDelta. It must not block. nil means never.
	CanSendDeltas func() bool
	// OnStoredDamage receives stored content whose read failed with IsStoredDamage. It must not block, and may be nil.
	OnStoredDamage func(*record.Content, error)
	// RewriteManifest, which may be nil, stores the current file that has content again, with a rewritten manifest. It returns
	// nil if that file needs no further rewrite.
	RewriteManifest func(ctx context.Context, content *record.Content, rewrite ManifestRewriter) error
	Logger          *slog.Logger
	// ReadPeerFile, if not nil, returns a range of another gateway's copy of a file of Disk or of the journal, or
	// the readable start of that range.
	ReadPeerFile func(name string, offset, size int64) ([]byte, error)
	// Checker may be nil. Saves then take no chunks from other files.
	Checker ContentChecker
	// Observer, which may be nil, is told of changes to the cached content.
	Observer slab.Observer

	// MaxCacheBytes limits cached content and MaxJournalBytes local content. Default 64 GiB each.
	MaxCacheBytes, MaxJournalBytes int64
	// MaxJournalRecords bounds the memory of a backlog of small files.
	MaxJournalRecords int64
	// HasMemoryFor, if not nil, reports whether the process can let one user or file hold heldBytes of that memory.
	HasMemoryFor func(heldBytes int64) bool
	// MinFreeBytes of the disk are left to the index and the journal's records. Default 256 MiB.
	MinFreeBytes int64
	// InlineBytes is the largest content inside an entry object or a journal record. Default 1 MiB.
	InlineBytes int64
	// ChunkBytes is the average chunk size, a power of two. All sites must agree. Default 64 KiB.
	ChunkBytes int64
	// PackBytes is the size at which a pack is uploaded, except as getPackBytes says. Default 4 MiB.
	PackBytes int64
	// FetchBytes limits one ranged read for a reader. Fetch may read up to PackBytes. Default 1 MiB.
	FetchBytes int64
	// TransferWindowBytes limits the bulk bytes being downloaded. Uploads get half as much again, because
	// the store hashes and syncs a pack before it answers. Default 32 MiB.
	TransferWindowBytes int64
	// MaxBufferBytes limits the memory of all working copies. Default 64 MiB.
	MaxBufferBytes int64
	// ReuseInterval separates two uses of cached content, for eviction. Default 1 minute.
	ReuseInterval time.Duration
	// MaxResumeAge keeps a gateway that is restored from an old disk from naming collected packs: after
	// a restart, older packs of an unfinished upload are sent again. Default 24 hours.
	MaxResumeAge time.Duration
	// SyncInterval is how long cached content may stay unsynced. Default 250 ms.
	SyncInterval time.Duration
}

func (c *Config) applyDefaults() {
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.MaxCacheBytes, c.MaxJournalBytes = cmp.Or(c.MaxCacheBytes, 64<<30), cmp.Or(c.MaxJournalBytes, 64<<30)
	c.MaxJournalRecords = cmp.Or(c.MaxJournalRecords, DefaultMaxJournalRecords)
	c.MinFreeBytes, c.MaxBufferBytes = cmp.Or(c.MinFreeBytes, DefaultMinFreeBytes), cmp.Or(c.MaxBufferBytes, 64<<20)
	c.InlineBytes, c.ChunkBytes = cmp.Or(c.InlineBytes, DefaultInlineBytes), cmp.Or(c.ChunkBytes, chunker.DefaultAverageBytes)
	c.PackBytes, c.FetchBytes = cmp.Or(c.PackBytes, 4<<20), cmp.Or(c.FetchBytes, 1<<20)
	c.TransferWindowBytes = cmp.Or(c.TransferWindowBytes, 32<<20)
	c.ReuseInterval, c.SyncInterval = cmp.Or(c.ReuseInterval, time.Minute), cmp.Or(c.SyncInterval, 250*time.Millisecond)
	c.MaxResumeAge = cmp.Or(c.MaxResumeAge, 24*time.Hour)
	if c.GetStoreSilence == nil {
		c.GetStoreSilence = func() time.Duration { return 0 }
	}
	if c.CanSendDeltas == nil {
		c.CanSendDeltas = func() bool { return false }
	}
	if c.IsStoreReachable == nil {
		c.IsStoreReachable = func() bool { return true }
	}
}

// Statistics is a snapshot of a Cache's counters.
type Statistics struct {
	JournalBytes, MaxJournalBytes, MaxJournalRecords     int64
	CacheBytes, MaxCacheBytes, PinnedBytes, EvictedBytes int64
	// HitBytes and MissBytes count reads of stored content.
	HitBytes, MissBytes, FetchedBytes int64
	// UploadedBytes counts packs, and ReusedBytes the chunks that the store had already.
	UploadedBytes, ReusedBytes int64
	// DamagedCount counts cached items that failed their checksum.
	DamagedCount int64
}

// Cache is safe for concurrent use.
type Cache struct {
	// largeManifestFetches bounds the memory of the manifests that are being downloaded and decoded.
	largeManifestFetches *platform.Semaphore

	config    Config
	sizes     chunker.Sizes
	items     *slab.Store
	blobFiles *blockfile.Directory
	// lifetime bounds the fetches, which outlive the reader that started them.
	lifetime    context.Context
	endLifetime context.CancelFunc
	tasks       *platform.Group

	uploadWindow, downloadWindow *priority.Window
	// directDownloadWindow replaces downloadWindow without a relay. See selectDownloadWindow.
	directDownloadWindow *priority.Window
	// receiveCount grows while bytes of any download arrive.
	receiveCount                atomic.Int64
	pulls                       pullQueue
	spaceFreed, workAdded       *platform.Signal
	isSyncNeeded, isEvictionDue atomic.Bool
	isLogSyncDue                atomic.Bool
	// isStreamingEnabled is set once Store is known to be the volume's.
	isStreamingEnabled atomic.Bool
	// hasDroppedItems is set once an item could not be cached.
	hasDroppedItems atomic.Bool
	bufferedBytes   atomic.Int64
	buffers         bufferPool
	// holdEpoch counts the calls of ListHolds.
	holdEpoch atomic.Uint64
	// throttleTime is when the store last throttled a download, or nil.
	throttleTime atomic.Pointer[time.Time]

	readHistory    readHistory
	sources        sourceIndex
	verifier       *PackVerifier
	lateCheckSlots *platform.Semaphore

	hitBytes, missBytes, fetchedBytes, uploadedBytes, reusedBytes atomic.Int64
	pushedPackCount                                               atomic.Int64

	// mu guards the fields below, and reference counts. No disk I/O happens under it.
	mu           sync.Mutex
	contents     map[uint64]*localContent
	isRecovering bool
	recovered    []*blob
	// recoveredCopies wait for TakeRecoveredCopies.
	recoveredCopies []RecoveredCopy
	// unsyncedCopies are those whose logs have changed since their last sync began.
	unsyncedCopies []*WorkingCopy
	// Invariant: sealedBytes <= reservedBytes, the total size of the blobs.
	reservedBytes, sealedBytes int64
	accounts                   map[Writer]*account
	// extentCount counts the extents of all working copies and local contents.
	extentCount atomic.Int64
	// removableFiles are blob files to remove once the journal is synced.
	removableFiles []uint64
	// edits are the contents that have a base and are not promoted.
	edits []*localContent
	// uploading are the contents that have uploadedChunks from this process. sealCount numbers contents.
	uploading []*localContent
	sealCount uint64
	views     *lru.Map[slab.Key, *view]
	// prehashers are those of the most recently sealed contents, by local ID.
	prehashers *lru.Map[uint64, *prehasher]
	flights    map[slab.Key]*flight
	holds      map[holdKey]hold
	// expectedPacks has an event for each pack that a relay is pushing.
	expectedPacks map[string]platform.Event
	pushWaiters   []*pushWaiter
	// pendingPacks has the uploads that only wait for responses, by local ID.
	pendingPacks map[uint64]*PendingPacks
	// pendingPins maps pin names to local content that is not promoted yet.
	pendingPins map[string]uint64
	// lateCheckCount counts the checks that hold a local content. lastLateChecks has the last one for each pack ID.
	lateCheckCount int
	lastLateChecks map[string]*lateCheck
	// isPackUnusable has the IDs of the packs that one of them can neither verify nor repair.
	isPackUnusable map[string]bool
	// recoveredChecks run the checks of an earlier process. They wait for EnableStreaming.
	recoveredChecks []func()
}

// Open recovers the local content in config.Journal. The caller then retains what it still needs,
// calls FinishRecovery and starts Run.
func Open(config Config) (*Cache, error) {
	config.applyDefaults()
	if config.ChunkBytes < 4 || config.ChunkBytes > chunker.DefaultAverageBytes || bits.OnesCount64(uint64(config.ChunkBytes)) != 1 {
		return nil, fmt.Errorf("ChunkBytes is %d, expected a power of two from 4 to %d", config.ChunkBytes, chunker.DefaultAverageBytes)
	}
	c := &Cache{
		config: config, sizes: chunker.Sizes{AverageBytes: config.ChunkBytes},
		spaceFreed: platform.NewSignal(config.Runtime), workAdded: platform.NewSignal(config.Runtime),
		uploadWindow: priority.NewWindow(config.Runtime, config.TransferWindowBytes*3/2), downloadWindow: priority.NewWindow(config.Runtime, config.TransferWindowBytes),
		directDownloadWindow: priority.NewGrowingWindow(config.Runtime, config.TransferWindowBytes/4, config.TransferWindowBytes, priority.TargetRequestDuration),
		contents:             map[uint64]*localContent{}, isRecovering: true, tasks: platform.NewGroup(config.Runtime), pendingPins: map[string]uint64{},
		prehashers: lru.New[uint64, *prehasher](maxPrehashedChunks, nil),
		views:      lru.New[slab.Key, *view](maxViewCost, nil), flights: map[slab.Key]*flight{}, holds: map[holdKey]hold{},
		largeManifestFetches: platform.NewSemaphore(config.Runtime, maxLargeManifestFetchCount),
		accounts:             map[Writer]*account{},
		expectedPacks:        map[string]platform.Event{}, pendingPacks: map[uint64]*PendingPacks{},
		lastLateChecks: map[string]*lateCheck{}, isPackUnusable: map[string]bool{}, lateCheckSlots: platform.NewSemaphore(config.Runtime, maxActiveLateCheckCount),
	}
	c.verifier = &PackVerifier{config.Runtime, cachedRangeTable{c}}
	var err error
	if c.items, err = openItems(config); err != nil {
		return nil, err
	}
	if c.blobFiles, err = blockfile.OpenDirectory(config.Disk, "blobs"); err != nil {
		return nil, err
	}
	if err := c.recoverContents(); err != nil {
		return nil, err
	}
	c.lifetime, c.endLifetime = config.Runtime.WithCancel(context.Background())
	return c, nil
}

func openItems(config Config) (*slab.Store, error) {
	return slab.Open(slab.Config{
		Runtime: config.Runtime, Disk: config.Disk, KV: config.KV, Logger: config.Logger, Directory: "cache", Observer: config.Observer,
		MaxBytes: config.MaxCacheBytes, FileBytes: min(64<<20, config.MaxCacheBytes/32+1), ReuseInterval: config.ReuseInterval,
	})
}

// Run evicts, syncs write logs and cached content, and removes released files until ctx ends.
func (c *Cache) Run(ctx context.Context) error {
	defer c.stopTasks()
	ctx, cancel := c.config.Runtime.WithCancel(ctx)
	workers := platform.NewGroup(c.config.Runtime)
	workers.Go(func() error { return c.runLogSyncs(ctx) })
	workers.Go(func() error {
		for c.isEvictionDue.Store(true); c.waitForWork(ctx, &c.isEvictionDue); {
			c.evictItems(2*c.config.MinFreeBytes, true)
		}
		return nil
	})
	var err error
	for c.isSyncNeeded.Store(true); err == nil && c.waitForWork(ctx, &c.isSyncNeeded); {
		if err = c.syncState(ctx); ctx.Err() != nil {
			err = nil
		}
		_ = platform.Sleep(ctx, c.config.Runtime, c.config.SyncInterval)
	}
	cancel()
	return errors.Join(err, workers.Wait())
}

func (c *Cache) startTask(task func()) {
	c.tasks.Go(func() error {
		task()
		return nil
	})
}

func (c *Cache) stopTasks() {
	c.endLifetime()
	_ = c.tasks.Wait() // The tasks return no errors.
}

func (c *Cache) waitForWork(ctx context.Context, isDue *atomic.Bool) bool {
	return ctx.Err() == nil && c.workAdded.WaitUntil(ctx, func() bool { return isDue.Swap(false) }) == nil
}

func (c *Cache) requestWork(isDue *atomic.Bool) {
	if !isDue.Swap(true) {
		c.workAdded.Broadcast()
	}
}

// syncState removes a blob file only after the retirement of its records is durable.
func (c *Cache) syncState(ctx context.Context) error {
	c.mu.Lock()
	fileIDs := c.removableFiles
	c.removableFiles = nil
	c.mu.Unlock()
	if err := c.items.Sync(); err != nil {
		return fmt.Errorf("sync cache index: %w", err)
	}
	if err := c.config.Journal.ReleaseSpace(ctx); err != nil {
		// The journal's other users meet the same error, and know whether it is fatal.
		c.mu.Lock()
		c.removableFiles = append(c.removableFiles, fileIDs...)
		c.mu.Unlock()
		return nil
	}
	for _, fileID := range fileIDs {
		c.removeBlobFile(fileID)
	}
	c.spaceFreed.Broadcast()
	return nil
}

// Statistics returns the current counters.
func (c *Cache) Statistics() Statistics {
	items := c.items.Statistics()
	return Statistics{
		JournalBytes: c.getJournalBytes(), MaxJournalBytes: c.config.MaxJournalBytes, MaxJournalRecords: c.config.MaxJournalRecords,
		CacheBytes: items.UsedBytes, MaxCacheBytes: c.config.MaxCacheBytes, PinnedBytes: items.PinnedBytes, EvictedBytes: items.EvictedBytes,
		HitBytes: c.hitBytes.Load(), MissBytes: c.missBytes.Load(), FetchedBytes: c.fetchedBytes.Load(),
		UploadedBytes: c.uploadedBytes.Load(), ReusedBytes: c.reusedBytes.Load(), DamagedCount: items.DamagedCount,
	}
}

// Close syncs logged writes and cached content, and closes the files. Call it after Run has returned, and before
// closing the KV store.
func (c *Cache) Close() error {
	c.stopTasks()
	var err error
	for _, w := range c.takeUnsyncedCopies() {
		err = errors.Join(err, w.syncLog())
	}
	c.blobFiles.Close()
	return errors.Join(err, c.items.Close())
}
