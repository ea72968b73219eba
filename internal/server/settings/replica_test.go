package settings

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/platform/memdisk"
	"sitefs/internal/server/config"
	"sitefs/internal/server/smb/auth"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
)

const testSecret = "the secret of the test firm"

func hashPassword(password string) string { return fmt.Sprintf("%x", auth.HashPassword(password)) }

// firm is a bucket with an adjustable clock.
type firm struct {
	t        *testing.T
	store    objectstore.Store
	volumeID uint64
	secret   string
	elapsed  atomic.Int64
	// reportedNumber stands for the sites' statuses.
	reportedNumber atomic.Uint64
}

func newFirm(t *testing.T) *firm {
	f := &firm{t: t, volumeID: 1, secret: testSecret}
	f.store = memstore.New(func() time.Time { return time.Unix(1e9, f.elapsed.Load()) })
	return f
}

type gateway struct {
	*Replica
	t        *testing.T
	disk     *memdisk.Disk
	combined atomic.Pointer[config.Config]
}

// startGateway has a file with the user ana, followed by extraText.
func (f *firm) startGateway(disk *memdisk.Disk, extraText string) *gateway {
	path := filepath.Join(f.t.TempDir(), "sitefs.toml")
	text := fmt.Sprintf("site = 'london'\nstore.bucket = 'firm'\nsettings.secret = %q\n%s\n[[smb.users]]\nname = 'ana'\nnt_hash = %q", f.secret, extraText, hashPassword("ana"))
	require.NoError(f.t, os.WriteFile(path, []byte(text), 0o600))
	file, err := config.Load(path)
	require.NoError(f.t, err)
	require.NoError(f.t, file.ValidateGateway())
	g := &gateway{t: f.t, disk: disk}
	g.Replica, err = Open(Config{
		File: file, VolumeID: f.volumeID, Store: f.store, Disk: disk, Logger: slog.New(slog.DiscardHandler), GetReportedNumber: f.reportedNumber.Load,
		Apply: func(version *Version) error {
			g.combined.Store(Combine(file, version.Entries))
			return g.combined.Load().ValidateGateway()
		},
		Validate: func(*config.Config, []Entry) error { return nil },
	})
	require.NoError(f.t, err)
	return g
}

func (f *firm) addGateway() *gateway { return f.startGateway(memdisk.New(), "") }

// readObjects returns the current objects by key.
func (f *firm) readObjects() map[string][]byte {
	page, err := f.store.List(f.t.Context(), objectstore.ListOptions{})
	require.NoError(f.t, err)
	bodies := map[string][]byte{}
	for _, info := range page.Objects {
		object, err := f.store.Get(f.t.Context(), info.Key, objectstore.GetOptions{})
		require.NoError(f.t, err)
		bodies[info.Key] = object.Body
	}
	return bodies
}

// replaceObjects leaves exactly bodies in the bucket.
func (f *firm) replaceObjects(bodies map[string][]byte) {
	for key := range f.readObjects() {
		require.NoError(f.t, f.store.Delete(f.t.Context(), key, ""))
	}
	for key, body := range bodies {
		_, err := f.store.Put(f.t.Context(), key, body, objectstore.Condition{})
		require.NoError(f.t, err)
	}
}

func (g *gateway) tryCommit(entries ...Entry) error {
	_, _, err := g.Commit(g.t.Context(), Change{BaseVersion: g.GetVersion().Number, Entries: entries})
	return err
}

func (g *gateway) commit(entries ...Entry) {
	g.t.Helper()
	require.NoError(g.t, g.tryCommit(entries...))
}

// requireSynchronized checks the version number after one Synchronize.
func (g *gateway) requireSynchronized(expectedNumber uint64) config.SMB {
	g.t.Helper()
	require.NoError(g.t, g.Synchronize(g.t.Context()))
	require.Equal(g.t, expectedNumber, g.GetVersion().Number)
	return g.combined.Load().SMB
}

var (
	grant      = Entry{Kind: KindAdministrator, Name: "ana"}
	revocation = Entry{Kind: KindAdministrator, Name: "ana", IsRemoved: true}
)

func TestBucketRevealsNoHashOrName(t *testing.T) {
	f := newFirm(t)
	hash := auth.HashPassword("secret")
	f.addGateway().commit(Entry{Kind: KindUser, Name: "bartholomew", NTHash: hashPassword("secret")})
	require.Len(t, f.readObjects(), 2)
	for key, body := range f.readObjects() {
		for _, secret := range []string{string(hash[:]), hashPassword("secret"), "bartholomew", testSecret} {
			require.NotContains(t, key+string(body), secret)
		}
	}
	require.Contains(t, f.addGateway().requireSynchronized(1).Users, config.User{Name: "bartholomew", NTHash: hashPassword("secret")})
}

func TestReplayedVersionIsNotAppliedAndIsReplaced(t *testing.T) {
	f := newFirm(t)
	first, cutOff := f.addGateway(), f.addGateway()
	cutOff.requireSynchronized(0)
	first.commit(grant)
	granted := f.readObjects()
	first.commit(revocation)
	f.replaceObjects(granted)

	f.reportedNumber.Store(2)
	empty := f.addGateway()
	require.ErrorIs(t, empty.Synchronize(t.Context()), ErrUntrusted)
	f.reportedNumber.Store(0) // The statuses are forged too.
	f.elapsed.Add(int64(maxHeadAge + time.Second))
	for _, g := range []*gateway{empty, cutOff} {
		require.ErrorIs(t, g.Synchronize(t.Context()), ErrUntrusted)
		require.ErrorIs(t, g.tryCommit(Entry{Kind: KindShare, Name: "other"}), ErrUntrusted)
		require.Zero(t, g.GetVersion().Number)
	}
	require.False(t, empty.HasVersion())

	restarted := f.startGateway(first.disk.CloneAfterPowerLoss(rand.NewPCG(1, 1)), "")
	for _, g := range []*gateway{restarted, empty, cutOff} {
		require.Empty(t, g.requireSynchronized(2).Administrators)
	}
}

func TestObjectsOfAnotherVolumeSecretOrKeyAreRefused(t *testing.T) {
	for name, alter := range map[string]func(*firm){"volume": func(f *firm) { f.volumeID++ }, "secret": func(f *firm) { f.secret += "!" }, "key": func(*firm) {}} {
		t.Run(name, func(t *testing.T) {
			f, other := newFirm(t), newFirm(t)
			alter(other)
			own, foreign := f.addGateway(), other.addGateway()
			own.commit(Entry{Kind: KindShare, Name: "own"})
			foreign.commit(grant)
			bodies, foreignBodies := f.readObjects(), other.readObjects()
			bodies[own.objects.formatVersionKey(own.GetVersion().Reference)] = foreignBodies[foreign.objects.formatVersionKey(foreign.GetVersion().Reference)]
			if name != "key" {
				bodies[own.objects.formatHeadKey()] = foreignBodies[foreign.objects.formatHeadKey()]
				bodies[own.objects.formatVersionKey(foreign.GetVersion().Reference)] = foreignBodies[foreign.objects.formatVersionKey(foreign.GetVersion().Reference)]
			}
			f.replaceObjects(bodies)
			empty := f.addGateway()
			require.ErrorIs(t, empty.Synchronize(t.Context()), ErrUntrusted)
			require.False(t, empty.HasVersion())
			f.elapsed.Add(int64(confirmInterval))
			own.requireSynchronized(1)
			require.Empty(t, empty.requireSynchronized(1).Administrators)
		})
	}
}

func TestEveryChangedByteIsDetected(t *testing.T) {
	f := newFirm(t)
	f.addGateway().commit(grant)
	original, empty := f.readObjects(), f.addGateway()
	for key, body := range original {
		for index := range body {
			changed := bytes.Clone(body)
			changed[index] ^= 1
			_, err := f.store.Put(t.Context(), key, changed, objectstore.Condition{})
			require.NoError(t, err)
			require.ErrorIs(t, empty.Synchronize(t.Context()), ErrUntrusted)
		}
		f.replaceObjects(original)
	}
	empty.requireSynchronized(1)
}

func TestRunningGatewayKeepsTheHeadTrusted(t *testing.T) {
	f := newFirm(t)
	first := f.addGateway()
	first.commit(grant)
	for range 10 {
		f.elapsed.Add(int64(confirmInterval))
		first.requireSynchronized(1)
	}
	f.addGateway().requireSynchronized(1)
}

func TestForcedRestoreAcceptsABackup(t *testing.T) {
	f := newFirm(t)
	f.addGateway().commit(grant)
	f.elapsed.Add(int64(24 * time.Hour))
	f.reportedNumber.Store(3)
	empty := f.addGateway()
	_, _, err := empty.Restore(t.Context(), Restoration{Number: 1})
	require.ErrorIs(t, err, ErrUntrusted)
	_, _, err = empty.Restore(t.Context(), Restoration{Number: 1, IsForced: true})
	require.NoError(t, err)
	require.Equal(t, []string{"ana"}, f.addGateway().requireSynchronized(4).Administrators)
}

func TestSettingsOutlastAChangeOfTheSecret(t *testing.T) {
	f := newFirm(t)
	first := f.addGateway()
	first.commit(grant)
	f.reportedNumber.Store(1)
	f.secret += "!"
	empty := f.addGateway()
	require.ErrorIs(t, empty.Synchronize(t.Context()), ErrUntrusted)
	f.startGateway(first.disk.Clone(), "").requireSynchronized(1)
	require.Equal(t, []string{"ana"}, empty.requireSynchronized(1).Administrators)
	before := f.readObjects()
	first.requireSynchronized(1)
	require.Equal(t, before, f.readObjects(), "gateways with different secrets overwrite each other")
}

func TestDamagedOrUnwritableCopyIsReplaced(t *testing.T) {
	f := newFirm(t)
	first := f.addGateway()
	first.commit(grant)
	second := f.addGateway()
	second.disk.SetCapacity(1)
	require.Error(t, second.Synchronize(t.Context()))
	require.Equal(t, []string{"ana"}, second.combined.Load().SMB.Administrators)
	second.disk.SetCapacity(1 << 20)
	second.requireSynchronized(1)
	require.EqualValues(t, 1, f.startGateway(second.disk.Clone(), "").GetVersion().Number)

	f.volumeID++
	require.False(t, f.startGateway(first.disk.Clone(), "").HasVersion(), "the copy is that of another volume")
	f.volumeID--
	require.NoError(t, platform.ReplaceFile(first.disk, fileName, []byte("damaged")))
	restarted := f.startGateway(first.disk, "")
	require.False(t, restarted.HasVersion())
	restarted.requireSynchronized(1)
}

func TestConcurrentChangesAreKeptOrRefused(t *testing.T) {
	const gatewayCount = 8
	f := newFirm(t)
	var group sync.WaitGroup
	var winners sync.Map
	for index := range gatewayCount {
		g, name := f.addGateway(), fmt.Sprint("share", index)
		group.Go(func() {
			_, _, err := g.Commit(t.Context(), Change{Entries: []Entry{{Kind: KindShare, Name: name}}})
			assert.NoError(t, err)
			if _, _, err = g.Commit(t.Context(), Change{Entries: []Entry{{Kind: KindShare, Name: "contested", Path: name}}}); err == nil {
				winners.Store(name, true)
			} else {
				assert.ErrorIs(t, err, ErrConflict)
			}
		})
	}
	group.Wait()
	shares := f.addGateway().requireSynchronized(gatewayCount + 1).Shares
	require.Len(t, shares, gatewayCount+2)
	for name := range winners.Range {
		require.Equal(t, config.Share{Name: "contested", Volume: "main", Path: name.(string)}, shares[0])
	}
}

// duplicatingStore sends each put twice, like a hedged request, and returns the second result.
type duplicatingStore struct{ objectstore.Store }

func (s duplicatingStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	_, _ = s.Store.Put(ctx, key, body, condition)
	return s.Store.Put(ctx, key, body, condition)
}

func TestDuplicatedPutCommitsOnce(t *testing.T) {
	f := newFirm(t)
	f.store = duplicatingStore{f.store}
	g := f.addGateway()
	g.commit(grant)
	version, isNew, err := g.Restore(t.Context(), Restoration{BaseVersion: 1})
	require.NoError(t, err)
	require.True(t, isNew)
	require.Equal(t, []string{`leave administrator "ana" to the configuration files`}, version.History[0].Changes)
	g.requireSynchronized(2)
}

func TestEveryVersionCanBeFoundAndRestored(t *testing.T) {
	const versionCount = 2*maxHistoryLength + 5
	f := newFirm(t)
	g := f.addGateway()
	for number := range uint64(versionCount) {
		g.commit(Entry{Kind: KindShare, Name: "files", Path: fmt.Sprint(number + 1)})
	}
	for number := range uint64(versionCount) {
		version, err := g.FindVersion(t.Context(), number+1)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(number+1), version.Entries[0].Path)
	}
	_, err := g.FindVersion(t.Context(), versionCount+1)
	require.ErrorIs(t, err, ErrNotFound)
	_, _, err = g.Restore(t.Context(), Restoration{Number: 2, BaseVersion: versionCount - 1})
	require.ErrorIs(t, err, ErrConflict)
	_, _, err = g.Restore(t.Context(), Restoration{Number: 2, BaseVersion: versionCount})
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(g.requireSynchronized(versionCount+1).Shares, func(share config.Share) bool { return share.Path == "2" }))
	_, _, err = g.Commit(t.Context(), Change{BaseVersion: versionCount, Entries: []Entry{{Kind: KindShare, Name: "files"}}})
	require.ErrorIs(t, err, ErrConflict)
}
