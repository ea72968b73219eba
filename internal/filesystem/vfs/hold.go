package vfs

import (
	"sync"

	"sitefs/internal/storage/record"
)

// HoldContent keeps stored content from the collector until release is called.
func (v *Volume) HoldContent(content *record.Content) (release func()) {
	v.config.Cache.Retain(content)
	return sync.OnceFunc(func() { v.config.Cache.Release(content) })
}
