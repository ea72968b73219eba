package loads

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// batchDelay is how long a user's records accumulate before they are stored.
	batchDelay = 5 * time.Second
	// A site's puts are further apart the more users wait, so that a busy site adds only 3% to the puts of its saves.
	minPutInterval     = time.Second
	maxPutInterval     = 5 * time.Second
	putIntervalPerUser = 100 * time.Millisecond
	// maxUnstoredCount bounds the memory that an outage takes. One user gets as many as fill a ring.
	maxUnstoredCount = 1 << 16
	// syncTimeout bounds how long a stalled journal delays a batch.
	syncTimeout = 3 * time.Second
)

// Add queues a record that user has made at this site. The caller must not modify it afterwards.
func (e *Exchange) Add(userName string, added *record.LocatedLoadRecord) {
	e.mu.Lock()
	defer e.mu.Unlock()
	user := e.getUser(userName)
	if len(user.unstored) == ringBatchCount*maxBatchRecordCount || e.unstoredCount == maxUnstoredCount {
		return
	}
	if len(user.unstored) == 0 {
		e.queueStore(user)
	}
	user.unstored = append(user.unstored, added)
	e.unstoredCount++
	e.latestTime = max(e.latestTime, added.Record.Time)
}

// GetStoredTime returns a time before which every added record is stored, or 0 if none was added.
func (e *Exchange) GetStoredTime() int64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	storedTime := e.latestTime
	for _, user := range e.storeQueue {
		for _, located := range user.unstored {
			storedTime = min(storedTime, located.Record.Time)
		}
	}
	return storedTime
}

// queueStore needs mu.
func (e *Exchange) queueStore(user *userState) {
	user.queueTime = e.config.Runtime.Now()
	e.storeQueue = append(e.storeQueue, user)
	e.storeRequested.Broadcast()
	if user.newest == nil {
		e.queueFetch(user)
	}
}

func (e *Exchange) storeBatches(ctx context.Context) error {
	runtime := e.config.Runtime
	var user *userState
	var delay time.Duration
	selectFirst := func() bool {
		if len(e.storeQueue) == 0 {
			return false
		}
		user = e.storeQueue[0]
		putInterval := min(max(time.Duration(len(e.storeQueue))*putIntervalPerUser, minPutInterval), maxPutInterval)
		delay = max(batchDelay-runtime.Now().Sub(user.queueTime).Abs(), putInterval)
		return true
	}
	for e.waitUntil(ctx, e.storeRequested, selectFirst) == nil && platform.Sleep(ctx, runtime, delay) == nil {
		storedCount, err := e.storeBatch(ctx, user)
		if err != nil && ctx.Err() == nil {
			e.logFailure("load records were not stored", user, err)
		}
		e.mu.Lock()
		e.storeQueue = e.storeQueue[1:]
		e.unstoredCount -= storedCount
		if user.unstored = slices.Clone(user.unstored[storedCount:]); len(user.unstored) > 0 {
			e.queueStore(user)
		}
		e.mu.Unlock()
	}
	return nil
}

// storeBatch returns how many of the user's oldest unstored records it has stored.
func (e *Exchange) storeBatch(ctx context.Context, user *userState) (int, error) {
	ctx, cancel := e.config.Runtime.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var newest *record.LoadBatch
	var unstored []*record.LocatedLoadRecord
	err := e.waitUntil(ctx, e.fetched, func() bool {
		newest, unstored = user.newest, user.unstored
		return newest != nil
	})
	if err != nil {
		return 0, err
	}
	e.syncJournal(ctx)
	batch, addedCount := extendBatch(newest, unstored)
	key := fmt.Sprintf("%s%s/%02d", user.prefix, e.config.Site, batch.Number%ringBatchCount)
	version, err := e.config.Store.Put(ctx, key, record.Encode(batch), objectstore.Condition{})
	if err != nil {
		return 0, err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	user.newest = batch
	user.etags[key] = version.ETag
	return addedCount, nil
}

// syncJournal keeps a record from outliving its save. The close of a flushed file is not synced, and recovery would
// judge that save by the record that results from it. A failing disk needs its records in the bucket all the more.
func (e *Exchange) syncJournal(ctx context.Context) {
	ctx, cancel := e.config.Runtime.WithTimeout(ctx, syncTimeout)
	defer cancel()
	_ = e.config.SyncJournal(ctx)
}

// extendBatch returns newest, or its successor if it is full, with as many of added as fit. A record
// replaces an earlier one of the same file and device, but a restart can repeat it after a later one.
func extendBatch(newest *record.LoadBatch, added []*record.LocatedLoadRecord) (batch *record.LoadBatch, addedCount int) {
	batch = &record.LoadBatch{Number: newest.Number, Records: slices.Clone(newest.Records)}
	if len(batch.Records) >= maxBatchRecordCount {
		batch = &record.LoadBatch{Number: newest.Number + 1}
	}
	for ; addedCount < len(added) && len(batch.Records) < maxBatchRecordCount; addedCount++ {
		next := proto.CloneOf(added[addedCount])
		next.Record.Content = identifyContent(next.Record.Content)
		next.Record.Previous = identifyContent(next.Record.Previous)
		index := slices.IndexFunc(batch.Records, func(other *record.LocatedLoadRecord) bool {
			return other.DirectoryId == next.DirectoryId && other.Name == next.Name && bytes.Equal(other.ClientGuid, next.ClientGuid)
		})
		if index < 0 {
			batch.Records = append(batch.Records, next)
		} else if other := batch.Records[index].Record; other.Time <= next.Record.Time || other.SaveTime < next.Record.SaveTime {
			batch.Records[index] = next
		}
	}
	return batch, addedCount
}

// identifyContent returns what another gateway needs to find content, which may be nil, in its cache.
func identifyContent(content *record.Content) *record.Content {
	if content == nil {
		return nil
	}
	return &record.Content{Size: content.Size, Hash: content.Hash}
}

// logFailure warns only of what a retry will not cure, because other components report an outage.
func (e *Exchange) logFailure(message string, user *userState, err error) {
	log := e.config.Logger.Debug
	if objectstore.IsClassified(err) {
		log = e.config.Logger.Warn
	}
	log(message, "user", user.name, "error", err)
}
