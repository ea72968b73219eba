package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/testbed/cluster"
)

// rawFile is a handle for writing on a connection of its own, at the first site.
type rawFile struct {
	*smbtest.Client
	t  testing.TB
	id wire.FileID
}

func (f *fixture) openRawFile(name string, deniesReaders bool) rawFile {
	const genericAll, openIf, writeThrough, shareAll = 0x10000000, 3, 2, 7
	create := smbtest.Create{Name: name, Access: genericAll, Disposition: openIf}
	if deniesReaders {
		create.Options, create.DeniedSharing = writeThrough, shareAll
	}
	client := f.connectRaw(0, "alice")
	return rawFile{client, f.t, client.Call(smbtest.NewCreate(create)).FileID()}
}

func (r rawFile) requireSuccess(request smbtest.Request) {
	r.t.Helper()
	require.Equal(r.t, wire.StatusSuccess, r.Call(request).Status)
}

func (r rawFile) writeAt(offset int, content string) {
	r.t.Helper()
	for start := 0; start < len(content); start += 1 << 20 {
		r.requireSuccess(smbtest.NewWrite(r.id, uint64(offset+start), []byte(content[start:min(len(content), start+1<<20)])))
	}
}

func (w workstation) readContent(name string) (content string) {
	w.run(func(share *smb2.Share) error {
		data, err := share.ReadFile(name)
		content = string(data)
		return err
	})
	return content
}

func (f *fixture) countDraftVersions() int {
	page, err := f.openBucket().ListVersions(f.t.Context(), objectstore.ListOptions{Prefix: ".sitefs/" + record.DraftPrefix})
	require.NoError(f.t, err)
	return len(page.Objects)
}

func TestHiddenUpdatesAreStoredButNotShown(t *testing.T) {
	const lockExclusive, unlock = 0x12, 4
	f := newFixture(t, 2)
	local, remote := f.connect(0, "mallory"), f.connect(1, "mallory")
	local.save("plan.dwg", "aaaa", "rooms.db", "aaaa")
	remote.waitForContent("plan.dwg", "aaaa", "rooms.db", "aaaa")
	plan, database := f.openRawFile("plan.dwg", true), f.openRawFile("rooms.db", false)
	plan.writeAt(0, "bb")
	database.requireSuccess(smbtest.NewLock(database.id, 1<<30, 1, lockExclusive))
	database.writeAt(0, "bb")
	database.requireSuccess(smbtest.NewFlush(database.id))
	tag := f.openRawFile("plan.dwg:tag", false)
	tag.writeAt(0, "red")
	tag.requireSuccess(smbtest.NewClose(tag.id))

	require.Contains(t, f.requireExit(0, 0, "drain"), "not visible at other sites yet: 2 files")
	require.GreaterOrEqual(t, f.countDraftVersions(), 2)
	require.EqualValues(t, 2, query[api.Transfers](f, 0, "transfers").PendingCount)
	require.Equal(t, "aaaa aaaa", remote.readContent("plan.dwg")+" "+remote.readContent("rooms.db"))

	plan.writeAt(2, "bb")
	plan.requireSuccess(smbtest.NewClose(plan.id))
	database.writeAt(2, "bb")
	database.requireSuccess(smbtest.NewLock(database.id, 1<<30, 1, unlock))
	require.Zero(t, query[api.Transfers](f, 0, "transfers").DraftCount)
	remote.waitForContent("plan.dwg", "bbbb", "plan.dwg:tag", "red", "rooms.db", "bbbb")
}

func TestDrainWaitsForAFileThatIsFlushedForEver(t *testing.T) {
	f := newFixture(t, 2)
	log := f.openRawFile("service.log", false)
	require.NoError(t, f.ApplyFault(t.Context(), cluster.Partition, "site01"))
	log.writeAt(0, "first")
	log.requireSuccess(smbtest.NewFlush(log.id))
	f.requireExit(3, 0, "drain", "--timeout", "500ms")
	require.NoError(t, f.ApplyFault(t.Context(), cluster.Heal, "site01"))
	remote, size := f.connect(1, "alice"), len("first")
	f.waitUntil("a line that was flushed after the outage", func() (isVisible bool) {
		log.writeAt(size, "\n")
		log.requireSuccess(smbtest.NewFlush(log.id))
		size++
		remote.run(func(share *smb2.Share) error {
			data, _ := share.ReadFile("service.log")
			isVisible = strings.HasPrefix(string(data), "first\n")
			return nil
		})
		return isVisible
	})
}

func TestDraftsOfALostGatewayAreRecovered(t *testing.T) {
	t.Parallel()
	for _, remedy := range []string{"replace", "retire"} {
		t.Run(remedy, func(t *testing.T) {
			f := newFixture(t, 2)
			contents := map[string]string{"small": generateContent(100_000), "large": generateContent(3 << 20)}
			for name, content := range contents {
				f.openRawFile(name, true).writeAt(0, content)
			}
			f.requireExit(0, 0, "drain")
			if remedy == "replace" {
				require.NoError(t, f.ApplyFault(t.Context(), cluster.EmptyDisk, "site01"))
			} else {
				require.NoError(t, f.ApplyFault(t.Context(), cluster.Kill, "site01"))
				f.requireExit(0, 1, "retire", "--force", "site01")
			}
			remote := f.connect(1, "alice")
			for _, item := range f.waitForConflicts(1, len(contents)) {
				require.Equal(t, api.KindDraft, item.Kind)
				f.requireExit(0, 1, "conflicts", "recover", item.ID)
			}
			f.waitUntil("a tombstone over each draft", func() bool { return f.countDraftVersions() == 2*len(contents) })
			f.waitForConflicts(1, 0)
			for name, content := range contents {
				remote.waitForContent(name+" (recovered)", content)
			}
			f.requireExit(0, 1, "verify", "--read-content")
		})
	}
}

func TestFailedSaveByDeleteAndCreateKeepsTheFile(t *testing.T) {
	const genericAll, create, fileInformation, dispositionInformation = 0x10000000, 2, 1, 13
	f := newFixture(t, 2, `journal.max_size = "64MiB"`)
	for _, fault := range []string{"full journal", "kill"} {
		f.connect(0, "alice").save(fault, "complete")
		f.requireExit(0, 0, "drain")
		file := f.openRawFile(fault, false)
		file.requireSuccess(smbtest.NewSetInfo(file.id, fileInformation, dispositionInformation, 0, []byte{1}))
		file.requireSuccess(smbtest.NewClose(file.id))
		file.id = file.Call(smbtest.NewCreate(smbtest.Create{Name: fault, Access: genericAll, Disposition: create})).FileID()
		file.writeAt(0, "half")
		if fault == "kill" {
			require.NoError(t, f.ApplyFault(t.Context(), cluster.Kill, "site01"))
			require.NoError(t, f.ApplyFault(t.Context(), cluster.Start, "site01"))
		} else {
			file.fillJournal()
			require.Equal(t, wire.StatusDiskFull, file.Call(smbtest.NewClose(file.id)).Status)
		}
		require.Equal(t, "complete", f.connect(0, "mallory").readContent(fault))
		f.requireExit(0, 0, "drain")
		f.connect(1, "mallory").waitForContent(fault, "complete")
	}
}

// fillJournal writes until the gateway refuses.
func (r rawFile) fillJournal() {
	status, data := wire.StatusSuccess, make([]byte, 1<<20)
	for offset := uint64(0); status == wire.StatusSuccess; offset += 1 << 20 {
		status = r.Call(smbtest.NewWrite(r.id, offset, data)).Status
	}
	require.Equal(r.t, wire.StatusDiskFull, status)
}

func TestOneClientCannotFillTheJournal(t *testing.T) {
	const journalBytes, setZeroData = 64 << 20, 0x980C8
	f := newFixture(t, 1, fmt.Sprintf(`journal.max_size = "%dMiB"`, journalBytes>>20))
	sparse := f.openRawFile("sparse.e57", false)
	sparse.writeAt(10*journalBytes, "end")
	sparse.requireSuccess(smbtest.NewIoctl(sparse.id, setZeroData, smbtest.Encode(uint64(0), uint64(10*journalBytes)), 0))
	scan := f.openRawFile("scan.e57", false)
	scan.fillJournal()
	other := f.connect(0, "mallory")
	other.save("plan.dwg", generateContent(journalBytes/16))
	require.NoError(t, scan.Socket.Close())
	f.waitUntil("the cut-off save to be stored", func() bool { return f.countDraftVersions() > 0 })
	other.save("model.rvt", strings.Repeat("m", journalBytes/2))
}
