// Package memstore is a versioned in-memory objectstore.Store. It is deterministic, starts no
// goroutines and never blocks, so the simulation can wrap it.
package memstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/google/btree"

	"sitefs/internal/storage/objectstore"
)

// Store implements objectstore.Store. It is safe for concurrent use.
type Store struct {
	now          func() time.Time
	mu           sync.Mutex
	versions     *btree.BTreeG[*version] // By key, then newest first.
	lastSequence uint64
}

type version struct {
	objectstore.ObjectInfo
	sequence uint64
	body     []byte
}

// New returns an empty Store that takes modification times from now.
func New(now func() time.Time) *Store {
	return &Store{now: now, versions: btree.NewG(16, func(a, b *version) bool {
		return a.Key < b.Key || a.Key == b.Key && a.sequence > b.sequence
	})}
}

// Put implements objectstore.Store.
func (s *Store) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	if err := ctx.Err(); err != nil {
		return objectstore.Version{}, err
	}
	digest := md5.Sum(body)
	s.mu.Lock()
	defer s.mu.Unlock()
	current := s.findVersion(key, "")
	exists := current != nil && !current.IsDeleteMarker
	if condition.IfAbsent && exists || condition.IfMatch != "" && (!exists || current.ETag != condition.IfMatch) {
		return objectstore.Version{}, fmt.Errorf("put %q: %w", key, objectstore.ErrPreconditionFailed)
	}
	added := s.addVersion(key)
	added.ETag, added.StorageClass = hex.EncodeToString(digest[:]), "STANDARD"
	added.body, added.Size = bytes.Clone(body), int64(len(body))
	return s.addResponseTime(added.Version), nil
}

func (s *Store) addResponseTime(stored objectstore.Version) objectstore.Version {
	stored.ResponseTime = s.now()
	return stored
}

// Get implements objectstore.Store.
func (s *Store) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	if err := ctx.Err(); err != nil {
		return objectstore.Object{}, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	found := s.findVersion(key, options.VersionID)
	if found == nil || found.IsDeleteMarker {
		return objectstore.Object{}, fmt.Errorf("get %q: %w", key, &objectstore.ResponseError{Err: objectstore.ErrNotFound, ResponseTime: s.now()})
	}
	body := found.body
	if options.Offset != 0 || options.Length != 0 {
		if options.Offset < 0 || options.Length < 0 || options.Offset >= found.Size {
			return objectstore.Object{}, fmt.Errorf("get %q at offset %d: %w", key, options.Offset, objectstore.ErrInvalidRange)
		}
		body = body[options.Offset:]
		if options.Length != 0 {
			body = body[:min(options.Length, int64(len(body)))]
		}
	}
	return objectstore.Object{Version: s.addResponseTime(found.Version), Body: bytes.Clone(body), Size: found.Size, LastModified: found.LastModified}, nil
}

// Delete implements objectstore.Store. Deleting a version that does not exist succeeds.
func (s *Store) Delete(ctx context.Context, key, versionID string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if versionID == "" {
		s.addVersion(key).IsDeleteMarker = true
	} else if found := s.findVersion(key, versionID); found != nil {
		s.versions.Delete(found)
	}
	return nil
}

func (s *Store) addVersion(key string) *version {
	s.lastSequence++
	added := newCursor(key, s.lastSequence)
	added.VersionID, added.LastModified = fmt.Sprintf("v%d", s.lastSequence), s.now()
	s.versions.ReplaceOrInsert(added)
	return added
}

// findVersion returns the version with versionID, the newest if versionID is empty, or nil.
func (s *Store) findVersion(key, versionID string) (found *version) {
	s.versions.AscendGreaterOrEqual(newCursor(key, newestSequence), func(candidate *version) bool {
		if candidate.Key == key && slices.Contains([]string{"", candidate.VersionID}, versionID) {
			found = candidate
		}
		return found == nil && candidate.Key == key
	})
	return found
}
