package files

import (
	"slices"
	"time"
)

// A version is made when a written handle closes. A client with handle caching holds that CLOSE back, so
// the server takes handle caching away on its own initiative. Write caching is harmless without it,
// because a client sends its data before it closes. See journal/leases-and-publication.md.
const (
	// writeIdleTimeout is how long a lease keeps handle caching after the last write.
	writeIdleTimeout = 100 * time.Millisecond
	// writeCachingTimeout is how long a writable open may have both write and handle caching, with which
	// the client could hold back a whole save.
	writeCachingTimeout = 10 * time.Second
	// deferredCloseTimeout is how long an open waits for a CLOSE that a client may be holding back.
	deferredCloseTimeout = 2 * time.Second
)

// schedulePublication arms the timer that lowers l, if it has handle caching and one of its opens has
// written or may write. The caller holds node.mu.
func (s *Server) schedulePublication(l *lease) {
	if l == nil || l.state&cachingHandle == 0 {
		return
	}
	hasWritten, mayHaveWritten := l.summarizeWrites()
	timeout := writeIdleTimeout
	if !hasWritten {
		if !mayHaveWritten || !l.publicationDeadline.IsZero() {
			return
		}
		timeout = writeCachingTimeout
	}
	if l.publicationDeadline.IsZero() {
		l.latestPublicationTime = time.Now().Add(writeCachingTimeout)
	}
	timeout = min(timeout, time.Until(l.latestPublicationTime))
	l.publicationDeadline = time.Now().Add(timeout)
	if l.publicationTimer == nil {
		l.publicationTimer = time.AfterFunc(timeout, func() { s.breakForPublication(l) })
	} else {
		l.publicationTimer.Reset(timeout)
	}
}

// mayDeferSave reports whether the client may be holding back the CLOSE of a save that its application has completed.
func (l *lease) mayDeferSave() bool {
	return l.state&cachingHandle != 0 && slices.ContainsFunc(l.opens, func(o *open) bool { return o.hasWritten && o.writeRecord != nil })
}

// mayReusePinnedOpen reports whether the client could serve a later open with a cached handle of the current version.
func (l *lease) mayReusePinnedOpen() bool {
	return !l.isOplock() && l.state&cachingHandle != 0 && slices.ContainsFunc(l.opens, func(o *open) bool { return o.isPinned })
}

// mustAwaitDeferredSave starts the breaks for publication that an open for attributes needs to get the size of
// another mount's completed save, and reports whether it must wait for them. The caller holds n.mu.
func (c *creation) mustAwaitDeferredSave(n *node, o *open) (mustWait bool) {
	if c.isPublicationOverdue() {
		return false
	}
	for _, l := range o.stream.leases {
		if !l.isOplock() && l.mayDeferSave() && !slices.ContainsFunc(l.opens, o.mayShareMountWith) && l.findSession() != nil {
			c.requestDeferredCloses(n, l)
			mustWait = true
		}
	}
	return mustWait || slices.ContainsFunc(n.opens, o.awaitsLateSave)
}

// mustAwaitOwnCloses makes a client send the CLOSEs that it holds back before it overwrites the file through o, and
// reports whether o must wait for them. A later CLOSE of an earlier open then is an application's, and saves.
// Opens in place cause no break: without cached handles, parallel appends on Linux overwrite each other. The caller holds n.mu.
func (c *creation) mustAwaitOwnCloses(n *node, o *open) bool {
	index := slices.IndexFunc(o.stream.leases, func(l *lease) bool { return l.isHeldBy(o) && l.countWriters() > 0 })
	if index < 0 || !o.wasOverwritten {
		return false
	}
	l := o.stream.leases[index]
	if o.hasAwaitedCloses = l.state&cachingHandle == 0; o.hasAwaitedCloses || c.isPublicationOverdue() || l.findSession() == nil {
		return false
	}
	c.requestDeferredCloses(n, l)
	return true
}

func (l *lease) countWriters() (count int) {
	for _, o := range l.opens {
		if o.access&writeDataAccess != 0 {
			count++
		}
	}
	return count
}

// mustForwardCloses reports whether handle caching would undo mustAwaitOwnCloses. o is about to join l.
func (l *lease) mustForwardCloses(o *open) bool {
	return o.hasAwaitedCloses || l.countWriters() > 1 && slices.ContainsFunc(l.opens, func(other *open) bool { return other.hasAwaitedCloses })
}

func (c *creation) isPublicationOverdue() bool {
	return !c.publicationDeadline.IsZero() && !time.Now().Before(c.publicationDeadline)
}

// requestDeferredCloses breaks the handle caching of l, and wakes the request at its publicationDeadline.
func (c *creation) requestDeferredCloses(n *node, l *lease) {
	c.server.beginBreak(l, cachingRead|cachingWrite)
	l.isPublishing = true
	if c.publicationDeadline.IsZero() {
		c.publicationDeadline = time.Now().Add(deferredCloseTimeout)
		n.broadcastAt(c.publicationDeadline)
	}
}

// summarizeWrites reports whether an open of l has written, and whether one has created its file or can
// hold cached writes.
func (l *lease) summarizeWrites() (hasWritten, mayHaveWritten bool) {
	for _, o := range l.opens {
		hasWritten = hasWritten || o.hasWritten
		mayHaveWritten = mayHaveWritten || o.isModified || o.wasCreated || l.state&cachingWrite != 0 && o.access&writeDataAccess != 0
	}
	return hasWritten, mayHaveWritten
}

// breakForPublication has no acknowledgement timeout, because no request waits for it. If the connection
// turns out to be lost, disconnectOpen withdraws the break and the handle stays durable.
func (s *Server) breakForPublication(l *lease) {
	l.node.mu.Lock()
	defer l.node.mu.Unlock()
	if time.Now().Before(l.publicationDeadline) {
		return
	}
	l.publicationDeadline = time.Time{}
	if hasWritten, mayHaveWritten := l.summarizeWrites(); !hasWritten && !mayHaveWritten || l.findSession() == nil {
		return
	}
	// The acknowledgement would abort a save whose handle is still to be reclaimed. attachOpen schedules the break again.
	isAwaited := func(o *open) bool { return o.state == openDisconnected }
	if slices.ContainsFunc(l.opens, isAwaited) && !slices.ContainsFunc(l.opens, func(o *open) bool { return o.isModified && !isAwaited(o) }) {
		return
	}
	// An open that has changed nothing keeps handle caching, and with it its durability.
	state := cachingRead | cachingHandle
	for _, o := range l.opens {
		if o.isModified || o.wasCreated {
			state = cachingRead | cachingWrite
		}
	}
	if l.state&cachingHandle != 0 && l.state&^state != 0 {
		s.beginBreak(l, state)
		l.isPublishing = true
	}
}
