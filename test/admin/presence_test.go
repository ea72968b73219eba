package admin

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

const (
	readWriteAccess = security.FileReadData | security.FileWriteData
	shareWriteBit   = 2
	classRename     = 10
)

func newEditingOpen(name string) smbtest.Request {
	return smbtest.NewCreate(smbtest.Create{Name: name, Access: readWriteAccess, Disposition: smbtest.DispositionOpen, DeniedSharing: shareWriteBit})
}

func requireOpen(t *testing.T, client *smbtest.Client, request smbtest.Request) wire.FileID {
	t.Helper()
	response := client.Call(request)
	require.Equal(t, wire.StatusSuccess, response.Status)
	return response.FileID()
}

// waitForEditors waits until a site lists exactly expected, each as "path: user at site: mode".
func (f *fixture) waitForEditors(siteIndex int, expected ...string) {
	f.t.Helper()
	require.NoError(f.t, workload.WaitUntil(f.t.Context(), timeout, func() error {
		var editors []string
		for _, editor := range query[api.PathStatus](f, siteIndex, "status", "/").Editors {
			editors = append(editors, fmt.Sprintf("%s: %s at %s: %s", editor.Path, editor.User, editor.Site, editor.DescribeMode()))
		}
		if !slices.Equal(editors, expected) {
			return fmt.Errorf("site %d lists %q, expected %q", siteIndex, editors, expected)
		}
		return nil
	}))
}

// waitForName does not read the file, so it leaves no load record.
func (f *fixture) waitForName(client *smbtest.Client, name string) {
	f.t.Helper()
	f.waitUntil(name, func() bool {
		response := client.Call(smbtest.NewCreate(smbtest.Create{Name: name, Access: security.FileReadAttributes, Disposition: smbtest.DispositionOpen}))
		return response.Status == wire.StatusSuccess && client.Call(smbtest.NewClose(response.FileID())).Status == wire.StatusSuccess
	})
}

func TestEveryOfficeListsEditors(t *testing.T) {
	t.Parallel()
	for _, hasSequencer := range []bool{true, false} {
		t.Run(fmt.Sprint("hasSequencer=", hasSequencer), func(t *testing.T) {
			t.Parallel()
			f := launchFixture(t, cluster.Options{NoDelay: true, SiteCount: 2, NoSequencer: !hasSequencer})
			f.connect(0, "mallory").save("d/Plan.dwg", "drawing", "d/Report.docx", "text", "d/Sheet.ods", "cells", "d/read.txt", "text")
			alice, colleague := f.connectRaw(0, "alice"), f.connectRaw(1, "mallory")
			drawing := requireOpen(t, alice, newEditingOpen(`d\plan.dwg`))
			requireOpen(t, alice, smbtest.NewCreate(smbtest.Create{Name: `d\read.txt`, Access: security.FileReadData, Disposition: smbtest.DispositionOpen}))
			createLockFile := func(name string) wire.FileID {
				return requireOpen(t, alice, smbtest.NewCreate(smbtest.Create{Name: name, Access: readWriteAccess, Disposition: smbtest.DispositionOverwriteIf}))
			}
			createLockFile(`d\Plan.dwl`)
			createLockFile(`d\~$port.docx`)
			require.Equal(t, wire.StatusSuccess, alice.Call(smbtest.NewClose(createLockFile(`d\.~lock.Sheet.ods#`))).Status)
			const plan, report, sheet = "d/Plan.dwg: alice at site01: ", "d/Report.docx: alice at site01: lock file", "d/Sheet.ods: alice at site01: lock file"
			for siteIndex := range 2 {
				f.waitForEditors(siteIndex, plan+"exclusive write, lock file", report, sheet)
			}
			for _, name := range []string{`d\.~lock.Sheet.ods#`, `d\Plan.dwg`, `d\read.txt`} { // An announcement can arrive first.
				f.waitForName(colleague, name)
			}
			require.Regexp(t, `site01 +alice .* exclusive write, lock file .* d/Plan.dwg`, f.requireExit(0, 1, "open-files"))
			require.Len(t, query[[]api.OpenFile](f, 1, "open-files"), 3)
			require.Contains(t, f.requireExit(0, 1, "status", "d/plan.dwg"), "alice at site01")
			require.NotContains(t, f.requireExit(0, 1, "status", "d/read.txt"), "Open for editing")
			// Without the setting, presence only informs.
			require.Equal(t, wire.StatusSuccess, colleague.Call(smbtest.NewClose(requireOpen(t, colleague, newEditingOpen(`d\plan.dwg`)))).Status)

			require.Equal(t, wire.StatusSuccess, alice.Call(smbtest.NewClose(drawing)).Status)
			removal := smbtest.Create{Name: `d\.~lock.Sheet.ods#`, Access: security.Delete, Disposition: smbtest.DispositionOpen, Options: 0x1000}
			require.Equal(t, wire.StatusSuccess, colleague.Call(smbtest.NewClose(requireOpen(t, colleague, smbtest.NewCreate(removal)))).Status)
			f.waitForEditors(1, plan+"lock file", report)
			require.NoError(t, alice.Socket.Close())
			f.waitForEditors(1)
		})
	}
}

func TestShareModesBetweenOfficesRefuseNoSave(t *testing.T) {
	f := newFixture(t, 2, `directories = [{path = "Tower", share_modes_between_offices = true}]`)
	names := []string{`tower\a`, `tower\loaded`, `tower\overwritten`, `tower\replaced`, `towers\b`}
	f.connect(0, "alice").save("tower/a", "1", "tower/loaded", "2", "tower/overwritten", "3", "tower/replaced", "4", "towers/b", "5")
	alice, colleague := f.connectRaw(0, "alice"), f.connectRaw(1, "mallory")
	var editors []string
	for _, name := range names {
		requireOpen(t, alice, newEditingOpen(name))
		f.waitForName(colleague, name)
	}
	for _, path := range []string{"tower/a", "tower/loaded", "tower/overwritten", "tower/replaced", "towers/b"} {
		editors = append(editors, path+": alice at site01: exclusive write")
	}
	f.waitForEditors(1, editors...)
	requireSuccess := func(request smbtest.Request) {
		t.Helper()
		require.Equal(t, wire.StatusSuccess, colleague.Call(request).Status)
	}
	requireAdmitted := func(create smbtest.Create) {
		t.Helper()
		requireSuccess(smbtest.NewClose(requireOpen(t, colleague, smbtest.NewCreate(create))))
	}
	for _, name := range names[:4] {
		require.Equal(t, wire.StatusSharingViolation, colleague.Call(newEditingOpen(name)).Status, name)
	}
	requireSuccess(smbtest.NewClose(requireOpen(t, colleague, newEditingOpen(`towers\b`))))

	reader := requireOpen(t, colleague, smbtest.NewCreate(smbtest.Create{Name: `tower\loaded`, Access: security.FileReadData, Disposition: smbtest.DispositionOpen}))
	requireSuccess(smbtest.NewRead(reader, 0, 1))
	requireSuccess(smbtest.NewClose(reader))
	requireSuccess(smbtest.NewClose(requireOpen(t, colleague, newEditingOpen(`tower\loaded`))))
	requireAdmitted(smbtest.Create{Name: `tower\overwritten`, Access: security.FileWriteData, Disposition: smbtest.DispositionOpen})
	requireAdmitted(smbtest.Create{Name: `tower\overwritten`, Access: readWriteAccess, Disposition: smbtest.DispositionOverwriteIf})
	requireAdmitted(smbtest.Create{Name: `tower\replaced`, Access: readWriteAccess | security.Delete, Disposition: smbtest.DispositionOpen})
	temporary := requireOpen(t, colleague, smbtest.NewCreate(smbtest.Create{Name: `tower\x.tmp`, Access: readWriteAccess | security.Delete, Disposition: smbtest.DispositionOverwriteIf}))
	requireSuccess(smbtest.NewSetInfo(temporary, 1, classRename, 0, smbtest.Encode([16]byte{1}, uint32(2*len(names[3])), wire.AppendUTF16(nil, names[3]))))
	requireSuccess(smbtest.NewClose(temporary))

	require.Equal(t, wire.StatusSharingViolation, colleague.Call(newEditingOpen(`tower\a`)).Status)
	f.Apply(cluster.Partition, "site01")
	f.waitForEditors(1)
	requireOpen(t, colleague, newEditingOpen(`tower\a`))
}
