package memstore

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"

	"sitefs/internal/storage/objectstore"
)

// Cursors with these sequences sort before and after every version of their key.
const (
	newestSequence = math.MaxUint64
	oldestSequence = 0
)

func newCursor(key string, sequence uint64) *version {
	return &version{ObjectInfo: objectstore.ObjectInfo{Key: key}, sequence: sequence}
}

// List implements objectstore.Store.
func (s *Store) List(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	return s.listPage(ctx, options, false)
}

// ListVersions implements objectstore.Store.
func (s *Store) ListVersions(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	return s.listPage(ctx, options, true)
}

func (s *Store) listPage(ctx context.Context, options objectstore.ListOptions, includeVersions bool) (objectstore.Page, error) {
	var page objectstore.Page
	cursor, err := getStartCursor(options)
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return page, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		var next *version
		s.versions.AscendGreaterOrEqual(cursor, func(candidate *version) bool { next = candidate; return false })
		if next == nil || !strings.HasPrefix(next.Key, options.Prefix) {
			return page, nil
		}
		if !includeVersions && next.IsDeleteMarker {
			cursor = newCursor(next.Key, oldestSequence)
			continue
		}
		if len(page.Objects)+len(page.CommonPrefixes) == min(cmp.Or(options.MaxKeys, 1000), 1000) {
			page.NextPageToken = fmt.Sprintf("%d %s", cursor.sequence, cursor.Key)
			return page, nil
		}
		info := next.ObjectInfo
		info.IsLatest = s.findVersion(next.Key, "") == next
		segment, _, isGrouped := strings.Cut(next.Key[len(options.Prefix):], options.Delimiter)
		switch {
		case isGrouped && options.Delimiter != "":
			commonPrefix := options.Prefix + segment + options.Delimiter
			page.CommonPrefixes = append(page.CommonPrefixes, commonPrefix)
			cursor = newCursor(commonPrefix+"\xff", oldestSequence) // UTF-8 never contains 0xff.
		case includeVersions:
			page.Objects = append(page.Objects, info)
			cursor = newCursor(next.Key, next.sequence-1)
		default:
			info.VersionID = ""
			page.Objects = append(page.Objects, info)
			cursor = newCursor(next.Key, oldestSequence)
		}
	}
}

func getStartCursor(options objectstore.ListOptions) (*version, error) {
	if options.PageToken != "" {
		sequenceText, key, _ := strings.Cut(options.PageToken, " ")
		sequence, err := strconv.ParseUint(sequenceText, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("parse page token %q: %w", options.PageToken, err)
		}
		return newCursor(key, sequence), nil
	}
	if options.StartAfter != "" && options.StartAfter >= options.Prefix {
		return newCursor(options.StartAfter, oldestSequence), nil
	}
	return newCursor(options.Prefix, newestSequence), nil
}
