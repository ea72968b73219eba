// Package drafts stores the content that is not the version of any name: flushed data that other sites
// must not see yet, and cut-off saves. Each draft is one key under record.DraftPrefix, in the format of
// an entry object. No feed record names it, unless its gateway's disk is lost and it is reported.
package drafts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// storeDelay lets most drafts become versions first. With scanInterval it stays below the 5 seconds
	// in which acknowledged data must start for the store.
	storeDelay   = 4250 * time.Millisecond
	scanInterval = 500 * time.Millisecond
	// retryDelay follows an error that the retries of a request did not overcome.
	retryDelay = 5 * time.Second
	// repairTimeout is how long a cut-off save waits for the repair of its base. It holds up a drain meanwhile.
	repairTimeout = 5 * time.Minute
	// maxTaskCount bounds the uploads in progress. Cut-off saves, which nobody was promised, get fewer.
	maxTaskCount        = 64
	maxArchiveTaskCount = 4
)

// Config holds the dependencies of a Store.
type Config struct {
	Runtime platform.Runtime
	Replica *replica.Replica
	Cache   *cache.Cache
	Store   objectstore.Store
	Logger  *slog.Logger
	// SalvageCutOffSave, if not nil, passes to Archive what is readable of a cut-off save whose base is damaged.
	SalvageCutOffSave func(ctx context.Context, id uint64) error
}

// Store keeps the bucket's copies of one gateway's drafts up to date. It implements vfs.DraftStore.
type Store struct {
	config Config
	added  *platform.Signal
	// recordedAges holds the values under ageKeyPrefix by object key. Only Open and Run use it.
	recordedAges map[string]int64

	// mu is never held during a call of the replica, whose transactions call the Store.
	mu sync.Mutex
	// tracked holds drafts by object key.
	tracked   map[string]*trackedDraft
	taskCount int
	// mayHaveWork is false while every tracked draft is stored and none is released.
	mayHaveWork bool
}

// trackedDraft is one draft from its first flush until its object is removed.
type trackedDraft struct {
	key string

	// Guarded by Store.mu.
	// current is nil once the draft is released. Invariant: unstoredSince is zero if it is stored.
	current       *record.Draft
	unstoredSince time.Time
	// nextUnstoredSince is the time of the first update since the running upload began.
	nextUnstoredSince time.Time
	// overdueSince is the unstoredSince of a released draft whose upload was overdue. Its version inherits that age.
	overdueSince time.Time
	// onStored is set for a cut-off save.
	onStored func(*record.Content) error
	// lastChangeID, if set, is that of the last change that must be stored before a released draft is removed.
	lastChangeID *uint64
	failureTime  time.Time
	// cancel is set while a task runs.
	cancel context.CancelFunc
	// mayExist means that the bucket may have the object.
	mayExist bool

	// The running task owns these fields.
	// generation is that of the last put that this disk has begun.
	generation uint64
	etag       string
	// prepared is retained, so that later drafts and the version reuse its packs.
	prepared *record.Content
	// damagedSince is when the content of a cut-off save first had a damaged base.
	damagedSince time.Time
}

// Open returns a Store that removes the objects of earlier processes, except those of the drafts that are
// passed to Update or Archive before Run.
func Open(config Config) (*Store, error) {
	s := &Store{config: config, added: platform.NewSignal(config.Runtime), tracked: map[string]*trackedDraft{}, recordedAges: map[string]int64{}, mayHaveWork: true}
	if err := errors.Join(s.loadOwnership(), s.loadAges()); err != nil {
		return nil, fmt.Errorf("load stored drafts: %w", err)
	}
	return s, nil
}

func (s *Store) formatKey(id uint64) string {
	return fmt.Sprintf("%s%016x", formatSitePrefix(s.config.Replica.Site()), id)
}

func formatSitePrefix(site string) string { return record.DraftPrefix + site + "/" }

// Update sets the acknowledged state of a file.
func (s *Store) Update(draft *record.Draft) { s.Archive(draft, nil) }

// Archive stores a cut-off save, unless its content is stored already, and then calls onStored.
func (s *Store) Archive(draft *record.Draft, onStored func(*record.Content) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.trackKey(s.formatKey(draft.Id))
	d.current = draft
	d.onStored = onStored
	if onStored == nil || draft.Version.Content.GetLocalId() != 0 {
		now := s.config.Runtime.Now()
		d.unstoredSince = cmp.Or(d.unstoredSince, now)
		d.nextUnstoredSince = cmp.Or(d.nextUnstoredSince, now)
	}
}

// trackKey requires s.mu.
func (s *Store) trackKey(key string) *trackedDraft {
	if s.tracked[key] == nil {
		s.tracked[key] = &trackedDraft{key: key}
	}
	if !s.mayHaveWork {
		s.mayHaveWork = true
		s.added.Broadcast()
	}
	return s.tracked[key]
}

// Release removes the stored draft once the changes that are pending now are stored.
func (s *Store) Release(id uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.trackKey(s.formatKey(id))
	if d.current != nil && d.cancel != nil {
		d.cancel() // The upload of the version takes over its packs.
	}
	d.overdueSince = d.getOverdueSince(s.config.Runtime.Now())
	d.current = nil
	d.unstoredSince = time.Time{}
	if !d.mayExist && d.overdueSince.IsZero() {
		delete(s.tracked, d.key)
	}
}

// Backlog describes the flushed data that is not a version yet.
type Backlog struct {
	DraftCount int64
	// ReleasedCount is the number of obsolete drafts that the bucket may still have, and that a retirement would report as lost.
	ReleasedCount int64
	// UnstoredBytes is the size of the drafts whose last flush is only on this gateway's disk, and
	// OldestUnstoredAge the age of the oldest such flush.
	UnstoredBytes     int64
	OldestUnstoredAge time.Duration
}

// GetBacklog counts a cut-off save only in DraftCount, and only until it is stored. It was never acknowledged,
// but its report offers it at every site.
func (s *Store) GetBacklog() (backlog Backlog) {
	storedThroughID, lastChangeID := s.config.Replica.GetChangeProgress()
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.config.Runtime.Now()
	for _, d := range s.tracked {
		if !d.overdueSince.IsZero() && storedThroughID < *cmp.Or(d.lastChangeID, &lastChangeID) {
			backlog.OldestUnstoredAge = max(backlog.OldestUnstoredAge, now.Sub(d.overdueSince))
		}
		if d.current == nil && d.mayExist {
			backlog.ReleasedCount++
		}
		if d.current == nil || d.onStored != nil && d.unstoredSince.IsZero() {
			continue
		}
		if backlog.DraftCount++; d.onStored == nil && !d.unstoredSince.IsZero() {
			backlog.UnstoredBytes += d.current.Version.Content.GetSize()
			backlog.OldestUnstoredAge = max(backlog.OldestUnstoredAge, now.Sub(d.unstoredSince), time.Nanosecond)
		}
	}
	return backlog
}

// ListUnstored returns the drafts that are not in the bucket, as changes, oldest first.
func (s *Store) ListUnstored() (changes []*record.Change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.tracked {
		if d.current != nil && d.onStored == nil && !d.unstoredSince.IsZero() {
			file := &record.FileChange{DirectoryId: d.current.DirectoryId, Version: d.current.Version}
			changes = append(changes, &record.Change{Id: d.current.Id, AcceptTime: d.unstoredSince.UnixNano(), Kind: &record.Change_File{File: file}})
		}
	}
	slices.SortFunc(changes, func(a, b *record.Change) int {
		return cmp.Or(cmp.Compare(a.AcceptTime, b.AcceptTime), cmp.Compare(a.Id, b.Id))
	})
	return changes
}

// List returns the drafts other than cut-off saves, in any order. The caller must not modify them.
func (s *Store) List() (drafts []*record.Draft) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.tracked {
		if d.current != nil && d.onStored == nil {
			drafts = append(drafts, d.current)
		}
	}
	return drafts
}

// Run uploads and removes drafts until ctx ends. The caller has checked that the store is the volume's.
func (s *Store) Run(ctx context.Context) error {
	tasks := platform.NewGroup(s.config.Runtime)
	mayHaveWork := func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.mayHaveWork
	}
	for s.added.WaitUntil(ctx, mayHaveWork) == nil && platform.Sleep(ctx, s.config.Runtime, scanInterval) == nil {
		s.startDueTasks(ctx, tasks)
		s.recordAges()
	}
	return tasks.Wait()
}

func (s *Store) startDueTasks(ctx context.Context, tasks *platform.Group) {
	// The change that follows a release must have its ID before the replica is asked.
	s.mu.Lock()
	wasReleased := map[*trackedDraft]bool{}
	for _, d := range s.tracked {
		wasReleased[d] = d.current == nil
	}
	s.mu.Unlock()
	storedThroughID, lastChangeID := s.config.Replica.GetChangeProgress()
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.config.Runtime.Now()
	s.mayHaveWork = false
	for _, key := range slices.Sorted(maps.Keys(s.tracked)) {
		d := s.tracked[key]
		if d.current != nil && d.unstoredSince.IsZero() {
			continue
		}
		s.mayHaveWork = true
		if wasReleased[d] {
			d.lastChangeID = cmp.Or(d.lastChangeID, &lastChangeID)
		}
		var isDue bool
		switch {
		case d.cancel != nil || s.taskCount >= maxTaskCount || now.Sub(d.failureTime).Abs() < retryDelay:
		case d.current == nil:
			isDue = d.lastChangeID != nil && *d.lastChangeID <= storedThroughID
		case d.onStored != nil:
			isDue = s.taskCount < maxArchiveTaskCount
		default:
			isDue = now.Sub(d.unstoredSince).Abs() >= storeDelay
		}
		if isDue {
			s.startTask(ctx, tasks, d)
		}
	}
}

// startTask requires s.mu.
func (s *Store) startTask(ctx context.Context, tasks *platform.Group, d *trackedDraft) {
	draft, onStored := d.current, d.onStored
	s.config.Cache.Retain(draft.GetVersion().GetContent())
	ctx, d.cancel = s.config.Runtime.WithCancel(ctx)
	d.mayExist = true
	d.nextUnstoredSince = time.Time{}
	s.taskCount++
	tasks.Go(func() error {
		var err error
		if draft == nil {
			err = s.removeObject(ctx, d)
		} else {
			err = s.storeObject(ctx, d, draft, onStored)
			s.config.Cache.Release(draft.Version.Content)
		}
		hasFailed := err != nil && ctx.Err() == nil
		if hasFailed {
			s.config.Logger.Warn("cannot update a stored draft", "key", d.key, "name", draft.GetVersion().GetName(), "retry_after", retryDelay, "error", err)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		d.cancel()
		d.cancel = nil
		s.taskCount--
		switch {
		case hasFailed:
			d.failureTime = s.config.Runtime.Now()
		case err == nil && draft == nil:
			delete(s.tracked, d.key)
		case err == nil && d.current != nil:
			d.unstoredSince = d.nextUnstoredSince
		}
		return nil
	})
}
