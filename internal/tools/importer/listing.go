package importer

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"sitefs/internal/platform"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
)

// listTimeout bounds the retries of one page, so that an unreachable store ends the run.
const listTimeout = 2 * time.Minute

// keyRange is the keys in (After, End] that are still to be listed. An empty End is unbounded.
type keyRange struct {
	After, End string
	IsDone     bool
}

func (r keyRange) contains(key string) bool { return r.End == "" || key <= r.End }

// lister lists ranges in parallel, and splits them while there is spare concurrency.
type lister struct {
	*Importer
	group       *errgroup.Group
	activeCount atomic.Int64
}

// listBucket fills the inventory, and returns when its listing began. It discards the rows of an interrupted run,
// since their keys may have been deleted since.
func (m *Importer) listBucket(ctx context.Context) (time.Time, error) {
	var batch kv.Batch
	batch.DeleteRange([]byte{0}, []byte{0xff})
	if err := m.config.Inventory.Write(&batch); err != nil {
		return time.Time{}, fmt.Errorf("clear the inventory: %w", err)
	}
	start := time.Now()
	group, listContext := errgroup.WithContext(ctx)
	lister := &lister{Importer: m, group: group}
	for _, keyRange := range []keyRange{{End: m.config.Prefix}, {After: m.config.Prefix + string(utf8.MaxRune)}} {
		lister.activeCount.Add(1)
		lister.startRange(listContext, keyRange)
	}
	err := group.Wait()
	if err == nil {
		err = m.removeExportedObjects(ctx)
	}
	return start, err
}

func (l *lister) startRange(ctx context.Context, keyRange keyRange) {
	l.group.Go(func() error {
		defer l.activeCount.Add(-1)
		return l.listRange(ctx, keyRange)
	})
}

func (l *lister) listRange(ctx context.Context, remaining keyRange) error {
	var batch kv.Batch
	for pageToken := ""; !remaining.IsDone; batch.Reset() {
		page, err := l.listPage(ctx, objectstore.ListOptions{StartAfter: remaining.After, PageToken: pageToken, MaxKeys: l.config.PageSize})
		if err != nil {
			return fmt.Errorf("list the bucket after %q: %w", remaining.After, err)
		}
		remaining.IsDone, pageToken = page.NextPageToken == "", page.NextPageToken
		for index, object := range page.Objects {
			if !remaining.contains(object.Key) {
				remaining.IsDone = true
				break
			}
			if isLast := index == len(page.Objects)-1; isLast && index > 0 && object.IsLatest && !remaining.IsDone {
				break // The next page shows whether it has older versions.
			}
			// A key's latest version comes first, so continuing after the key skips only older ones.
			remaining.After, pageToken = object.Key, ""
			if object.IsLatest && !object.IsDeleteMarker && !strings.HasPrefix(object.Key, l.config.Prefix) {
				addObject(&batch, listedObject{object, index+1 < len(page.Objects) && page.Objects[index+1].Key == object.Key})
			}
		}
		l.listedCount.Add(int64(batch.Len()))
		tail, isSplit := l.splitRange(&remaining, page)
		if err := l.config.Inventory.Write(&batch); err != nil {
			return err
		}
		if isSplit {
			l.startRange(ctx, tail)
		}
	}
	return nil
}

func (l *lister) listPage(ctx context.Context, options objectstore.ListOptions) (page objectstore.Page, err error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	err = objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) error {
		l.listRequestCount.Add(1)
		page, err = l.config.Bucket.ListVersions(ctx, options)
		return err
	})
	return page, err
}

// splitRange cuts remaining at the end of the shortest prefix that the whole page shares, and counts
// the tail as active. Such a prefix holds at least a page, so both parts are likely to be large.
func (l *lister) splitRange(remaining *keyRange, page objectstore.Page) (tail keyRange, isSplit bool) {
	if remaining.IsDone || len(page.Objects) == 0 {
		return keyRange{}, false
	}
	first, last := page.Objects[0].Key, remaining.After
	for offset := 0; offset < min(len(first), len(last)) && first[offset] == last[offset]; offset++ {
		if last[offset] < ' ' || last[offset] >= '~' {
			continue // The boundary must be valid UTF-8.
		}
		if boundary := last[:offset] + string(last[offset]+1); remaining.End == "" || boundary < remaining.End {
			if l.activeCount.Add(1) > int64(l.config.ListConcurrency) {
				l.activeCount.Add(-1)
				break
			}
			tail, remaining.End = keyRange{After: boundary, End: remaining.End}, boundary
			return tail, true
		}
	}
	return keyRange{}, false
}
