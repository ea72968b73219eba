package cache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// readWithHandle reads the first totalBytes of content through a new Reader of deviceName.
func (s *testSite) readWithHandle(deviceName string, content *record.Content, totalBytes, requestBytes int) ([]byte, error) {
	reader, data := s.NewReader(deviceName), make([]byte, totalBytes)
	defer reader.Close()
	for offset := 0; offset < totalBytes; offset += requestBytes {
		if _, err := s.ReadAt(WithReader(s.t.Context(), reader), content, data[offset:offset+requestBytes], int64(offset)); err != nil {
			return nil, err
		}
	}
	return data, nil
}

func TestOnlyTheFirstWholeReadAfterAHeaderReadNeedsMoreRequests(t *testing.T) {
	const fileBytes, requestBytes = 2000, 100
	store, seed := newTestStore(), uint64(0)
	writer, site := newTestSite(t, store, Config{}), newTestSite(t, store, Config{})
	countGets := func(deviceName string, totalBytes, requestBytes int) int {
		seed++
		expected := makeData(seed, fileBytes)
		content, before := writer.publish(expected), store.getCount.Load()
		actual, err := site.readWithHandle(deviceName, content, totalBytes, requestBytes)
		require.NoError(t, err)
		require.Equal(t, expected[:totalBytes], actual)
		return int(store.getCount.Load() - before)
	}
	for range 20 {
		require.Equal(t, 1, countGets("a", fileBytes, requestBytes), "after a whole read")
		countGets("a", requestBytes, requestBytes)
		require.Equal(t, 1, countGets("b", fileBytes, requestBytes), "another device")
		require.Equal(t, 1, countGets("a", fileBytes, fileBytes), "one large request")
		countGets("a", requestBytes, requestBytes)
		require.Contains(t, []int{2, 3}, countGets("a", fileBytes, requestBytes), "small requests after a header read")
	}
}

func TestEntryPrefixIsVerified(t *testing.T) {
	for name, damage := range map[string]func(*objectstore.Object){
		"header":    func(object *objectstore.Object) { object.Body[20]++ },
		"truncated": func(object *objectstore.Object) { object.Body = object.Body[:30] },
		"chunk": func(object *objectstore.Object) {
			_, payloadOffset, _ := record.DecodeEntryHeader(object.Body)
			object.Body[payloadOffset+50]++
		},
	} {
		t.Run(name, func(t *testing.T) {
			store, expected := newTestStore(), makeData(2, 2048)
			writer, site := newTestSite(t, store, Config{}), newTestSite(t, store, Config{})
			_, err := site.readWithHandle("a", writer.publish(makeData(1, 2048)), 100, 100)
			require.NoError(t, err)
			content := writer.publish(expected)
			store.afterGet = func(object *objectstore.Object) {
				object.Body = append([]byte(nil), object.Body...)
				damage(object)
			}
			_, err = site.readWithHandle("a", content, 100, 100)
			require.ErrorIs(t, err, record.ErrCorrupt)
			store.afterGet = nil
			actual, err := site.readWithHandle("a", content, 100, 100)
			require.NoError(t, err)
			require.Equal(t, expected[:100], actual)
			require.False(t, site.IsCached(content))
			site.assertContent(content, expected)
		})
	}
}

func TestUnreadPrefetchesAreEvictedFirst(t *testing.T) {
	for _, fileBytes := range []int{2000, 20_000} {
		synctest.Test(t, func(t *testing.T) {
			const maxCacheBytes = 400_000
			store, seed := newTestStore(), uint64(0)
			writer, site := newTestSite(t, store, Config{}), newTestSite(t, store, Config{MaxCacheBytes: maxCacheBytes})
			addContents := func(totalBytes int, isPrefetched, isRead bool) (contents []*record.Content) {
				for range totalBytes / fileBytes {
					seed++
					content := writer.publish(makeData(seed, fileBytes))
					if isPrefetched {
						require.NoError(t, site.Prefetch(t.Context(), content, 0, content.Size))
					}
					if isRead {
						site.assertContent(content, makeData(seed, fileBytes))
					}
					synctest.Wait()
					site.maintain()
					require.LessOrEqual(t, site.Statistics().CacheBytes, int64(maxCacheBytes))
					contents = append(contents, content)
				}
				return contents
			}
			requireCached := func(expected bool, contents []*record.Content) {
				t.Helper()
				for index, content := range contents {
					require.Equal(t, expected, site.IsCached(content), "content %d of %d bytes", index, fileBytes)
				}
			}
			read := append(addContents(60_000, false, true), addContents(60_000, true, true)...)
			unread := addContents(300_000, true, false)
			requireCached(true, read)
			requireCached(false, unread[:1])

			addContents(2*maxCacheBytes, false, true)
			recent := addContents(40_000, true, false)
			requireCached(true, recent)
			time.Sleep(2 * time.Minute)
			addContents(100_000, false, true)
			requireCached(false, recent)
		})
	}
}

func TestScanEndsWithinADay(t *testing.T) {
	device, now := &deviceHistory{}, time.Now()
	require.False(t, device.addScanBytes(1000, 1000, now))
	require.True(t, device.addScanBytes(1_000_000, 1000, now))
	require.True(t, device.addScanBytes(0, 1000, now.Add(scanPeriod/2)))
	require.False(t, device.addScanBytes(0, 1000, now.Add(scanPeriod)))
}
