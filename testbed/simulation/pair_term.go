package simulation

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/server/site"
)

// term is one period in which a member answers clients. Unlike a single gateway's process, it ends on disks
// that stay in use, so it does what the SMB server does: it withholds responses while the member has no
// lease, and aborts the open handles at its end.
type term struct {
	owner            *memberMachine
	process          *process
	site             *site.Site
	writeLock        *platform.Semaphore
	waitUntilCurrent func(context.Context) error
	// suspectsSplit reports whether the site takes either precaution against load records at the peer.
	suspectsSplit func() bool
	handles       []vfs.Handle
	requestCount  int
}

// maySuspectSplit reports whether docs/pairs.md lets the member assume that its peer has load records, and the member does.
func (t *term) maySuspectSplit() bool {
	m := t.owner
	m.observePeer()
	return m.peer.isBehind && (m.wasPeerSilent || m.wasPeerHeardUnmerged) && t.suspectsSplit()
}

// runRequest returns the result of request if the client would get it.
func (t *term) runRequest(request func() error) error {
	if t.process.isDead {
		return errGatewayDown
	}
	if office := t.owner.pair.office; t.maySuspectSplit() {
		office.suspectRequestCount++
		office.takeoverTime = t.owner.aloneSince
	}
	t.requestCount++
	err := request()
	t.requestCount--
	start := t.owner.scheduler.Now()
	if t.waitUntilCurrent(t.process.ctx) != nil && !t.process.isDead {
		t.owner.endTerm()
	}
	if t.process.isDead {
		return errGatewayDown
	}
	if wait := t.owner.scheduler.Now() - start; wait > takeoverBound && t.owner.isHealthySince(start) {
		t.owner.fail("P5: %s withheld a response for %v although it had no fault", t.owner.name, wait)
	}
	t.owner.pair.observeService(t.owner)
	return err
}

func (t *term) abortHandles(ctx context.Context) {
	for t.requestCount > 0 {
		t.owner.scheduler.Sleep(10 * time.Millisecond)
	}
	for _, handle := range t.handles {
		// A disconnect just after a create leaves an empty file, as on any server. The model has no such content.
		if info, _ := handle.Info(); !handle.WasCreated() || info.Size > 0 {
			_ = handle.Abort(ctx) // Nobody receives the error.
		}
	}
}

// openHandle opens name at the session's gateway.
func (s *session) openHandle(name string, options vfs.OpenOptions) (handle vfs.Handle, err error) {
	t := s.process.term
	if t == nil {
		return s.openWithPrefetch(name, options)
	}
	err = t.runRequest(func() (err error) {
		if handle, err = s.openWithPrefetch(name, options); err == nil {
			t.handles = append(t.handles, handle)
		}
		return err
	})
	return termHandle{handle, t}, err
}

// termHandle passes the requests that the workload makes through term.runRequest.
type termHandle struct {
	vfs.Handle
	term *term
}

func (h termHandle) OpenData(ctx context.Context, options vfs.DataOptions) error {
	return h.term.runRequest(func() error { return h.Handle.OpenData(ctx, options) })
}

func (h termHandle) ReadAt(ctx context.Context, buffer []byte, offset int64) (count int, err error) {
	err = h.term.runRequest(func() (err error) {
		count, err = h.Handle.ReadAt(ctx, buffer, offset)
		return err
	})
	return count, err
}

func (h termHandle) WriteAt(ctx context.Context, data []byte, offset int64) error {
	return h.term.runRequest(func() error { return h.Handle.WriteAt(ctx, data, offset) })
}

func (h termHandle) Truncate(ctx context.Context, size int64) error {
	return h.term.runRequest(func() error { return h.Handle.Truncate(ctx, size) })
}

func (h termHandle) Flush(ctx context.Context) error {
	return h.term.runRequest(func() error { return h.Handle.Flush(ctx) })
}

func (h termHandle) UnlockRange(ctx context.Context, offset, length uint64) {
	_ = h.term.runRequest(func() error {
		h.Handle.UnlockRange(ctx, offset, length)
		return nil
	})
}

func (h termHandle) SetMetadata(ctx context.Context, change vfs.MetadataChange) error {
	return h.term.runRequest(func() error { return h.Handle.SetMetadata(ctx, change) })
}

func (h termHandle) Rename(ctx context.Context, newPath string, replace bool) error {
	return h.term.runRequest(func() error { return h.Handle.Rename(ctx, newPath, replace) })
}

func (h termHandle) Remove(ctx context.Context) error {
	return h.term.runRequest(func() error { return h.Handle.Remove(ctx) })
}

func (h termHandle) Close(ctx context.Context) error { return h.release(ctx, h.Handle.Close) }

func (h termHandle) Abort(ctx context.Context) error { return h.release(ctx, h.Handle.Abort) }

func (h termHandle) release(ctx context.Context, closeHandle func(context.Context) error) error {
	return h.term.runRequest(func() error {
		h.term.handles = slices.DeleteFunc(h.term.handles, func(other vfs.Handle) bool { return other == h.Handle })
		return closeHandle(ctx)
	})
}
