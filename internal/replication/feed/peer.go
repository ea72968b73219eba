package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/record"
)

// peer is the sequencer's side of one gateway's session. Its fields are guarded by Sequencer.mu.
type peer struct {
	sessionID uint64
	site      string
	streams   [streamCount]*stream
	// wakeUp is broadcast when there may be something to send on the control stream.
	wakeUp *platform.Signal
	// putClaimed is broadcast when a commit of the gateway has reached one of its puts.
	putClaimed   *platform.Signal
	requestTime  time.Time
	isSubscribed bool
	// needsResponse is set by a heartbeat.
	needsResponse bool
	// sentPosition is the last batch that the gateway has or has been sent.
	sentPosition uint64
	// interests has the time at which each was last stated.
	interests recentMap[uint64, time.Time]
	unopened  recentMap[uint64, unopenedVersions]
	pushBytes int // Waiting to be sent.
	// pushedPacks has the file interest under which each recent pack was pushed, by ID, or 0 if that failed.
	pushedPacks recentMap[string, uint64]
	// These are from the last request.
	route                             *feedpb.Route
	filePushBytes, directoryPushBytes int64
	maxUnopenedCount                  uint32
	acceptsEarlyOutcomes              bool
	// earlyOutcomes wait for the next response.
	earlyOutcomes []*record.Entry
}

// Serve handles one connection of a gateway until it fails or ctx ends, and closes it. Commits that
// it has started continue under ctx.
func (s *Sequencer) Serve(ctx context.Context, conn Conn) error { return s.ServeSite(ctx, conn, "") }

// ServeSite is Serve for a client that may act only for authenticatedSite, unless that is empty.
func (s *Sequencer) ServeSite(ctx context.Context, conn Conn, authenticatedSite string) error {
	connCtx, cancel := s.runtime.WithCancel(ctx)
	defer cancel()
	closeOnCancel(connCtx, s.runtime, conn)
	gateway, hello := &stream{conn}, &feedpb.Hello{}
	if err := gateway.receive(hello); err != nil {
		return err
	}
	p, err := s.attachStream(hello, gateway, authenticatedSite)
	if err != nil {
		if hello.Stream == controlStream {
			_ = gateway.send(ctx, &feedpb.Response{Refusal: err.Error()})
		} else {
			_, _ = conn.Receive() // Closing now could end the session before the gateway has the reason.
		}
		return fmt.Errorf("refuse site %q: %w", hello.Site, err)
	}
	defer s.closePeer(p)
	if hello.Stream != controlStream {
		return s.receiveCommits(ctx, p, gateway)
	}
	s.logger.Info("gateway connected", "site", p.site)
	err = platform.RunTasks(connCtx, s.runtime,
		func(ctx context.Context) error { return s.receiveRequests(ctx, p, gateway) },
		func(ctx context.Context) error { return s.sendResponses(ctx, p, gateway) },
		func(ctx context.Context) error {
			defer cancel() // Closes the connection, which ends the other tasks.
			return s.watchPeer(ctx, p)
		})
	s.logger.Info("gateway disconnected", "site", p.site, "reason", err)
	return err
}

func (s *Sequencer) attachStream(hello *feedpb.Hello, gateway *stream, authenticatedSite string) (*peer, error) {
	switch {
	case authenticatedSite != "" && hello.Site != authenticatedSite:
		return nil, fmt.Errorf("site is %q, expected %q, the site of the client's key", hello.Site, authenticatedSite)
	case hello.ProtocolVersion != protocolVersion:
		return nil, fmt.Errorf("protocol version is %d, expected %d", hello.ProtocolVersion, protocolVersion)
	case hello.VolumeId != 0 && s.volumeID != 0 && hello.VolumeId != s.volumeID:
		return nil, fmt.Errorf("volume ID is %016x, expected %016x: the buckets or prefixes differ", hello.VolumeId, s.volumeID)
	case hello.Stream >= streamCount:
		return nil, fmt.Errorf("stream is %d, expected less than %d", hello.Stream, streamCount)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	index := slices.IndexFunc(s.peers, func(p *peer) bool { return p.sessionID == hello.SessionId && p.site == hello.Site })
	if index < 0 {
		index, s.peers = len(s.peers), append(s.peers, &peer{
			sessionID: hello.SessionId, site: hello.Site, wakeUp: platform.NewSignal(s.runtime), requestTime: s.runtime.Now(),
			interests: recentMap[uint64, time.Time]{capacity: 2 * interestCapacity}, unopened: recentMap[uint64, unopenedVersions]{capacity: interestCapacity},
			pushedPacks: recentMap[string, uint64]{capacity: pushedPackCapacity}, putClaimed: platform.NewSignal(s.runtime),
		})
	}
	p := s.peers[index]
	if p.streams[hello.Stream] != nil {
		return nil, fmt.Errorf("stream %d is already connected", hello.Stream)
	}
	p.streams[hello.Stream] = gateway
	return p, nil
}

func (s *Sequencer) closePeer(p *peer) {
	s.mu.Lock()
	s.peers = slices.DeleteFunc(s.peers, func(other *peer) bool { return other == p })
	streams := p.streams
	s.mu.Unlock()
	for _, attached := range streams {
		if attached != nil {
			_ = attached.conn.Close()
		}
	}
}

// watchPeer returns once the gateway has been silent for the session timeout.
func (s *Sequencer) watchPeer(ctx context.Context, p *peer) error {
	timeout := s.tuning.getSessionTimeout()
	for isAlive := withLock(&s.mu, func() bool { return isWithin(s.runtime, p.requestTime, timeout) }); isAlive(); {
		if err := platform.Sleep(ctx, s.runtime, timeout/2); err != nil {
			return err
		}
	}
	return errors.New("no heartbeat for " + timeout.String())
}

func (s *Sequencer) receiveRequests(ctx context.Context, p *peer, gateway *stream) error {
	for {
		request := &feedpb.Request{}
		if err := gateway.receive(request); err != nil {
			return err
		}
		s.updatePeer(p, request)
		s.forwardPacks(ctx, p, request.Packs)
		s.appender.hintPosition(request.Position)
		if len(request.Submissions)+len(request.Intents) == 0 {
			continue
		}
		if err := s.appender.waitForCapacity(ctx); err != nil {
			return err
		}
		if len(request.Submissions) > 0 {
			s.appender.enqueue(request.Submissions...)
		}
		s.sequenceIntents(request.Intents)
	}
}

func (s *Sequencer) updatePeer(p *peer, request *feedpb.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if request.IsSubscribed && !p.isSubscribed {
		p.sentPosition = request.Position
		s.subscribed.Broadcast()
	}
	p.requestTime, p.isSubscribed, p.sentPosition = s.runtime.Now(), request.IsSubscribed, max(p.sentPosition, request.Position)
	p.route, p.filePushBytes, p.directoryPushBytes = request.Route, request.FilePushBytes, request.DirectoryPushBytes
	p.maxUnopenedCount, p.acceptsEarlyOutcomes = request.MaxUnopenedCount, request.AcceptsEarlyOutcomes
	for _, interest := range request.Interests {
		p.renewInterest(interest)
	}
	if request.IsHeartbeat {
		p.needsResponse = true
		p.wakeUp.Broadcast()
	}
}

// wakeSubscribers does not block, so a slow gateway cannot slow the appender.
func (s *Sequencer) wakeSubscribers() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.peers {
		if p.isSubscribed {
			p.wakeUp.Broadcast()
		}
	}
}

func (s *Sequencer) sendResponses(ctx context.Context, p *peer, gateway *stream) error {
	for {
		var response *feedpb.Response
		if err := p.wakeUp.WaitUntil(ctx, func() bool {
			response = s.buildResponse(p)
			return response != nil
		}); err != nil {
			return err
		}
		if err := gateway.send(ctx, response); err != nil {
			return err
		}
	}
}

// buildResponse returns nil if there is nothing to send.
func (s *Sequencer) buildResponse(p *peer) *feedpb.Response {
	s.mu.Lock()
	defer s.mu.Unlock()
	var batches [][]byte
	if p.isSubscribed {
		batches, p.sentPosition = s.appender.listRecentAfter(p.sentPosition)
	}
	if len(batches)+len(p.earlyOutcomes) == 0 && !p.needsResponse {
		return nil
	}
	earlyOutcomes := p.earlyOutcomes
	p.needsResponse, p.earlyOutcomes = false, nil
	position, isHealthy := s.appender.getStatus()
	isHeard := isWithin(s.runtime, p.requestTime, s.tuning.getFailoverTimeout())
	return &feedpb.Response{
		SequencerId: s.appender.id, Position: position, IsHealthy: isHealthy && isHeard, Batches: batches, IsStoreSlow: s.appender.latency.isSlow(),
		EarlyOutcomes: earlyOutcomes, AcceptsReferences: true,
	}
}
