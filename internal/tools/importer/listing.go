package importer

import (
	"cmp"
	"context"
	"encoding/json"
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

// The keys of the inventory, besides those of objects.
const (
	// rangePrefix and the end of a keyRange hold that range.
	rangePrefix = "r"
	headerKey   = "h"
)

const (
	inventoryFormatVersion = 2
	// listTimeout bounds the retries of one page, so that an unreachable store ends the run.
	listTimeout = 2 * time.Minute
)

type inventoryHeader struct {
	FormatVersion int
	Start         time.Time
}

// keyRange is the keys in (After, End] that are still to be listed. An empty End is unbounded.
type keyRange struct {
	After, End  string
	ObjectCount int64 // Listed so far.
	IsDone      bool
}

func (r keyRange) contains(key string) bool { return r.End == "" || key <= r.End }

func setJSON(batch *kv.Batch, key string, value any) {
	data, _ := json.Marshal(value) // The types of this file always marshal.
	batch.Set([]byte(key), data)
}

// lister lists ranges in parallel, and splits them while there is spare concurrency.
type lister struct {
	*Importer
	group       *errgroup.Group
	activeCount atomic.Int64
}

// listBucket completes the inventory, and returns when its listing began.
func (m *Importer) listBucket(ctx context.Context) (time.Time, error) {
	header, ranges, err := m.openInventory()
	if err != nil {
		return time.Time{}, fmt.Errorf("open the inventory: %w", err)
	}
	group, ctx := errgroup.WithContext(ctx)
	lister := &lister{Importer: m, group: group}
	for _, keyRange := range ranges {
		m.listedCount.Add(keyRange.ObjectCount)
		if !keyRange.IsDone {
			lister.activeCount.Add(1)
			lister.startRange(ctx, keyRange)
		}
	}
	return header.Start, group.Wait()
}

func (m *Importer) openInventory() (header inventoryHeader, ranges []keyRange, err error) {
	data, err := m.config.Inventory.Get([]byte(headerKey))
	if err != nil {
		return header, nil, err
	}
	if data == nil {
		header = inventoryHeader{FormatVersion: inventoryFormatVersion, Start: time.Now()}
		ranges = []keyRange{{End: m.config.Prefix}, {After: m.config.Prefix + string(utf8.MaxRune)}}
		var batch kv.Batch
		setJSON(&batch, headerKey, header)
		for _, keyRange := range ranges {
			setJSON(&batch, rangePrefix+keyRange.End, keyRange)
		}
		return header, ranges, m.config.Inventory.Write(&batch)
	}
	if err := json.Unmarshal(data, &header); err != nil || header.FormatVersion != inventoryFormatVersion {
		return header, nil, fmt.Errorf("header is %q, expected format version %d; remove the work directory", data, inventoryFormatVersion)
	}
	scanErr := m.config.Inventory.Scan([]byte(rangePrefix), kv.PrefixEnd([]byte(rangePrefix)), func(_, value []byte) bool {
		ranges = append(ranges, keyRange{})
		err = json.Unmarshal(value, &ranges[len(ranges)-1])
		return err == nil
	})
	return header, ranges, cmp.Or(err, scanErr)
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
		remaining.ObjectCount += int64(batch.Len())
		l.listedCount.Add(int64(batch.Len()))
		tail, isSplit := l.splitRange(&remaining, page)
		if isSplit {
			setJSON(&batch, rangePrefix+tail.End, tail)
		}
		setJSON(&batch, rangePrefix+remaining.End, remaining)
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
