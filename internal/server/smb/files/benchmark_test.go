package files

import (
	"fmt"
	"testing"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

// BenchmarkCommands measures this package and the file system, without a network, signing or a disk.
func BenchmarkCommands(b *testing.B) {
	const fileCount = 5000
	c := newTestClient(b, startServers(b, 1)[0], "alice")
	c.open("project", forDirectory).close()
	for index := range fileCount {
		c.save(fmt.Sprintf(`project\drawing-%04d.dwg`, index), "content")
	}
	for _, benchmark := range []struct {
		name string
		run  func()
	}{
		{"stat", func() {
			c.open(`project\drawing-2500.dwg`, createOptions{access: security.FileReadAttributes, disposition: dispositionOpen}).close()
		}},
		{"open-read-close", func() {
			file := c.open(`project\drawing-2500.dwg`, forReading.withLease(1))
			file.requireRead("content")
			file.close()
		}},
		{"list", func() {
			const classIDBothDirectory = 37
			directory := c.open("project", forDirectory)
			for status := wire.StatusSuccess; status == wire.StatusSuccess; {
				_, status = c.execute(wire.CommandQueryDirectory, encodeQueryDirectory(directory.id, classIDBothDirectory, 64<<10))
			}
			directory.close()
		}},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				benchmark.run()
			}
		})
	}
}
