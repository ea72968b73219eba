// Package migration copies a tree from an SMB server to a gateway, with its ACLs, owners, times,
// attributes and named streams, and keeps the copy up to date until the cut-over.
//
// One rule decides every change. A record holds the state of each name at both ends when it was last copied. A
// part of the destination is replaced or deleted only if it is still as recorded. Otherwise it stays, and the
// source's content arrives under another name. Each change of the destination is stored before it is made.
package migration

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/storage/kv"
	"sitefs/internal/tools/migration/remote"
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
	findingFailed     = "failed"
	findingAccess     = "access-removed"
	findingLink       = "link"
	findingConflict   = "conflict"
	findingMissing    = "missing-at-destination"
	findingNotDeleted = "not-deleted"
	findingSource     = "source"
	findingHidden     = "hidden"
)

// Values of Config.SourceType.
const (
	// SourceUnix checks every directory of a path, and applies POSIX rules to the entries of an ACL.
	SourceUnix = "unix"
	// SourceWindows checks only a file's own ACL, as a gateway does.
	SourceWindows = "windows"
)

// Config configures a Migration.
type Config struct {
	Source, Destination Location
	// State holds the records between runs.
	State kv.Store
	// ConnectionCount is the number of connections to each server, and of files in progress.
	ConnectionCount int
	// ReadsContent also reads the copies whose size and write time are as recorded.
	ReadsContent bool
	// IsQuick does not read the source's files whose metadata is as recorded. An edit can leave that unchanged.
	IsQuick bool
	// ConfirmsDeletions deletes the copy of every name that the source does not find, also if it may only be hidden or offline.
	ConfirmsDeletions bool
	// SourceType may be empty for Samba. Any other server is then taken for SourceUnix, which is a problem.
	SourceType string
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
	// UnreadCount counts the files that Config.IsQuick has left unread.
	UnreadCount    int64 `json:"unread_count"`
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
	filtersListings bool
	isSamba         bool
	// localShare is nil unless the source is a Samba share of this host.
	localShare    *localShare
	lookUpAccount accountLookup
	closedParents closedParentTable
	sourceNames   sourceNameSet
	cancel        context.CancelCauseFunc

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
		closedParents: closedParentTable{byFileID: map[uint64]*closedParent{}},
		sourceNames:   sourceNameSet{seed: maphash.MakeSeed(), hashes: map[uint64]struct{}{}},
	}
}

// Run visits the whole source once. A file that it cannot copy is a finding and counts in Progress.ProblemCount. An
// error means that the run has ended early.
func (m *Migration) Run(ctx context.Context) error {
	guid, err := m.records.loadClientGUID()
	if err != nil {
		return err
	}
	m.config.Destination.ClientGUID, m.config.Source.RequestsLeases = guid, true
	ctx, m.cancel = context.WithCancelCause(ctx)
	defer m.cancel(nil)
	m.lookUpAccount = newAccountLookup(ctx, m.config.Source.Endpoint)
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
	if err = m.syncSource(ctx); ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return errors.Join(err, m.records.Sync())
}

func (m *Migration) syncSource(ctx context.Context) error {
	interrupted, err := m.records.listInterruptedItems()
	if err != nil {
		return err
	}
	for _, subject := range interrupted {
		m.reportError(ctx, subject, m.withWorker(ctx, func(w *worker) error { return w.settleChange(subject) }))
	}
	if err := m.withWorker(ctx, func(w *worker) error { return w.inspectServer(ctx) }); err != nil {
		return fmt.Errorf("open %s: %w", m.config.Source, err)
	}
	if err := checkSharePermissions(ctx, m.config.Source.Endpoint); err != nil {
		m.reportProblem(findingSource, &item{parent: &directory{sourcePath: m.config.Source.Path}}, "%v", err)
	}
	if m.checksTraversal {
		m.indexSourceNames(ctx, &item{parent: &directory{sourcePath: m.config.Source.Path}})
		m.indexClosedDirectories(ctx, &item{parent: &directory{}})
	}
	var root *item
	err = m.withWorker(ctx, func(w *worker) (err error) {
		root, err = w.findRoot()
		return err
	})
	if err != nil {
		return err
	}
	return m.syncTree(ctx, root)
}

// inspectServer finds out how the source checks access, and reports what keeps a run from being complete.
func (w *worker) inspectServer(ctx context.Context) error {
	err := w.source.Update(w.config.Source.Path, security.FileReadAttributes, func(file *remote.File) (err error) {
		w.isSamba, err = file.IsServedBySamba()
		return err
	})
	if err != nil {
		return err
	}
	w.checksTraversal, w.filtersListings = w.config.SourceType != SourceWindows, w.source.FiltersListings
	root := &item{parent: &directory{sourcePath: w.config.Source.Path}}
	if !w.isSamba && w.config.SourceType == "" {
		w.reportProblem(findingSource, root, "the server is not Samba and --source-type is not set, so ACLs are reduced as for a Unix server")
	}
	if w.filtersListings {
		w.reportProblem(findingSource, root, "the share has access-based enumeration, so it may hide files from the account: turn that off, or copy from a second share without it")
	}
	if !w.isSamba {
		return nil
	}
	if w.localShare, err = w.findLocalShare(ctx); errors.Is(err, remote.ErrDisconnected) {
		return err
	} else if err != nil {
		w.reportProblem(findingSource, root, "Samba can hide files, links and share options such as valid users from a client: run the command as root on the server itself (%v)", err)
	} else if limits := w.localShare.options.listAccessLimits(); len(limits) > 0 {
		w.reportProblem(findingSource, root, "the share's options %q keep out users whom the copies admit: move them into the source's ACLs, and remove them", limits)
	}
	return nil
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
