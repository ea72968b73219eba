package platform

import (
	"errors"

	"golang.org/x/sys/unix"
)

// DropPageCache evicts the synced bytes of file from the page cache, so that the next read returns what the device holds.
func DropPageCache(file File) error {
	if cached, ok := file.(interface{ DropPageCache() error }); ok {
		return cached.DropPageCache()
	}
	return errors.ErrUnsupported
}

func (f directoryFile) DropPageCache() error {
	return f.control("fadvise", func(descriptor int) error { return unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED) })
}
