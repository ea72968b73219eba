package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// A search ends after maxSegmentCount segments, which hold about 40 million records, or after searchTimeout.
	maxSegmentCount = 8192
	searchTimeout   = time.Minute
	listTimeout     = 15 * time.Second
	// Reads start small, because most searches need only the last few segments.
	minParallelCount, maxParallelCount = 16, 256
	maxDecodingCount                   = 2
)

// Coverage says which sites have stored their records since a search was asked for.
type Coverage struct {
	// LogIDs holds the results of their StoreRecords.
	LogIDs []uint64
	// UnconfirmedSites are the others that are not retired.
	UnconfirmedSites []string
	IsStoreReachable bool
}

// listedSegment is a stored segment.
type listedSegment struct {
	segmentName
	// maxTime is the start of the next segment of its log, or later than any record if isLast.
	maxTime time.Time
	isLast  bool
}

// search is one call of Trail.Search.
type search struct {
	*Trail
	query    Query
	coverage Coverage
	decoding *platform.Semaphore

	mu      sync.Mutex
	matches []line
	// endTimes holds for each unconfirmed site, the time up to which its records are stored.
	endTimes map[string]time.Time
}

// Search returns the matches of query at all sites, oldest first. Records with api.ActionGap say what is missing. Those
// about the present, and about a search that has ended early, come last.
func (t *Trail) Search(ctx context.Context, query Query, coverage Coverage) ([]api.AuditRecord, error) {
	s := &search{Trail: t, query: query, coverage: coverage, decoding: platform.NewSemaphore(platform.System{}, maxDecodingCount), endTimes: map[string]time.Time{}}
	// A record that is stored after this is in the local log, and one from before is in the listing.
	progress, err := t.log.getProgress()
	if err != nil {
		return nil, err
	}
	s.coverage.LogIDs = append(slices.Clip(coverage.LogIDs), progress.LogID)
	segments, listErr := s.listSegments(ctx)
	if listErr != nil {
		progress.StoredSequence = 0
	}
	if query.IncludesSite(t.site) {
		local, err := t.log.search(ctx, query, progress.StoredSequence)
		if err != nil {
			return nil, err
		}
		s.addMatches(t.site, local...)
	}
	searchedTime := s.searchSegments(ctx, segments)
	records := []api.AuditRecord{}
	for _, match := range s.sortMatches() {
		records = append(records, match.AuditRecord)
	}
	return append(records, s.listFinalGaps(listErr, searchedTime)...), ctx.Err()
}

// IncludesSite reports whether q.Site selects site.
func (q Query) IncludesSite(site string) bool { return q.Site == "" || strings.EqualFold(q.Site, site) }

var errUnreachable = errors.New("the store is unreachable")

// listSegments returns the segments that may have matches, by descending maxTime.
func (s *search) listSegments(ctx context.Context) ([]listedSegment, error) {
	if !s.coverage.IsStoreReachable {
		return nil, errUnreachable
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	sites, err := s.listPages(ctx, objectstore.ListOptions{Prefix: record.AuditPrefix, Delimiter: "/"})
	if err != nil {
		return nil, err
	}
	bySite := make([][]listedSegment, len(sites.CommonPrefixes))
	err = platform.ForEach(ctx, platform.System{}, len(bySite), maxParallelCount, func(ctx context.Context, index int) (err error) {
		if prefix := sites.CommonPrefixes[index]; s.query.IncludesSite(path.Base(prefix)) {
			bySite[index], err = s.listSiteSegments(ctx, prefix)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	segments := slices.Concat(bySite...)
	slices.SortStableFunc(segments, func(a, b listedSegment) int { return b.maxTime.Compare(a.maxTime) })
	return segments, nil
}

// listPages returns all pages of a listing as one.
func (s *search) listPages(ctx context.Context, options objectstore.ListOptions) (whole objectstore.Page, err error) {
	for hasMore := true; hasMore && err == nil; hasMore = options.PageToken != "" {
		err = objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) error {
			page, err := s.store.List(ctx, options)
			if err == nil {
				whole.Objects, whole.CommonPrefixes = append(whole.Objects, page.Objects...), append(whole.CommonPrefixes, page.CommonPrefixes...)
				options.PageToken = page.NextPageToken
			}
			return err
		})
	}
	return whole, err
}

func (s *search) listSiteSegments(ctx context.Context, prefix string) (segments []listedSegment, _ error) {
	listing, err := s.listPages(ctx, objectstore.ListOptions{Prefix: prefix})
	nextSegments := map[uint64]listedSegment{}
	for _, object := range listing.Objects {
		name, isValid := parseSegmentName(object.Key)
		if !isValid {
			continue
		}
		segment := listedSegment{name, time.Unix(0, math.MaxInt64), true}
		if next, hasNext := nextSegments[name.logID]; hasNext && next.startTime.Equal(name.startTime) { // One repeats an unconfirmed put.
			segment.maxTime, segment.isLast = next.maxTime, next.isLast
		} else if hasNext {
			segment.maxTime, segment.isLast = next.startTime, false
		}
		if nextSegments[name.logID] = segment; s.query.Until.IsZero() || !name.startTime.After(s.query.Until) || segment.isLast {
			segments = append(segments, segment)
		}
	}
	return segments, err
}

// searchSegments reads segments until the others cannot change the result. If it ends earlier, it returns the time from
// which on it has read all.
func (s *search) searchSegments(ctx context.Context, segments []listedSegment) (searchedTime time.Time) {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	for readCount, parallelCount := 0, minParallelCount; readCount < len(segments); parallelCount = min(4*parallelCount, maxParallelCount) {
		maxTime := segments[readCount].maxTime
		if matches := s.sortMatches(); countChanges(matches) == s.query.Limit && maxTime.Before(matches[0].Time) {
			break
		}
		group := segments[readCount:min(readCount+parallelCount, len(segments))]
		if readCount >= maxSegmentCount || platform.ForEach(ctx, platform.System{}, len(group), len(group), func(ctx context.Context, index int) error {
			return s.searchSegment(ctx, group[index])
		}) != nil {
			return slices.MinFunc([]time.Time{maxTime, cmp.Or(s.query.Until, time.Now())}, time.Time.Compare)
		}
		readCount += len(group)
	}
	return time.Time{}
}

// searchSegment fails only when ctx ends. A segment that cannot be read is a gap.
func (s *search) searchSegment(ctx context.Context, segment listedSegment) error {
	header, compressed, err := fetchSegment(ctx, objectstore.WithRetries(s.store, platform.System{}), segment.formatKey(), s.query)
	var matches []line
	if err == nil && compressed != nil {
		if err = s.decoding.Acquire(ctx); err == nil {
			matches, err = searchLines(compressed, s.query)
			s.decoding.Release()
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	switch endTime := time.Unix(0, header.GetEndTime()); {
	case err != nil:
		gapTime := slices.MinFunc([]time.Time{segment.maxTime, segment.startTime.Add(maxSegmentAge), cmp.Or(s.query.Until, time.Now())}, time.Time.Compare)
		matches = append(matches, newGap(gapTime, "the records from %s on cannot be read: %v", segment.startTime.UTC().Format(time.RFC3339), err))
	case !segment.isLast || slices.Contains(s.coverage.LogIDs, segment.logID):
	case slices.Contains(s.coverage.UnconfirmedSites, segment.site):
		s.recordEndTime(segment.site, endTime)
	case s.query.Until.IsZero() || endTime.Before(s.query.Until):
		matches = append(matches, newGap(endTime, "a replaced gateway, or the other member of the pair, has not stored any later records that it may have"))
	}
	s.addMatches(segment.site, matches...)
	return nil
}

func newGap(instant time.Time, format string, arguments ...any) line {
	return line{AuditRecord: api.AuditRecord{Time: instant, Action: api.ActionGap, Detail: fmt.Sprintf(format, arguments...)}}
}

// recordEndTime keeps the earliest end of the logs of an unconfirmed site.
func (s *search) recordEndTime(site string, endTime time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if earlier, isKnown := s.endTimes[site]; !isKnown || endTime.Before(earlier) {
		s.endTimes[site] = endTime
	}
}

func (s *search) addMatches(site string, matches ...line) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, match := range matches {
		match.Site = site
		s.matches = append(s.matches, match)
	}
}

// sortMatches removes repeated records, and those beyond the limit. It must not run beside addMatches.
func (s *search) sortMatches() []line {
	compare := func(a, b line) int {
		return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Site, b.Site), cmp.Compare(a.Sequence-1, b.Sequence-1)) // A gap without a sequence is last.
	}
	slices.SortStableFunc(s.matches, compare)
	s.matches = selectLast(slices.CompactFunc(s.matches, func(a, b line) bool { return a.Sequence != 0 && compare(a, b) == 0 }), s.query.Limit)
	return s.matches
}

// listFinalGaps returns the gaps that apply whatever the matches are.
func (s *search) listFinalGaps(listErr error, searchedTime time.Time) (gaps []api.AuditRecord) {
	addGap := func(site string, gap line) {
		if gap.Site = site; site == "" || s.query.IncludesSite(site) {
			gaps = append(gaps, gap.AuditRecord)
		}
	}
	now := time.Now()
	if listErr != nil {
		addGap("", newGap(now, "only the log of this gateway was searched: %v", listErr))
	}
	for _, site := range s.coverage.UnconfirmedSites {
		switch endTime, hasRecords := s.endTimes[site]; {
		case !hasRecords:
			addGap(site, newGap(now, "the site has not answered, and all its records may be missing"))
		case s.query.Until.IsZero() || endTime.Before(s.query.Until):
			addGap(site, newGap(endTime, "the site has not answered, and its later records may be missing"))
		}
	}
	if !searchedTime.IsZero() {
		addGap("", newGap(searchedTime, api.DetailSearchEnded))
	}
	return gaps
}
