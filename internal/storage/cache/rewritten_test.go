package cache

import (
	"fmt"
	"slices"
	"testing"
)

func TestRewrittenChunksAreNotTakenFromDamagedPacks(t *testing.T) {
	for _, fault := range []string{"missing pack", "damaged pack"} {
		for _, hasRelay := range []bool{false, true} {
			for seed, size := range []int{6000, 30_000, 100_000} {
				t.Run(fmt.Sprintf("%s, relay %t, seed %d", fault, hasRelay, seed), func(t *testing.T) {
					store, config, data := newTestStore(), Config{}, makeData(uint64(seed), size)
					if hasRelay {
						config.Checker = &testChecker{store: store}
					}
					site := newTestSite(t, store, config)
					base := site.publish(data)
					sourceFaults[fault](site, base)
					edited := append(slices.Clone(data), "one more sheet"...)
					stored := site.upload(site.save(nil, edited, 0), base)
					newTestSite(t, store, Config{}).assertContent(stored, edited)
				})
			}
		}
	}
}
