package importer

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/internal/storage/record"
)

const prefix = ".sitefs/"

// volume is a bucket and a running site. Time is synctest's.
type volume struct {
	t      *testing.T
	bucket objectstore.Store
	store  objectstore.Store
	index  *index.Index
	client *feed.Client
}

func runWithVolume(t *testing.T, test func(*testing.T, volume)) {
	synctest.Test(t, func(t *testing.T) {
		v := volume{t: t, bucket: memstore.New(time.Now)}
		v.store = objectstore.WithPrefix(v.bucket, prefix)
		var err error
		v.index, err = index.Open(index.Config{Runtime: platform.System{}, KV: kv.NewMemory(), Store: v.store})
		require.NoError(t, err)
		v.client = feed.NewClient(feed.ClientConfig{Runtime: platform.System{}, Store: v.store, Site: "oslo", State: index.Follower{Index: v.index}, Index: v.index})
		done := make(chan error)
		go func() { done <- platform.RunTasks(t.Context(), platform.System{}, v.client.Run) }()
		t.Cleanup(func() { require.NoError(t, <-done) })
		test(t, v)
	})
}

func (v volume) putObject(key, content string) {
	time.Sleep(time.Second)
	_, err := v.bucket.Put(v.t.Context(), key, []byte(content), objectstore.Condition{})
	require.NoError(v.t, err)
}

func (v volume) newConfig() Config {
	return Config{Bucket: v.bucket, Prefix: prefix, Inventory: kv.NewMemory(), IndexKV: kv.NewMemory(), PageSize: 7}
}

func (v volume) runImport(config Config) Progress {
	_, err := feed.OpenVolume(v.t.Context(), platform.System{}, v.store)
	require.NoError(v.t, err)
	importer := New(config)
	require.NoError(v.t, importer.Run(v.t.Context()))
	time.Sleep(5 * time.Second) // The site polls the feed.
	return importer.Progress()
}

// readTree returns the content of every file, and "" for every directory.
func (v volume) readTree(directoryID uint64, path string, tree map[string]string) map[string]string {
	children, err := v.index.ListChildren(directoryID, "", 10_000)
	require.NoError(v.t, err)
	for _, child := range children {
		if directory := child.Directory; directory != nil {
			tree[path+directory.Name+"/"] = ""
			v.readTree(directory.Id, path+directory.Name+"/", tree)
			continue
		}
		location, store := namespace.LocateVersion(child.Entry).Content.Location, v.store
		if location.IsAdopted {
			store = v.bucket
		}
		object, err := store.Get(v.t.Context(), location.Key, objectstore.GetOptions{VersionID: location.VersionId})
		if err == nil && !location.IsAdopted {
			_, object.Body, err = record.DecodeEntryObject(object.Body)
		}
		require.NoError(v.t, err)
		tree[path+child.Entry.Version.Name] = string(object.Body)
	}
	return tree
}

func (v volume) requireTree(expected map[string]string) {
	v.t.Helper()
	require.Equal(v.t, expected, v.readTree(namespace.RootID, "", map[string]string{}))
}

// saveFile saves in the root as a gateway does. Empty content deletes.
func (v volume) saveFile(name, content string) {
	time.Sleep(time.Second)
	key := namespace.NewKey(namespace.RootID, name)
	base, err := v.index.GetEntry(key)
	require.NoError(v.t, err)
	size, hash, chunkHash := int64(len(content)), []byte(content), sha256.Sum256([]byte(content))
	header := &record.EntryHeader{
		DirectoryId: key.DirectoryID, Generation: base.GetGeneration() + 1, ParentSaveId: base.GetVersion().GetSaveId(),
		Head: &record.Version{
			SaveId: platform.NewID(platform.System{}), Name: name, Site: "oslo", SaveTime: time.Now().UnixNano(), IsTombstone: content == "",
			Content: &record.Content{Size: size, Hash: hash},
		},
		Manifests: []*record.Manifest{{Hash: hash, Size: size, Chunks: []*record.Chunk{{Hash: chunkHash[:], Size: size, StoredSize: size}}}},
	}
	require.NoError(v.t, v.client.CommitEntry(v.t.Context(), feed.EntryPut{
		Intent: &record.Intent{DirectoryId: key.DirectoryID, Name: name, ExpectedEtag: base.GetEtag(), BaseGeneration: base.GetGeneration()},
		Key:    key.ObjectKey(), Object: record.EncodeEntryObject(header, []byte(content)),
	}))
}

func (v volume) changeDirectory(operation *record.DirectoryOperation) {
	require.NoError(v.t, v.client.Publish(v.t.Context(), &record.Record{Kind: &record.Record_DirectoryOperation{DirectoryOperation: operation}}))
}

func TestEveryObjectGetsAName(t *testing.T) {
	runWithVolume(t, func(t *testing.T, v volume) {
		longName := strings.Repeat("x", 300) + ".txt"
		for _, key := range []string{"A.txt", "a.txt", "é", "e\u0301", "q?", "q_", "p", "p/child", "Docs/1", "docs/2", "/../x.", "full/", "con.txt", longName, "deleted"} {
			v.putObject(key, key)
		}
		v.putObject("empty/", "")
		require.NoError(t, v.bucket.Delete(t.Context(), "deleted", ""))
		findingCounts := map[FindingKind]int{}
		config := v.newConfig()
		config.OnFinding = func(finding Finding) { findingCounts[finding.Kind]++ }
		require.NoError(t, New(config).DryRun(t.Context()))
		require.Equal(t, map[FindingKind]int{FindingCollision: 4, FindingIllegalName: 7, FindingKeyIsPrefix: 1}, findingCounts)
		page, err := v.store.ListVersions(t.Context(), objectstore.ListOptions{})
		require.NoError(t, err)
		require.Empty(t, page.Objects)

		expected := map[string]string{
			"A.txt": "A.txt", "a (conflict import).txt": "a.txt", "e\u0301": "e\u0301", "é (conflict import)": "é", "q_": "q_", "q_ (conflict import)": "q?",
			"p/": "", "p/child": "p/child", "p (conflict import)": "p", "Docs/": "", "Docs/1": "Docs/1", "Docs/2": "docs/2", "empty/": "",
			"_/": "", "_/.._/": "", "_/.._/x._": "/../x.", "full/": "", "full/_": "full/", "_con.txt": "con.txt", sanitizeName(longName): longName,
		}
		require.EqualValues(t, 14, v.runImport(v.newConfig()).NewCount)
		v.requireTree(expected)
		entry, err := v.index.GetEntry(namespace.NewKey(namespace.RootID, "a.txt"))
		require.NoError(t, err)
		require.Equal(t, namespace.ConvertToFileTime(time.Date(2000, 1, 1, 0, 0, 1, 0, time.UTC).UnixNano()), entry.Version.Metadata.WriteTime)

		v.putObject("a.txt", "changed")
		expected["a (conflict import).txt"] = "changed"
		require.EqualValues(t, 13, v.runImport(v.newConfig()).UnchangedCount)
		v.requireTree(expected)
	})
}

func TestLaterImportLosesNoEditOnEitherSide(t *testing.T) {
	runWithVolume(t, func(t *testing.T, v volume) {
		for _, key := range []string{"outside", "inside", "outside later", "inside later", "deleted", "deleted and written", "old/1"} {
			v.putObject(key, "original")
		}
		v.runImport(v.newConfig())
		v.putObject("inside later", "tool")
		for _, name := range []string{"inside", "outside later", "inside later", "both created"} {
			v.saveFile(name, "user")
		}
		v.saveFile("deleted", "")
		v.saveFile("deleted and written", "")
		v.changeDirectory(&record.DirectoryOperation{
			Kind: record.DirectoryOperation_KIND_MOVE, OperationId: 1, DirectoryId: deriveID("directory", "old/"), ParentId: namespace.RootID, Name: "renamed",
		})
		for _, key := range []string{"outside", "outside later", "deleted and written", "both created", "old/2"} {
			v.putObject(key, "tool")
		}
		require.EqualValues(t, 3, v.runImport(v.newConfig()).ConflictCount)
		expected := map[string]string{
			"outside": "tool", "inside": "user", "deleted and written": "tool", "renamed/": "", "renamed/1": "original", "renamed/2": "tool",
			"outside later": "tool", "outside later (conflict oslo)": "user", "inside later": "user", "inside later (conflict import)": "tool",
			"both created": "user", "both created (conflict import)": "tool",
		}
		v.requireTree(expected)

		v.saveFile("outside", "user")
		expected["outside"] = "user"
		require.EqualValues(t, 9, v.runImport(v.newConfig()).UnchangedCount)
		v.requireTree(expected)
	})
}

func TestObjectsInheritTheSecurityOfAnExistingDirectory(t *testing.T) {
	runWithVolume(t, func(t *testing.T, v volume) {
		descriptor := security.NewDefaultDescriptor(true)
		descriptor.DACL.Entries = descriptor.DACL.Entries[:1] // Administrators only.
		v.changeDirectory(&record.DirectoryOperation{
			Kind: record.DirectoryOperation_KIND_MAKE, DirectoryId: 2, ParentId: namespace.RootID, Name: "Payroll",
			Metadata: &record.Metadata{SecurityDescriptor: descriptor.Encode()},
		})
		v.putObject("payroll/2026/salaries", "secret")
		v.runImport(v.newConfig())
		v.requireTree(map[string]string{"Payroll/": "", "Payroll/2026/": "", "Payroll/2026/salaries": "secret"})
		entry, err := v.index.GetEntry(namespace.NewKey(deriveID("directory", "payroll/2026/"), "salaries"))
		require.NoError(t, err)
		inherited, err := security.ParseDescriptor(entry.Version.Metadata.SecurityDescriptor)
		require.NoError(t, err)
		require.Zero(t, security.ComputeMaximalAccess(inherited, security.NewToken("ana", security.DeriveUserSID("ana"), security.Users), false))
	})
}

// interruptedBucket refuses listings once remainingCount is used up.
type interruptedBucket struct {
	objectstore.Store
	remainingCount *atomic.Int64
}

func (b interruptedBucket) ListVersions(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	if b.remainingCount.Add(-1) < 0 {
		return objectstore.Page{}, objectstore.ErrAccessDenied
	}
	return b.Store.ListVersions(ctx, options)
}

func TestParallelListingAfterAnInterruption(t *testing.T) {
	runWithVolume(t, func(t *testing.T, v volume) {
		expected := map[string]string{}
		for number := range 600 {
			directory := fmt.Sprintf("%c%d/", "-aé"[number%3], number%5)
			key := fmt.Sprint(directory, number)
			for range 1 + number%100/99*20 { // Some keys have more versions than a page holds.
				v.putObject(key, "old")
			}
			v.putObject(key, key)
			expected[directory], expected[key] = "", key
		}
		config, remainingCount := v.newConfig(), new(atomic.Int64)
		config.Bucket = interruptedBucket{v.bucket, remainingCount}
		remainingCount.Store(20)
		_, err := New(config).listBucket(t.Context())
		require.Error(t, err)
		remainingCount.Store(1 << 30)
		repeated := New(config)
		require.NoError(t, repeated.DryRun(t.Context()))
		require.EqualValues(t, 600, repeated.Progress().ListedCount)
		require.EqualValues(t, 600, repeated.Progress().ProcessedCount)
		require.EqualValues(t, 600, v.runImport(config).ListedCount)
		v.requireTree(expected)
	})
}

func TestLifecycleRules(t *testing.T) {
	for _, test := range []struct {
		rule     s3store.LifecycleRule
		expected []FindingKind
	}{
		{s3store.LifecycleRule{ExpiresNoncurrent: true}, []FindingKind{FindingDangerousRule}},
		{s3store.LifecycleRule{Prefix: "projects/", ExpiresNoncurrent: true}, []FindingKind{FindingDangerousRule}},
		{s3store.LifecycleRule{Prefix: ".s", ExpiresCurrent: true}, []FindingKind{FindingDangerousRule}},
		{s3store.LifecycleRule{CurrentStorageClasses: []string{"GLACIER"}}, []FindingKind{FindingDangerousRule}},
		{s3store.LifecycleRule{Prefix: "projects/", CurrentStorageClasses: []string{"GLACIER"}}, []FindingKind{FindingArchivingRule}},
		{s3store.LifecycleRule{Prefix: prefix, ExpiresNoncurrent: true}, []FindingKind{FindingDangerousRule}},
		{s3store.LifecycleRule{CurrentStorageClasses: []string{"GLACIER_IR"}}, nil},
		{s3store.LifecycleRule{NoncurrentStorageClasses: []string{"DEEP_ARCHIVE"}}, []FindingKind{FindingDangerousRule}},
		{s3store.LifecycleRule{Prefix: "projects/", NoncurrentStorageClasses: []string{"DEEP_ARCHIVE"}}, []FindingKind{FindingArchivingRule}},
	} {
		var kinds []FindingKind
		importer := New(Config{Prefix: prefix, OnFinding: func(finding Finding) { kinds = append(kinds, finding.Kind) }})
		err := importer.CheckLifecycleRules([]s3store.LifecycleRule{test.rule})
		require.Equal(t, test.expected, kinds, "%+v", test.rule)
		require.Equal(t, len(kinds) > 0 && kinds[0] == FindingDangerousRule, err != nil)
	}
}

func TestInventoryKeepsUnversionedAndArchivedObjects(t *testing.T) {
	var batch kv.Batch
	var findings []Finding
	addObject(&batch, listedObject{ObjectInfo: objectstore.ObjectInfo{Key: "a\x00b", StorageClass: "GLACIER"}})
	importer := New(Config{Inventory: kv.NewMemory(), OnFinding: func(finding Finding) { findings = append(findings, finding) }})
	require.NoError(t, importer.config.Inventory.Write(&batch))
	require.NoError(t, importer.walkInventory(t.Context(), nil))
	require.Equal(t, FindingArchived, findings[1].Kind)
	require.NoError(t, importer.config.Inventory.Scan(nil, nil, func(key, value []byte) bool {
		object, err := parseObject(string(key), string(value))
		require.NoError(t, err)
		require.Equal(t, []string{"a\x00b", "null"}, []string{object.Key, object.VersionID})
		return true
	}))
}

func TestImportInACopyFindsOnlyTheKeysThatWereOverwritten(t *testing.T) {
	runWithVolume(t, func(t *testing.T, v volume) {
		v.putObject("edited", "first")
		v.putObject("overwritten", "first")
		v.runImport(v.newConfig())
		v.saveFile("edited", "edit")
		v.putObject("overwritten", "later")
		time.Sleep(time.Minute)
		page, err := v.bucket.ListVersions(t.Context(), objectstore.ListOptions{})
		require.NoError(t, err)
		for _, listed := range page.Objects {
			if listed.IsLatest {
				object, err := v.bucket.Get(t.Context(), listed.Key, objectstore.GetOptions{})
				require.NoError(t, err)
				if listed.Key == "edited" {
					v.putObject(listed.Key, "from an earlier backup")
				}
				v.putObject(listed.Key, string(object.Body))
			}
			require.NoError(t, v.bucket.Delete(t.Context(), listed.Key, listed.VersionID))
		}
		require.EqualValues(t, 1, v.runImport(v.newConfig()).ChangedCount)
		overwritten, err := v.index.GetEntry(namespace.NewKey(namespace.RootID, "overwritten"))
		require.NoError(t, err)
		object, err := v.bucket.Get(t.Context(), "overwritten", objectstore.GetOptions{VersionID: overwritten.Version.Content.Location.VersionId})
		require.NoError(t, err)
		require.Equal(t, "later", string(object.Body))
	})
}

// replaceByCopy gives the current version of each key a new ID, and deletes the others.
func (v volume) replaceByCopy() {
	time.Sleep(time.Minute)
	page, err := v.bucket.ListVersions(v.t.Context(), objectstore.ListOptions{})
	require.NoError(v.t, err)
	for _, listed := range page.Objects {
		if listed.IsLatest {
			object, err := v.bucket.Get(v.t.Context(), listed.Key, objectstore.GetOptions{})
			require.NoError(v.t, err)
			v.putObject(listed.Key, string(object.Body))
		}
		require.NoError(v.t, v.bucket.Delete(v.t.Context(), listed.Key, listed.VersionID))
	}
}

func TestImportInACopyMakesAConflictCopyOfAnEarlierEdit(t *testing.T) {
	runWithVolume(t, func(_ *testing.T, v volume) {
		v.putObject("survey", "first")
		v.runImport(v.newConfig())
		v.saveFile("survey", "edit")
		v.replaceByCopy()
		v.putObject("survey", "second")
		v.runImport(v.newConfig())
		v.requireTree(map[string]string{"survey": "second", "survey (conflict oslo)": "edit"})
	})
}
