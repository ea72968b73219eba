package files

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/wire"
)

func TestPreviousVersions(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		remote.save("plan.dwg", "v2")
		waitForSynchronization()
		output := bob.open("plan.dwg", forReading).control(controlEnumerateSnapshots, nil)
		text, _ := wire.DecodeUTF16(output[12:])
		labels := strings.Split(strings.TrimRight(text, "\x00"), "\x00")
		oldest, err := time.Parse("@GMT-2006.01.02-15.04.05", labels[len(labels)-1])
		if err != nil || int(wire.Uint32(output, 4)) != len(labels) {
			t.Fatalf("snapshot list is %q, expected counted labels: %v", output, err)
		}
		timewarp := wire.AppendUint64(nil, uint64(wire.FileTime(oldest)))
		bob.open("plan.dwg", forReading.withContext(contextTimewarp, timewarp)).requireRead("v1")
		if listed := bob.open("", forReading.withContext(contextTimewarp, timewarp)).listNext(4096); !slices.Contains(listed, "plan.dwg") {
			t.Fatalf("previous listing is %q, expected plan.dwg", listed)
		}
		bob.requireOpenStatus("plan.dwg", forEditing.withContext(contextTimewarp, timewarp), wire.StatusAccessDenied)
		bob.requireOpenStatus("plan.dwg", forOverwriting.withContext(contextTimewarp, timewarp), wire.StatusMediaWriteProtected)
		alice.open("plan.dwg", forEditing).restrictTo(alice)
		bob.requireOpenStatus("plan.dwg", forReading.withContext(contextTimewarp, timewarp), wire.StatusAccessDenied)
		alice.requireContent("plan.dwg", "v2")
	})
}

// dataCounter counts the OpenData calls on the handles of a file system.
type dataCounter struct {
	vfs.FileSystem
	count int
}

type countedHandle struct {
	vfs.Handle
	counter *dataCounter
}

func (c *dataCounter) Open(ctx context.Context, client vfs.Client, path string, options vfs.OpenOptions) (vfs.Handle, error) {
	handle, err := c.FileSystem.Open(ctx, client, path, options)
	return countedHandle{handle, c}, err
}

func (h countedHandle) OpenData(ctx context.Context, options vfs.DataOptions) error {
	h.counter.count++
	return h.Handle.OpenData(ctx, options)
}

func TestBrowsingOpensNoData(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
		counter := &dataCounter{FileSystem: alice.server.fileSystem}
		server := NewServer(Config{FileSystem: counter})
		defer server.Close()
		browser := newTestClient(t, server, "browser")
		browser.open("", forReading).listNext(4096)
		file := browser.open("plan.dwg", createOptions{access: attributeAccess | security.Delete, disposition: dispositionOpen, leaseKey: 1})
		file.run(wire.CommandQueryInfo, file.id.Append([]byte{0: 41, 2: infoFile, 3: classAll, 5: 1, 23: 0}))
		browser.requireStatus(file.tryRename("renamed.dwg"), wire.StatusSuccess)
		if browser.requireContent("renamed.dwg", "v1"); counter.count != 1 {
			t.Fatalf("OpenData was called %d times, expected once, for the read", counter.count)
		}
	})
}
