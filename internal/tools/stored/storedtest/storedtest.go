// Package storedtest fills an in-memory bucket through a real site, for tests of the bucket's tools.
// Its tests run in a synctest bubble.
package storedtest

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/replication/bucketcopy"
	"sitefs/internal/server/site"
	"sitefs/internal/server/site/sitetest"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored"
)

// Fixture is one running site. Its Store is the whole bucket.
type Fixture struct {
	*site.Site
	T    *testing.T
	Stop func()
}

// StartSites runs sites that share a bucket, until the test ends.
func StartSites(t *testing.T, siteCount int) (fixtures []Fixture) {
	sites, stops := sitetest.StartStoppable(t, siteCount)
	for index, started := range sites {
		require.NoError(t, started.WaitReady(t.Context()))
		fixtures = append(fixtures, Fixture{started, t, stops[index]})
	}
	return fixtures
}

// GenerateData returns incompressible bytes that depend on seed.
func GenerateData(seed byte, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// Open opens path as one user.
func (f Fixture) Open(path string, options vfs.OpenOptions) vfs.Handle {
	handle, err := f.Volume.Open(f.T.Context(), vfs.Client{User: "ana"}, path, options)
	require.NoError(f.T, err)
	return handle
}

// Close closes handle, and waits until its changes are stored.
func (f Fixture) Close(handle vfs.Handle) {
	require.NoError(f.T, handle.Close(f.T.Context()))
	for f.Replica.Statistics().PendingCount > 0 {
		time.Sleep(100 * time.Millisecond)
	}
}

// SaveFile replaces the data of path.
func (f Fixture) SaveFile(path string, data []byte) { f.SaveStream(path, "", data) }

// SaveStream replaces one stream of path.
func (f Fixture) SaveStream(path, stream string, data []byte) {
	handle := f.Open(path, vfs.OpenOptions{Create: true, Stream: stream})
	require.NoError(f.T, handle.OpenData(f.T.Context(), vfs.DataOptions{Write: true, Truncate: true}))
	require.NoError(f.T, handle.WriteAt(f.T.Context(), data, 0))
	f.Close(handle)
}

// MakeDirectory creates a directory.
func (f Fixture) MakeDirectory(path string) {
	f.Close(f.Open(path, vfs.OpenOptions{Create: true, Directory: true}))
}

// RemovePath deletes a file or an empty directory.
func (f Fixture) RemovePath(path string) {
	handle := f.Open(path, vfs.OpenOptions{})
	require.NoError(f.T, handle.Remove(f.T.Context()))
	f.Close(handle)
}

// RenamePath moves a file or a directory.
func (f Fixture) RenamePath(path, newPath string) {
	handle := f.Open(path, vfs.OpenOptions{})
	require.NoError(f.T, handle.Rename(f.T.Context(), newPath, false))
	f.Close(handle)
}

// GetEntry returns the entry of a name in the root, or nil.
func (f Fixture) GetEntry(name string) *record.Entry {
	entry, err := f.Index.GetEntry(namespace.NewKey(namespace.RootID, name))
	require.NoError(f.T, err)
	return entry
}

// ReadFile gives the feed time to arrive, and reads the stored content of a name in the root.
func (f Fixture) ReadFile(name string) ([]byte, error) {
	time.Sleep(10 * time.Second)
	content := namespace.LocateVersion(f.GetEntry(name)).Content
	data := make([]byte, content.Size)
	_, err := f.Cache.ReadAt(f.T.Context(), content, data, 0)
	return data, err
}

// RequireContent checks the result of ReadFile.
func (f Fixture) RequireContent(name string, expected []byte) {
	f.T.Helper()
	actual, err := f.ReadFile(name)
	require.NoError(f.T, err)
	require.True(f.T, bytes.Equal(expected, actual), "%q has other content", name)
}

// AdoptObject puts a plain object and shows it in the root.
func (f Fixture) AdoptObject(key string, data []byte) {
	version, err := f.Store.Put(f.T.Context(), key, data, objectstore.Condition{})
	require.NoError(f.T, err)
	content := &record.Content{
		Size: int64(len(data)), Hash: namespace.HashAdoptedContent(key, version.VersionID),
		Location: &record.Location{Key: key, VersionId: version.VersionID, IsAdopted: true, EtagHash: bucketcopy.HashETag(version.ETag)},
	}
	id := rand.Uint64()
	f.Publish(&record.Record{Kind: &record.Record_Adoption{Adoption: &record.Entry{
		DirectoryId: namespace.RootID, Version: &record.Version{SaveId: id, Name: key, Site: "import", Metadata: &record.Metadata{FileId: id}, Content: content},
	}}})
}

// FormatObjectKey returns the key of the entry object of a name in the root.
func FormatObjectKey(name string) string { return namespace.NewKey(namespace.RootID, name).ObjectKey() }

// ListVersions returns the object versions under prefix.
func (f Fixture) ListVersions(prefix string) []objectstore.ObjectInfo {
	page, err := f.Store.ListVersions(f.T.Context(), objectstore.ListOptions{Prefix: prefix})
	require.NoError(f.T, err)
	return page.Objects
}

// DeleteObject deletes the newest version of the first key under prefix.
func (f Fixture) DeleteObject(prefix string) {
	object := f.ListVersions(prefix)[0]
	require.NoError(f.T, f.Store.Delete(f.T.Context(), object.Key, object.VersionID))
}

// RewriteObject adds a changed version of the first key under prefix.
func (f Fixture) RewriteObject(prefix string, change func([]byte) []byte) {
	key := f.ListVersions(prefix)[0].Key
	object, err := f.Store.Get(f.T.Context(), key, objectstore.GetOptions{})
	require.NoError(f.T, err)
	_, err = f.Store.Put(f.T.Context(), key, change(object.Body), objectstore.Condition{})
	require.NoError(f.T, err)
}

// ReplaceByCopy leaves one version of each key, with a new ID. Entry objects get a new ETag too.
func (f Fixture) ReplaceByCopy() {
	time.Sleep(10 * time.Second)
	synctest.Wait()
	for _, listed := range f.ListVersions("") {
		if listed.IsLatest {
			f.RewriteObject(listed.Key, func(body []byte) []byte {
				if strings.HasPrefix(listed.Key, record.EntryPrefix) {
					return append(body, 0)
				}
				return body
			})
		}
		require.NoError(f.T, f.Store.Delete(f.T.Context(), listed.Key, listed.VersionID))
	}
}

// FlipByte is a change for RewriteObject.
func FlipByte(body []byte) []byte {
	body[len(body)/2] ^= 1
	return body
}

// StoreUnpublished puts a first version of an empty file in the root, and tells the feed nothing.
func (f Fixture) StoreUnpublished(name string) {
	head := &record.Version{SaveId: 1 << 40, Name: name, Metadata: &record.Metadata{}, Content: &record.Content{}}
	object := record.EncodeEntryObject(&record.EntryHeader{DirectoryId: namespace.RootID, Generation: f.Index.Position(), Head: head}, nil)
	_, err := f.Store.Put(f.T.Context(), FormatObjectKey(name), object, objectstore.Condition{IfAbsent: true})
	require.NoError(f.T, err)
}

// PublishIntent announces the first put of a name in the root.
func (f Fixture) PublishIntent(name string) {
	f.Publish(&record.Record{Kind: &record.Record_Intent{Intent: &record.Intent{DirectoryId: namespace.RootID, Name: name}}})
}

// Publish appends a record to the feed.
func (f Fixture) Publish(published *record.Record) {
	require.NoError(f.T, f.Feed.Publish(f.T.Context(), published))
}

// OpenVolume returns a reader of bucket at position 0.
func OpenVolume(t *testing.T, bucket objectstore.Store) *stored.Volume {
	volume, err := stored.Open(stored.Config{Bucket: bucket, IndexKV: kv.NewMemory(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return volume
}

// RunTest runs test with a fixture in a synctest bubble.
func RunTest(t *testing.T, test func(*testing.T, Fixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, StartSites(t, 1)[0]) })
}
