package catalog

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// maxUploadDuration bounds the time from a blob's creation to its commit, so that older blobs without
// a reference can be deleted safely.
const maxUploadDuration = time.Hour

// Action is the kind of a Command.
type Action string

// The actions.
const (
	CreateBucket  Action = "create-bucket"
	SetVersioning Action = "set-versioning"
	SetLifecycle  Action = "set-lifecycle"
	PutObject     Action = "put"
	DeleteObject  Action = "delete"
)

// Command is one change. It is encoded as a line of JSON followed by Body.
type Command struct {
	Action    Action
	UnixMilli int64
	Bucket    string
	Setting   string  `json:",omitempty"` // The versioning state or the lifecycle document.
	Key       string  `json:",omitempty"`
	VersionID string  `json:",omitempty"`
	IfAbsent  bool    `json:",omitempty"`
	IfMatch   string  `json:",omitempty"` // An ETag without quotes, or "*".
	Version   Version `json:",omitzero"`
	// BlobUnixMilli is when the blob of Version was created.
	BlobUnixMilli int64 `json:",omitempty"`
	// BackdateSeconds is subtracted from the time of a new version.
	BackdateSeconds int64  `json:",omitempty"`
	Body            []byte `json:"-"`
}

// Result is the outcome of a Command.
type Result struct {
	Refusal        Refusal // Empty on success.
	VersionID      string  // Empty in a bucket that was never versioned.
	IsDeleteMarker bool
	AddedBlobID    string
	RemovedBlobID  string
}

// Encode returns the command as a log entry.
func (c *Command) Encode() ([]byte, error) {
	header, err := json.Marshal(c)
	return slices.Concat(header, []byte("\n"), c.Body), err
}

// Apply executes the encoded command that has the given log index.
func Apply(batch *pebble.Batch, index uint64, encoded []byte) (Result, error) {
	change := change{batch: batch, index: index}
	header, body, _ := bytes.Cut(encoded, []byte("\n"))
	change.Body = body
	if err := errors.Join(json.Unmarshal(header, &change.Command), change.advanceClock()); err != nil {
		return Result{}, err
	}
	err := change.execute()
	if refusal, isRefused := errors.AsType[Refusal](err); isRefused {
		return Result{Refusal: refusal, RemovedBlobID: change.Version.BlobID}, nil
	}
	return change.result, err
}

// change is a command being applied. It writes nothing before it returns a Refusal, except the clock.
type change struct {
	Command
	batch  *pebble.Batch
	index  uint64
	bucket Bucket
	result Result
}

// advanceClock keeps modification times in log order although the nodes' clocks differ.
func (c *change) advanceClock() error {
	clock, err := getClock(c.batch)
	if err != nil || c.UnixMilli <= clock {
		c.UnixMilli = clock
		return err
	}
	return c.batch.Set([]byte(clockKey), binary.BigEndian.AppendUint64(nil, uint64(c.UnixMilli)), nil)
}

func (c *change) execute() (err error) {
	c.bucket, err = GetBucket(c.batch, c.Bucket)
	switch {
	case c.Action == CreateBucket && err == nil:
		return ErrBucketExists
	case c.Action == CreateBucket && errors.Is(err, ErrNoSuchBucket), c.Action == SetVersioning && err == nil:
		c.bucket.Versioning = c.Setting
	case err != nil:
		return err
	case c.Action == SetLifecycle:
		c.bucket.Lifecycle = c.Setting
	case c.Action == PutObject:
		return c.putObject()
	case c.Action == DeleteObject:
		return c.deleteObject()
	default:
		return fmt.Errorf("unknown action %q", c.Action)
	}
	return setJSON(c.batch, []byte(bucketPrefix+c.Bucket), c.bucket)
}

func (c *change) checkCondition() error {
	if !c.IfAbsent && c.IfMatch == "" {
		return nil
	}
	current, err := FindVersion(c.batch, c.Bucket, c.Key, "")
	exists := current != nil && !current.IsDeleteMarker
	switch {
	case err != nil:
		return err
	case c.IfMatch != "" && !exists:
		return ErrNoSuchKey
	case c.IfAbsent && exists, c.IfMatch != "" && c.IfMatch != "*" && c.IfMatch != current.ETag:
		return ErrPreconditionFailed
	}
	return nil
}

func (c *change) putObject() error {
	if c.Version.BlobID != "" && c.UnixMilli-c.BlobUnixMilli > maxUploadDuration.Milliseconds() {
		return ErrUploadExpired
	}
	if err := c.checkCondition(); err != nil {
		return err
	}
	if err := c.addVersion(c.Version); err != nil {
		return err
	}
	if c.result.AddedBlobID = c.Version.BlobID; c.Version.BlobID != "" {
		return c.batch.Set([]byte(blobPrefix+c.Version.BlobID), nil, nil)
	}
	return c.batch.Set(getBodyKey(c.index), c.Body, nil)
}

func (c *change) deleteObject() error {
	switch err := c.checkCondition(); {
	case err != nil:
		return err
	case c.VersionID != "":
		c.result.VersionID = c.VersionID
		return c.removeVersion(c.VersionID)
	case c.bucket.Versioning == "":
		return c.removeVersion(NullVersionID)
	}
	return c.addVersion(Version{IsDeleteMarker: true})
}

func (c *change) addVersion(version Version) error {
	version.Index, version.UnixMilli, version.IsNull = c.index, c.UnixMilli-1000*c.BackdateSeconds, c.bucket.Versioning != VersioningEnabled
	if version.IsNull {
		if err := c.removeVersion(NullVersionID); err != nil {
			return err
		}
	}
	c.result.IsDeleteMarker = version.IsDeleteMarker
	if c.bucket.Versioning != "" {
		c.result.VersionID = version.ID()
	}
	return setJSON(c.batch, getVersionKey(c.Bucket, c.Key, c.index), version)
}

func (c *change) removeVersion(versionID string) error {
	version, err := FindVersion(c.batch, c.Bucket, c.Key, versionID)
	if version == nil || err != nil {
		return err
	}
	c.result.IsDeleteMarker, c.result.RemovedBlobID = version.IsDeleteMarker, version.BlobID
	bodyKey := getBodyKey(version.Index)
	if version.BlobID != "" {
		bodyKey = []byte(blobPrefix + version.BlobID)
	}
	return errors.Join(c.batch.Delete(bodyKey, nil), c.batch.Delete(getVersionKey(c.Bucket, c.Key, version.Index), nil))
}
