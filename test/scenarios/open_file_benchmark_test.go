package scenarios

import (
	"errors"
	"math/rand/v2"
	"testing"

	"sitefs/internal/filesystem/vfs"
)

// BenchmarkOpenFile measures the requests of one device through one write handle.
func BenchmarkOpenFile(b *testing.B) {
	const pageBytes, pageCount = 4096, 2048
	ctx, page := b.Context(), make([]byte, pageBytes)
	run := func(name string, operation func(handle vfs.Handle, index, randomOffset int64) error) {
		b.Run(name, func(b *testing.B) {
			owner := client{ctx, startBenchmarkSite(b).Volume, vfs.Client{User: "owner"}}
			handle, err := owner.open("rooms.db", vfs.OpenOptions{Create: true}, &vfs.DataOptions{Write: true})
			if err == nil {
				err = handle.WriteAt(ctx, make([]byte, pageBytes*pageCount), 0)
			}
			random := rand.New(rand.NewPCG(1, 1))
			b.ReportAllocs()
			for index := int64(0); err == nil && b.Loop(); index++ {
				err = operation(handle, index, random.Int64N(pageCount)*pageBytes)
			}
			if err != nil {
				b.Fatal(err)
			}
		})
	}
	run("append", func(handle vfs.Handle, index, _ int64) error {
		return handle.WriteAt(ctx, page, (pageCount+index)*pageBytes)
	})
	run("random-write", func(handle vfs.Handle, _, offset int64) error { return handle.WriteAt(ctx, page, offset) })
	run("random-read", func(handle vfs.Handle, _, offset int64) error {
		_, err := handle.ReadAt(ctx, page, offset)
		return err
	})
	run("transaction", func(handle vfs.Handle, _, offset int64) error {
		handle.LockRange(1<<30, 1)
		defer handle.UnlockRange(ctx, 1<<30, 1)
		_, err := handle.ReadAt(ctx, page, offset)
		page[0]++
		return errors.Join(err, handle.WriteAt(ctx, page, offset), handle.Flush(ctx))
	})
}
