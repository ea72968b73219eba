package relay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/relay/relaypb"
	"sitefs/internal/replication/transport"
	"sitefs/internal/storage/objectstore"
)

const (
	// probePrefix starts keys that the relays of every release read, and that the next trim of the feed deletes.
	probePrefix = feed.SegmentPrefix + "00000000000000000000-probe-"
	// reprobeInterval limits a refusal, since a trim can delete a probe before the server reads it.
	reprobeInterval    = 5 * time.Minute
	bucketCheckTimeout = 10 * time.Second
)

// ErrOtherBucket means that a sequencer or relay has the client's volume in another bucket.
var ErrOtherBucket = errors.New("it uses another copy of the volume's bucket")

// Connect returns the session once the server is known to use the client's bucket. A copy of a bucket can have
// every object and version ID of the original, so the evidence is that the server reads a new object.
func (r *route) Connect(ctx context.Context) (*transport.Session, error) {
	session, err := r.Client.Connect(ctx)
	if err != nil || session == r.checkedSession.Load() {
		return session, err
	}
	ctx, cancel := context.WithTimeout(ctx, bucketCheckTimeout)
	defer cancel()
	if err := r.checking.Acquire(ctx); err != nil {
		return nil, err
	}
	defer r.checking.Release()
	if r.config.Bucket != nil && session != r.checkedSession.Load() {
		if err := r.checkBucket(ctx, session); err != nil {
			return nil, fmt.Errorf("check the bucket of %s: %w", r.Address(), err)
		}
	}
	r.checkedSession.Store(session)
	return session, nil
}

// Session returns the open session that Connect has returned, or nil.
func (r *route) Session() *transport.Session {
	if session := r.Client.Session(); session == r.checkedSession.Load() {
		return session
	}
	return nil
}

// checkBucket probes each server process once, so a reconnection needs no store. The caller holds checking.
func (r *route) checkBucket(ctx context.Context, session *transport.Session) error {
	serverID, err := r.readServerID(ctx, session)
	if err != nil {
		return fmt.Errorf("it does not answer for volume %016x: %w", r.config.VolumeID, err)
	}
	if serverID != r.probedServerID || !r.sharesBucket && time.Since(r.probeTime) > reprobeInterval {
		err := r.probeBucket(ctx, session)
		if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			return err
		}
		r.probedServerID, r.sharesBucket, r.probeTime = serverID, err == nil, time.Now()
	}
	if !r.sharesBucket {
		return ErrOtherBucket
	}
	return nil
}

func (r *route) readServerID(ctx context.Context, session *transport.Session) (uint64, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	push := &relaypb.Push{}
	stream, err := r.openSubscription(ctx, session)
	if err == nil {
		_, err = receiveMessage(stream, push)
	}
	return push.Route.GetRelayId(), err
}

// probeBucket puts an object and has the server read it.
func (r *route) probeBucket(ctx context.Context, session *transport.Session) error {
	key := fmt.Sprintf("%s%s%016x", r.config.Prefix, probePrefix, platform.NewID(platform.System{}))
	err := objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) error {
		_, err := r.config.Bucket.Put(ctx, key, []byte("probe"), objectstore.Condition{})
		return err
	})
	if err == nil {
		_, err = sendToRelay(ctx, session, serviceContent, &relaypb.Request{VolumeId: r.config.VolumeID, Key: key}, nil)
	}
	return err
}
