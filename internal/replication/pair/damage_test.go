package pair

import (
	"bytes"
	"context"
	"errors"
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
			require.NoError(t, createFile(t, primary, "model.rvt", bytes.Repeat([]byte{1}, 3<<20)).Close(t.Context()))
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
