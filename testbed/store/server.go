// Package store is the testbed's stand-in for Amazon S3: a linearizable, versioned object store on one
// or three nodes that acknowledges only what a majority has synced. Any node answers any request.
//
// It speaks path-style S3 with SigV4: PutObject with If-Match and If-None-Match, ranged and versioned
// GetObject and HeadObject, DeleteObject, ListObjectsV2, ListObjectVersions, CreateBucket, HeadBucket,
// and the versioning and lifecycle settings. It has no multipart uploads and no copies.
//
// These endpoints need no authentication, and apply to the node that receives them:
//
//	GET  /_testbed/health  200 and Health once the node has caught up and reaches a quorum, else 503
//	GET  /_testbed/counts  Counts since the node started
//	POST /_testbed/faults  Faults, which replace the previous ones
package store

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"sitefs/testbed/store/blobs"
	"sitefs/testbed/store/catalog"
	"sitefs/testbed/store/consensus"
)

// A request fails with 503 if it gets no quorum in time. A write also waits for the disks.
const (
	readQuorumTimeout  = 2 * time.Second
	writeQuorumTimeout = 10 * time.Second
)

// Config describes one node.
type Config struct {
	ID        int      // From 1.
	Directory string   // Created if it is missing.
	Peers     []string // The internal addresses of all nodes in ID order. May be empty for one node.
	Bucket    string   // Created, with versioning, if it is missing.
	AccessKey string
	SecretKey string
	Latency   time.Duration // Added to every S3 request.
	TLS       *tls.Config   `json:"-"` // Nil serves plain HTTP.
	// TLSListener, if set, serves TLS, and the S3 listener then serves plain HTTP.
	TLSListener net.Listener `json:"-"`
	// HasLatencyTail makes Latency the median of a log-normal distribution whose p99 is five times
	// that, and adds a second to one request in 1,000.
	HasLatencyTail bool
	// RequestBytesPerSecond, unless 0, delays each put and get by the time that its body takes at that rate.
	RequestBytesPerSecond uint64
	// IdleTimeout, unless 0, closes the S3 connections that are idle for so long.
	IdleTimeout time.Duration
	// RetainedEntryCount bounds the log that is kept for nodes that are behind. Default: 200,000.
	RetainedEntryCount int
	Logger             *slog.Logger
}

// Validate reports the first invalid field.
func (c Config) Validate() error {
	switch nodeCount := max(1, len(c.Peers)); {
	case nodeCount != 1 && nodeCount != 3:
		return fmt.Errorf("there are %d peers, expected 1 or 3", nodeCount)
	case c.ID < 1 || c.ID > nodeCount:
		return fmt.Errorf("the node ID is %d, expected 1 to %d", c.ID, nodeCount)
	case c.Directory == "" || c.AccessKey == "" || c.SecretKey == "":
		return errors.New("the directory, the access key and the secret key are required")
	case !bucketNamePattern.MatchString(c.Bucket):
		return fmt.Errorf("the bucket name is %q, expected a match of %s", c.Bucket, bucketNamePattern)
	case c.Latency < 0:
		return fmt.Errorf("the latency is %s, expected at least 0s", c.Latency)
	}
	return nil
}

type server struct {
	config   Config
	database *consensus.Database
	node     *consensus.Node
	blobs    *blobs.Store
	signer   *v4.Signer
	counter  requestCounter
	faults   atomic.Pointer[Faults]
	isReady  atomic.Bool
	// handlers is held shared by each running handler, so that the database is closed after them.
	handlers sync.RWMutex
}

// Serve runs a node until ctx ends or the node fails, and closes the listeners. peerListener listens
// on the node's own entry of config.Peers, and may be nil for a single node.
func Serve(ctx context.Context, config Config, s3Listener, peerListener net.Listener) (err error) {
	defer s3Listener.Close()
	if peerListener != nil {
		defer peerListener.Close()
	}
	if err := config.Validate(); err != nil {
		return err
	}
	if len(config.Peers) == 0 {
		config.Peers = []string{""}
	}
	s := &server{config: config, signer: v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })}
	s.faults.Store(&Faults{})
	s.counter.counts = map[[2]string]Count{}
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return err
	}
	if s.database, err = consensus.OpenDatabase(config.Directory, config.Logger); err != nil {
		return err
	}
	defer func() {
		s.handlers.Lock() // Never released: late requests are refused.
		err = errors.Join(err, s.database.Close())
	}()
	peerMux, err := s.openReplication()
	if err != nil {
		return err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	if config.TLSListener != nil {
		group.Go(func() error {
			return s.serveHTTP(groupCtx, tls.NewListener(config.TLSListener, config.TLS), s, config.IdleTimeout)
		})
	} else if config.TLS != nil {
		s3Listener = tls.NewListener(s3Listener, config.TLS)
	}
	group.Go(func() error { return s.node.Run(groupCtx) })
	group.Go(func() error { return s.serveHTTP(groupCtx, s3Listener, s, config.IdleTimeout) })
	if peerListener != nil {
		group.Go(func() error { return s.serveHTTP(groupCtx, peerListener, peerMux, 0) })
	}
	group.Go(func() error {
		s.catchUp(groupCtx)
		s.blobs.Run(groupCtx)
		return nil
	})
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func (s *server) openReplication() (mux *http.ServeMux, err error) {
	config := s.config
	mux = http.NewServeMux()
	otherPeers := slices.Delete(slices.Clone(config.Peers), config.ID-1, config.ID)
	s.blobs, err = blobs.Open(filepath.Join(config.Directory, "blobs"), otherPeers, catalog.BlobReferences{Reader: s.database}, mux, config.Logger)
	if err != nil {
		return nil, err
	}
	s.node, err = consensus.NewNode(consensus.Config{
		ID: uint64(config.ID), Peers: config.Peers, Database: s.database, StateMachine: stateMachine{s.blobs},
		RetainedEntryCount: cmp.Or(config.RetainedEntryCount, 200_000), Logger: config.Logger,
	}, mux)
	return mux, err
}

func (s *server) serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler, idleTimeout time.Duration) error {
	httpServer := &http.Server{
		IdleTimeout: idleTimeout,
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !s.handlers.TryRLock() {
				panic(http.ErrAbortHandler)
			}
			defer s.handlers.RUnlock()
			handler.ServeHTTP(writer, request)
		}),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ErrorLog:    slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelWarn),
	}
	defer httpServer.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	return httpServer.Serve(listener)
}

// catchUp makes the node ready once it has applied a command of its own, and so everything committed
// before it started, and has every referenced blob.
func (s *server) catchUp(ctx context.Context) {
	for ctx.Err() == nil {
		_, err := s.executeCommand(ctx, &catalog.Command{Action: catalog.CreateBucket, Bucket: s.config.Bucket, Setting: catalog.VersioningEnabled})
		if err == nil || errors.Is(err, catalog.ErrBucketExists) {
			err = s.blobs.FetchMissing(ctx)
		}
		if err == nil {
			s.isReady.Store(true)
			s.config.Logger.Info("ready")
			return
		}
		s.config.Logger.Info("catching up", "error", err)
		time.Sleep(50 * time.Millisecond)
	}
}

func (s *server) executeCommand(ctx context.Context, command *catalog.Command) (catalog.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, writeQuorumTimeout)
	defer cancel()
	command.UnixMilli, command.BackdateSeconds = time.Now().UnixMilli(), s.faults.Load().BackdateSeconds
	encoded, err := command.Encode()
	if err != nil {
		return catalog.Result{}, err
	}
	applied, err := s.node.Propose(ctx, encoded)
	if err != nil {
		return catalog.Result{}, err
	}
	result := applied.(catalog.Result)
	if result.Refusal != "" {
		return result, result.Refusal
	}
	return result, nil
}

func (s *server) waitForReadIndex(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readQuorumTimeout)
	defer cancel()
	return s.node.WaitForReadIndex(ctx)
}

// readBucket calls read with a linearizable, consistent view in which the request's bucket exists.
func (s *server) readBucket(request *s3Request, read func(view pebble.Reader, bucket catalog.Bucket) error) error {
	if err := s.waitForReadIndex(request.Context()); err != nil {
		return err
	}
	view := s.database.NewSnapshot()
	defer view.Close()
	bucket, err := catalog.GetBucket(view, request.bucket)
	if err != nil {
		return err
	}
	return read(view, bucket)
}

func (s *server) getCredentials() aws.Credentials {
	return aws.Credentials{AccessKeyID: s.config.AccessKey, SecretAccessKey: s.config.SecretKey}
}

// stateMachine connects the catalog to the blobs that it refers to.
type stateMachine struct{ blobs *blobs.Store }

func (stateMachine) Apply(batch *pebble.Batch, index uint64, command []byte) (any, error) {
	return catalog.Apply(batch, index, command)
}

func (m stateMachine) HandleResult(applied any) {
	result := applied.(catalog.Result)
	if result.AddedBlobID != "" {
		m.blobs.NoteAdded(result.AddedBlobID)
	}
	if result.RemovedBlobID != "" {
		m.blobs.NoteRemoved(result.RemovedBlobID)
	}
}

func (m stateMachine) HandleSnapshot() { m.blobs.NoteSnapshot() }
