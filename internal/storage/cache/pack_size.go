package cache

// A relay forwards a pack only once it has all of it, and the entry waits until the store has the last one. So a save
// that other sites may be waiting for starts with small packs. Each costs a put, and beyond smallPackCount of them the
// time for one full pack is a small part of the transfer. journal/one-store-write.md has the figures.

const (
	smallPacksPerPack = 4
	smallPackCount    = 32
	// The link keeps up with a writer while less than maxKeptUpPackCount full packs are in flight.
	maxKeptUpPackCount = 4
)

// getPackBytes returns the size at which a pack is uploaded if startedCount packs of its content precede it.
// isAnnounced says that other sites are offered the packs.
func (c *Cache) getPackBytes(startedCount int, isAnnounced bool) int64 {
	if isAnnounced && startedCount < smallPackCount && c.config.ArePacksForwarded != nil && c.config.ArePacksForwarded() {
		return c.config.PackBytes / smallPacksPerPack
	}
	return c.config.PackBytes
}

func (w *packWriter) getPackBytes() int64 {
	_, isAnnounced := w.ctx.Value(packObserverKey{}).(PackObserver)
	return w.cache.getPackBytes(len(w.started), isAnnounced)
}

// getStreamedPackBytes is getPackBytes for a stream. While the link keeps up with the writer, what has not left at the close
// delays the save, so packs stay small. hasCaughtUp means that no further chunk has been hashed.
func (w *WorkingCopy) getStreamedPackBytes(hasCaughtUp bool) int64 {
	c, s := w.cache, w.stream
	if c.uploadWindow.GetUsedBytes() >= maxKeptUpPackCount*c.config.PackBytes {
		return c.getPackBytes(len(s.packs), !s.isBacklog)
	}
	packBytes := c.getPackBytes(0, !s.isBacklog)
	if hasCaughtUp && packBytes < c.config.PackBytes {
		return packBytes * 3 / 4 // A write of packBytes yields slightly more or less.
	}
	return packBytes
}
