package verifier

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/maintenance"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored"
	"sitefs/internal/tools/stored/storedtest"
)

type fixture = storedtest.Fixture

func verifyBucket(t *testing.T, bucket objectstore.Store, readsContent bool) (findings []stored.Finding, progress Progress) {
	run := New(Config{
		Volume: storedtest.OpenVolume(t, bucket), Replayed: storedtest.OpenVolume(t, bucket), KV: kv.NewMemory(), ReadsContent: readsContent,
		OnFinding: func(finding stored.Finding) { findings = append(findings, finding) },
	})
	require.NoError(t, run.Run(t.Context()))
	return findings, run.Progress()
}

func fillVolume(f fixture) {
	f.SaveFile("small", []byte("first"))
	f.SaveFile("large", storedtest.GenerateData(1, 2<<20))
	f.AdoptObject("plain", []byte("adopted"))
	_, err := f.Index.WriteSnapshot(f.T.Context(), index.StoredSnapshot{})
	require.NoError(f.T, err)
	f.SaveFile("small", []byte("second"))
	f.SaveFile("deleted", nil)
	f.RemovePath("deleted")
}

func formatBatchKey(sequence uint64) string { return fmt.Sprintf("feed/%020d", sequence) }

func changeMessage[T any, P interface {
	*T
	proto.Message
}](t *testing.T, change func(P)) func([]byte) []byte {
	return func(body []byte) []byte {
		message := P(new(T))
		require.NoError(t, record.Decode(body, message))
		change(message)
		return record.Encode(message)
	}
}

func TestEachKindOfDamageIsFound(t *testing.T) {
	smallKey := storedtest.FormatObjectKey("small")
	for name, test := range map[string]struct {
		damage       func(fixture)
		readsContent bool
		expected     string
	}{
		"missing pack":   {damage: func(f fixture) { f.DeleteObject("packs/") }, expected: "content large packs/"},
		"short pack":     {damage: func(f fixture) { f.RewriteObject("packs/", func(body []byte) []byte { return body[:100] }) }, expected: "has 100 bytes"},
		"corrupt pack":   {damage: func(f fixture) { f.RewriteObject("packs/", storedtest.FlipByte) }, readsContent: true, expected: "content large read packs/"},
		"missing import": {damage: func(f fixture) { f.DeleteObject("plain") }, expected: "content plain read imported object"},
		"missing entry":  {damage: func(f fixture) { f.DeleteObject(storedtest.FormatObjectKey("large")) }, expected: "entry large"},
		"rolled back":    {damage: func(f fixture) { f.DeleteObject(smallKey) }, expected: "but the feed has version"},
		"corrupt entry":  {damage: func(f fixture) { f.RewriteObject(smallKey, storedtest.FlipByte) }, expected: "entry " + smallKey + " decode"},
		"delete marker":  {damage: func(f fixture) { require.NoError(f.T, f.Store.Delete(f.T.Context(), smallKey, "")) }, expected: "delete marker"},
		"hidden save":    {damage: func(f fixture) { f.StoreUnpublished("hidden") }, expected: "neither its outcome nor an intent"},
		"missing shard":  {damage: func(f fixture) { f.DeleteObject("snapshots/shards/") }, expected: "snapshot snapshots/latest"},
		"corrupt shard":  {damage: func(f fixture) { f.RewriteObject("snapshots/shards/", storedtest.FlipByte) }, expected: "snapshot snapshots/latest"},
		"missing batch":  {damage: func(f fixture) { f.DeleteObject(formatBatchKey(2)) }, expected: formatBatchKey(2) + " is missing"},
		"corrupt batch":  {damage: func(f fixture) { f.RewriteObject(formatBatchKey(2), storedtest.FlipByte) }, expected: "decode " + formatBatchKey(2)},
		"gap in the feed": {
			damage: func(f fixture) { f.DeleteObject(formatBatchKey(f.Index.Position() - 1)) }, expected: "is missing, but batch",
		},
		"replaced batch": {expected: "hash chain is broken", damage: func(f fixture) {
			f.RewriteObject(formatBatchKey(2), changeMessage(f.T, func(batch *record.Batch) { batch.Time++ }))
		}},
		"snapshot of other rows": {expected: "but the feed gives", damage: func(f fixture) {
			other := storedtest.OpenVolume(f.T, f.Store)
			require.NoError(f.T, other.CatchUp(f.T.Context()))
			status := &record.Record{Kind: &record.Record_SiteStatus{SiteStatus: &record.SiteStatus{Site: "unknown"}}}
			batch := &record.Batch{Sequence: other.Index.Position() + 1, Submissions: []*record.Submission{{Records: []*record.Record{status}}}}
			f.PublishIntent("next")
			require.NoError(f.T, index.Follower{Index: other.Index}.ApplyBatches(f.T.Context(), []*record.Batch{batch}, f.Index.BatchHash()))
			base, err := other.Index.ReadLatestSnapshot(f.T.Context())
			require.NoError(f.T, err)
			_, err = other.Index.WriteSnapshot(f.T.Context(), base)
			require.NoError(f.T, err)
		}},
		"floor above the snapshot": {expected: "no snapshot covers", damage: func(f fixture) {
			require.NoError(f.T, f.Feed.Log().RaiseFloor(f.T.Context(), feed.Cursor{Position: f.Index.Position(), Hash: f.Index.BatchHash()}))
		}},
		"lost end of the feed": {expected: "but the feed ends at", damage: func(f fixture) {
			f.RewriteObject("sites/", changeMessage(f.T, func(status *record.SiteStatus) { status.Sequence = 1000 }))
		}},
		"diverged site": {expected: "site other its digest", damage: func(f fixture) {
			f.Publish(&record.Record{Kind: &record.Record_SiteStatus{SiteStatus: &record.SiteStatus{Site: "other", Sequence: f.Index.Position(), Digest: []byte{1}}}})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			storedtest.RunTest(t, func(t *testing.T, f fixture) {
				fillVolume(f)
				findings, _ := verifyBucket(t, f.Store, test.readsContent)
				require.Empty(t, findings)
				test.damage(f)
				findings, _ = verifyBucket(t, f.Store, test.readsContent)
				require.Contains(t, fmt.Sprint(findings), test.expected)
			})
		})
	}
}

// slowStore delays listings, so that saves overtake the verifier's index.
type slowStore struct{ objectstore.Store }

func (s slowStore) ListVersions(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	if strings.HasPrefix(options.Prefix, record.EntryPrefix) {
		time.Sleep(time.Second)
	}
	return s.Store.ListVersions(ctx, options)
}

func TestSavesInProgressAreNotFindings(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		fillVolume(f)
		var writer sync.WaitGroup
		writer.Go(func() {
			f.PublishIntent("unfinished")
			f.StoreUnpublished("unfinished")
			for number := range 10 {
				f.SaveFile("small", []byte{byte(number)})
				f.SaveFile(fmt.Sprint("new", number), nil)
			}
		})
		findings, progress := verifyBucket(t, slowStore{f.Store}, true)
		writer.Wait()
		require.Empty(t, findings)
		require.Greater(t, progress.ReadBytes, int64(2<<20))
	})
}

func TestGatewaysReplaceADamagedSnapshot(t *testing.T) {
	for _, prefix := range []string{"snapshots/shards/", "snapshots/latest"} {
		storedtest.RunTest(t, func(t *testing.T, f fixture) {
			fillVolume(f)
			f.RewriteObject(prefix, storedtest.FlipByte)
			findings, _ := verifyBucket(t, f.Store, false)
			require.NotEmpty(t, findings)
			require.NoError(t, maintenance.RequestFullSnapshot(t.Context(), f.Index, f.Store))
			time.Sleep(16 * time.Minute)
			findings, _ = verifyBucket(t, f.Store, false)
			require.Empty(t, findings)
		})
	}
}

func TestImportedFilesThatACopyWouldLackAreFound(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		storedtest.RunTest(t, func(t *testing.T, f fixture) {
			for _, key := range []string{"current", "deleted", "overwritten"} {
				f.AdoptObject(key, []byte("plain"))
			}
			if isCopy {
				f.ReplaceByCopy()
			}
			f.RenamePath("overwritten", "renamed")
			f.RewriteObject("overwritten", storedtest.FlipByte)
			require.NoError(t, f.Store.Delete(t.Context(), "deleted", ""))
			findings, _ := verifyBucket(t, f.Store, false)
			require.Empty(t, findings)

			var subjects []string
			require.NoError(t, New(Config{
				Volume: storedtest.OpenVolume(t, f.Store), Replayed: storedtest.OpenVolume(t, f.Store), KV: kv.NewMemory(), ChecksCopyability: true,
				OnFinding: func(finding stored.Finding) { subjects = append(subjects, finding.Kind+" "+finding.Subject) },
			}).Run(t.Context()))
			require.ElementsMatch(t, []string{"import deleted", "import renamed"}, subjects)
		})
	}
}
