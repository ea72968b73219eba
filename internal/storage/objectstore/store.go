// Package objectstore is the subset of S3 that sitefs uses.
package objectstore

import (
	"context"
	"errors"
	"time"
)

// Errors are classified by what the caller does next. Any other error from Put or Delete means that
// the outcome is unknown: the request may have committed, or may still commit later.
var (
	// ErrNotFound means that the key or version does not exist.
	ErrNotFound = errors.New("object not found")
	// ErrPreconditionFailed means that the condition of a Put did not hold (412, or 404 for
	// If-Match). An earlier attempt of the same Put may be the cause.
	ErrPreconditionFailed = errors.New("precondition failed")
	// ErrAccessDenied means that the credentials or the bucket policy refuse the request.
	ErrAccessDenied = errors.New("access denied")
	// ErrInvalidRange means that the range of a Get starts at or after the end of the object (416).
	ErrInvalidRange = errors.New("range not satisfiable")
	// ErrArchived means that the object is in an archive storage class and must be restored first.
	ErrArchived = errors.New("object is archived")
	// ErrLocked means that a version cannot be deleted because of its retention period or a legal hold.
	ErrLocked = errors.New("the version is protected by Object Lock")
)

// ErrUnversioned means that a Put was refused, or stored without a version ID, because the bucket's versioning is
// not enabled. It is not classified: callers treat it as an outage.
var ErrUnversioned = errors.New("versioning is not enabled")

// ErrThrottled means that the store has asked for fewer requests (503 or 429). It is not classified: callers
// repeat the request, and a Budget sets their pace.
var ErrThrottled = errors.New("the store is overloaded or unavailable")

// Store is one versioned bucket, or one prefix of it. Operations are linearizable per key. Each
// call is one attempt, bounded by ctx; callers own retries.
type Store interface {
	Put(ctx context.Context, key string, body []byte, condition Condition) (Version, error)
	Get(ctx context.Context, key string, options GetOptions) (Object, error)
	// Delete removes one version permanently. An empty versionID adds a delete marker instead.
	Delete(ctx context.Context, key, versionID string) error
	// List returns one page of current objects in key order.
	List(ctx context.Context, options ListOptions) (Page, error)
	// ListVersions returns one page of versions and delete markers, by key and then newest first.
	ListVersions(ctx context.Context, options ListOptions) (Page, error)
}

// Condition guards a Put. The zero value is unconditional.
type Condition struct {
	IfAbsent bool
	IfMatch  string // An ETag.
}

// ExpectETag returns the condition that the key is at etag, or absent if etag is empty.
func ExpectETag(etag string) Condition { return Condition{IfAbsent: etag == "", IfMatch: etag} }

// Version identifies one version of an object. ETag has no quotes.
type Version struct {
	ETag      string
	VersionID string
	// ResponseTime is the store's clock at the Put or Get that returned the version, or zero if it is unknown.
	ResponseTime time.Time
}

// Equal reports whether v and other identify the same version.
func (v Version) Equal(other Version) bool {
	return v.ETag == other.ETag && v.VersionID == other.VersionID
}

// GetOptions selects a version and a byte range. The zero value reads the whole current version.
type GetOptions struct {
	VersionID string
	Offset    int64
	Length    int64 // 0 reads to the end. A range that extends past the end is shortened.
	// ETagHash, unless 0, is the record.Location's of VersionID. Only a bucketcopy.Bucket uses it.
	ETagHash uint32
}

// Object is the result of a Get.
type Object struct {
	Version
	Body         []byte
	Size         int64 // Of the whole object.
	LastModified time.Time
}

// ListOptions selects a page of a listing.
type ListOptions struct {
	Prefix     string
	Delimiter  string
	StartAfter string // Exclusive.
	PageToken  string // From Page.NextPageToken.
	MaxKeys    int    // 0 means 1,000.
}

// Page is one page of a listing.
type Page struct {
	Objects        []ObjectInfo
	CommonPrefixes []string
	NextPageToken  string // Empty on the last page.
}

// ObjectInfo describes one listed version. List leaves VersionID empty.
type ObjectInfo struct {
	Version
	Key            string
	Size           int64
	LastModified   time.Time
	StorageClass   string
	IsLatest       bool
	IsDeleteMarker bool
}
