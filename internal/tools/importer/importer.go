// Package importer adopts the plain objects of a bucket in place. It lists them into a sorted
// inventory on disk, then publishes them through the feed like any other writer, so it is safe to
// interrupt, to repeat, and to run while gateways work.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
)

// Site is the site name of imported versions, which shows in conflict names.
const Site = "import"

// Config configures an Importer.
type Config struct {
	// Bucket is the whole bucket, and Prefix the part of it that sitefs writes.
	Bucket objectstore.Store
	Prefix string
	// Inventory and IndexKV are working space. A run clears Inventory, and resumes from what IndexKV holds.
	Inventory, IndexKV kv.Store
	// Feed needs only its VolumeID, Sequencers and Tuning.
	Feed   feed.ClientConfig
	Logger *slog.Logger
	// OnFinding is called, by one task at a time, for each object that needs attention.
	OnFinding func(Finding)
	// ReadMetadata returns the user metadata of a version. If it is nil, files get their objects' LastModified.
	ReadMetadata func(ctx context.Context, key, versionID string) (map[string]string, error)
	// IgnoresMtime limits ReadMetadata to the recorded destinations of exports.
	IgnoresMtime bool
	// ListConcurrency is the number of parallel listings (default 32), and PageSize their MaxKeys.
	ListConcurrency, PageSize int
}

// Phase is a step of an import.
type Phase string

// The phases, in order.
const (
	PhaseList     Phase = "list"
	PhaseCatchUp  Phase = "catch-up"
	PhaseImport   Phase = "import"
	PhaseSnapshot Phase = "snapshot"
)

// Progress counts the work of one run.
type Progress struct {
	Phase            Phase `json:"phase"`
	ListedCount      int64 `json:"listed_objects"`
	ListRequestCount int64 `json:"list_requests"`
	ProcessedCount   int64 `json:"processed_objects"`
	ProcessedBytes   int64 `json:"processed_bytes"`
	NewCount         int64 `json:"new_files"`
	ChangedCount     int64 `json:"changed_files"`
	UnchangedCount   int64 `json:"unchanged_files"`
	// ConflictCount counts the changed files that had been edited through a gateway as well.
	ConflictCount     int64 `json:"conflicts"`
	NewDirectoryCount int64 `json:"new_directories"`
	FindingCount      int64 `json:"findings"`
	// ProblemCount counts the findings that leave the import incomplete or wrong.
	ProblemCount int64 `json:"problems"`
}

// Importer is one run.
type Importer struct {
	// findingMu serializes the calls of Config.OnFinding.
	findingMu sync.Mutex
	config    Config
	phase     atomic.Value
	// volumeCreationTime is set by listBucket.
	volumeCreationTime time.Time

	listedCount, listRequestCount, processedCount, processedBytes atomic.Int64
	newCount, changedCount, unchangedCount, conflictCount         atomic.Int64
	newDirectoryCount, findingCount, problemCount                 atomic.Int64
}

// New returns an Importer on which to call DryRun or Run once.
func New(config Config) *Importer {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.ListConcurrency = cmp.Or(config.ListConcurrency, 32)
	importer := &Importer{config: config}
	importer.phase.Store(PhaseList)
	return importer
}

// Progress returns the counts so far. It may be called during a run.
func (m *Importer) Progress() Progress {
	return Progress{
		Phase: m.phase.Load().(Phase), ListedCount: m.listedCount.Load(), ListRequestCount: m.listRequestCount.Load(),
		ProcessedCount: m.processedCount.Load(), ProcessedBytes: m.processedBytes.Load(), NewCount: m.newCount.Load(),
		ChangedCount: m.changedCount.Load(), UnchangedCount: m.unchangedCount.Load(), ConflictCount: m.conflictCount.Load(),
		NewDirectoryCount: m.newDirectoryCount.Load(), FindingCount: m.findingCount.Load(), ProblemCount: m.problemCount.Load(),
	}
}

// DryRun lists the bucket and reports findings. It writes nothing to the bucket.
func (m *Importer) DryRun(ctx context.Context) error {
	if _, err := m.listBucket(ctx); err != nil {
		return err
	}
	m.phase.Store(PhaseImport)
	return m.walkInventory(ctx, nil)
}

// Run imports the bucket.
func (m *Importer) Run(ctx context.Context) (err error) {
	listingStart, err := m.listBucket(ctx)
	if err != nil {
		return err
	}
	m.phase.Store(PhaseCatchUp)
	runtime, store := platform.System{}, objectstore.WithPrefix(m.config.Bucket, m.config.Prefix)
	state, err := index.Open(index.Config{Runtime: runtime, KV: m.config.IndexKV, Store: store, Logger: m.config.Logger})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	// The feed client would wait for ever for a damaged snapshot to be replaced.
	if err := (index.Follower{Index: state}).LoadSnapshot(ctx); err != nil && !errors.Is(err, index.ErrNoSnapshot) {
		return err
	}
	feedConfig := m.config.Feed
	feedConfig.Runtime, feedConfig.Store, feedConfig.Site, feedConfig.Logger = runtime, store, Site, m.config.Logger
	feedConfig.State, feedConfig.Index = index.Follower{Index: state}, state
	client := feed.NewClient(feedConfig)

	feedContext, stopFeed := context.WithCancel(ctx)
	defer stopFeed()
	err = platform.RunTasks(feedContext, runtime, client.Run, func(ctx context.Context) error {
		err := client.WaitCaughtUp(ctx)
		if err == nil {
			m.phase.Store(PhaseImport)
			err = newAdopter(m, state, client, listingStart).adoptInventory(ctx)
		}
		if err == nil {
			stopFeed()
		}
		return err
	})
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	m.phase.Store(PhaseSnapshot)
	snapshot, err := state.ReadLatestSnapshot(ctx)
	if err == nil {
		_, err = state.WriteSnapshot(ctx, snapshot)
	}
	if err != nil {
		return fmt.Errorf("every object is imported, but no snapshot was written: %w", err)
	}
	return nil
}
