package vfs

// CacheJoiner is implemented by the handles of live files.
type CacheJoiner interface {
	// JoinCache gives an open handle the DataOptions.CacheKey key, although its client caches nothing. It does not block.
	JoinCache(key [16]byte)
}

func (h *fileHandle) JoinCache(key [16]byte) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	if h.pass.isUnleased = true; !h.isClosed && h.cacheKey != key {
		h.cacheKey = key
		h.node.refreshRecords()
	}
}
