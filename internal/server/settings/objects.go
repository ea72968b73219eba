package settings

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	formatVersion = 1
	// maxVersionBytes lets a slow link fetch a version within one request's timeout.
	maxVersionBytes = 4 << 20
)

// document is the JSON of an object or of the local file.
type document[T any] struct {
	FormatVersion int `json:"format_version"`
	Value         T   `json:"value"`
}

func encodeDocument[T any](value T) []byte {
	encoded, _ := json.Marshal(document[T]{formatVersion, value}) // Every field has an encoding.
	return encoded
}

func decodeDocument[T any](encoded []byte) (value T, err error) {
	var decoded document[json.RawMessage]
	if err = json.Unmarshal(encoded, &decoded); err == nil && decoded.FormatVersion > formatVersion {
		return value, fmt.Errorf("%w: format_version is %d, expected %d", record.ErrNewerFormat, decoded.FormatVersion, formatVersion)
	}
	if err = errors.Join(err, json.Unmarshal(decoded.Value, &value)); err != nil {
		return value, fmt.Errorf("%w: %w", record.ErrCorrupt, err)
	}
	return value, nil
}

// head names the current version. The conditional put of its object commits a change.
type head struct {
	Reference
	// ConfirmTime is the store's clock when a gateway last wrote the head, which it does only for the version that it applies.
	ConfirmTime time.Time `json:"confirm_time"`
}

// storedHead is the result of reading the head. Its Reference is zero if the object is absent or not authentic.
type storedHead struct {
	head
	etag string
	// readTime is the store's clock.
	readTime time.Time
}

func (h storedHead) getAge() time.Duration { return h.readTime.Sub(h.ConfirmTime).Abs() }

// objects encrypts with AES-256-GCM. The key depends on the volume, and the additional data is the object's key,
// so an object is authentic only where it was written.
type objects struct {
	store  objectstore.Store
	cipher cipher.AEAD
	// keyID is in every object key, so that gateways with different secrets never overwrite each other's objects.
	keyID uint64
}

func newObjects(store objectstore.Store, secret string, volumeID uint64) (*objects, error) {
	const keyBytes, idBytes = 32, 8
	material, err := hkdf.Key(sha256.New, []byte(secret), binary.BigEndian.AppendUint64(nil, volumeID), "sitefs settings 1", keyBytes+idBytes)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(material[:keyBytes])
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return &objects{store, aead, binary.BigEndian.Uint64(material[keyBytes:])}, err
}

func (o *objects) formatHeadKey() string {
	return fmt.Sprintf("%s%016x", record.SettingsHeadPrefix, o.keyID)
}

func (o *objects) formatVersionKey(reference Reference) string {
	return fmt.Sprintf("settings/versions/%016x/%d-%016x", o.keyID, reference.Number, reference.ID)
}

func (o *objects) putObject(ctx context.Context, key string, plaintext []byte, condition objectstore.Condition) error {
	if _, err := o.store.Put(ctx, key, record.Encode(wrapperspb.Bytes(o.cipher.Seal(nil, nil, plaintext, []byte(key)))), condition); err != nil {
		return fmt.Errorf("write %s: %w", key, err)
	}
	return nil
}

// getObject returns record.ErrCorrupt, together with the object, unless that is authentic.
func getObject[T any](ctx context.Context, o *objects, key string) (value T, object objectstore.Object, err error) {
	if object, err = o.store.Get(ctx, key, objectstore.GetOptions{}); err != nil {
		return value, object, fmt.Errorf("read %s: %w", key, err)
	}
	var framed wrapperspb.BytesValue
	frameErr := record.Decode(object.Body, &framed)
	plaintext, err := o.cipher.Open(nil, nil, framed.Value, []byte(key))
	if frameErr != nil || err != nil {
		return value, object, fmt.Errorf("%w: %s is damaged or forged", record.ErrCorrupt, key)
	}
	value, err = decodeDocument[T](plaintext)
	return value, object, err
}

func isLost(err error) bool {
	return errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, record.ErrCorrupt)
}

func (o *objects) readHead(ctx context.Context) (storedHead, error) {
	value, object, err := getObject[head](ctx, o, o.formatHeadKey())
	stored := storedHead{head: value, etag: object.ETag, readTime: objectstore.GetResponseTime(object.Version, err)}
	if isLost(err) {
		err = nil
	}
	return stored, err
}

// replaceHead returns objectstore.ErrPreconditionFailed unless the head is still previous.
func (o *objects) replaceHead(ctx context.Context, previous storedHead, reference Reference) error {
	return o.putObject(ctx, o.formatHeadKey(), encodeDocument(head{reference, previous.readTime}), objectstore.ExpectETag(previous.etag))
}

func (o *objects) readVersion(ctx context.Context, reference Reference) (*Version, error) {
	version, _, err := getObject[*Version](ctx, o, o.formatVersionKey(reference))
	return version, err
}

func (o *objects) writeVersion(ctx context.Context, version *Version) error {
	encoded := encodeDocument(version)
	if len(encoded) > maxVersionBytes {
		return newInvalidError("the settings would have %d bytes, expected at most %d", len(encoded), maxVersionBytes)
	}
	return o.putObject(ctx, o.formatVersionKey(version.Reference), encoded, objectstore.Condition{})
}
