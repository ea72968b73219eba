package collector

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored/storedtest"
)

func TestSupersededPackVersionsAreDeletedOnceThePackIsIntact(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		config, data := newConfig(f), storedtest.GenerateData(1, largeBytes)
		f.SaveFile("a", data)
		f.RewriteObject(record.PackPrefix, storedtest.FlipByte)
		passRetention()
		requireCounts(f, config, 0, 0, 0)

		f.RewriteObject(record.PackPrefix, storedtest.FlipByte) // The repair.
		requireCounts(f, config, 0, 0, 0)
		passRetention()
		requireCounts(f, config, 0, 2, 0)
		require.Len(t, f.ListVersions(record.PackPrefix), 1)
		requireStored(f, "a", data)
	})
}

func TestPackBehindADeleteMarkerIsKeptWhileItIsNamed(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		f.SaveFile("a", storedtest.GenerateData(1, largeBytes))
		require.NoError(t, f.Store.Delete(t.Context(), f.ListVersions(record.PackPrefix)[0].Key, ""))
		passRetention()
		requireCounts(f, newConfig(f), 0, 0, 0)

		f.SaveFile("a", []byte("second"))
		passRetention()
		requireCounts(f, newConfig(f), 1, 2, 0)
		require.Empty(t, f.ListVersions(record.PackPrefix))
	})
}
