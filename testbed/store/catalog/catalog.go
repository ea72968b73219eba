// Package catalog is the stand-in store's replicated state: buckets, object versions and small bodies.
package catalog

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"sitefs/testbed/store/consensus"
)

// Keys of the state. Bucket names and object keys never contain NUL.
const (
	bodyPrefix    = consensus.StatePrefix + "b" // + big-endian log index: an inline body.
	clockKey      = consensus.StatePrefix + "c" // The latest time of any command, big-endian Unix milliseconds.
	bucketPrefix  = consensus.StatePrefix + "k" // + name: Bucket as JSON.
	blobPrefix    = consensus.StatePrefix + "r" // + blob ID: empty; the blob is referenced.
	versionPrefix = consensus.StatePrefix + "v" // + bucket, NUL, key, NUL, inverted log index: Version as JSON.

	// prefixLimit sorts after every key that extends a prefix, because UTF-8 never contains it and
	// an inverted log index follows a NUL.
	prefixLimit = "\xff"
)

// Versioning states of a bucket. The empty string means that versioning was never enabled.
const (
	VersioningEnabled   = "Enabled"
	VersioningSuspended = "Suspended"
)

// NullVersionID is the ID of a version written while versioning is not enabled.
const NullVersionID = "null"

// Refusal is the S3 error code of a request that the state does not allow.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// The refusals of this package.
const (
	ErrNoSuchBucket       Refusal = "NoSuchBucket"
	ErrNoSuchKey          Refusal = "NoSuchKey"
	ErrNoSuchVersion      Refusal = "NoSuchVersion"
	ErrBucketExists       Refusal = "BucketAlreadyOwnedByYou"
	ErrPreconditionFailed Refusal = "PreconditionFailed"
	ErrUploadExpired      Refusal = "RequestTimeout"
	ErrInvalidArgument    Refusal = "InvalidArgument"
)

// Bucket is the configuration of one bucket.
type Bucket struct {
	Versioning string
	Lifecycle  string // The XML document. Rules are stored but not executed.
}

// Version is one version of an object, or a delete marker.
type Version struct {
	Index          uint64            `json:"-"` // Of the log entry that wrote it.
	IsNull         bool              `json:"n,omitempty"`
	IsDeleteMarker bool              `json:"d,omitempty"`
	ETag           string            `json:"e,omitempty"`
	Size           int64             `json:"s,omitempty"`
	UnixMilli      int64             `json:"t,omitempty"`
	BlobID         string            `json:"b,omitempty"` // Empty if the body is inline.
	StorageClass   string            `json:"c,omitempty"` // Empty for STANDARD.
	Headers        map[string]string `json:"h,omitempty"`
}

// ID returns the S3 version ID.
func (v *Version) ID() string {
	if v.IsNull {
		return NullVersionID
	}
	return fmt.Sprintf("%016x", v.Index)
}

// GetBucket returns the configuration of a bucket, or ErrNoSuchBucket.
func GetBucket(reader pebble.Reader, name string) (bucket Bucket, err error) {
	value, err := consensus.GetValue(reader, []byte(bucketPrefix+name))
	if value == nil {
		return bucket, cmp.Or[error](err, ErrNoSuchBucket)
	}
	return bucket, json.Unmarshal(value, &bucket)
}

// FindVersion returns the version with versionID, the newest if versionID is empty, or nil.
func FindVersion(reader pebble.Reader, bucket, key, versionID string) (*Version, error) {
	firstIndex := uint64(math.MaxUint64)
	if versionID != "" && versionID != NullVersionID {
		if _, err := fmt.Sscanf(versionID, "%016x", &firstIndex); err != nil {
			return nil, ErrInvalidArgument
		}
	}
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: getVersionKey(bucket, key, firstIndex), UpperBound: getKeyLimit(bucket, key)})
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		version, err := decodeVersion(iterator)
		if err != nil || versionID == "" || version.ID() == versionID {
			return version, err
		}
		if versionID != NullVersionID {
			break
		}
	}
	return nil, iterator.Error()
}

// GetInlineBody returns the body of a version that has no blob.
func GetInlineBody(reader pebble.Reader, version *Version) ([]byte, error) {
	body, err := consensus.GetValue(reader, getBodyKey(version.Index))
	if err == nil && int64(len(body)) != version.Size {
		err = fmt.Errorf("the body of entry %d has %d bytes, expected %d", version.Index, len(body), version.Size)
	}
	return body, err
}

// BlobReferences answers which blobs the state refers to.
type BlobReferences struct{ Reader pebble.Reader }

// IsReferenced reports whether a version refers to the blob.
func (r BlobReferences) IsReferenced(blobID string) (bool, error) {
	value, err := consensus.GetValue(r.Reader, []byte(blobPrefix+blobID))
	return value != nil, err
}

// Scan calls visit for every referenced blob.
func (r BlobReferences) Scan(visit func(blobID string) error) error {
	return consensus.ScanRange(r.Reader, blobPrefix, blobPrefix+prefixLimit, func(key, _ []byte) error {
		return visit(string(key[len(blobPrefix):]))
	})
}

// GetExpiryTime returns the creation time before which a blob can no longer become referenced.
func (r BlobReferences) GetExpiryTime() (time.Time, error) {
	clock, err := getClock(r.Reader)
	return time.UnixMilli(clock).Add(-maxUploadDuration), err
}

func getClock(reader pebble.Reader) (int64, error) {
	value, err := consensus.GetValue(reader, []byte(clockKey))
	if value == nil {
		return 0, err
	}
	return int64(binary.BigEndian.Uint64(value)), nil
}

func getBucketStart(bucket string) string { return versionPrefix + bucket + "\x00" }

func getVersionKey(bucket, key string, index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(getBucketStart(bucket)+key+"\x00"), ^index)
}

// getKeyLimit returns the first possible database key after all versions of key.
func getKeyLimit(bucket, key string) []byte { return []byte(getBucketStart(bucket) + key + "\x01") }

func getBodyKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte(bodyPrefix), index) }

func decodeVersion(iterator *pebble.Iterator) (*Version, error) {
	key := iterator.Key()
	version := &Version{Index: ^binary.BigEndian.Uint64(key[len(key)-8:])}
	return version, json.Unmarshal(iterator.Value(), version)
}

func setJSON(batch *pebble.Batch, key []byte, value any) error {
	encoded, err := json.Marshal(value)
	return errors.Join(err, batch.Set(key, encoded, nil))
}
