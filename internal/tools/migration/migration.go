// Package migration copies a tree from an SMB server to a gateway, with its ACLs, owners, times,
// attributes and named streams, and keeps the copy up to date until the cut-over.
//
// One rule decides every change. A record holds the state of each name at both ends when it was last copied. A
// part of the destination is replaced or deleted only if it is still as recorded. Otherwise it stays, and the
// source's content arrives under another name.
package migration

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"sitefs/internal/storage/kv"
	"sitefs/internal/tools/stored"
)

// Kinds of finding. docs/migration.md lists them.
const (
	findingRenamed    = "renamed"
	findingRestricted = "restricted"
	findingChanged    = "changed-at-destination"
	findingExtra      = "only-at-destination"
	findingWaiting    = "waiting"

	// These are problems.
	findingFailed   = "failed"
	findingAccess   = "access-removed"
	findingLink     = "link"
	findingConflict = "conflict"
	findingMissing  = "missing-at-destination"
)

// Config configures a Migration.
type Config struct {
	Source, Destination Location
	// State holds the records between runs.
	State kv.Store
	// ConnectionCount is the number of connections to each server, and of files in progress.
	ConnectionCount int
	// ReadsContent compares every byte, also of files whose size and write time are as recorded.
	ReadsContent bool
	// OnFinding must be safe for concurrent use.
	OnFinding func(stored.Finding)
}

// Progress counts what a run has done. TotalBytes grows while directories are listed.
type Progress struct {
	DirectoryCount int64 `json:"directory_count"`
	CopiedCount    int64 `json:"copied_count"`
	CopiedBytes    int64 `json:"copied_bytes"`
	// UpdatedCount counts the files of which only the ACL, times or attributes were set.
	UpdatedCount   int64 `json:"updated_count"`
	UnchangedCount int64 `json:"unchanged_count"`
	DeletedCount   int64 `json:"deleted_count"`
	ProblemCount   int64 `json:"problem_count"`
	ProcessedBytes int64 `json:"processed_bytes"`
	TotalBytes     int64 `json:"total_bytes"`
}

// Migration is one run.
type Migration struct {
	config  Config
	records *recordStore
	// checksTraversal is set if a directory's ACL at the source also protects the files beneath it.
	checksTraversal bool
	cancel          context.CancelCauseFunc

	idleWorkers chan *worker
	// directorySlots bounds the goroutines that walk directories.
	directorySlots *semaphore.Weighted
	// journalMu is shared by the steps in progress, and exclusive for one that waits for journal space.
	journalMu      sync.RWMutex
	waitingNotices rate.Sometimes

	progressMu sync.Mutex
	progress   Progress
}

// New returns a migration that has not started.
func New(config Config) *Migration {
	return &Migration{
		config: config, records: newRecordStore(config.State), idleWorkers: make(chan *worker, config.ConnectionCount),
		directorySlots: semaphore.NewWeighted(int64(config.ConnectionCount)), waitingNotices: rate.Sometimes{Interval: 10 * time.Minute},
	}
}

// Run visits the whole source once. A file that it cannot copy is a finding and counts in Progress.ProblemCount. An
// error means that the run has ended early.
func (m *Migration) Run(ctx context.Context) error {
	guid, err := m.records.loadClientGUID()
	if err != nil {
		return err
	}
	m.config.Destination.ClientGUID = guid
	ctx, m.cancel = context.WithCancelCause(ctx)
	defer m.cancel(nil)
	for index := range m.config.ConnectionCount {
		w := &worker{Migration: m}
		defer w.close()
		// A wrong address or password fails at once, and is not tried often enough to lock the account.
		if index == 0 {
			if err := w.connect(ctx, 0); err != nil {
				return err
			}
		}
		m.idleWorkers <- w
	}
	var root *item
	err = m.withWorker(ctx, func(w *worker) (err error) {
		root, err = w.findRoot()
		return err
	})
	if err == nil {
		err = m.syncTree(ctx, root)
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return errors.Join(err, m.records.Sync())
}

// Progress is safe for concurrent use.
func (m *Migration) Progress() Progress {
	m.progressMu.Lock()
	defer m.progressMu.Unlock()
	return m.progress
}

// addProgress adds amount to counter, which is a field of m.progress.
func (m *Migration) addProgress(counter *int64, amount int64) {
	m.progressMu.Lock()
	defer m.progressMu.Unlock()
	*counter += amount
}

func (m *Migration) reportNote(kind, subject, format string, arguments ...any) {
	m.config.OnFinding(stored.Finding{Kind: kind, Subject: subject, Detail: fmt.Sprintf(format, arguments...)})
}

func (m *Migration) reportProblem(kind string, subject *item, format string, arguments ...any) {
	m.addProgress(&m.progress.ProblemCount, 1)
	m.reportNote(kind, subject.String(), format, arguments...)
}

// reportError makes err, which may be nil, a problem of subject, or ends the run if it concerns every file.
func (m *Migration) reportError(ctx context.Context, subject *item, err error) {
	switch {
	case err == nil || ctx.Err() != nil:
	case errors.Is(err, errUnreachable), errors.Is(err, errNotAdministrator), errors.Is(err, errRecords):
		m.cancel(err)
	default:
		m.reportProblem(findingFailed, subject, "%v", err)
	}
}
