package admin

import (
	"bytes"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/internal/storage/objectstore"
	"sitefs/testbed/cluster"
)

// waitForFailedCheck waits until /healthz names check.
func (f *fixture) waitForFailedCheck(siteIndex int, check string) {
	f.t.Helper()
	f.waitUntil("the failure of check "+check, func() bool {
		status, body := f.sendRequest(siteIndex, "GET /healthz", "")
		return status == http.StatusServiceUnavailable && strings.Contains(body, check)
	})
}

func (f *fixture) waitForReport(siteIndex int, kind, path string) (report api.Conflict) {
	f.t.Helper()
	f.waitUntil(kind+" at "+path, func() bool {
		return slices.ContainsFunc(query[[]api.Conflict](f, siteIndex, "conflicts"), func(listed api.Conflict) bool {
			report = listed
			return listed.Kind == kind && listed.Path == path
		})
	})
	return report
}

// restartCutOff leaves site01 with no connection on which its saves could be queued until the link heals.
func (f *fixture) restartCutOff() {
	f.Apply(cluster.Partition, "site01")
	f.Apply(cluster.Kill, "site01")
	f.Apply(cluster.Start, "site01")
}

// restartDamaged applies damage to each file of site01 whose path in the state directory isSelected accepts.
func (f *fixture) restartDamaged(isSelected func(path string) bool, damage func(path string, data []byte) error) {
	f.Apply(cluster.Kill, "site01")
	root := f.getStatePath(0, "")
	require.NoError(f.t, fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !isSelected(path) {
			return err
		}
		data, err := os.ReadFile(filepath.Join(root, path))
		if err != nil || len(data) == 0 {
			return err
		}
		return damage(filepath.Join(root, path), data)
	}))
	f.Apply(cluster.Heal, "site01")
	f.Apply(cluster.Start, "site01")
}

func getMiddleOffset(data []byte) int { return len(bytes.TrimRight(data, "\x00")) / 2 }

func removeFile(path string, _ []byte) error { return os.Remove(path) }

func TestGatewayRebuildsEveryDamagedFileAndKeepsItsUnstoredSaves(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(string, []byte) error{
		"Remove":   removeFile,
		"Truncate": func(path string, data []byte) error { return os.Truncate(path, int64(getMiddleOffset(data))) },
		"InvertByte": func(path string, data []byte) error {
			data[getMiddleOffset(data)] ^= 0xff
			return os.WriteFile(path, data, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2)
			alice, large := f.connect(0, "alice"), generateContent(2<<20)
			alice.save("a/stored", "stored")
			f.requireExit(0, 0, "drain")
			f.requireExit(0, 0, "pin", "a")
			client := f.connectRaw(0, "alice")
			file := client.Call(smbtest.NewCreate(smbtest.Create{Name: `a\stored`, Access: 0x10000000, Disposition: smbtest.DispositionOverwriteIf})).FileID()
			require.Equal(t, wire.StatusSuccess, client.Call(smbtest.NewWrite(file, 0, []byte("half"))).Status)
			f.requireExit(0, 0, "open-files", "close", query[[]api.OpenFile](f, 0, "open-files")[0].ID)
			cutOff := f.waitForReport(1, api.KindCutOffSave, "a/stored")
			f.restartCutOff()
			alice.save("b/small", "small", "b/large", large)

			// These hold the only copy of something.
			f.restartDamaged(func(path string) bool {
				return !strings.HasPrefix(path, "journal/") && !strings.HasPrefix(path, "blobs/") && path != "identity-copy"
			}, damage)
			for siteIndex := range 2 {
				f.connect(1-siteIndex, "alice").waitForContent("a/stored", "stored", "b/small", "small", "b/large", large)
			}
			f.waitForReport(1, api.KindDamagedState, "")
			f.waitForFailedCheck(0, "damage")
			require.Len(t, query[[]api.Pin](f, 0, "pin"), 1)
			f.requireExit(0, 0, "conflicts", "recover", cutOff.ID)
			alice.waitForContent("a/stored (recovered)", "half")
		})
	}
}

func TestMissingJournalSegmentsAreReportedByPath(t *testing.T) {
	f := newFixture(t, 2)
	large := generateContent(2 << 20)
	f.restartCutOff()
	alice := f.connect(0, "alice")
	alice.save("a/small", "small", "a/large", large)
	alice.run(func(share *smb2.Share) error {
		file, err := share.Create("a/rewritten")
		require.NoError(t, err)
		for range 2 {
			_, err := file.WriteAt([]byte(large), 0)
			require.NoError(t, err)
		}
		return file.Close()
	})
	f.restartDamaged(func(path string) bool { return strings.HasPrefix(path, "journal/") }, removeFile)
	require.Equal(t, "alice", f.waitForReport(1, api.KindDamagedSave, "a/small").User)
	f.connect(1, "alice").waitForContent("a/large", large)
	f.connect(1, "alice").waitForContent("a/rewritten", large)
	f.waitForFailedCheck(0, "damage")
}

func TestMissingJournalAndMirrorAreReported(t *testing.T) {
	f := newFixture(t, 1)
	f.restartDamaged(func(path string) bool { return strings.HasPrefix(path, "journal") }, removeFile)
	require.Contains(t, f.waitForReport(0, api.KindDamagedState, "").Detail, "unstored saves are lost")
}

func TestVerifyReportsMissingPacksAndTheSiteThatHasThemRepairsThem(t *testing.T) {
	f := newFixture(t, 2)
	large, bucket := generateContent(2<<20), f.openBucket()
	f.connect(0, "alice").save("a/large", large)
	f.requireExit(0, 0, "drain")
	f.Apply(cluster.Kill, "site01")
	packs, err := bucket.ListVersions(t.Context(), objectstore.ListOptions{Prefix: ".sitefs/packs/"})
	require.NoError(t, err)
	require.NoError(t, bucket.Delete(t.Context(), packs.Objects[0].Key, packs.Objects[0].VersionID))

	require.Contains(t, f.requireExit(3, 1, "verify", "--repair"), "content: a/large")
	f.waitForReport(1, api.KindDamagedContent, "a/large")
	f.waitForFailedCheck(1, "content")
	require.Contains(t, f.requireExit(3, 1, "pin", "a"), "a/large is damaged")

	f.Apply(cluster.Start, "site01")
	f.waitForConflicts(1, 0)
	f.requireExit(0, 1, "verify", "--read-content")
	f.connect(1, "alice").waitForContent("a/large", large)
}

func TestCommandsGiveUpOnARequestThatAlwaysFails(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	proxy := newStoreProxy(t)
	f := launchBehindProxy(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if isFailing.Load() && strings.HasSuffix(request.URL.Path, "snapshots/latest") {
			http.Error(response, "<Error><Code>InternalError</Code></Error>", http.StatusInternalServerError)
			return
		}
		proxy.ServeHTTP(response, request)
	}))
	isFailing.Store(true)
	for _, arguments := range [][]string{{"verify"}, {"gc"}, {"import"}, {"export", t.TempDir()}} {
		require.Regexp(t, "gave up.*snapshots/latest.*InternalError", f.requireExit(1, 0, append(arguments, "--retry-timeout", time.Second.String())...))
	}
}
