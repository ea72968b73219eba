package verifier

import (
	"context"
	"sync"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/tools/stored"
)

// checkListability reports the current key of an adopted file if a listing omits it, since a copying tool then does too.
func (v *Verifier) checkListability(ctx context.Context, path, key string) error {
	for index := range len(key) {
		if key[index] != '/' {
			continue
		}
		prefix := key[:index+1]
		check, _ := v.listabilityChecks.LoadOrStore(prefix, sync.OnceValues(func() (bool, error) { return v.hasListedKey(ctx, prefix) }))
		if isListed, err := check.(func() (bool, error))(); err != nil {
			return err
		} else if !isListed {
			v.report(KindImport, path, "the store lists nothing beneath %q, so a copy would lack key %q: delete every version of key %q", prefix, key, key[:index])
			return nil
		}
	}
	return nil
}

func (v *Verifier) hasListedKey(ctx context.Context, prefix string) (isListed bool, err error) {
	err = objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) (err error) {
		isListed, err = stored.HasListedKey(ctx, v.volume.Bucket.List, prefix)
		return err
	})
	return isListed, err
}
