package objectstore

import (
	"context"
	"fmt"

	"sitefs/internal/platform"
)

// VisitVersions lists the versions under prefix, with retries. It calls visit for each page, with
// all versions of each key, newest first. visit may delete what it is given.
func VisitVersions(ctx context.Context, runtime platform.Runtime, store Store, prefix string, visit func(keys [][]ObjectInfo) error) error {
	var keys [][]ObjectInfo
	for options := (ListOptions{Prefix: prefix}); ; {
		var page Page
		err := Retry(ctx, runtime, func(ctx context.Context) (err error) {
			page, err = store.ListVersions(ctx, options)
			return err
		})
		if err != nil {
			return fmt.Errorf("list versions under %q: %w", prefix, err)
		}
		for _, object := range page.Objects {
			if last := len(keys) - 1; last >= 0 && keys[last][0].Key == object.Key {
				keys[last] = append(keys[last], object)
			} else {
				keys = append(keys, []ObjectInfo{object})
			}
		}
		if options.PageToken = page.NextPageToken; options.PageToken == "" {
			return visit(keys)
		}
		// The last key may continue on the next page, and the page token names one of its versions.
		if last := len(keys) - 1; last > 0 {
			if err := visit(keys[:last]); err != nil {
				return err
			}
			keys = [][]ObjectInfo{keys[last]}
		}
	}
}

// VisitKeys is VisitVersions for keys that continue with a hexadecimal digit after prefix. It makes up to
// concurrency calls of visit at once, and lists in parallel if that leaves each listing several.
func VisitKeys(ctx context.Context, runtime platform.Runtime, store Store, prefix string, concurrency int, visit func(context.Context, []ObjectInfo) error) error {
	prefixes := []string{prefix}
	if concurrency >= 64 {
		prefixes = nil
		for _, digit := range "0123456789abcdef" {
			prefixes = append(prefixes, prefix+string(digit))
		}
	}
	permits := platform.NewSemaphore(runtime, concurrency)
	return platform.ForEach(ctx, runtime, len(prefixes), len(prefixes), func(ctx context.Context, prefixIndex int) error {
		return VisitVersions(ctx, runtime, store, prefixes[prefixIndex], func(keys [][]ObjectInfo) error {
			// A task's first request grows its stack, so each one should make several.
			const maxTasksPerPage = 64
			return platform.ForEach(ctx, runtime, len(keys), min(concurrency, maxTasksPerPage), func(ctx context.Context, index int) error {
				if err := permits.Acquire(ctx); err != nil {
					return err
				}
				defer permits.Release()
				return visit(ctx, keys[index])
			})
		})
	})
}

// WithRetries returns the view of store whose Get and ListVersions are repeated after transient errors until ctx ends.
func WithRetries(store Store, runtime platform.Runtime) Store { return retryingStore{store, runtime} }

type retryingStore struct {
	Store
	runtime platform.Runtime
}

func (s retryingStore) Get(ctx context.Context, key string, options GetOptions) (object Object, err error) {
	err = Retry(ctx, s.runtime, func(ctx context.Context) (err error) {
		object, err = s.Store.Get(ctx, key, options)
		return err
	})
	return object, err
}

func (s retryingStore) ListVersions(ctx context.Context, options ListOptions) (page Page, err error) {
	err = Retry(ctx, s.runtime, func(ctx context.Context) (err error) {
		page, err = s.Store.ListVersions(ctx, options)
		return err
	})
	return page, err
}
