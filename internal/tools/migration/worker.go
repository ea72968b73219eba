package migration

import (
	"context"
	"errors"
	"fmt"
	"time"

	"sitefs/internal/server/smb/wire"
	"sitefs/internal/tools/migration/remote"
)

const (
	// reconnectTimeout outlasts the restart of a server.
	reconnectTimeout = 5 * time.Minute
	retryInterval    = time.Second
	// maxAttemptCount bounds the attempts for a file that changes, is in use or takes the connection with it.
	maxAttemptCount = 3
)

var (
	// errUnreachable and errNotAdministrator end the run.
	errUnreachable      = errors.New("a server is unavailable")
	errNotAdministrator = errors.New("the destination account may not assign owners: add it to the gateway's smb.administrators")
)

// worker is one connection to each server. One goroutine uses it at a time.
type worker struct {
	*Migration
	source, destination *remote.Share
}

func (w *worker) close() {
	for _, share := range []*remote.Share{w.source, w.destination} {
		if share != nil {
			share.Close()
		}
	}
}

// connect replaces the connections that are absent or lost, and retries for timeout.
func (w *worker) connect(ctx context.Context, timeout time.Duration) (err error) {
	if w.source, err = reconnect(ctx, w.source, w.config.Source.Endpoint, timeout); err != nil {
		return fmt.Errorf("%w: source: %w", errUnreachable, err)
	}
	if w.destination, err = reconnect(ctx, w.destination, w.config.Destination.Endpoint, timeout); err != nil {
		return fmt.Errorf("%w: destination: %w", errUnreachable, err)
	}
	return nil
}

func reconnect(ctx context.Context, share *remote.Share, endpoint remote.Endpoint, timeout time.Duration) (*remote.Share, error) {
	if share != nil && share.IsConnected() {
		return share, nil
	}
	for deadline := time.Now().Add(timeout); ; {
		share, err := remote.Connect(ctx, endpoint)
		if !errors.Is(err, remote.ErrDisconnected) || !time.Now().Before(deadline) || sleep(ctx, retryInterval) != nil {
			return share, err
		}
	}
}

// queryPipes calls query with a new connection to the named pipes of server. It retries, because Samba starts and stops their services on demand.
func queryPipes[T any](ctx context.Context, server remote.Endpoint, query func(pipes *remote.Share) (T, error)) (result T, err error) {
	server.Share = remote.PipeShare
	for attemptCount := 1; ; attemptCount++ {
		var pipes *remote.Share
		if pipes, err = remote.Connect(ctx, server); err == nil {
			result, err = query(pipes)
			pipes.Close()
		}
		if err == nil || attemptCount == maxAttemptCount || sleep(ctx, retryInterval) != nil {
			return result, err
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}

// withWorker runs step on an idle worker.
func (m *Migration) withWorker(ctx context.Context, step func(*worker) error) error {
	return (<-m.idleWorkers).runAndRelease(ctx, step)
}

// runAndRelease runs step, which must be repeatable, until its result is final. The worker is idle afterwards.
func (w *worker) runAndRelease(ctx context.Context, step func(*worker) error) error {
	defer func() { w.idleWorkers <- w }()
	w.journalMu.RLock()
	err := w.runWithRetries(ctx, step)
	w.journalMu.RUnlock()
	if !remote.HasStatus(err, wire.StatusDiskFull) {
		return err
	}
	// Unfinished copies cannot be uploaded, so together they could fill the journal for good.
	w.journalMu.Lock()
	defer w.journalMu.Unlock()
	for previous := (*journalFullError)(nil); ; {
		if err = w.runWithRetries(ctx, step); !remote.HasStatus(err, wire.StatusDiskFull) {
			return err
		}
		current, _ := errors.AsType[*journalFullError](err)
		if current.isPermanent(previous) {
			return fmt.Errorf("the file is larger than the gateway's journal.max_size or free disk space allows: %w", err)
		}
		previous = current
		w.waitingNotices.Do(func() {
			w.reportNote(findingWaiting, w.config.Destination.String(), "the gateway's journal is full; the migration goes on as it is uploaded")
		})
		if err := sleep(ctx, 5*retryInterval); err != nil {
			return err
		}
	}
}

func (w *worker) runWithRetries(ctx context.Context, step func(*worker) error) error {
	for attemptCount := 1; ; attemptCount++ {
		if err := w.connect(ctx, reconnectTimeout); err != nil {
			return err
		}
		err := step(w)
		if remote.HasStatus(err, wire.StatusInvalidOwner) {
			return errNotAdministrator
		}
		isTransient := errors.Is(err, remote.ErrDisconnected) || errors.Is(err, errChangedDuringRead) || errors.Is(err, remote.ErrLeaseBroken) ||
			remote.HasStatus(err, wire.StatusSharingViolation, wire.StatusFileLockConflict, wire.StatusDeletePending)
		if !isTransient || attemptCount == maxAttemptCount || sleep(ctx, retryInterval) != nil {
			return err
		}
	}
}

// journalFullError is a refused write, with the use of the gateway's journal at that time.
type journalFullError struct {
	error
	// writtenBytes is what the gateway accepted of this file. otherBytes is the rest of its used space, which in an outage is most of the volume.
	writtenBytes, otherBytes int64
}

func (e *journalFullError) Unwrap() error { return e.error }

// isPermanent reports whether waiting cannot help: the file takes most of the journal, and the rest has not shrunk. Both errors may be nil.
func (e *journalFullError) isPermanent(previous *journalFullError) bool {
	return e != nil && previous != nil && e.writtenBytes > e.otherBytes && e.otherBytes >= previous.otherBytes
}
