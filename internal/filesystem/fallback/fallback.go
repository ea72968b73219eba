// Package fallback chooses the version of a file that opens and listings get.
//
// Learning of a new version must not make a cached file unreadable. So each name's state holds the last version that was
// served or prefetched. That is the fallback, which an open gets while the head, the name's current version, cannot be fetched.
package fallback

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/pin"
	"sitefs/internal/replication/prefetch"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// Config holds the dependencies of a Selector. Its functions must not block. Only IsLinkSilent may be nil.
type Config struct {
	Runtime platform.Runtime
	Replica *replica.Replica
	Cache   *cache.Cache
	Pins    *pin.Set
	States  StateStore
	Files   OpenFiles
	Logger  *slog.Logger
	// An open does not wait for a head that lacks over MaxAwaitedBytes: each of its reads waits for its own bytes. Default 32 MiB.
	MaxAwaitedBytes int64
	// RefreshInterval is the age from which an open rewrites the time of a name's state.
	RefreshInterval  time.Duration
	IsStoreReachable func() bool
	// IsLinkSilent reports whether the heartbeats of all sequencers and relays have stopped.
	IsLinkSilent func() bool
	// GetStoreSilence returns for how long the store has answered no request.
	GetStoreSilence func() time.Duration
	// IsIndexRebuilding reports whether the index may be older than what clients have seen.
	IsIndexRebuilding func() bool
	// MarkUsed receives the entry key of each file whose new versions should be pushed.
	MarkUsed func(objectKey string)
}

// StateStore holds the record.NameState of each name.
type StateStore interface {
	// Read is replica.Replica.Read.
	Read(visit func(*replica.View) error) error
	// GetState returns a state that the caller may modify. It is empty if key has none.
	GetState(view *replica.View, key namespace.Key) (*record.NameState, error)
	// GetSharedState returns a state that the caller must not modify, or nil.
	GetSharedState(view *replica.View, key namespace.Key) (*record.NameState, error)
	// ScanStates visits the states from start on in order, until visit returns false. A state is nil if it is damaged.
	ScanStates(view *replica.View, start namespace.Key, visit func(namespace.Key, *record.NameState) bool) error
	// PreloadState reads the state of key from the disk, so that a later read under the replica's locks need not.
	PreloadState(key namespace.Key)
	// Update commits change, which may write the states of one directory and must not block.
	Update(directoryID uint64, change func(Transaction) error) error
	// UpdateForRead is Update for the records of a read: a full disk does not fail it, and it logs its error.
	UpdateForRead(directoryID uint64, change func(Transaction) error)
	// Sync makes the updates durable, unless the disk is full.
	Sync(ctx context.Context) error
}

// Transaction changes the states of a StateStore.
type Transaction interface {
	GetView() *replica.View
	PutState(key namespace.Key, state *record.NameState)
	// PutUsedState is PutState after KeepServedAtSplit, with the current time.
	PutUsedState(key namespace.Key, state *record.NameState)
	// KeepServedAtSplit copies into next which version key served when the members of a pair lost each other.
	KeepServedAtSplit(key namespace.Key, next *record.NameState)
	OnCommit(effect func())
}

// OpenFiles describes and notifies the clients' open files.
type OpenFiles interface {
	// ReservesName reports whether an open file shows unsaved data at key.
	ReservesName(key namespace.Key) bool
	// MayFollowAppends reports whether a handle of the file at key may go on to a longer version.
	MayFollowAppends(key namespace.Key) bool
	// PublishModification tells clients to read the file at key again.
	PublishModification(key namespace.Key)
}

// Client is a user on one device.
type Client struct {
	GUID [16]byte
	User string
}

// Selector chooses the versions of one site. It is safe for concurrent use.
type Selector struct {
	config          Config
	arrivals        *arrivalTable
	recentDeletes   recentDeletes
	prefetcher      *prefetch.Scheduler
	prefetchRetries *platform.TimerQueue[namespace.Key]
}

// New returns a Selector that prefetches in tasks of background until lifetime ends. The caller runs RunArrivalChecks,
// RunPrefetchRetries and ResumePrefetches.
func New(lifetime context.Context, background *platform.Group, config Config) *Selector {
	config.MaxAwaitedBytes = cmp.Or(config.MaxAwaitedBytes, 32<<20)
	s := &Selector{
		config: config, arrivals: newArrivalTable(config.Runtime),
		prefetchRetries: platform.NewTimerQueue[namespace.Key](config.Runtime, prefetchRetryInterval),
	}
	s.prefetcher = prefetch.NewScheduler(lifetime, config.Runtime, background, s.fetchHead)
	return s
}

func (s *Selector) now() time.Time { return s.config.Runtime.Now() }

func (s *Selector) getAge(unixNanoseconds int64) time.Duration {
	return s.now().Sub(time.Unix(0, unixNanoseconds))
}

// resolveFallback returns served, with its cached content, if it can stand in for head, and otherwise nil. Opens, listings
// and attributes all decide by it.
func (s *Selector) resolveFallback(served, head *record.Version) *record.Version {
	if served == nil || !namespace.IsLive(head) || served.SaveId == head.SaveId || s.config.Cache.IsCached(head.Content) {
		return nil
	}
	fallback := namespace.CopyVersion(served)
	if fallback.Content = s.config.Cache.ResolveAlias(served.Content); !s.config.Cache.IsCached(fallback.Content) {
		return nil
	}
	return fallback
}

// getStateAndHead returns the state of key and what the name shows.
func (s *Selector) getStateAndHead(key namespace.Key) (state *record.NameState, head *record.Version, err error) {
	err = s.config.States.Read(func(view *replica.View) error {
		shown, err := view.Lookup(key)
		if head = shown.Version; err == nil {
			state, err = s.config.States.GetState(view, key)
		}
		return err
	})
	return state, head, err
}
