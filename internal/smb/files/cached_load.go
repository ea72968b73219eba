package files

// mayLoadWithoutRecord reports whether caching would let o load its file with no READ, and so with no load record. Linux
// keeps the page cache and lease key of an inode across renames, while a load record belongs to one user and name.
func (c *creation) mayLoadWithoutRecord(o *open) bool {
	file := getFileHandle(o.handle)
	if file == nil || !o.hasLinuxCache() || o.isNamedStream {
		return false
	}
	use := computeWriterKey(c.client, c.path)
	firstUse, wasUsed := c.server.firstCacheUses.get(o.getCacheKey())
	if !wasUsed {
		firstUse = use
	}
	c.server.firstCacheUses.add(o.getCacheKey(), firstUse)
	return c.action == createActionOpened && o.access&readDataAccess != 0 && file.HasUnrecordedBase(firstUse != use)
}
