package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// A segment ends once it has maxSegmentBytes of JSON, which are about 5,000 records, or after maxSegmentAge. The latter
	// lets the collector delete by age.
	maxSegmentBytes = 3 << 19
	maxSegmentAge   = 24 * time.Hour
	// headerPrefixBytes covers the filter of a typical segment.
	headerPrefixBytes = 16 << 10
)

var (
	// The options are valid.
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<18))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(maxDecodingCount), zstd.WithDecoderMaxMemory(maxSegmentBytes+maxFileMebibytes<<20))
		return decoder
	})
)

// segmentName is the key of a segment. Keys list a site's newest segments first.
type segmentName struct {
	site string
	// startTime is that of the first record.
	startTime time.Time
	// nonce keeps a process from replacing the segment of an earlier one, which a power loss may have taken from the log.
	logID, nonce uint64
}

const segmentNameFormat = "%016x-%016x-%016x"

func (n segmentName) formatKey() string {
	return record.AuditPrefix + n.site + "/" + fmt.Sprintf(segmentNameFormat, math.MaxInt64-n.startTime.UnixNano(), n.logID, n.nonce)
}

func parseSegmentName(key string) (name segmentName, isValid bool) {
	match := record.AuditKeyPattern.FindStringSubmatch(key)
	if match == nil {
		return name, false
	}
	var remainingTime int64
	_, err := fmt.Sscanf(match[2], segmentNameFormat, &remainingTime, &name.logID, &name.nonce)
	name.site, name.startTime = match[1], time.Unix(0, math.MaxInt64-remainingTime)
	return name, err == nil
}

// openSegment is the segment that a gateway extends, by replacing its object.
type openSegment struct {
	segmentName
	// etag is that of the stored object.
	etag  string
	lines bytes.Buffer
	keys  filterKeys
	last  line
}

func (s *openSegment) hasCapacityFor(added line) bool {
	age := added.Time.Sub(s.startTime)
	return s.lines.Len() < maxSegmentBytes && age >= 0 && age < maxSegmentAge
}

func (s *openSegment) addLine(added line) {
	_ = json.NewEncoder(&s.lines).Encode(added) // It was decoded from JSON.
	s.keys.addRecord(&added.AuditRecord)
	s.last = added
}

func (s *openSegment) encode() []byte {
	return getEncoder().EncodeAll(s.lines.Bytes(), record.Encode(&record.AuditSegment{Filter: s.keys.encode(), EndTime: s.last.Time.UnixNano()}))
}

// fetchSegment returns the header of a segment, and its compressed lines unless they cannot match query.
func fetchSegment(ctx context.Context, store objectstore.Store, key string, query Query) (*record.AuditSegment, []byte, error) {
	for options := (objectstore.GetOptions{Length: headerPrefixBytes}); ; options.Length = 0 {
		object, err := store.Get(ctx, key, options)
		if err != nil {
			return nil, nil, err
		}
		header, isWhole := &record.AuditSegment{}, int64(len(object.Body)) == object.Size
		compressed, err := record.CutFrame(object.Body, header)
		switch {
		case err == nil && !query.mayMatch(header.Filter):
			return header, nil, nil
		case isWhole || err != nil && !errors.Is(err, record.ErrTruncated):
			return header, compressed, err
		}
	}
}

// searchLines returns the last matches of query in the lines that fetchSegment has returned.
func searchLines(compressed []byte, query Query) (matches []line, _ error) {
	lines, err := getDecoder().DecodeAll(compressed, nil)
	if err != nil {
		return nil, err
	}
	for data := range bytes.Lines(lines) {
		var decoded line
		if err := json.Unmarshal(data, &decoded); err != nil {
			return nil, err
		}
		if query.matches(&decoded.AuditRecord) {
			matches = append(matches, decoded)
		}
	}
	return selectLast(matches, query.Limit), nil
}
