package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform/priority"
	"sitefs/internal/replication/relay/relaypb"
	"sitefs/internal/replication/transport"
	"sitefs/internal/storage/objectstore"
)

// minDirectDuration is how long a direct request runs before a relay that has become usable takes it over.
const minDirectDuration = time.Second

// These bound the further silence of a relay that a request waits out instead of starting again.
const minSwitchDelay, maxSwitchDelay = 2 * time.Second, 6 * time.Second

var (
	errDeclined = errors.New("the relay declined the request")
	errSilent   = errors.New("the relay is silent")
	errMoved    = errors.New("the site has moved to another relay")
)

// abandonment says when a request gives up its relay. The zero value does so as soon as that is silent.
type abandonment struct {
	// maxPause is how long the session may be unresponsive.
	maxPause time.Duration
	// hasMoved, if set, is polled, and reports whether the site has left the relay.
	hasMoved func() bool
}

// WrapBucket returns bucket with its content requests sent through the relays. prefix is that of the volume.
func (c *Client) WrapBucket(bucket objectstore.Store, prefix string) objectstore.Store {
	if len(c.routes) == 0 {
		return bucket
	}
	return &relayedStore{bucket, c, prefix}
}

type relayedStore struct {
	objectstore.Store
	client *Client
	prefix string
}

func (s *relayedStore) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	return s.send(ctx, &relaypb.Request{Key: key, VersionId: options.VersionID, Offset: options.Offset, Length: options.Length}, nil)
}

func (s *relayedStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	if condition != (objectstore.Condition{IfAbsent: true}) {
		return s.Store.Put(ctx, key, body, condition)
	}
	object, err := s.send(ctx, &relaypb.Request{Key: key, IsPut: true}, body)
	return object.Version, err
}

// send passes over each relay that fails, and uses the store directly while none is usable.
func (s *relayedStore) send(ctx context.Context, request *relaypb.Request, body []byte) (objectstore.Object, error) {
	c := s.client
	request.VolumeId, request.WorkBytes = c.config.VolumeID, priority.GetWorkBytes(ctx)
	request.MaxStoreSilenceNanoseconds = int64(maxStoreSilence)
	// Each change of route starts the transfer again, so each must be due for longer than the one before.
	var switchDelay time.Duration
	requestTime := time.Now()
	for tried := []*route(nil); isRelayed(s.prefix, request); {
		preferred := c.preferred.Load()
		r, session := c.selectRoute(tried)
		if r == nil {
			if object, isFinal, err := s.sendUntilRelayed(ctx, request, body, tried); isFinal {
				return object, err
			}
			continue
		}
		startTime := time.Now()
		hasMoved := func() bool { return c.observeTransfer(r, preferred, requestTime) }
		object, err := r.sendPreferringDelta(ctx, session, request, body, abandonment{switchDelay, hasMoved})
		if err == nil && request.IsPut && object.VersionID == "" { // A relay of an earlier release does not check that.
			err = errors.New("the put returned no version ID")
		}
		if err == nil {
			return object, nil
		}
		if errors.Is(err, errDeclined) {
			break
		}
		if objectstore.IsClassified(err) || ctx.Err() != nil {
			return object, fmt.Errorf("relay %q: %w", request.Key, err)
		}
		if errors.Is(err, errMoved) {
			continue
		}
		if errors.Is(err, errSilent) { // It is selected again only once it answers.
			switchDelay = min(2*switchDelay+minSwitchDelay, maxSwitchDelay)
			continue
		}
		tried = append(tried, r)
		penalty := min(max(3*time.Since(startTime), minFailurePenalty), maxFailurePenalty)
		if previous := r.penaltyEndTime.Swap(new(time.Now().Add(penalty))); previous == nil || time.Since(*previous) > time.Minute {
			c.config.Logger.Warn("a relay failed a request; using another route", "relay", r.Address(), "error", err)
		}
	}
	return sendToStore(ctx, s.Store, request, body)
}

// sendUntilRelayed sends request to the store, and gives up if a relay that was not tried becomes usable.
func (s *relayedStore) sendUntilRelayed(ctx context.Context, request *relaypb.Request, body []byte, tried []*route) (_ objectstore.Object, isFinal bool, _ error) {
	startTime := time.Now()
	directCtx, cancel := cancelWhen(ctx, func() bool {
		r, _ := s.client.selectRoute(tried)
		return r != nil && time.Since(startTime) > minDirectDuration
	})
	defer cancel()
	object, err := sendToStore(directCtx, s.Store, request, body)
	return object, err == nil || directCtx.Err() == nil || ctx.Err() != nil, err
}

func sendToRelay(ctx context.Context, session *transport.Session, service transport.Service, request proto.Message, body []byte) (objectstore.Object, error) {
	return sendThroughPauses(ctx, session, service, request, body, abandonment{})
}

// sendThroughPauses returns errSilent once session has been unresponsive for limits.maxPause. It returns errMoved
// if the site has moved before half of the bytes have, so a move at most doubles the time of a transfer.
func sendThroughPauses(ctx context.Context, session *transport.Session, service transport.Service, request proto.Message, body []byte, limits abandonment) (objectstore.Object, error) {
	stream := session.OpenStream(service, false)
	startTime := time.Now()
	responseTime, receivedBytes, maxPause, bodyBytes := startTime, int64(0), limits.maxPause, int64(len(body))
	var isMoving atomic.Bool
	sessionCtx, cancel := cancelWhen(ctx, func() bool {
		link, previousBytes := session.Statistics(), receivedBytes
		progress := stream.GetProgress()
		if receivedBytes = progress.ReceivedBytes; receivedBytes > previousBytes {
			objectstore.ReportTransfer(ctx)
			objectstore.ReportReceived(ctx)
		}
		if limits.hasMoved != nil && limits.hasMoved() && !isHalfDone(progress, bodyBytes) {
			isMoving.Store(true)
			return true
		}
		// By now the relay would have given the request back if the store were silent.
		isOverdue := time.Since(startTime) > maxStoreSilence+time.Second+link.RoundTrip
		if link.IsResponsive && (isOverdue || receivedBytes > 0) {
			objectstore.ReportProgress(ctx)
		}
		if link.IsResponsive {
			responseTime = time.Now()
		}
		// A pause may last as long as a new start would cost. In an outage, a reader gives up by itself.
		maxPause = max(maxPause, min(responseTime.Sub(startTime)-minDirectDuration, maxSwitchDelay))
		return !link.IsResponsive && time.Since(responseTime) >= maxPause
	})
	defer cancel()
	context.AfterFunc(sessionCtx, func() { _ = stream.Close() })
	response := &relaypb.Response{}
	sendCtx := sessionCtx
	if len(body) == 0 { // The priority of a download applies to its response. Its request must not wait behind uploads.
		sendCtx = stream.Context()
	}
	err := sendMessage(sendCtx, stream, request, body)
	if err == nil {
		objectstore.ReportSent(ctx)
		body, err = receiveMessage(stream, response)
	}
	switch {
	case err != nil && ctx.Err() != nil:
		err = ctx.Err()
	case err != nil && isMoving.Load():
		err = errMoved
	case err != nil && sessionCtx.Err() != nil:
		err = errSilent
	case err != nil:
	case response.Status == relaypb.Response_STATUS_OK:
		version := objectstore.Version{ETag: response.Etag, VersionID: response.VersionId}
		return objectstore.Object{Version: version, Body: body, Size: response.Size, LastModified: time.Unix(0, response.LastModified)}, nil
	default:
		err = cmp.Or(statusErrors[response.Status], errors.New(response.Error))
	}
	return objectstore.Object{}, err
}

// isHalfDone reports whether the relay has half of a request's bodyBytes or, if that is 0, half of its response has arrived.
func isHalfDone(progress transport.Progress, bodyBytes int64) bool {
	if bodyBytes > 0 {
		return 2*progress.AcknowledgedBytes > bodyBytes
	}
	return 2*progress.ReceivedBytes > progress.IncomingBytes
}

var statusErrors = map[relaypb.Response_Status]error{
	relaypb.Response_STATUS_NOT_FOUND:           objectstore.ErrNotFound,
	relaypb.Response_STATUS_PRECONDITION_FAILED: objectstore.ErrPreconditionFailed,
	relaypb.Response_STATUS_DECLINED:            errDeclined,
}
