package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/record"
)

const dialTimeout = 10 * time.Second

var errRefused = errors.New("the sequencer refused the session")

// session is a gateway's connection to one sequencer.
type session struct {
	index           int
	streams         [streamCount]*stream
	close           context.CancelFunc
	doneCommitCount atomic.Uint64
	// minPosition is what the gateway had received when it dialed. A sequencer that does not reach it has a rolled-back bucket.
	minPosition uint64

	// The remaining fields are guarded by Client.mu.
	sequencerID uint64
	position    uint64
	startTime   time.Time
	// responseTime and healthyTime are when the last response and the last healthy one arrived.
	responseTime, healthyTime time.Time
	isHealthy, isStoreSlow    bool
	// healthySince is the start of the last uninterrupted run of healthy responses.
	healthySince time.Time
	// isAbandoned means that commits should not wait for this session.
	isAbandoned    bool
	isHeartbeatDue bool
	// activationCount is raised whenever the session becomes active.
	activationCount int
	// activationTime is when it last became active.
	activationTime  time.Time
	unsentInterests []uint64
	unsentIntents   []*record.Intent
	unsentPacks     []*feedpb.Pack
	// failedCommits has an entry for each commit in flight, which is true once it has failed.
	failedCommits map[uint64]bool
	// sentPuts has the commit in flight that carries each put.
	sentPuts          map[putID]*sentCommit
	acceptsReferences bool
}

// maintainSession keeps a session with one sequencer, whether or not it is the active one.
func (c *Client) maintainSession(ctx context.Context, index int) error {
	backoff := platform.Backoff{Minimum: 2 * c.tuning.HeartbeatInterval, Maximum: 30 * c.tuning.HeartbeatInterval}
	for isFailing := false; ; isFailing = true {
		wasHealthy, err := c.runSession(ctx, index)
		if wasHealthy {
			backoff.Reset()
		}
		if ctx.Err() == nil && (wasHealthy || !isFailing) {
			c.logger.Warn("no connection to a sequencer; reconnecting", "sequencer", index+1, "error", err)
		}
		if err := backoff.Sleep(ctx, c.runtime); err != nil {
			return err
		}
	}
}

func (c *Client) runSession(clientCtx context.Context, index int) (wasHealthy bool, err error) {
	ctx, cancel := c.runtime.WithCancel(clientCtx)
	defer cancel()
	s := &session{index: index, close: cancel, isAbandoned: true, isHeartbeatDue: true, failedCommits: map[uint64]bool{}, sentPuts: map[putID]*sentCommit{}}
	s.minPosition = c.follower.getReceived().Position
	if err := c.dialStreams(ctx, s); err != nil {
		return false, err
	}
	c.mu.Lock()
	s.startTime, s.unsentInterests, c.sessions[index] = c.runtime.Now(), c.listInterests(), s
	c.mu.Unlock()

	err = platform.RunTasks(ctx, c.runtime,
		func(ctx context.Context) error { return c.sendRequests(ctx, s) },
		func(context.Context) error { return c.receiveResponses(s) },
		func(context.Context) error { return c.receiveDeliveries(s) },
		func(ctx context.Context) error {
			defer cancel() // Closes the connections, which ends the other tasks.
			return c.runtime.NewEvent().Wait(ctx)
		})

	c.mu.Lock()
	c.sessions[index], s.isAbandoned, wasHealthy = nil, true, !s.healthyTime.IsZero()
	if clientCtx.Err() != nil && c.active == s { // The end of the client is no fail-over.
		c.active = nil
	}
	c.mu.Unlock()
	if clientCtx.Err() == nil {
		c.selectSequencer()
	}
	c.progress.Broadcast()
	return wasHealthy, err
}

// dialStreams opens the connections of s, which are closed when ctx ends.
func (c *Client) dialStreams(ctx context.Context, s *session) error {
	dialCtx, cancel := c.runtime.WithTimeout(ctx, dialTimeout)
	defer cancel()
	sessionID := platform.NewID(c.runtime)
	group := platform.NewGroup(c.runtime)
	for index := range s.streams {
		group.Go(func() error {
			conn, err := c.config.Sequencers[s.index].Dial(dialCtx, index == controlStream)
			if err != nil {
				return err
			}
			closeOnCancel(ctx, c.runtime, conn)
			s.streams[index] = &stream{conn}
			return s.streams[index].send(dialCtx, &feedpb.Hello{
				ProtocolVersion: protocolVersion, SessionId: sessionID, Stream: uint32(index), Site: cmp.Or(c.config.SessionSite, c.config.Site), VolumeId: c.config.VolumeID,
			})
		})
	}
	return group.Wait()
}

// sendRequests sends heartbeats and interests, and submissions while s is active.
func (c *Client) sendRequests(ctx context.Context, s *session) error {
	var sentNumber uint64
	activationCount := 0
	for ctx.Err() == nil {
		wakeUp := c.outgoing.Next()
		request := &feedpb.Request{Position: c.follower.getReceived().Position}
		c.mu.Lock()
		request.IsHeartbeat, s.isHeartbeatDue = s.isHeartbeatDue, false
		request.IsSubscribed, request.Interests, request.Intents = c.active == s, s.unsentInterests, s.unsentIntents
		s.unsentInterests, s.unsentIntents = nil, nil
		request.Packs, s.unsentPacks = s.unsentPacks, nil
		c.describeRoute(request)
		request.AcceptsEarlyOutcomes = c.acceptsEarlyOutcomes()
		if activationCount != s.activationCount {
			activationCount, sentNumber, request.IsHeartbeat = s.activationCount, 0, true
		}
		c.mu.Unlock()
		if request.IsSubscribed && c.GetRollback() == nil {
			request.Submissions = c.publisher.sealAfter(sentNumber, c.tuning.MaxBatchBytes)
		}
		if count := len(request.Submissions); count > 0 {
			sentNumber = request.Submissions[count-1].Number
		}
		if !request.IsHeartbeat && len(request.Submissions)+len(request.Interests)+len(request.Intents)+len(request.Packs) == 0 {
			_ = wakeUp.Wait(ctx) // The loop's condition sees the error.
			continue
		}
		if err := s.streams[controlStream].send(ctx, request); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (c *Client) receiveResponses(s *session) error {
	for {
		response := &feedpb.Response{}
		if err := s.streams[controlStream].receive(response); err != nil {
			return err
		}
		if response.Refusal != "" {
			return fmt.Errorf("%w: %q", errRefused, response.Refusal)
		}
		for _, object := range response.Batches {
			batch, err := decodeBatch(object)
			if err != nil {
				return fmt.Errorf("decode a pushed batch: %w", err)
			}
			c.follower.acceptPushed(batch)
		}
		c.queueEarlyOutcomes(response.EarlyOutcomes)
		response.IsHealthy = response.IsHealthy && response.Position >= s.minPosition && c.GetRollback() == nil
		c.mu.Lock()
		s.sequencerID, s.position, s.responseTime = response.SequencerId, response.Position, c.runtime.Now()
		if response.IsHealthy {
			if !s.isHealthy || !isWithin(c.runtime, s.healthyTime, c.tuning.getFailoverTimeout()*3/5) {
				s.healthySince = s.responseTime
			}
			s.healthyTime = s.responseTime
		}
		s.acceptsReferences = response.AcceptsReferences
		hasChanged := s.isHealthy != response.IsHealthy
		s.isHealthy, s.isStoreSlow = response.IsHealthy, response.IsStoreSlow
		c.mu.Unlock()
		if hasChanged {
			c.selectSequencer()
		}
	}
}

func (c *Client) receiveDeliveries(s *session) error {
	for {
		delivery := &feedpb.Delivery{}
		if err := s.streams[objectStream].receive(delivery); err != nil {
			return err
		}
		c.acceptEntry(delivery)
		if delivery.RenamedPack != nil {
			c.chargePack(delivery.RenamedPack, true)
		}
		if delivery.FailedCommitId != 0 {
			c.failCommit(s, delivery.FailedCommitId)
		}
	}
}
