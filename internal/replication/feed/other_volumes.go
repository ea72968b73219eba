package feed

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/cache/lru"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A volume can adopt the plain objects outside its prefix. Those of another volume in the same bucket are not plain.

const (
	// maxVolumeObjectBytes bounds the read of a plain object that only has the name of a volume object.
	maxVolumeObjectBytes = 4096
	// maxPlainPrefixBytes bounds the memory of otherVolumeFilter.plainPrefixes.
	maxPlainPrefixBytes      = 16 << 20
	prefixOverheadBytes      = 128
	parallelPrefixCheckCount = 8
)

// CutVolumeKey returns the prefix of the volume whose volume object would have key.
func CutVolumeKey(key string) (prefix string, isVolumeKey bool) {
	prefix, isVolumeKey = strings.CutSuffix(key, volumeKey)
	return prefix, isVolumeKey && strings.HasSuffix(prefix, "/")
}

// HasVolume reports whether bucket has a volume under prefix, as far as its credentials can read. It makes one request.
func HasVolume(ctx context.Context, bucket objectstore.Store, prefix string) (bool, error) {
	object, err := bucket.Get(ctx, prefix+volumeKey, objectstore.GetOptions{Length: maxVolumeObjectBytes})
	if objectstore.IsClassified(err) { // Such as a missing, empty, archived or denied object.
		return false, nil
	}
	message := &feedpb.Volume{}
	return err == nil && record.Decode(object.Body, message) == nil && message.Id != 0, err
}

type otherVolumeFilter struct {
	objectstore.Store
	runtime   platform.Runtime
	ownPrefix string

	mu sync.Mutex
	// plainPrefixes have an object but no volume. They stay so, since no volume is created under a prefix in use.
	plainPrefixes *lru.Map[string, bool]
}

// HideOtherVolumes returns bucket with a Get to which the objects of every volume but that under ownPrefix are absent.
func HideOtherVolumes(bucket objectstore.Store, runtime platform.Runtime, ownPrefix string) objectstore.Store {
	return &otherVolumeFilter{Store: bucket, runtime: runtime, ownPrefix: ownPrefix, plainPrefixes: lru.New[string, bool](maxPlainPrefixBytes, nil)}
}

func (f *otherVolumeFilter) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	prefixes := f.listUncheckedPrefixes(key)
	if len(prefixes) == 0 {
		return f.Store.Get(ctx, key, options)
	}
	checks := platform.NewGroup(f.runtime) // They run beside the read, which they would otherwise delay.
	checks.Go(func() error {
		return platform.ForEach(ctx, f.runtime, len(prefixes), parallelPrefixCheckCount, func(ctx context.Context, index int) error {
			hasVolume, err := HasVolume(ctx, f.Store, prefixes[index])
			if hasVolume {
				return objectstore.ErrNotFound
			}
			return err
		})
	})
	object, err := f.Store.Get(ctx, key, options)
	if checkErr := checks.Wait(); checkErr != nil {
		return objectstore.Object{}, fmt.Errorf("get %q: %w", key, checkErr)
	}
	if err == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, prefix := range prefixes {
			f.plainPrefixes.Put(prefix, true, int64(len(key)+prefixOverheadBytes))
		}
	}
	return object, err
}

// listUncheckedPrefixes returns the prefixes of key that may be those of another volume.
func (f *otherVolumeFilter) listUncheckedPrefixes(key string) (prefixes []string) {
	if strings.HasPrefix(key, f.ownPrefix) {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for index := range len(key) {
		if prefix := key[:index+1]; key[index] == '/' && !f.plainPrefixes.Get(prefix) {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}
