package scenarios

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
)

var versionOrderSeedCount = flag.Int("version-order-seeds", 16, "number of seeds of TestListedVersionsNeverGoBackwards")

// versionObserver lists and reads the file f at site B, while site A saves it. Each version is one byte longer than the last.
type versionObserver struct {
	*cluster
	random    *rand.Rand
	savedSize int64
	// minSize is that of the latest version that B has listed or read, or has had 30 s to fetch.
	minSize int64
	// isSubscribed means that B has read f in the last 3 days, and refusesPacks that it cannot fetch f.
	isSubscribed, refusesPacks bool
	// mayBeUncached means that B has listed a version that it may not have fetched.
	mayBeUncached bool
}

func (o *versionObserver) run(script string) {
	o.t.Log(script)
	o.runScript(script)
}

func (o *versionObserver) saveVersions(versionCount int) {
	for range versionCount {
		o.savedSize++
		o.run(fmt.Sprintf("A write f %c*%d; wait 1s", 'a'+o.savedSize%26, o.savedSize))
	}
}

// getListedSize sends the requests that the file server sends for a listing, or for an open that queries attributes.
func (o *versionObserver) getListedSize() int64 {
	user, isListed := o.gateways[1].getClient("lister"), func(string) bool { return true }
	page := make([]vfs.Info, 1)
	name := []string{"", "f"}[o.random.IntN(2)]
	require.NoError(o.t, user.withHandle(name, vfs.OpenOptions{}, nil, func(handle vfs.Handle) (err error) {
		if directory, isDirectory := handle.(vfs.DirectoryHandle); isDirectory {
			directory.WaitForArrivals(user.ctx, isListed, func() {})
			page, err = directory.List("", 10)
			return errors.Join(err, directory.RecordListing(user.ctx, page, isListed, func() {}))
		}
		handle.(vfs.FileHandle).WaitForArrival(user.ctx, func() {})
		page[0], err = handle.Info()
		return errors.Join(err, handle.(vfs.FileHandle).RecordQuery(user.ctx, &page[0], func() {}))
	}))
	o.observeSize("a listing", page[0].Size)
	return page[0].Size
}

func (o *versionObserver) observeSize(source string, size int64) {
	o.t.Logf("%s gives %d bytes", source, size)
	require.GreaterOrEqual(o.t, size, o.minSize, "%s gives an outdated version", source)
	o.minSize = size
}

// readSize returns 0 if the read fails.
func (o *versionObserver) readSize() int64 {
	data, err := o.gateways[1].getClient("reader").read("f")
	if err != nil {
		require.ErrorIs(o.t, err, vfs.ErrUnavailable)
		return 0
	}
	o.observeSize("a read", int64(len(data)))
	return int64(len(data))
}

func (o *versionObserver) runRound() {
	if o.random.IntN(4) == 0 {
		o.gateways[1].clock.offset.Add(int64(100 * time.Hour))
		o.isSubscribed = false
	}
	if o.refusesPacks = o.random.IntN(3) == 0; o.refusesPacks {
		o.run("B refuse-pack-reads")
	}
	o.saveVersions(1 + o.random.IntN(6))
	if o.random.IntN(3) > 0 {
		o.run("wait 31s")
		if o.isSubscribed && !o.refusesPacks {
			o.minSize = o.savedSize
		}
	}
	if o.random.IntN(2) == 0 {
		previousSize := o.minSize
		o.mayBeUncached = o.getListedSize() > previousSize && o.refusesPacks
		o.run("wait 1s")
	}
	o.run("B partition; " + []string{"wait 5s", "B crash; wait 5s"}[o.random.IntN(2)])
	listedSize := o.getListedSize()
	if readSize := o.readSize(); readSize != 0 || !o.mayBeUncached {
		require.Equal(o.t, listedSize, readSize, "the read in the outage must return the listed version")
	}
	o.run("B heal; wait 30s")
	require.Equal(o.t, o.savedSize, o.readSize())
	o.isSubscribed, o.mayBeUncached = true, false
}

func TestListedVersionsNeverGoBackwards(t *testing.T) {
	for seed := range uint64(*versionOrderSeedCount) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				o := &versionObserver{cluster: startCluster(t, seed%2 == 0), random: rand.New(rand.NewPCG(seed, 0)), savedSize: 1200_000, isSubscribed: true}
				o.run("A write g other")
				o.saveVersions(1)
				o.run("wait 30s")
				require.Equal(t, o.savedSize, o.readSize())
				for range 3 {
					o.runRound()
				}
			})
		})
	}
}

func TestListingBeforeOutageDetectionKeepsFallback(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				o := &versionObserver{cluster: startCluster(t, seed%2 == 0), random: rand.New(rand.NewPCG(seed, 0)), savedSize: 1200_000}
				o.run("A write g other")
				o.saveVersions(1)
				o.run("wait 30s")
				cachedSize := o.readSize()
				require.Equal(t, o.savedSize, cachedSize)
				o.gateways[1].clock.offset.Add(int64(100 * time.Hour))
				o.saveVersions(1 + o.random.IntN(3))
				o.run(fmt.Sprintf("wait 31s; B partition; wait %dms", o.random.IntN(3000)))
				listedSize := o.getListedSize()
				o.run("wait 10s")
				require.Equal(t, listedSize, o.readSize(), "the read in the outage must return the listed version")
				o.run("B heal; wait 30s")
				require.Equal(t, o.savedSize, o.getListedSize())
				o.run("B partition; wait 5s")
				require.Equal(t, o.savedSize, o.readSize(), "the listing must have fetched the version that it described")
			})
		})
	}
}
