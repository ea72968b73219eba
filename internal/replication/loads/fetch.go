package loads

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// fetchInterval is the least time between two successful fetches for one user.
	fetchInterval = 10 * time.Second
	// fetchConcurrency bounds the users being fetched, and the requests for each.
	fetchConcurrency = 4
)

// RequestFetch fetches the user's records in the background. It returns false if they are up to date.
func (e *Exchange) RequestFetch(userName string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	user := e.getUser(userName)
	if e.config.Runtime.Now().Sub(user.fetchTime).Abs() >= fetchInterval {
		e.queueFetch(user)
	}
	return user.isFetchQueued
}

// IsFetching reports whether a fetch for the user is requested or running.
func (e *Exchange) IsFetching(userName string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.getUser(userName).isFetchQueued
}

// ResetFetchTime makes the next RequestFetch for the user fetch, however recent the last fetch is.
func (e *Exchange) ResetFetchTime(userName string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.getUser(userName).fetchTime = time.Time{}
}

// WaitFetched returns once no fetch for the user is requested or running, or with the error of ctx.
func (e *Exchange) WaitFetched(ctx context.Context, userName string) error {
	return e.waitUntil(ctx, e.fetched, func() bool { return !e.getUser(userName).isFetchQueued })
}

// queueFetch needs mu.
func (e *Exchange) queueFetch(user *userState) {
	if !user.isFetchQueued {
		user.isFetchQueued = true
		e.fetchQueue = append(e.fetchQueue, user)
		e.fetchRequested.Broadcast()
	}
}

func (e *Exchange) fetchUsers(ctx context.Context, importRecords Importer) error {
	runtime := e.config.Runtime
	backoff := platform.Backoff{Minimum: time.Second, Maximum: fetchInterval}
	var users []*userState
	takeUsers := func() bool {
		users = e.fetchQueue[:min(len(e.fetchQueue), fetchConcurrency)]
		e.fetchQueue = e.fetchQueue[len(users):]
		return len(users) > 0
	}
	for e.waitUntil(ctx, e.fetchRequested, takeUsers) == nil {
		errs := make([]error, len(users))
		_ = platform.ForEach(ctx, runtime, len(users), len(users), func(ctx context.Context, index int) error {
			user := users[index]
			errs[index] = e.fetchUser(ctx, user, importRecords)
			e.mu.Lock()
			defer e.mu.Unlock()
			user.isFetchQueued = false
			if errs[index] != nil {
				e.logFailure("load records were not fetched", user, errs[index])
				e.queueFetch(user)
			}
			e.fetched.Broadcast()
			return nil
		})
		if errors.Join(errs...) == nil {
			backoff.Reset()
		} else {
			_ = backoff.Sleep(ctx, runtime)
		}
	}
	return nil
}

// fetchUser imports the user's batches that have changed since the last fetch.
func (e *Exchange) fetchUser(ctx context.Context, user *userState, importRecords Importer) error {
	startTime := e.config.Runtime.Now()
	ctx, cancel := e.config.Runtime.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for options := (objectstore.ListOptions{Prefix: user.prefix}); ; {
		page, err := e.config.Store.List(ctx, options)
		if err != nil {
			return err
		}
		e.mu.Lock()
		changed := slices.DeleteFunc(page.Objects, func(object objectstore.ObjectInfo) bool { return user.etags[object.Key] == object.ETag })
		e.mu.Unlock()
		err = platform.ForEach(ctx, e.config.Runtime, len(changed), fetchConcurrency, func(ctx context.Context, index int) error {
			return e.fetchBatch(ctx, user, changed[index], importRecords)
		})
		if err != nil {
			return err
		}
		if options.PageToken = page.NextPageToken; options.PageToken == "" {
			break
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	user.newest = cmp.Or(user.newest, user.newestFetched, &record.LoadBatch{})
	user.fetchTime = startTime
	return nil
}

func (e *Exchange) fetchBatch(ctx context.Context, user *userState, listed objectstore.ObjectInfo, importRecords Importer) error {
	key, site := listed.Key, path.Dir(listed.Key[len(user.prefix):])
	isRemembered := e.config.Imported != nil && site != e.config.Site // This site needs its newest batch.
	if isRemembered && e.config.Imported.GetETag(key) == listed.ETag {
		return nil
	}
	object, err := e.config.Store.Get(ctx, key, objectstore.GetOptions{})
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil // It has expired since the listing.
	} else if err != nil {
		return err
	}
	batch := &record.LoadBatch{}
	if err := record.Decode(object.Body, batch); err != nil {
		e.config.Logger.Warn("ignoring a batch of load records", "key", key, "error", err)
		batch = &record.LoadBatch{}
	}
	if err := importRecords(user.name, site, batch.Records); err != nil {
		return err
	}
	if isRemembered {
		e.config.Imported.SetETag(key, object.ETag)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	user.etags[key] = object.ETag
	if site == e.config.Site && batch.Number >= user.newestFetched.GetNumber() {
		user.newestFetched = batch
	}
	return nil
}
