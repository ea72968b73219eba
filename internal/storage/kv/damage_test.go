package kv

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// A store with a damaged file either says so, or holds a prefix of its writes, as after a crash.
func TestDamagedFileNeverLeavesAGapInTheWrites(t *testing.T) {
	original := t.TempDir()
	var expected []string
	for range 3 { // Each open moves the log into a table.
		store, err := OpenPebble(original, Options{CacheBytes: 1 << 20})
		require.NoError(t, err)
		for range 20 {
			var batch Batch
			expected = append(expected, fmt.Sprintf("key%03d", len(expected)))
			batch.Set([]byte(expected[len(expected)-1]), []byte("value"))
			require.NoError(t, store.Write(&batch))
		}
		require.NoError(t, store.Close())
	}
	files, err := os.ReadDir(original)
	require.NoError(t, err)
	for _, file := range files {
		data, err := os.ReadFile(filepath.Join(original, file.Name()))
		if err != nil {
			continue // A directory.
		}
		damages := map[string]func(path string) error{"remove": os.Remove}
		for tenths := 1; tenths < 10 && len(data) > 0; tenths += 4 {
			offset := len(data) * tenths / 10
			damages[fmt.Sprint("truncate at ", offset)] = func(path string) error { return os.Truncate(path, int64(offset)) }
			damages[fmt.Sprint("invert at ", offset)] = func(path string) error {
				return os.WriteFile(path, append(append(data[:offset:offset], ^data[offset]), data[offset+1:]...), 0o600)
			}
		}
		for name, damage := range damages {
			t.Run(file.Name()+" "+name, func(t *testing.T) {
				t.Parallel()
				directory := t.TempDir()
				require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
				require.NoError(t, damage(filepath.Join(directory, file.Name())))
				var isReported atomic.Bool
				store, err := OpenPebble(directory, Options{CacheBytes: 1 << 20, OnDamage: func(error) { isReported.Store(true) }})
				if errors.Is(err, ErrDamaged) {
					return
				}
				require.NoError(t, err)
				defer store.Close()
				actual := []string{}
				err = store.Scan(nil, nil, func(key, _ []byte) bool {
					actual = append(actual, string(key))
					return true
				})
				require.True(t, err == nil || isReported.Load(), "OnDamage was not called for: %v", err)
				require.Equal(t, expected[:len(actual)], actual)
			})
		}
	}
}
