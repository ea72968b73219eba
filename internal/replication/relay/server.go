package relay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"sitefs/internal/platform"
	"sitefs/internal/platform/bandwidth"
	"sitefs/internal/platform/priority"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/relay/relaypb"
	"sitefs/internal/replication/transport"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// A store request is repeated beside itself after hedgeDelay and the time for its bytes at hedgeBytesPerSecond.
	hedgeDelay          = 120 * time.Millisecond
	hedgeBytesPerSecond = 20 << 20
	// Repetitions have a budget, because they would otherwise triple the load on a store that is slow from load.
	hedgeBudgetBytesPerSecond, hedgeBudgetBytes = 2 << 20, 32 << 20
	// A delta waits for the slowest of many small reads, so those are repeated sooner, from a budget of their own.
	baseHedgeDelay, baseHedgeBudgetBytesPerSecond = 40 * time.Millisecond, 8 << 20
	// maxStoreSilence is how long the store may answer nothing before a relay gives its requests back. Any less would
	// send each request to a store that is only slow along several routes in turn.
	maxStoreSilence = objectstore.UnreachableAfter
	// defaultStoreSilence applies to a request without a limit of its own, whose sender relies on this one.
	defaultStoreSilence = time.Second
	// maxBodyBytes leaves room for the header in one message.
	maxBodyBytes = transport.MaxMessageBytes - 64<<10
)

// hedgePolicy says when a store request is repeated. budget counts bytes.
type hedgePolicy struct {
	minDelay time.Duration
	budget   *rate.Limiter
}

// ServerConfig configures a Server.
type ServerConfig struct {
	Authenticator transport.Authenticator
	// Bucket is the whole bucket, and Prefix the part of it that holds the volume VolumeID.
	Bucket   objectstore.Store
	Prefix   string
	VolumeID uint64
	// Sequencer is nil in a process that only relays.
	Sequencer *feed.Sequencer
	Logger    *slog.Logger
}

// Server answers the sessions of gateways. It is safe for concurrent use.
type Server struct {
	ServerConfig
	// Counter counts the relayed requests.
	Counter              *objectstore.Counter
	monitor              *objectstore.Monitor
	hedging, baseHedging hedgePolicy
	// PushedBytes counts the packs pushed to gateways.
	PushedBytes atomic.Int64

	id           uint64
	uploads      uploadTable
	recentPacks  *recentPacks
	checks       *platform.Semaphore
	verifier     *cache.PackVerifier
	rebuilding   *semaphore.Weighted
	broadcaster  broadcaster
	peerWarnings rate.Sometimes

	mu          sync.Mutex
	subscribers map[uint64]*subscriber
	// peers has the other relays, by address.
	peers map[string]*peer
}

// NewServer returns a Server.
func NewServer(config ServerConfig) *Server {
	counter := objectstore.NewCounter(config.Bucket)
	return &Server{
		ServerConfig: config, Counter: counter, monitor: objectstore.NewMonitor(counter, platform.System{}),
		hedging:     hedgePolicy{hedgeDelay, rate.NewLimiter(hedgeBudgetBytesPerSecond, hedgeBudgetBytes)},
		baseHedging: hedgePolicy{baseHedgeDelay, rate.NewLimiter(baseHedgeBudgetBytesPerSecond, hedgeBudgetBytes)},
		id:          platform.NewID(platform.System{}), uploads: uploadTable{byKey: map[string]*upload{}}, subscribers: map[uint64]*subscriber{}, peers: map[string]*peer{},
		peerWarnings: rate.Sometimes{Interval: time.Minute}, checks: platform.NewSemaphore(platform.System{}, maxActiveCheckCount),
		rebuilding: semaphore.NewWeighted(maxRebuildBytes), verifier: cache.NewPackVerifier(platform.System{}), recentPacks: newRecentPacks(),
	}
}

// Serve answers gateways until ctx ends, and closes listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	defer s.closePeers()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { _ = s.monitor.Run(ctx) }()
	return transport.Serve(ctx, listener, s.Authenticator, s.handleStream, s.Logger)
}

func (s *Server) handleStream(ctx context.Context, stream *transport.Stream) error {
	switch {
	case stream.Service() == serviceContent:
		return s.handleRequest(stream)
	case stream.Service() == serviceCheck:
		return s.handleCheck(stream)
	case stream.Service() == servicePush:
		return s.handleSubscription(stream)
	case stream.Service() == serviceBroadcast:
		return s.handleBroadcasts(stream)
	case stream.Service() == servicePeer && stream.Peer().IsServer:
		return s.handlePeerRequest(stream)
	case stream.Service() == serviceFeed && s.Sequencer != nil:
		return s.Sequencer.ServeSite(ctx, stream, stream.Peer().Site)
	}
	return fmt.Errorf("service %d is not offered", stream.Service())
}

func (s *Server) handleRequest(stream *transport.Stream) error {
	request := &relaypb.Request{}
	body, err := receiveMessage(stream, request)
	if err != nil {
		return err
	}
	execute := s.execute
	if request.IsDeltaPut {
		execute = s.executeDeltaPut
	}
	object, err := execute(stream.Context(), request, body)
	return sendResponse(stream, object, err, request.WorkBytes)
}

func sendResponse(stream *transport.Stream, object objectstore.Object, err error, workBytes int64) error {
	response := &relaypb.Response{
		Status: getStatus(object, err), Etag: object.ETag, VersionId: object.VersionID, Size: object.Size, LastModified: object.LastModified.UnixNano(),
	}
	if response.Status != relaypb.Response_STATUS_OK {
		response.Error = strings.ToValidUTF8(fmt.Sprint(err), "?")
		object.Body = nil
	}
	if len(object.Body) == 0 { // A mere result delays nothing.
		workBytes = 0
	}
	return sendMessage(priority.AddWork(stream.Context(), workBytes), stream, response, object.Body)
}

func getStatus(object objectstore.Object, err error) relaypb.Response_Status {
	switch {
	case err == nil && len(object.Body) <= maxBodyBytes:
		return relaypb.Response_STATUS_OK
	case errors.Is(err, objectstore.ErrNotFound):
		return relaypb.Response_STATUS_NOT_FOUND
	case errors.Is(err, objectstore.ErrPreconditionFailed):
		return relaypb.Response_STATUS_PRECONDITION_FAILED
	case err == nil || errors.Is(err, errDeclined) || objectstore.IsClassified(err) && !errors.Is(err, objectstore.ErrAccessDenied):
		return relaypb.Response_STATUS_DECLINED
	}
	return relaypb.Response_STATUS_FAILED
}

func (s *Server) checkVolume(volumeID uint64) error {
	if volumeID != s.VolumeID {
		return fmt.Errorf("volume ID is %016x, expected %016x: the buckets or prefixes differ", volumeID, s.VolumeID)
	}
	return nil
}

func (s *Server) execute(ctx context.Context, request *relaypb.Request, body []byte) (objectstore.Object, error) {
	return s.executeHedged(ctx, request, body, s.hedging)
}

func (s *Server) executeHedged(ctx context.Context, request *relaypb.Request, body []byte, policy hedgePolicy) (_ objectstore.Object, err error) {
	if err := s.checkVolume(request.VolumeId); err != nil {
		return objectstore.Object{}, err
	}
	if !isRelayed(s.Prefix, request) {
		return objectstore.Object{}, fmt.Errorf("key %q does not hold content", request.Key)
	}
	if request.IsPut {
		finish := s.uploads.start(request.Key, body)
		// A pack's key is random, so only another attempt of the same upload can have created it.
		defer func() { finish(err == nil || errors.Is(err, objectstore.ErrPreconditionFailed)) }()
	} else { // Only the gateway knows which reads a client waits for, so they are queued there.
		ctx = objectstore.WithForeground(ctx)
	}
	startTime, silenceLimit := time.Now(), max(time.Duration(request.MaxStoreSilenceNanoseconds), defaultStoreSilence)
	// An occasional answer to another request must not keep one that hangs.
	ctx, cancel := cancelWhen(ctx, func() bool {
		return time.Since(startTime) > silenceLimit && s.monitor.GetSilence() > defaultStoreSilence
	})
	defer cancel()
	sizeBytes := len(body) + int(request.Length)
	delay := policy.minDelay + time.Duration(sizeBytes)*time.Second/hedgeBytesPerSecond
	object, err := objectstore.Hedge(ctx, platform.System{}, delay, func(ctx context.Context) (objectstore.Object, error) {
		if objectstore.GetAttemptIndex(ctx) > 0 && !policy.budget.AllowN(time.Now(), max(sizeBytes, bandwidth.QuantumBytes)) {
			return objectstore.Object{}, errors.New("the budget for repeated requests is spent")
		}
		return sendToStore(ctx, s.monitor, request, body)
	})
	if errors.Is(err, context.Canceled) {
		err = fmt.Errorf("the store has not answered within %s", silenceLimit)
	} else if err == nil && request.IsPut {
		s.recentPacks.addPack(request.Key, body)
	}
	return object, err
}

func sendToStore(ctx context.Context, bucket objectstore.Store, request *relaypb.Request, body []byte) (object objectstore.Object, err error) {
	if request.IsPut {
		object.Version, err = bucket.Put(ctx, request.Key, body, objectstore.Condition{IfAbsent: true})
		return object, err
	}
	return bucket.Get(ctx, request.Key, objectstore.GetOptions{VersionID: request.VersionId, Offset: request.Offset, Length: request.Length})
}

// isRelayed reports whether request moves content. The small requests stay direct, so that a gateway
// always knows whether it reaches the store itself.
func isRelayed(prefix string, request *relaypb.Request) bool {
	key, isInVolume := strings.CutPrefix(request.Key, prefix)
	if request.IsPut {
		return isInVolume && strings.HasPrefix(key, record.PackPrefix)
	}
	isAdopted := !isInVolume
	return isAdopted || slices.ContainsFunc([]string{record.PackPrefix, record.EntryPrefix, index.SnapshotPrefix, feed.SegmentPrefix},
		func(directory string) bool { return strings.HasPrefix(key, directory) })
}

// cancelWhen returns a context that ends soon after condition becomes true.
func cancelWhen(ctx context.Context, condition func() bool) (context.Context, context.CancelFunc) {
	const pollInterval = 100 * time.Millisecond
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		ticker := time.NewTicker(pollInterval)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
				if condition() {
					return
				}
			}
		}
	}()
	return ctx, cancel
}
