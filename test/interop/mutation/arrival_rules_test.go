//go:build interop

package mutation

import (
	"testing"

	"sitefs/testbed/simulation"
)

func TestSimulationFailsWithoutEachRuleOfArrivingVersions(t *testing.T) {
	const listing, wait = "filesystem/fallback/listing.go", "filesystem/fallback/wait.go"
	checkMutations(t, map[string]mutation{
		"a listing describes the cached version without a wait": {"a listing of .* has waited", []edit{
			{listing, "head.needsFetch = !s.isDownloading(*head)", "head.needsFetch = true"},
		}},
		"a lister's read-only opens get the cached version": {"has been given the size of version", []edit{
			{wait, "open.IsReadOnly && !open.HoldsLockFile && s.isLister(key, open.Client, open.Predecessor)", "false"},
		}},
		"a listing shows a version within 30 s": {"a listing omits version", []edit{
			{"filesystem/fallback/arrival.go", "now.Before(next.listingDeadline) ||", "!next.listingDeadline.IsZero() ||"},
		}},
		"a listed version counts as served": {"tower.rvt. by .* went back", []edit{
			{listing, "state.Served = l.version", ""},
		}},
		"a reader of an arriving version is refused the cached one": {"tower.rvt. by .* went back", []edit{
			{"filesystem/fallback/partial_read.go", "return state.PartialReaders", "return nil"},
		}},
		"a streamed open leaves the cached version to others": {"cannot read the cached version", []edit{
			{"filesystem/fallback/open.go", "case open.Uncached != nil && !open.prefersCached && !open.wasFetched && !isCached(open.Served):", "case false:"},
		}},
		"an open does not wait for a large version": {"an open has waited", []edit{
			{wait, "if s.isTooLargeToAwait(ctx, head) {", "if false {"},
		}},
		"a pulled pack is not fetched again": {"has fetched .* bytes of packs", []edit{
			{"storage/cache/fetch.go", "shared == nil || !bytes.Equal(shared.packID, chunk.PackId)", "shared == nil || true"},
		}},
	}, simulation.Options{})
}
