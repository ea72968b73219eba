package scenarios

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
)

// Transactions of different directories run in parallel, which a seeded simulation never does. Run
// this test with -race too.
func TestParallelUpdatesKeepEverySave(t *testing.T) {
	const workerCount, directoryCount, stepCount = 12, 4, 40
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		for index := range directoryCount {
			require.NoError(t, c.gateways[0].getClient("admin").makeDirectory(fmt.Sprint("d", index), nil))
		}
		c.waitUntilConverged()
		expected := make([]map[string]string, workerCount)
		var workers sync.WaitGroup
		for index := range workerCount {
			w := parallelWorker{t, c.gateways[index/10].getClient(fmt.Sprint("user", index)), rand.New(rand.NewPCG(uint64(index), 0)), directoryCount}
			workers.Go(func() { expected[index] = w.runSteps(stepCount) })
		}
		workers.Wait()
		c.gateways[0].cutPower(nil)
		c.gateways[0].start()
		c.waitUntilConverged()
		for _, files := range expected[1:] {
			maps.Copy(expected[0], files)
		}
		for _, g := range c.gateways {
			reader, actual := g.getClient("reader"), map[string]string{}
			require.NoError(t, reader.walk("", func(name string, info vfs.Info) (err error) {
				if !info.IsDirectory {
					var data []byte
					data, err = reader.read(name)
					actual[name] = string(data)
				}
				return err
			}))
			assert.Equal(t, expected[0], actual, "files at site %s", g.name)
		}
	})
}

// parallelWorker changes files of its own in directories that it shares with the others.
type parallelWorker struct {
	t *testing.T
	client
	random         *rand.Rand
	directoryCount int
}

func (w parallelWorker) newPath() string {
	return fmt.Sprintf("d%d/%x", w.random.IntN(w.directoryCount), w.random.Uint64())
}

// runSteps returns the content of each file that it leaves.
func (w parallelWorker) runSteps(stepCount int) map[string]string {
	files := map[string]string{}
	for range stepCount {
		name, other, data := w.newPath(), w.newPath(), fmt.Sprint(w.random.Uint64())
		choice := w.random.IntN(6)
		if len(files) == 0 || choice == 0 {
			assert.NoError(w.t, w.write(name, []byte(data)))
		} else {
			name = slices.Sorted(maps.Keys(files))[w.random.IntN(len(files))]
			switch delete(files, name); choice {
			case 1:
				assert.NoError(w.t, w.save("macos", name, []byte(data)))
			case 2:
				assert.NoError(w.t, w.writeDuringRename(name, other, []byte(data)))
				name = other
			case 3:
				assert.NoError(w.t, w.remove(name))
				continue
			default:
				assert.NoError(w.t, w.save("fixed-name", name, []byte(data)))
			}
		}
		files[name] = data
		actual, err := w.read(name)
		assert.NoError(w.t, err)
		assert.Equal(w.t, data, string(actual))
		_, err = w.list("d0")
		assert.NoError(w.t, err)
	}
	return files
}

// writeDuringRename saves through one handle while another moves the file, often to another directory.
func (w parallelWorker) writeDuringRename(oldName, newName string, data []byte) error {
	var renamer sync.WaitGroup
	defer renamer.Wait()
	return w.withHandle(oldName, vfs.OpenOptions{}, &vfs.DataOptions{Truncate: true}, func(handle vfs.Handle) error {
		renamer.Go(func() { assert.NoError(w.t, w.rename(oldName, newName)) })
		if err := w.writeRange(handle, 0, data); err != nil {
			return err
		}
		return handle.Flush(w.ctx)
	})
}
