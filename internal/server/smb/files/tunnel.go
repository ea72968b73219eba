package files

import (
	"sync"
	"time"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/server/smb/files/names"
)

const (
	tunnelTimeout  = 15 * time.Second
	tunnelCapacity = 4096
)

// tunnelCache gives a file the creation time of the file that had its name moments ago, as NTFS does for
// applications that save by replacing the file. Another user's file does not get it, since merge.IsRecreated
// would take that for a save of the same document. It keeps two generations of at most tunnelCapacity names.
type tunnelCache struct {
	runtime           platform.Runtime
	mu                sync.Mutex
	current, previous map[string]tunnelEntry
}

type tunnelEntry struct {
	user         string
	creationTime int64
	removedAt    time.Time
}

// recordRemoval records that user has taken the name path from the file info.
func (c *tunnelCache) recordRemoval(user, path string, info *vfs.Info) {
	if info.IsDirectory {
		return
	}
	key := names.Fold(path)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current == nil || len(c.current) >= tunnelCapacity {
		c.previous, c.current = c.current, map[string]tunnelEntry{}
	}
	c.current[key] = tunnelEntry{user, info.CreationTime, c.runtime.Now()}
}

// take returns and forgets the creation time for a new file of user at path.
func (c *tunnelCache) take(user, path string) (int64, bool) {
	key := names.Fold(path)
	c.mu.Lock()
	defer c.mu.Unlock()
	entry, ok := c.current[key]
	if !ok {
		entry, ok = c.previous[key]
	}
	delete(c.current, key)
	delete(c.previous, key)
	return entry.creationTime, ok && entry.user == user && c.runtime.Now().Sub(entry.removedAt) < tunnelTimeout
}
