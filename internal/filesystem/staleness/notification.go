package staleness

import (
	"strings"
	"sync"
	"time"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
)

// AnyDescendant follows the path of a directory in a notification that does not say which file changed.
const AnyDescendant = "/*"

// anyPath is the path under which a client's latest notification is repeated.
const anyPath = "*"

type notificationKey struct {
	guid       [16]byte
	user, path string
}

// notificationTimes keeps two generations of entries, and drops the older once per conflict.NotificationWindow.
type notificationTimes struct {
	mu                sync.Mutex
	current, previous map[notificationKey]time.Time
	rotationTime      time.Time
}

// RecordNotification records that client was just notified of a change to path, so that a previewer's read is no load.
func (tracker *Tracker) RecordNotification(client localstate.Client, path string) {
	n, now, key := &tracker.notifications, tracker.now(), notificationKey{client.GUID, client.User, namespace.FoldName(path)}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.current == nil || now.Sub(n.rotationTime).Abs() > conflict.NotificationWindow {
		n.current, n.previous, n.rotationTime = map[notificationKey]time.Time{}, n.current, now
	}
	n.current[key] = now
	n.current[notificationKey{client.GUID, client.User, anyPath}] = now
}

func (n *notificationTimes) isRecent(client localstate.Client, foldedPath string, now time.Time) bool {
	key := notificationKey{client.GUID, client.User, foldedPath}
	n.mu.Lock()
	defer n.mu.Unlock()
	return min(now.Sub(n.current[key]).Abs(), now.Sub(n.previous[key]).Abs()) <= conflict.NotificationWindow
}

// followsNotification reports whether the client was notified about source shortly before this call or
// an earlier one, so that it also covers a long read.
func (reader Reader) followsNotification(view *replica.View, source *localstate.Snapshot) bool {
	n, now := &reader.Tracker.notifications, reader.Tracker.now()
	var path string
	if n.isRecent(reader.Client, anyPath, now) { // Most first reads need no path.
		path = namespace.FoldName(reader.File.GetPath(view))
	}
	wasNotified := path != "" && n.isRecent(reader.Client, path, now)
	// A notification that names no file is about the versions that have just arrived.
	for !wasNotified && source.IsRecent && path != "" {
		path = path[:max(0, strings.LastIndexByte(path, '/'))]
		wasNotified = n.isRecent(reader.Client, path+AnyDescendant, now)
	}
	return reader.File.LatchNotification(wasNotified)
}
