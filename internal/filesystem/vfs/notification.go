package vfs

import (
	"strings"
	"sync"
	"time"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
)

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

// RecordNotification implements FileSystem.
func (v *Volume) RecordNotification(client Client, path string) {
	n, now, key := &v.notifications, v.now(), notificationKey{client.GUID, client.User, namespace.FoldName(path)}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.current == nil || now.Sub(n.rotationTime).Abs() > conflict.NotificationWindow {
		n.current, n.previous, n.rotationTime = map[notificationKey]time.Time{}, n.current, now
	}
	n.current[key] = now
	n.current[notificationKey{client.GUID, client.User, anyPath}] = now
}

func (n *notificationTimes) isRecent(client Client, foldedPath string, now time.Time) bool {
	key := notificationKey{client.GUID, client.User, foldedPath}
	n.mu.Lock()
	defer n.mu.Unlock()
	return min(now.Sub(n.current[key]).Abs(), now.Sub(n.previous[key]).Abs()) <= conflict.NotificationWindow
}

// followsNotification reports whether the client was notified about source shortly before this call or
// an earlier one, so that it also covers a long read.
func (h *fileHandle) followsNotification(view *replica.View, source *localstate.Snapshot) bool {
	n, now := &h.volume.notifications, h.volume.now()
	var path string
	if n.isRecent(h.client, anyPath, now) { // Most first reads need no path.
		path = namespace.FoldName(h.getPath(view))
	}
	wasNotified := path != "" && n.isRecent(h.client, path, now)
	// A notification that names no file is about the versions that have just arrived.
	for !wasNotified && source.IsRecent && path != "" {
		path = path[:max(0, strings.LastIndexByte(path, '/'))]
		wasNotified = n.isRecent(h.client, path+AnyDescendant, now)
	}
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	h.reads.followsNotification = h.reads.followsNotification || wasNotified
	return h.reads.followsNotification
}
