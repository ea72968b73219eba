package pair

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/platform/memdisk"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/pair/pairpb"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
)

// These tests run real goroutines, whose races the simulation cannot show, on a fake clock.

// pipe is one end of an in-memory Conn.
type pipe struct {
	incoming, outgoing chan []byte
	ctx                context.Context
	cancel             context.CancelFunc
}

func newPipe() (pipe, pipe) {
	forward, backward := make(chan []byte), make(chan []byte)
	ctx, cancel := context.WithCancel(context.Background())
	return pipe{forward, backward, ctx, cancel}, pipe{backward, forward, ctx, cancel}
}

func (p pipe) Send(messages [][]byte) error {
	for _, message := range messages {
		select {
		case p.outgoing <- message:
		case <-p.ctx.Done():
			return net.ErrClosed
		}
	}
	return nil
}

func (p pipe) Receive() ([]byte, error) {
	select {
	case message := <-p.incoming:
		return message, nil
	case <-p.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (p pipe) Close() error {
	p.cancel()
	return nil
}

// testMember never uploads, so each save that it serves is from its own disk.
type testMember struct {
	name   string
	disk   *memdisk.Disk
	config site.Config
	states map[string]kv.Store
	peer   *testMember
	member atomic.Pointer[Member]
	site   atomic.Pointer[site.Site]
	stop   func()
	// isPeerCut and isStoreCut fail the member's connections to its peer and its requests to the store.
	isPeerCut, isStoreCut atomic.Bool
	isShareClosed         atomic.Bool
	// isLinkStalled delays the messages on the connection that the member has made.
	isLinkStalled atomic.Bool
	// receiveDelay precedes each message on the connection that the peer has made.
	receiveDelay time.Duration
	// linkErr, if set, is the error of each connection of the member that fails.
	linkErr error
}

func newTestPair(t *testing.T) (a, b *testMember) {
	bucket := memstore.New(time.Now)
	_, err := feed.OpenVolume(t.Context(), platform.System{}, bucket)
	require.NoError(t, err)
	a, b = newTestMember("a", bucket), newTestMember("b", bucket)
	a.peer, b.peer = b, a
	return a, b
}

func newTestMember(name string, bucket objectstore.Store) *testMember {
	m := &testMember{name: name, disk: memdisk.New(), states: map[string]kv.Store{".": kv.NewMemory(), "alternate": kv.NewMemory()}}
	m.config = site.Config{Runtime: platform.System{}, Logger: slog.New(slog.DiscardHandler), Name: "london", Bucket: partitionedStore{bucket, &m.isStoreCut}}
	m.config.Cache.Disk, m.config.Cache.KV, m.config.Index.KV = m.disk, kv.NewMemory(), kv.NewMemory()
	m.config.Journal.SegmentBytes, m.config.Cache.InlineBytes = 64<<10, 16<<10
	m.config.CheckConditions = func(ctx context.Context) error { return platform.Sleep(ctx, platform.System{}, time.Hour) }
	return m
}

func (m *testMember) serve(ctx context.Context, term Term) (err error) {
	opened, err := site.Open(term.Site)
	if err == nil {
		err = platform.RunTasks(ctx, platform.System{}, opened.Run, func(ctx context.Context) error {
			defer m.site.Store(opened)
			return opened.WaitReady(ctx)
		})
	}
	m.site.Store(nil)
	defer time.Sleep(heartbeatInterval) // The store may answer before a term has ended.
	return errors.Join(err, opened.Close())
}

func (m *testMember) runUntilStopped(t *testing.T, run func(context.Context) error) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, run(ctx)) })
	m.stop = func() {
		cancel()
		running.Wait()
		m.member.Store(nil)
	}
	t.Cleanup(m.stop)
}

func (m *testMember) start(t *testing.T) {
	var accepted sync.WaitGroup
	t.Cleanup(accepted.Wait)
	member, err := Open(Config{
		Site: m.config, Member: m.name, Disk: m.disk, Serve: m.serve, ProbesDisk: true, IsShareClosed: m.isShareClosed.Load,
		OpenState: func(directory string) (kv.Store, error) { return m.states[directory], nil },
		Dial: func(context.Context) (Conn, error) {
			peer := m.peer.member.Load()
			isCut := func() bool { return m.isPeerCut.Load() || m.peer.isPeerCut.Load() || m.peer.member.Load() != peer }
			if peer == nil || isCut() {
				return nil, cmp.Or(m.linkErr, net.ErrClosed)
			}
			client, server := newPipe()
			accepted.Go(func() { peer.Accept(t.Context(), stoppableConn{server, isCut, m.peer.receiveDelay, &m.isLinkStalled}) })
			return failingConn{client, m.linkErr}, nil
		},
	})
	require.NoError(t, err)
	m.member.Store(member)
	m.runUntilStopped(t, member.Run)
}

// failingConn replaces the errors of a pipe by err, unless that is nil.
type failingConn struct {
	pipe
	err error
}

func (c failingConn) replaceError(err error) error {
	if err == nil {
		return nil
	}
	return cmp.Or(c.err, err)
}

func (c failingConn) Send(messages [][]byte) error { return c.replaceError(c.pipe.Send(messages)) }

func (c failingConn) Receive() ([]byte, error) {
	message, err := c.pipe.Receive()
	return message, c.replaceError(err)
}

// stoppableConn fails once its member has stopped.
type stoppableConn struct {
	pipe
	isStopped    func() bool
	receiveDelay time.Duration
	isStalled    *atomic.Bool
}

func (c stoppableConn) waitWhileStalled() {
	for c.isStalled.Load() && c.ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
}

func (c stoppableConn) Receive() ([]byte, error) {
	time.Sleep(c.receiveDelay)
	message, err := c.pipe.Receive()
	if c.waitWhileStalled(); c.isStalled.Load() {
		return nil, net.ErrClosed
	}
	return message, err
}

func (c stoppableConn) Send(messages [][]byte) error {
	c.waitWhileStalled()
	if c.isStopped() || c.isStalled.Load() {
		return net.ErrClosed
	}
	return c.pipe.Send(messages)
}

func (m *testMember) startSingle(t *testing.T) {
	config := m.config
	directory, err := Detach(&config)
	require.NoError(t, err)
	config.State = m.states[directory]
	m.runUntilStopped(t, func(ctx context.Context) error { return m.serve(ctx, Term{Site: config}) })
}

func (m *testMember) waitUntilServing(t *testing.T) *site.Site {
	require.Eventually(t, func() bool { return m.site.Load() != nil }, 5*time.Second, 10*time.Millisecond)
	return m.site.Load()
}

func (m *testMember) waitUntilProtected(t *testing.T) {
	require.Eventually(t, func() bool { return m.member.Load().GetStatus().IsProtected }, time.Minute, 10*time.Millisecond)
}

func generateContent(name string) []byte {
	source := rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%32s", name)))
	data := make([]byte, 1+source.Uint64()%(48<<10))
	_, _ = source.Read(data)
	return data
}

func createFile(t *testing.T, opened *site.Site, name string, data []byte) vfs.Handle {
	handle, err := opened.Volume.Open(t.Context(), vfs.Client{User: "alice"}, name, vfs.OpenOptions{Create: true})
	require.NoError(t, err)
	require.NoError(t, errors.Join(handle.OpenData(t.Context(), vfs.DataOptions{Write: true}), handle.WriteAt(t.Context(), data, 0)))
	return handle
}

func saveFile(t *testing.T, opened *site.Site, name string) {
	require.NoError(t, createFile(t, opened, name, generateContent(name)).Close(t.Context()))
}

func checkFile(t *testing.T, opened *site.Site, name string) {
	handle, err := opened.Volume.Open(t.Context(), vfs.Client{User: "alice"}, name, vfs.OpenOptions{})
	require.NoError(t, err, name)
	require.NoError(t, handle.OpenData(t.Context(), vfs.DataOptions{}))
	actual := make([]byte, 64<<10)
	count, err := handle.ReadAt(t.Context(), actual, 0)
	require.NoError(t, errors.Join(err, handle.Close(t.Context())), name)
	require.True(t, bytes.Equal(generateContent(name), actual[:count]), name)
}

func TestStandbyCatchesUpDuringSaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writerCount, saveCount = 4, 60
		a, b := newTestPair(t)
		a.start(t)
		primary := a.waitUntilServing(t)
		var writers sync.WaitGroup
		for writer := range writerCount {
			writers.Go(func() {
				for number := range saveCount {
					if number == saveCount/2 { // The rest races with the initial copy.
						member := a.member.Load()
						assert.NoError(t, member.waitUntil(t.Context(), func() bool { return member.activity.sessionCount > 0 }))
					}
					saveFile(t, primary, fmt.Sprint(writer, "-", number))
				}
			})
		}
		time.Sleep(2 * time.Second)
		b.start(t)
		writers.Wait()
		b.waitUntilProtected(t)
		require.NoError(t, b.member.Load().TakeOver(t.Context(), false))
		successor := b.waitUntilServing(t)
		for index := range writerCount * saveCount {
			checkFile(t, successor, fmt.Sprint(index/saveCount, "-", index%saveCount))
		}
	})
}

func TestLargeSaveIsReplicatedWhileItIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newTestPair(t)
		a.start(t)
		a.waitUntilServing(t) // A primary that is still reading its index would hand over.
		b.start(t)
		a.waitUntilProtected(t)
		usedBytes, data := b.disk.UsedBytes(), bytes.Repeat([]byte{1}, 3<<20)
		handle := createFile(t, a.waitUntilServing(t), "model.rvt", data)
		synctest.Wait()
		require.GreaterOrEqual(t, b.disk.UsedBytes()-usedBytes, int64(len(data)))
		require.NoError(t, handle.Close(t.Context()))
	})
}

func TestSavesPassFromSingleGatewayToPairAndBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newTestPair(t)
		a.startSingle(t)
		saveFile(t, a.waitUntilServing(t), "single")
		a.stop()
		require.NotContains(t, a.disk.FileNames(), stateFileName)

		b.start(t)
		require.ErrorIs(t, b.member.Load().TakeOver(t.Context(), false), ErrNeedsForce)
		a.start(t)
		saveFile(t, a.waitUntilServing(t), "pair")
		b.waitUntilProtected(t)
		a.stop()
		b.waitUntilServing(t)
		b.stop()

		b.startSingle(t)
		checkFile(t, b.waitUntilServing(t), "single")
		checkFile(t, b.waitUntilServing(t), "pair")
	})
}

func TestStoppingStandbyDelaysNoSave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newTestPair(t)
		a.start(t)
		a.waitUntilServing(t) // A primary that is still reading its index would hand over.
		b.start(t)
		b.waitUntilProtected(t)
		primary, start := a.waitUntilServing(t), time.Now()
		b.stop()
		saveFile(t, primary, "plan.dwg")
		require.Less(t, time.Since(start), leaseDuration)
	})
}

func TestStateFileSurvivesOneDamagedBlock(t *testing.T) {
	for _, offset := range []int64{12, stateBlockBytes + 12} {
		disk := memdisk.New()
		require.NoError(t, errors.Join(allocateStateFile(disk), writeState(disk, &pairpb.MemberState{DiskId: "disk", Copy: &pairpb.Copy{IsContinuous: true}})))
		file, err := disk.Open(stateFileName)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), offset)
		require.NoError(t, err)
		state, err := readState(disk)
		require.NoError(t, err)
		require.Equal(t, "disk", state.GetDiskId())
		require.False(t, state.Copy.IsContinuous, "only the process that was the standby knows that")
	}
}

func TestMemberClosesLinkAfterInvalidMessage(t *testing.T) {
	encodeHeartbeat := func(siteName, member string) []byte {
		announcement := &pairpb.Announcement{Site: siteName, Member: member, Role: string(RolePrimary), Copy: &pairpb.Copy{}}
		return encodeMessage(&pairpb.Header{Kind: pairpb.Header_KIND_HEARTBEAT}, marshal(&pairpb.Heartbeat{Announcement: announcement}))
	}
	heartbeat, begin := encodeHeartbeat("london", "b"), encodeMessage(&pairpb.Header{Kind: pairpb.Header_KIND_BEGIN})
	for name, messages := range map[string][][]byte{
		"truncated header":      {{0xff}},
		"no heartbeat first":    {begin},
		"another site":          {encodeHeartbeat("paris", "b")},
		"the same member name":  {encodeHeartbeat("london", "a")},
		"write before begin":    {heartbeat, encodeMessage(&pairpb.Header{Kind: pairpb.Header_KIND_CREATE, Name: "blobs/1"})},
		"file outside the slot": {heartbeat, begin, encodeMessage(&pairpb.Header{Kind: pairpb.Header_KIND_CREATE, Name: "blobs/../" + stateFileName})},
		"invalid batch":         {heartbeat, begin, encodeMessage(&pairpb.Header{Kind: pairpb.Header_KIND_WRITE_STATE}, []byte{0, 9})},
		"unknown kind":          {heartbeat, begin, encodeMessage(&pairpb.Header{Kind: 99})},
	} {
		synctest.Test(t, func(t *testing.T) {
			a, _ := newTestPair(t)
			a.start(t)
			client, server := newPipe()
			go func() { _ = client.Send(messages) }()
			start := time.Now()
			a.member.Load().Accept(t.Context(), server)
			require.Less(t, time.Since(start), leaseDuration, name)
		})
	}
}
