// Package loads exchanges load records between gateways through the bucket, so that a user's records
// follow them to another office or to a replaced gateway. No client request waits for it, and a record
// that it loses costs at most a conflict copy of a version that is retained anyway.
//
// Each site keeps a ring of batches for each user. It rewrites the newest batch until that is full, and
// then overwrites the oldest. docs/format.md has the layout.
package loads

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// Prefix is where the batches are in the store.
	Prefix = "loads/"
	// Lifetime is how long a record outlives its last use.
	Lifetime = 30 * 24 * time.Hour

	ringBatchCount      = 32
	maxBatchRecordCount = 256
	requestTimeout      = time.Minute
)

// Config holds the dependencies of an Exchange.
type Config struct {
	Runtime platform.Runtime
	Logger  *slog.Logger
	Site    string
	Store   objectstore.Store
	// SyncJournal makes the saves that the added records name durable.
	SyncJournal func(context.Context) error
	// Imported may be nil.
	Imported ImportedBatches
}

// ImportedBatches spares a restarted gateway from importing the other sites' batches again. An ETag must not outlast
// the records that were imported before it. It may be lost.
type ImportedBatches interface {
	// GetETag returns the last ETag that was set for key, or "".
	GetETag(key string) string
	SetETag(key, etag string)
}

// Importer adds fetched records that user made at site to the local ones. It must not modify them.
type Importer func(user, site string, records []*record.LocatedLoadRecord) error

// Exchange is safe for concurrent use. Only Run and WaitFetched block.
type Exchange struct {
	config Config
	// storeRequested and fetchRequested report additions to the queues, and fetched the end of a fetch.
	storeRequested, fetchRequested, fetched *platform.Signal

	mu                     sync.Mutex
	users                  map[string]*userState
	storeQueue, fetchQueue []*userState
	// unstoredCount is the total length of the users' unstored. Invariant: it is at most maxUnstoredCount.
	unstoredCount int
	// latestTime is that of the newest added record.
	latestTime int64
}

type userState struct {
	name, prefix string

	// The other fields are guarded by Exchange.mu.
	//
	// unstored is oldest first. Invariant: the user is in storeQueue if and only if it is not empty.
	unstored  []*record.LocatedLoadRecord
	queueTime time.Time
	// newest is this site's last batch. It is nil until the first fetch ends, which sets it to newestFetched.
	newest, newestFetched *record.LoadBatch
	// etags holds, by key, the batches that need not be fetched again.
	etags map[string]string
	// fetchTime is when the last successful fetch began.
	fetchTime     time.Time
	isFetchQueued bool
}

// NewExchange returns an Exchange that uses the store only during Run.
func NewExchange(config Config) *Exchange {
	return &Exchange{
		config: config, users: map[string]*userState{},
		storeRequested: platform.NewSignal(config.Runtime), fetchRequested: platform.NewSignal(config.Runtime), fetched: platform.NewSignal(config.Runtime),
	}
}

// Run stores and fetches records until ctx ends.
func (e *Exchange) Run(ctx context.Context, importRecords Importer) error {
	return platform.RunTasks(ctx, e.config.Runtime, e.storeBatches, func(ctx context.Context) error { return e.fetchUsers(ctx, importRecords) })
}

// getUser needs mu.
func (e *Exchange) getUser(name string) *userState {
	user := e.users[name]
	if user == nil {
		hash := sha256.Sum256([]byte(name))
		user = &userState{name: name, prefix: fmt.Sprintf("%s%x/", Prefix, hash[:16]), etags: map[string]string{}}
		e.users[name] = user
	}
	return user
}

// waitUntil evaluates condition under mu.
func (e *Exchange) waitUntil(ctx context.Context, signal *platform.Signal, condition func() bool) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return signal.WaitUntil(ctx, func() bool {
		e.mu.Lock()
		defer e.mu.Unlock()
		return condition()
	})
}
