package pair

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
)

func (m *testMember) damageBlobs(t *testing.T) {
	for _, name := range m.disk.FileNames() {
		if path.Base(path.Dir(name)) == blobDirectory {
			file, err := m.disk.Open(name)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), 2<<20)
			require.NoError(t, errors.Join(err, file.Close()))
		}
	}
}

func TestStandbyStoresASaveThatIsDamagedAtItsPrimary(t *testing.T) {
	for _, isStandbyDamaged := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			a, b := newTestPair(t)
			uploadContext, allowUploads := context.WithCancel(t.Context())
			a.config.CheckConditions = func(ctx context.Context) error {
				select {
				case <-uploadContext.Done():
				case <-ctx.Done():
				}
				return ctx.Err()
			}
			b.config.CheckConditions = nil
			a.start(t)
			primary := a.waitUntilServing(t)
			b.start(t)
			b.waitUntilProtected(t)
			a.setOutage(true)
			data := make([]byte, 3<<20)
			_, _ = rand.NewChaCha8([32]byte{}).Read(data) // A damaged chunk that repeats an earlier one is never read.
			require.NoError(t, createFile(t, primary, "model.rvt", data).Close(t.Context()))
			a.damageBlobs(t)
			if isStandbyDamaged {
				b.damageBlobs(t)
			}
			a.setOutage(false)
			allowUploads()
			time.Sleep(5 * time.Minute)
			a.waitUntilProtected(t)
			serving := a.site.Load()
			if serving == nil {
				serving = b.waitUntilServing(t)
			}
			reports, err := serving.Index.ListReports()
			require.NoError(t, err)
			require.Zero(t, serving.GetBacklog().PendingCount)
			if isStandbyDamaged {
				require.Len(t, reports, 1)
				require.Equal(t, record.Report_KIND_DAMAGED_SAVE, reports[0].Kind)
			} else {
				require.Empty(t, reports)
			}
		})
	}
}

// damageFiles overwrites one byte of each file in directory that has marker, or removes the file.
func (m *testMember) damageFiles(t *testing.T, directory string, marker []byte, isRemoved bool) {
	for _, name := range m.disk.FileNames() {
		if path.Base(path.Dir(name)) != directory {
			continue
		}
		file, err := m.disk.Open(name)
		require.NoError(t, err)
		data := make([]byte, 1<<20)
		count, _ := file.ReadAt(data, 0)
		if offset := bytes.Index(data[:count], marker); offset >= 0 && isRemoved {
			err = m.disk.Remove(name)
		} else if offset >= 0 {
			_, err = file.WriteAt([]byte{^marker[0]}, int64(offset))
		}
		require.NoError(t, errors.Join(err, file.Close()))
	}
}

func TestSaveSurvivesIfEachBlockIsIntactAtOneMember(t *testing.T) {
	for seed := range uint64(32) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { runDamagedPair(t, seed) })
		})
	}
}

func runDamagedPair(t *testing.T, seed uint64) {
	const fileCount = 8
	random := rand.New(rand.NewPCG(seed, 0))
	isStandbyOff, isPrimaryRestarted, returnsBeforeUploads := seed%4 > 0, seed%4 > 1, seed%4 == 3
	a, b := newTestPair(t)
	uploadContext, allowUploads := context.WithCancel(t.Context())
	defer allowUploads()
	a.config.CheckConditions = func(ctx context.Context) error {
		select {
		case <-uploadContext.Done():
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	b.config.CheckConditions = a.config.CheckConditions
	a.start(t)
	primary := a.waitUntilServing(t)
	b.start(t)
	b.waitUntilProtected(t)
	var names []string
	for index := range fileCount {
		names = append(names, fmt.Sprint(seed, "-", index))
		saveFile(t, primary, names[index])
	}
	if isStandbyOff {
		b.stop()
		time.Sleep(10 * time.Second)
	}
	if isPrimaryRestarted {
		a.stop()
	}
	for _, name := range names {
		content, damaged, other := generateContent(name), a, b
		if len(content) < 100 {
			continue
		}
		if !isStandbyOff && random.IntN(2) == 0 {
			damaged, other = b, a
		}
		directory, isLarge := "journal", len(content) > 17<<10
		if isLarge {
			directory = blobDirectory
		} else if len(content) > 16<<10 || random.IntN(4) > 0 {
			continue
		}
		isRemoved := isLarge && isPrimaryRestarted && random.IntN(3) == 0
		damaged.damageFiles(t, directory, content[:32], isRemoved)
		if isLarge && !isStandbyOff {
			other.damageFiles(t, directory, content[len(content)-32:], false)
		}
	}
	if isPrimaryRestarted {
		a.start(t)
		a.waitUntilServing(t)
	}
	if returnsBeforeUploads {
		b.start(t)
		time.Sleep(time.Minute)
	}
	allowUploads()
	time.Sleep(20 * time.Second)
	if !isStandbyOff {
		require.Same(t, primary, a.site.Load(), "the primary goes on")
		require.Zero(t, primary.GetBacklog().PendingCount)
	} else if !returnsBeforeUploads {
		b.start(t)
	}
	time.Sleep(time.Minute)
	a.waitUntilProtected(t)
	for _, name := range names {
		checkFile(t, a.waitUntilServing(t), name)
	}
}
