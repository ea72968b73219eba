package vfs

// ReadCheck reports whether a user may read the file at path, which stores securityDescriptor. It may be called after
// the request and the handle have ended. It calls FileSystem.Stat, so the caller must hold no lock of the volume.
type ReadCheck = func(path string, securityDescriptor []byte) bool

// PrefetchEnabler is implemented by the handles of live files.
type PrefetchEnabler interface {
	// EnablePrefetch lets the handle's reads start the download of other files that mayRead accepts.
	EnablePrefetch(mayRead ReadCheck)
}

// EnablePrefetch implements PrefetchEnabler.
func (h *fileHandle) EnablePrefetch(mayRead ReadCheck) { h.mayRead.Store(&mayRead) }

// getReadCheck returns the argument of EnablePrefetch, or nil.
func (h *fileHandle) getReadCheck() ReadCheck {
	if mayRead := h.mayRead.Load(); mayRead != nil {
		return *mayRead
	}
	return nil
}
