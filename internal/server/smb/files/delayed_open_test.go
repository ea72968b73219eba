package files

import (
	"context"
	"testing"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/wire"
)

// delayedFileSystem calls duringOpenData within each OpenData, as if that waited for a download.
type delayedFileSystem struct {
	vfs.FileSystem
	duringOpenData func()
}

type delayedHandle struct {
	vfs.Handle
	fileSystem *delayedFileSystem
}

func (f *delayedFileSystem) Open(ctx context.Context, client vfs.Client, path string, options vfs.OpenOptions) (vfs.Handle, error) {
	handle, err := f.FileSystem.Open(ctx, client, path, options)
	return delayedHandle{handle, f}, err
}

func (h delayedHandle) OpenData(ctx context.Context, options vfs.DataOptions) error {
	h.fileSystem.duringOpenData()
	return h.Handle.OpenData(ctx, options)
}

// A cached handle would serve the renamed file under its old name, or keep a delete pending.
func TestOpenThatMissesABreakCachesNoHandle(t *testing.T) {
	cases := map[string]struct {
		change   func(testFile)
		expected caching
	}{
		"no change": {func(testFile) {}, cachingHandle},
		"rename":    {func(file testFile) { file.requireStatus(file.tryRename("plan.bak"), wire.StatusSuccess) }, cachingNone},
		"delete":    {testFile.markDeleted, cachingNone},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
				fileSystem := &delayedFileSystem{FileSystem: alice.server.fileSystem}
				server := NewServer(Config{FileSystem: fileSystem})
				defer server.Close()
				viewer, editor := newTestClient(t, server, "viewer"), newTestClient(t, server, "editor")
				fileSystem.duringOpenData = func() {
					file := editor.open("plan.dwg", createOptions{access: security.Delete, disposition: dispositionOpen})
					testCase.change(file)
					file.close()
				}
				if actual := viewer.open("plan.dwg", forReading.withLease(1)).caching; actual&cachingHandle != testCase.expected {
					t.Fatalf("the lease is %q, expected handle caching %q", actual, testCase.expected)
				}
			})
		})
	}
}
