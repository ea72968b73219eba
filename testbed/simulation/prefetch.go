package simulation

import "sitefs/internal/filesystem/vfs"

// openWithPrefetch opens name as a file server does, so that the handle's misses start the download of other files.
func (s *session) openWithPrefetch(name string, options vfs.OpenOptions) (vfs.Handle, error) {
	handle, err := s.site.Volume.Open(s.ctx, s.identity, name, options)
	if enabler, isLiveFile := handle.(vfs.PrefetchEnabler); isLiveFile && err == nil {
		enabler.EnablePrefetch(func(string, []byte) bool { return true })
	}
	return handle, err
}
