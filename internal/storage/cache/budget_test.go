package cache

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/platform/memdisk"
	"sitefs/internal/storage/record"
)

// newVolumeSites returns sites with common limits. Their stores are unreachable, so that a full journal refuses at once.
func newVolumeSites(t *testing.T, volumeCount int, config Config) (sites []*testSite) {
	for _, config.BudgetShare = range NewBudgetShares(volumeCount) {
		site := newTestSite(t, newTestStore(), config)
		t.Cleanup(config.BudgetShare.attach(site.Cache))
		sites = append(sites, site)
	}
	return sites
}

// fillJournal returns how many bytes the journal has accepted.
func (s *testSite) fillJournal() (acceptedBytes int) {
	s.store.isUnreachable.Store(true)
	working := s.NewWorkingCopy(nil)
	for ; ; acceptedBytes += 4096 {
		if err := working.WriteAt(s.t.Context(), makeData(1, 4096), int64(acceptedBytes)); err != nil {
			requireError(s.t, err, ErrJournalFull)
			return acceptedBytes
		}
	}
}

func TestFullJournalLeavesOtherVolumesTheirPart(t *testing.T) {
	const totalBytes = 800 << 10
	sites := newVolumeSites(t, 4, Config{MaxJournalBytes: totalBytes})
	for index, expectedBytes := range []int{500 << 10, 100 << 10, 100 << 10, 100 << 10} {
		require.Equal(t, expectedBytes, sites[index].fillJournal(), "volume %d", index)
	}
}

func TestFullCacheEvictsFromTheLargestVolume(t *testing.T) {
	const totalBytes, fileBytes = 900 << 10, 20 << 10
	sites := newVolumeSites(t, 3, Config{MaxCacheBytes: totalBytes})
	publish := func(site *testSite, fileCount int) (contents []*record.Content) {
		for index := range fileCount {
			contents = append(contents, site.publish(makeData(uint64(index), fileBytes)))
		}
		return contents
	}
	small := publish(sites[0], 4)
	publish(sites[1], 100)
	require.InDelta(t, totalBytes-sites[0].Statistics().CacheBytes, sites[1].Statistics().CacheBytes, 2*fileBytes)
	publish(sites[2], 100)
	for _, site := range sites[1:] {
		require.InDelta(t, (totalBytes-sites[0].Statistics().CacheBytes)/2, site.Statistics().CacheBytes, 2*fileBytes)
	}
	for _, content := range small {
		require.True(t, sites[0].IsCached(content))
	}
}

func TestPinsOfOtherVolumesReduceTheLimit(t *testing.T) {
	sites := newVolumeSites(t, 2, Config{MaxCacheBytes: 1000})
	for _, test := range []struct{ reservedBytes, expectedBytes int64 }{{0, 750}, {600, 400}, {2000, 250}} {
		sites[0].SetPinReservation(test.reservedBytes)
		require.Equal(t, test.expectedBytes, sites[1].GetMaxPinnedBytes())
	}
}

// commonDisk is one of several disks that have capacityBytes together.
type commonDisk struct {
	platform.Disk
	getFreeBytes func() int64
}

func (d commonDisk) FreeBytes() (int64, error) { return d.getFreeBytes(), nil }

func TestSmallDiskIsSharedAndTakenFromAnotherVolumesCache(t *testing.T) {
	const capacityBytes = 1 << 20
	sites := newVolumeSites(t, 2, Config{MaxCacheBytes: 2 * capacityBytes, MaxBufferBytes: 1})
	emptyDiskBytes, _ := memdisk.New().FreeBytes()
	getFreeBytes := func() int64 {
		freeBytes := int64(capacityBytes)
		for _, site := range sites {
			ownBytes, _ := site.disk.FreeBytes()
			freeBytes -= emptyDiskBytes - ownBytes
		}
		return freeBytes
	}
	for _, site := range sites {
		site.config.Disk = commonDisk{site.disk, getFreeBytes}
	}
	for index := range 60 {
		sites[0].publish(makeData(uint64(index), 20<<10))
	}
	require.Less(t, getFreeBytes(), int64(capacityBytes/8))
	require.Greater(t, sites[1].fillJournal(), capacityBytes*6/10)
	require.Greater(t, sites[0].fillJournal(), capacityBytes/5)
}
