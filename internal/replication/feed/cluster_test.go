package feed

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/platform/testseed"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/record"
	"sitefs/testbed/store"
)

var errInjected = errors.New("injected failure")

// cluster runs clients and sequencers on the virtual clock of testing/synctest.
type cluster struct {
	*testing.T
	ctx            context.Context
	tasks          sync.WaitGroup
	store          *memstore.Store
	storeLatency   time.Duration
	hasLatencyTail bool
	storeJitter    time.Duration
	tuning         Tuning
	random         *rand.Rand
	sequencers     []*sequencerNode
	// faultPercent of store requests fail before they are executed, and as many after.
	faultPercent atomic.Int32
	deniesDelete bool
	// storeClockLead is the time.Duration by which the clock of the store is ahead of those of the nodes.
	storeClockLead atomic.Int64

	mu            sync.Mutex
	requestCounts map[string]int // By operation and first key component, such as "put feed".
}

func runCluster(t *testing.T, test func(*cluster)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		c := &cluster{T: t, ctx: ctx, random: testseed.NewRand(t), storeLatency: 30 * time.Millisecond, requestCounts: map[string]int{}}
		c.store = memstore.New(func() time.Time { return time.Now().Add(time.Duration(c.storeClockLead.Load())) })
		c.putVolume(testVolumeID)
		defer time.Sleep(time.Minute) // Lets requests in flight end.
		defer c.tasks.Wait()
		defer cancel()
		test(c)
	})
}

func (c *cluster) check(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) waitUntil(timeout time.Duration, description string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("not within %s: %s", timeout, description)
		}
	}
}

// takeRequestCounts returns the counts since the last call.
func (c *cluster) takeRequestCounts() map[string]int {
	c.mu.Lock()
	defer c.mu.Unlock()
	counts := c.requestCounts
	c.requestCounts = map[string]int{}
	return counts
}

// node is a process with a link to the store. It implements objectstore.Store.
type node struct {
	objectstore.Store
	cluster   *cluster
	ctx       context.Context
	kill      context.CancelFunc
	roundTrip time.Duration
	// isCutFromStore drops its store requests, and isCutFromPeers holds back its messages.
	isCutFromStore, isCutFromPeers atomic.Bool
	// afterPut, if set, is called when a put has been executed.
	afterPut atomic.Pointer[func(key string)]
}

func (c *cluster) newNode(roundTrip time.Duration) *node {
	n := &node{cluster: c, roundTrip: roundTrip}
	n.ctx, n.kill = context.WithCancel(c.ctx)
	return n
}

func sendRequest[T any](ctx context.Context, n *node, operation, key string, execute func() (T, error)) (result T, err error) {
	c := n.cluster
	if n.isCutFromStore.Load() || ctx.Err() != nil {
		_ = platform.Sleep(ctx, platform.System{}, 5*time.Second)
		return result, errInjected
	}
	c.mu.Lock()
	c.requestCounts[operation+" "+strings.Split(key, "/")[0]]++
	c.mu.Unlock()
	time.Sleep(n.roundTrip/2 + (&store.Config{Latency: c.storeLatency, HasLatencyTail: c.hasLatencyTail}).DrawLatency() + time.Duration(c.random.Int64N(int64(c.storeJitter)+1)))
	if c.random.Int32N(100) < c.faultPercent.Load() {
		return result, errInjected
	}
	value, err := execute()
	time.Sleep(n.roundTrip / 2)
	if c.random.Int32N(100) < c.faultPercent.Load() || ctx.Err() != nil {
		return result, errInjected
	}
	return value, err
}

func (n *node) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	return sendRequest(ctx, n, "put", key, func() (objectstore.Version, error) {
		if afterPut := n.afterPut.Load(); afterPut != nil {
			defer (*afterPut)(key)
		}
		return n.cluster.store.Put(n.cluster.ctx, key, body, condition)
	})
}

func (n *node) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	return sendRequest(ctx, n, "get", key, func() (objectstore.Object, error) { return n.cluster.store.Get(ctx, key, options) })
}

func (n *node) List(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	return sendRequest(ctx, n, "list", options.Prefix, func() (objectstore.Page, error) { return n.cluster.store.List(ctx, options) })
}

func (n *node) ListVersions(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	return sendRequest(ctx, n, "list", options.Prefix, func() (objectstore.Page, error) { return n.cluster.store.ListVersions(ctx, options) })
}

func (n *node) Delete(ctx context.Context, key, versionID string) error {
	_, err := sendRequest(ctx, n, "delete", key, func() (any, error) {
		if n.cluster.deniesDelete {
			return nil, objectstore.ErrAccessDenied
		}
		return nil, n.cluster.store.Delete(ctx, key, versionID)
	})
	return err
}

type delayedMessage struct {
	data    []byte
	arrival time.Time
}

// pipeEnd is one end of a connection whose buffer holds 64 messages.
type pipeEnd struct {
	incoming, outgoing chan delayedMessage
	ctx                context.Context
	close              context.CancelFunc
	delay              time.Duration
	isCut              func() bool
}

func (p *pipeEnd) Send(_ context.Context, data []byte) error {
	select {
	case p.outgoing <- delayedMessage{append([]byte(nil), data...), time.Now().Add(p.delay)}:
	case <-p.ctx.Done():
	}
	return p.ctx.Err()
}

func (p *pipeEnd) Receive() ([]byte, error) {
	select {
	case message := <-p.incoming:
		time.Sleep(time.Until(message.arrival))
		for p.isCut() && p.ctx.Err() == nil {
			time.Sleep(50 * time.Millisecond)
		}
		return message.data, p.ctx.Err()
	case <-p.ctx.Done():
		return nil, io.EOF
	}
}

func (p *pipeEnd) Close() error {
	time.AfterFunc(p.delay, p.close)
	return nil
}

type sequencerNode struct {
	*node
	*Sequencer
}

func (c *cluster) addSequencers(count int) {
	for range count {
		n := c.newNode(0)
		s := &sequencerNode{n, NewSequencer(SequencerConfig{Runtime: platform.System{}, Store: n, VolumeID: testVolumeID, Tuning: c.tuning})}
		c.sequencers = append(c.sequencers, s)
		c.tasks.Go(func() {
			if err := s.Run(n.ctx); n.ctx.Err() == nil {
				c.Errorf("sequencer stopped: %v", err)
			}
		})
	}
}

type pipeDialer struct {
	gateway *node
	target  *sequencerNode
}

func (d pipeDialer) Dial(context.Context, bool) (Conn, error) {
	time.Sleep(2 * d.gateway.roundTrip)
	isCut := func() bool { return d.gateway.isCutFromPeers.Load() || d.target.isCutFromPeers.Load() }
	if d.target.ctx.Err() != nil || isCut() {
		return nil, errInjected
	}
	ctx, cancel := context.WithCancel(context.Background())
	up, down := make(chan delayedMessage, 64), make(chan delayedMessage, 64)
	go func() {
		_ = d.target.Serve(d.target.ctx, &pipeEnd{up, down, ctx, cancel, d.gateway.roundTrip / 2, isCut})
	}()
	return &pipeEnd{down, up, ctx, cancel, d.gateway.roundTrip / 2, isCut}, nil
}

type site struct {
	*node
	*Client
	state  *model
	result chan error // Of Run.
}

// addSite starts a client of every sequencer. Each option may change its configuration.
func (c *cluster) addSite(roundTripMilliseconds int, options ...func(*ClientConfig)) *site {
	n, state := c.newNode(time.Duration(roundTripMilliseconds)*time.Millisecond), newModel()
	config := ClientConfig{
		Runtime: platform.System{}, Store: n, Site: fmt.Sprint("site", roundTripMilliseconds), VolumeID: testVolumeID, State: state, Index: state,
		OnEntryObject: func([]byte) {}, Tuning: c.tuning,
	}
	for _, target := range c.sequencers {
		config.Sequencers = append(config.Sequencers, pipeDialer{n, target})
	}
	for _, option := range options {
		option(&config)
	}
	s := &site{node: n, Client: NewClient(config), state: state, result: make(chan error, 1)}
	c.tasks.Go(func() { s.result <- s.Run(n.ctx) })
	return s
}

// addSites starts sites and waits until they are connected.
func (c *cluster) addSites(roundTripsMilliseconds ...int) (sites []*site) {
	for _, roundTrip := range roundTripsMilliseconds {
		sites = append(sites, c.addSite(roundTrip))
	}
	time.Sleep(2 * time.Second)
	return sites
}

func (s *site) getEntry(name string) *record.Entry {
	entry, _ := s.state.GetEntry(namespace.NewKey(namespace.RootID, name))
	return entry
}

// newPut returns a save of data at name, against the version that the site has.
func (s *site) newPut(name, data string) EntryPut {
	base, hash := s.getEntry(name), sha256.Sum256([]byte(data))
	size := int64(len(data))
	header := &record.EntryHeader{
		DirectoryId: namespace.RootID, Generation: base.GetGeneration() + 1, Nonce: rand.Uint64(),
		Head: &record.Version{
			SaveId: rand.Uint64(), Name: name, Site: s.config.Site, SaveTime: time.Now().UnixNano(), Content: &record.Content{Size: size, Hash: hash[:]},
		},
		Manifests: []*record.Manifest{{Hash: hash[:], Size: size, Chunks: []*record.Chunk{{Hash: hash[:], Size: size, StoredSize: size}}}},
	}
	intent := &record.Intent{DirectoryId: namespace.RootID, Name: name, ExpectedEtag: base.GetEtag(), BaseGeneration: base.GetGeneration()}
	return EntryPut{Intent: intent, Key: getIntentKey(intent).ObjectKey(), Object: record.EncodeEntryObject(header, []byte(data))}
}

func (s *site) save(name, data string) error { return s.CommitEntry(s.ctx, s.newPut(name, data)) }

// readStored returns the current object of name and the inline bytes of its head.
func (c *cluster) readStored(name string) (*record.EntryHeader, string) {
	c.Helper()
	object, err := c.store.Get(c.ctx, namespace.NewKey(namespace.RootID, name).ObjectKey(), objectstore.GetOptions{})
	c.check(err)
	header, payload, err := record.DecodeEntryObject(object.Body)
	c.check(err)
	for _, manifest := range header.Manifests {
		if string(manifest.Hash) == string(header.Head.GetContent().GetHash()) && len(manifest.Chunks) > 0 {
			return header, string(payload[manifest.Chunks[0].Offset:][:manifest.Chunks[0].StoredSize])
		}
	}
	return header, ""
}

func newMarker(value uint64) *record.Record {
	return &record.Record{Kind: &record.Record_DismissedReportId{DismissedReportId: value}}
}
