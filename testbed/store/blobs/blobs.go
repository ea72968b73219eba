// Package blobs keeps the stand-in store's large bodies as immutable files, outside the consensus
// log. A blob is synced on a majority of nodes before a command refers to it, and every node then
// fetches the referenced blobs that it lacks.
package blobs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// References is the replicated state's view of the blobs.
type References interface {
	IsReferenced(id string) (bool, error)
	Scan(visit func(id string) error) error
	// GetExpiryTime returns the creation time before which a blob can no longer become referenced.
	GetExpiryTime() (time.Time, error)
}

// Store is one node's blobs.
type Store struct {
	directory  string
	peers      []string // The addresses of the other nodes.
	references References
	client     *http.Client
	logger     *slog.Logger
	buffers    sync.Pool

	mu        sync.Mutex
	unchecked []string // Blobs that were referenced since the last repair.
	removed   []string // Blobs that lost their reference since the last repair.
	needsScan bool
}

// Open opens the blobs in directory and adds the handlers for peers to mux.
func Open(directory string, peers []string, references References, mux *http.ServeMux, logger *slog.Logger) (*Store, error) {
	s := &Store{
		directory: directory, peers: peers, references: references, logger: logger,
		client:  &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 128, MaxConnsPerHost: 128}},
		buffers: sync.Pool{New: func() any { return new([256 << 10]byte) }},
	}
	err := errors.Join(os.RemoveAll(s.getPath("incoming")), os.MkdirAll(s.getPath("incoming"), 0o700), syncDirectory(filepath.Dir(directory)))
	if err != nil {
		return nil, fmt.Errorf("open the blob directory: %w", err)
	}
	mux.HandleFunc("PUT /v1/blobs/{id}", s.handlePut)
	mux.HandleFunc("GET /v1/blobs/{id}", s.handleGet)
	return s, nil
}

// NewID returns a unique ID that records creationTime.
func NewID(creationTime time.Time) string {
	return fmt.Sprintf("%012x-%016x", creationTime.UnixMilli(), rand.Uint64())
}

func parseID(id string) (creationTime time.Time, isValid bool) {
	var unixMilli, random uint64
	_, err := fmt.Sscanf(id, "%012x-%016x", &unixMilli, &random)
	return time.UnixMilli(int64(unixMilli)), err == nil && id == fmt.Sprintf("%012x-%016x", unixMilli, random)
}

// Write returns once body is synced on this node and on a majority of all nodes.
func (s *Store) Write(ctx context.Context, id string, body io.Reader) error {
	results := make(chan error, len(s.peers))
	err := s.writeFile(id, body, func(path string) {
		for _, address := range s.peers {
			file, err := os.Open(path)
			if err != nil {
				results <- err
				continue
			}
			go func() { results <- s.pushToPeer(address, id, file) }()
		}
	})
	if err != nil {
		return err
	}
	for requiredCount, pendingCount := (len(s.peers)+1)/2, len(s.peers); requiredCount > 0; pendingCount-- {
		if pendingCount < requiredCount {
			s.NoteRemoved(id)
			return fmt.Errorf("replicate blob %s: %w", id, err)
		}
		select {
		case pushErr := <-results:
			if err = errors.Join(err, pushErr); pushErr == nil {
				requiredCount--
			}
		case <-ctx.Done():
			s.NoteRemoved(id)
			return ctx.Err()
		}
	}
	return nil
}

// OpenBlob opens a blob, after fetching it from a peer if this node lacks it.
func (s *Store) OpenBlob(ctx context.Context, id string) (*os.File, error) {
	if err := s.ensurePresent(ctx, id); err != nil {
		return nil, err
	}
	return os.Open(s.getPath(id))
}

// writeFile stores body durably. It calls beforeSync, if not nil, with the path of the complete file.
func (s *Store) writeFile(id string, body io.Reader, beforeSync func(path string)) error {
	file, err := os.CreateTemp(s.getPath("incoming"), "")
	if err != nil {
		return err
	}
	buffer := s.buffers.Get().(*[256 << 10]byte)
	_, err = io.CopyBuffer(struct{ io.Writer }{file}, body, buffer[:]) // The struct hides ReadFrom and its smaller buffer.
	s.buffers.Put(buffer)
	if err == nil {
		if beforeSync != nil {
			beforeSync(file.Name())
		}
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), s.getPath(id))
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return syncDirectory(s.directory)
}

func (s *Store) getPath(name string) string { return filepath.Join(s.directory, name) }

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
