package smbclient

import (
	"cmp"
	"errors"
	"slices"

	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
)

// OpenOptions selects more than read access to an existing file.
type OpenOptions struct {
	Write bool
	// Overwrite empties or creates the file.
	Overwrite bool
	// DeniesWriters sets a share mode. Only Windows does so.
	DeniesWriters bool
	mayCreate     bool
}

// Descriptor is a program's open file.
type Descriptor struct {
	handle     *handle
	hasWritten bool
}

// Open uses a handle that the client has already, if the system would.
func (c *Client) Open(name string, options OpenOptions) (_ *Descriptor, err error) {
	f := c.getFile(name)
	defer f.lock()()
	if f.name != name {
		return nil, errors.New("the client has replaced the file during the open")
	}
	options.DeniesWriters = options.DeniesWriters && c.System == Windows
	truncatesAfterOpen := options.Overwrite && c.System == MacOS
	options.Overwrite = options.Overwrite && !truncatesAfterOpen
	h := f.findReusableHandle(options)
	if h == nil {
		if options.mayCreate = truncatesAfterOpen; c.System == MacOS {
			f.closeCachedHandles()
		}
		if h, err = f.openHandle(options); err != nil {
			return nil, err
		}
		f.handles = append(f.handles, h)
	} else if len(h.descriptors) > 0 {
		c.Counts.SharedHandleCount++
	}
	opened := &Descriptor{handle: h}
	if h.descriptors = append(h.descriptors, opened); c.System == MacOS {
		h.replaceOtherHandles()
	}
	if options.Overwrite && c.System == Linux { // For O_TRUNC, it overwrites, flushes and sets the size.
		truncatesAfterOpen, h.writeError = true, h.flush()
	}
	if opened.hasWritten = truncatesAfterOpen; truncatesAfterOpen {
		_ = h.truncate(0) // The first write gets the error.
	}
	return opened, nil
}

func (f *file) findReusableHandle(options OpenOptions) *handle {
	for _, h := range f.handles {
		isSuitable := !options.Overwrite && h.writeError == nil && (h.options == options || f.System != Windows && !options.Write)
		isCached := len(h.descriptors) == 0 && h.holdsLease() && h.mayCache(cachesHandles)
		isShareable := len(h.descriptors) > 0 && f.System != Windows
		if isSuitable && (isCached || isShareable) {
			return h
		}
	}
	return nil
}

// replaceOtherHandles gives h the descriptors of the file's other handles, and closes those.
func (h *handle) replaceOtherHandles() {
	for _, other := range slices.Clone(h.handles) {
		if other == h {
			continue
		}
		for _, moved := range other.descriptors {
			moved.handle = h
		}
		h.descriptors, other.descriptors = append(h.descriptors, other.descriptors...), nil
		_ = other.close() // No program waits for the result.
	}
}

// ReadPage returns less than PageBytes at the end of the file.
func (d *Descriptor) ReadPage(index int) (data []byte, err error) {
	defer d.handle.lock()()
	h := d.handle
	for _, other := range slices.Clone(h.handles) {
		if other.dirtyPages[index] != nil {
			_ = other.writeBack() // The writer's next call gets the error.
		}
	}
	err = h.retry(func() (err error) {
		var isCached bool
		if data, isCached = h.pages[index]; isCached && h.mayCache(cachesReads) {
			h.Counts.CachedReadCount++
			return nil
		}
		purgeCount := h.purgeCount
		if data, err = h.fetchPage(index); err == nil && h.mayCache(cachesReads) && h.purgeCount == purgeCount {
			h.pages[index] = data
		}
		return err
	})
	return data, err
}

// WritePage writes at most PageBytes at the start of a page.
func (d *Descriptor) WritePage(index int, data []byte) error {
	defer d.handle.lock()()
	h := d.handle
	d.hasWritten, h.dirtyPages[index] = true, data
	delete(h.pages, index)
	if h.writeError == nil && h.mayCache(cachesWrites) {
		h.Counts.CachedWriteCount++
		return nil
	}
	return h.writeBack()
}

// Truncate sets the size of the file.
func (d *Descriptor) Truncate(size int) error {
	defer d.handle.lock()()
	d.hasWritten = true
	return d.handle.truncate(size)
}

// LockRange takes an exclusive byte-range lock without waiting.
func (d *Descriptor) LockRange(offset, length uint64) error {
	d.handle.Counts.LockCount++
	return d.sendLock(offset, length, lockFlagsExclusive)
}

// UnlockRange releases the lock of LockRange.
func (d *Descriptor) UnlockRange(offset, length uint64) error {
	return d.sendLock(offset, length, lockFlagsUnlock)
}

// sendLock writes back first. After an error the handle may hold the lock, so it is neither cached nor reused.
func (d *Descriptor) sendLock(offset, length, flags uint64) error {
	defer d.handle.lock()()
	h := d.handle
	if h.writeBack() == nil {
		h.writeError = h.send(func(id wire.FileID) smbtest.Request { return smbtest.NewLock(id, offset, length, flags) })
	}
	return h.writeError
}

// WriteStream replaces a named stream of the file through a handle of its own. It is not repeated after a lost connection.
func (d *Descriptor) WriteStream(streamName string, data []byte) error {
	defer d.handle.lock()()
	h := d.handle
	s, err := h.waitForSession()
	if err != nil || h.name == "" || h.lossError != nil {
		return cmp.Or(err, h.lossError, errors.New("the client has removed or replaced the file"))
	}
	return h.exchange(s, func([]byte) { h.Counts.StreamWriteCount++ }, h.encodeStreamWrite(h.name+":"+streamName, data)...)
}

// Sync is fsync.
func (d *Descriptor) Sync() error {
	defer d.handle.lock()()
	return d.handle.flush()
}

// Close sends the descriptor's cached writes, which macOS also flushes. The last descriptor of a handle sends its
// CLOSE, unless the lease lets it defer that.
func (d *Descriptor) Close() (err error) {
	defer d.handle.lock()()
	h := d.handle
	if d.hasWritten && h.System == MacOS {
		err = h.flush()
	} else if d.hasWritten {
		err = h.writeBack()
	}
	h.descriptors = slices.DeleteFunc(h.descriptors, func(other *Descriptor) bool { return other == d })
	mayDefer := h.breakTime.IsZero() && (h.mayCache(cachesAll) || h.System != Linux && h.mayCache(cachesHandles))
	switch {
	case len(h.descriptors) > 0 && h.System == Linux:
		return cmp.Or(err, ErrCloseUnconfirmed)
	case len(h.descriptors) > 0:
		return err
	case mayDefer && cmp.Or(err, h.writeError, h.lossError) == nil:
		h.deferClose()
		return nil
	}
	if h.options.Write && slices.ContainsFunc(h.handles, func(other *handle) bool { return other != h && other.options.Write }) {
		h.OnCloseBesideWriter(h.name)
	}
	return cmp.Or(err, h.close())
}

// UpgradeLease asks for lost caching by a compound of CREATE and CLOSE, as macOS periodically does for an open file.
func (d *Descriptor) UpgradeLease() {
	defer d.handle.lock()()
	if h := d.handle; h.System == MacOS && !h.mayCache(cachesAll) {
		_ = h.exchange(h.session, func(body []byte) { // Without a reply the lease stays as it is.
			if lease := findContext(body, "RqLs"); lease != nil && h.hasLease && h.lossError == nil {
				h.applyLease(lease)
			}
		}, h.encodeCreate(h.options), smbtest.NewClose(smbtest.PreviousFile).Related())
	}
}

// GetCachedPages returns the pages that the file's cache holds, by index. The caller must not change them.
func (d *Descriptor) GetCachedPages() map[int][]byte { return d.handle.pages }

// HasWritableHandle reports whether the file's cache has a handle with write access, even a cached one.
func (d *Descriptor) HasWritableHandle() bool {
	return slices.ContainsFunc(d.handle.handles, func(h *handle) bool { return h.options.Write })
}
