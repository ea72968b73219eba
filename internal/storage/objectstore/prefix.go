package objectstore

import (
	"context"
	"strings"
)

// WithPrefix returns the view of store in which every key is relative to prefix.
func WithPrefix(store Store, prefix string) Store { return prefixStore{store, prefix} }

type prefixStore struct {
	store  Store
	prefix string
}

func (s prefixStore) Put(ctx context.Context, key string, body []byte, condition Condition) (Version, error) {
	return s.store.Put(ctx, s.prefix+key, body, condition)
}

func (s prefixStore) Get(ctx context.Context, key string, options GetOptions) (Object, error) {
	return s.store.Get(ctx, s.prefix+key, options)
}

func (s prefixStore) Delete(ctx context.Context, key, versionID string) error {
	return s.store.Delete(ctx, s.prefix+key, versionID)
}

func (s prefixStore) List(ctx context.Context, options ListOptions) (Page, error) {
	return s.trimPrefix(s.store.List(ctx, s.addPrefix(options)))
}

func (s prefixStore) ListVersions(ctx context.Context, options ListOptions) (Page, error) {
	return s.trimPrefix(s.store.ListVersions(ctx, s.addPrefix(options)))
}

func (s prefixStore) addPrefix(options ListOptions) ListOptions {
	options.Prefix = s.prefix + options.Prefix
	if options.StartAfter != "" {
		options.StartAfter = s.prefix + options.StartAfter
	}
	return options
}

func (s prefixStore) trimPrefix(page Page, err error) (Page, error) {
	for index := range page.Objects {
		page.Objects[index].Key = strings.TrimPrefix(page.Objects[index].Key, s.prefix)
	}
	for index, commonPrefix := range page.CommonPrefixes {
		page.CommonPrefixes[index] = strings.TrimPrefix(commonPrefix, s.prefix)
	}
	return page, err
}
