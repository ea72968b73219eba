// Package verifier checks that the feed, the snapshot, the entry objects and the packs of a volume
// agree. It only reads, and reports nothing that gateways or a collector cause by running meanwhile.
package verifier

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/replication/bucketcopy"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored"
)

// The kinds of findings.
const (
	KindFeed     = "feed"
	KindSnapshot = "snapshot"
	KindSite     = "site"
	KindEntry    = "entry"
	KindContent  = "content"
	KindImport   = "import"
	KindDraft    = "draft"
)

// Requests for headers are bound by their latency. A read of content holds up to 8 MiB.
const (
	concurrency        = 512
	contentConcurrency = 128
)

// Config configures a Verifier.
type Config struct {
	// Volume and Replayed are at position 0. Replayed is used to compare the snapshot with the feed.
	Volume, Replayed *stored.Volume
	// KV is empty working space.
	KV kv.Store
	// ReadsContent selects reading and hashing every current file, instead of only locating it.
	ReadsContent bool
	// ChecksCopyability selects reporting the imported files that a copy of the bucket would lack.
	ChecksCopyability bool
	// BackupInstant is set if that copy is a backup, which has ended.
	BackupInstant time.Time
	// BackupListing has the plain keys from before that backup copied them. It may be nil.
	BackupListing bucketcopy.Listing
	// OnFinding is called by one task at a time.
	OnFinding func(stored.Finding)
}

// Progress counts the work of a run.
type Progress struct {
	Phase        string `json:"phase"`
	Position     uint64 `json:"position"`
	BatchCount   uint64 `json:"feed_batches"`
	PackCount    int64  `json:"packs"`
	FileCount    int64  `json:"files"`
	TotalCount   int64  `json:"total_files"`
	ReadBytes    int64  `json:"read_bytes"`
	FindingCount int64  `json:"findings"`
}

// Verifier is one run.
type Verifier struct {
	config         Config
	volume         *stored.Volume
	wrongHeadCount atomic.Int64
	drafts         []objectstore.ObjectInfo
	// listabilityChecks holds a memoized call of hasListedKey for each prefix.
	listabilityChecks sync.Map

	mu       sync.Mutex
	progress Progress
	repairs  Repairs
}

// New returns a Verifier on which to call Run once.
func New(config Config) *Verifier { return &Verifier{config: config, volume: config.Volume} }

// Progress returns the counts so far. It may be called during a run.
func (v *Verifier) Progress() Progress {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.progress
}

func (v *Verifier) updateProgress(update func(*Progress)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	update(&v.progress)
}

func (v *Verifier) report(kind, subject, format string, arguments ...any) {
	v.updateProgress(func(progress *Progress) {
		progress.FindingCount++
		if kind == KindSnapshot || kind == KindFeed {
			v.repairs.NeedsSnapshot = true
		}
		v.config.OnFinding(stored.Finding{Kind: kind, Subject: subject, Detail: fmt.Sprintf(format, arguments...)})
	})
}

// reportDamage reports err if it is damage, and otherwise returns it.
func (v *Verifier) reportDamage(kind, subject string, err error) error {
	if !stored.IsDamage(err) {
		return err
	}
	v.report(kind, subject, "%v", err)
	return nil
}

// Run checks the volume. An error means that the check is incomplete; damage is a finding.
func (v *Verifier) Run(ctx context.Context) error {
	for _, step := range []struct {
		phase string
		check func(context.Context) error
	}{
		{"feed", v.checkFeed}, {"drafts", v.listDrafts}, {"packs", v.listPacks}, {"drafts", v.checkDrafts},
		{"files", v.checkFiles}, {"entries", v.checkHeads}, {"confirm", v.confirmSuspects}, {"copy", v.checkCopyLosses},
	} {
		v.updateProgress(func(progress *Progress) { progress.Phase = step.phase })
		if err := step.check(ctx); err != nil {
			return fmt.Errorf("check %s: %w", step.phase, err)
		}
	}
	return nil
}

func (v *Verifier) checkFeed(ctx context.Context) error {
	// The statuses are read first, so that the feed must reach each of them.
	statuses, err := v.volume.ReadStatuses(ctx, func(key string, err error) { v.report(KindSite, key, "%v", err) })
	if err != nil {
		return err
	}
	if err := v.reportDamage(KindSnapshot, "snapshots/latest", v.volume.LoadSnapshot(ctx)); err != nil {
		return err
	}
	snapshot := v.volume.Index.Checkpoint()
	if err := v.compareSnapshot(ctx, snapshot); err != nil {
		return err
	}
	err = v.volume.CatchUp(ctx)
	v.repairs.IsIndexUnreliable = v.repairs.IsIndexUnreliable || err != nil
	end := v.volume.Index.Checkpoint()
	v.updateProgress(func(progress *Progress) { progress.Position = end.Position })
	if err == nil {
		var batchCount uint64
		batchCount, err = v.volume.Log.CheckBatches(ctx, end.Position,
			feed.Cursor{Position: snapshot.Position, Hash: snapshot.BatchHash}, feed.Cursor{Position: end.Position, Hash: end.BatchHash})
		v.updateProgress(func(progress *Progress) { progress.BatchCount = batchCount })
	}
	if err := v.reportDamage(KindFeed, "feed/", err); err != nil {
		return err
	}
	return v.compareStatuses(statuses)
}

// compareSnapshot replays the feed up to the snapshot, which is possible until the feed is trimmed.
func (v *Verifier) compareSnapshot(ctx context.Context, snapshot *record.Checkpoint) error {
	replayed := v.config.Replayed
	err := replayed.Log.Replay(ctx, index.Follower{Index: replayed.Index}, snapshot.Position)
	if stored.IsDamage(err) { // CheckBatches reports it.
		return nil
	}
	if position, digest := replayed.Index.GetDigest(); err == nil && position == snapshot.Position && !bytes.Equal(digest, snapshot.Digest) {
		v.repairs.IsIndexUnreliable = true
		v.report(KindSnapshot, "snapshots/latest", "the digest at position %d is %x, but the feed gives %x", position, snapshot.Digest, digest)
	}
	return err
}

func (v *Verifier) compareStatuses(statuses []*record.SiteStatus) error {
	published, err := v.volume.Index.ListSites()
	if err != nil {
		return err
	}
	isSkipped := map[string]bool{}
	for _, status := range append(published, statuses...) {
		digest, digestErr := v.volume.Index.GetDigestAt(status.Sequence)
		err = errors.Join(err, digestErr)
		switch positionErr := v.volume.CheckPosition(status); {
		case isSkipped[status.Site] || status.IsRetired:
		case positionErr != nil:
			v.repairs.IsIndexUnreliable = true
			v.report(KindFeed, "feed/", "%v", positionErr)
		case digest != nil && len(status.Digest) > 0 && !bytes.Equal(digest, status.Digest):
			v.report(KindSite, status.Site, "its digest at position %d is %x, expected %x", status.Sequence, status.Digest, digest)
		default:
			continue
		}
		isSkipped[status.Site] = true
	}
	return err
}
