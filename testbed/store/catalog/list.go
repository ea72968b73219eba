package catalog

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// Query selects one page of a listing.
type Query struct {
	Bucket, Prefix, Delimiter string
	// The page starts after every version of AfterKey, or after its version AfterVersionID.
	AfterKey, AfterVersionID string
	MaxKeys                  int
	IncludeVersions          bool
}

// Row is a version, or a common prefix if Version is nil.
type Row struct {
	Key      string
	Version  *Version
	IsLatest bool
}

// List returns the rows of one page in key order, newest first, and whether more follow.
func List(reader pebble.Reader, query Query) (rows []Row, isTruncated bool, err error) {
	bucketStart := getBucketStart(query.Bucket)
	start, previousKey, err := query.findStart(reader)
	if err != nil {
		return nil, false, err
	}
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: []byte(bucketStart + query.Prefix), UpperBound: []byte(bucketStart + query.Prefix + prefixLimit)})
	if err != nil {
		return nil, false, err
	}
	defer iterator.Close()
	for iterator.SeekGE(start); iterator.Valid(); {
		row := Row{Key: string(iterator.Key()[len(bucketStart) : len(iterator.Key())-9])}
		if row.Version, err = decodeVersion(iterator); err != nil {
			return nil, false, err
		}
		row.IsLatest, previousKey = row.Key != previousKey, row.Key
		isListed := query.IncludeVersions || !row.Version.IsDeleteMarker
		if commonPrefix := query.getCommonPrefix(row.Key); isListed && commonPrefix != "" {
			row = Row{Key: commonPrefix}
			iterator.SeekGE([]byte(bucketStart + commonPrefix + prefixLimit))
		} else if iterator.Next() && !query.IncludeVersions {
			if limit := getKeyLimit(query.Bucket, row.Key); bytes.Compare(iterator.Key(), limit) < 0 {
				iterator.SeekGE(limit)
			}
		}
		if isListed && len(rows) == query.MaxKeys {
			return rows, len(rows) > 0, nil
		}
		if isListed {
			rows = append(rows, row)
		}
	}
	return rows, false, iterator.Error()
}

// findStart returns the first database key of the page, and AfterKey if a newer version of it exists
// before that.
func (q Query) findStart(reader pebble.Reader) (start []byte, previousKey string, err error) {
	if commonPrefix := q.getCommonPrefix(q.AfterKey); commonPrefix != "" && commonPrefix == q.AfterKey {
		return []byte(getBucketStart(q.Bucket) + commonPrefix + prefixLimit), "", nil
	}
	var index uint64
	if q.AfterVersionID == NullVersionID {
		marker, err := FindVersion(reader, q.Bucket, q.AfterKey, NullVersionID)
		if err != nil {
			return nil, "", err
		}
		if marker != nil {
			index = marker.Index
		}
	} else if _, err := fmt.Sscanf(q.AfterVersionID, "%016x", &index); err != nil && q.AfterVersionID != "" {
		return nil, "", ErrInvalidArgument
	}
	if index == 0 {
		return getKeyLimit(q.Bucket, q.AfterKey), "", nil
	}
	latest, err := FindVersion(reader, q.Bucket, q.AfterKey, "")
	if latest != nil && latest.Index >= index {
		previousKey = q.AfterKey
	}
	return getVersionKey(q.Bucket, q.AfterKey, index-1), previousKey, err
}

func (q Query) getCommonPrefix(key string) string {
	remainder, hasPrefix := strings.CutPrefix(key, q.Prefix)
	segment, _, hasDelimiter := strings.Cut(remainder, q.Delimiter)
	if !hasPrefix || !hasDelimiter || q.Delimiter == "" {
		return ""
	}
	return q.Prefix + segment + q.Delimiter
}
