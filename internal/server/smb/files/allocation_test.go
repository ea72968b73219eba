package files

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/wire"
)

// oversizedBytes exceeds the journal of a test site.
const oversizedBytes = 200 << 30

func (f testFile) trySetSize(size uint64) wire.Status {
	_, status := f.execute(wire.CommandSetInfo, encodeSetInfo(f.id, infoFile, classEndOfFile, 0, wire.AppendUint64(nil, size)))
	return status
}

func (f testFile) queryAllocationSize() uint64 {
	body := newBody(wire.CommandQueryInfo, f.id)
	body[2], body[3] = infoFile, classStandard
	wire.PutUint32(body, 4, 24)
	return wire.Uint64(f.run(wire.CommandQueryInfo, body), 8)
}

// requireAllocatedOnlyAt checks that f has one allocated range around each of offsets, and that its allocation size is their sum.
func (f testFile) requireAllocatedOnlyAt(offsets ...uint64) {
	f.t.Helper()
	ranges := f.control(controlQueryAllocatedRanges, wire.AppendUint64(wire.AppendUint64(nil, 0), oversizedBytes))
	require.Len(f.t, ranges, 16*len(offsets))
	var totalBytes uint64
	for index, offset := range offsets {
		start, length := wire.Uint64(ranges, 16*index), wire.Uint64(ranges, 16*index+8)
		require.Less(f.t, offset-start, length)
		require.LessOrEqual(f.t, length, uint64(8<<20))
		totalBytes += length
	}
	require.LessOrEqual(f.t, f.queryAllocationSize()-totalBytes, uint64(256<<10)) // The query finds holes within the first chunk.
}

func (c *testClient) createSparseFile(name string) testFile {
	file := c.open(name, forEditing)
	file.control(controlSetSparse, nil)
	file.setSize(oversizedBytes)
	return file
}

func TestSizeBeyondTheJournalIsRefusedWhenItIsSet(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		file := alice.open("plan.dwg", forOverwriting)
		alice.requireStatus(file.trySetSize(oversizedBytes), wire.StatusDiskFull)
		file.requireFailedClose()
		bob.requireContent("plan.dwg", "v1")
	})
}

func TestServerSideCopyMayExceedTheJournal(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		alice.createSparseFile("scan.e57").close()
		alice.open("scan.e57", forReading)
		alice.open("copy.e57", forEditing).setSize(oversizedBytes)
		bob.requireStatus(bob.open("upload.e57", forEditing).trySetSize(oversizedBytes), wire.StatusDiskFull)
	})
}

func TestSparseFileReportsItsAllocation(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		file := remote.createSparseFile("disk.vhdx")
		file.write("header")
		remote.requireStatus(file.tryWriteAtOffset("data", 20<<30), wire.StatusSuccess)
		file.requireAllocatedOnlyAt(0, 20<<30)
		require.EqualValues(t, 2*vfs.ClusterSize, file.queryAllocationSize())
		file.close()
		waitForSynchronization()

		bob.open("disk.vhdx", forReading).requireAllocatedOnlyAt(0, 20<<30)
		listed, err := bob.server.fileSystem.Stat(vfs.Client{}, "disk.vhdx")
		require.NoError(t, err)
		require.Less(t, listed.GetAllocationSize(), int64(16<<20))

		edited := alice.open("disk.vhdx", forEditing)
		alice.requireStatus(edited.tryWriteAtOffset("edit", 30<<30), wire.StatusSuccess)
		edited.requireAllocatedOnlyAt(0, 20<<30, 30<<30)
		ranges := bob.open("disk.vhdx", forEditing).control(controlQueryAllocatedRanges, wire.AppendUint64(wire.AppendUint64(nil, 29<<30), 2<<30))
		require.NotEmpty(t, ranges, "another device's unflushed write is reported as a hole")
	})
}

func TestStreamOverTheLimitIsNoFullDisk(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
		alice.requireStatus(alice.open("plan.dwg:first", forEditing).trySetSize(vfs.MaxStreamBytes+1), wire.StatusFileSystemLimitation)
		alice.requireStatus(alice.open("plan.dwg:second", forEditing).tryWriteAtOffset("end", vfs.MaxStreamBytes), wire.StatusFileSystemLimitation)
		asDirectory := forEditing
		asDirectory.options |= optionDirectory
		alice.open("project", asDirectory).close()
		alice.requireStatus(alice.open("project:preview", forEditing).tryWriteAtOffset("end", vfs.MaxDirectoryStreamBytes), wire.StatusFileSystemLimitation)
	})
}
