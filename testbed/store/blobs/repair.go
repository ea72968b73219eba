package blobs

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	repairInterval   = 500 * time.Millisecond
	scanInterval     = 10 * time.Minute
	fetchConcurrency = 16
)

// NoteAdded schedules a check that this node has a blob that has become referenced.
func (s *Store) NoteAdded(id string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unchecked = append(s.unchecked, id)
}

// NoteRemoved schedules the deletion of a blob that can never be referenced again.
func (s *Store) NoteRemoved(id string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.removed = append(s.removed, id)
}

// NoteSnapshot schedules a comparison of all files with the references.
func (s *Store) NoteSnapshot() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.needsScan = true
}

// FetchMissing fetches every referenced blob that this node lacks.
func (s *Store) FetchMissing(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(fetchConcurrency)
	err := s.references.Scan(func(id string) error {
		group.Go(func() error { return s.repairBlob(ctx, id) })
		return ctx.Err()
	})
	return errors.Join(err, group.Wait())
}

// Run fetches and deletes blobs in the background until ctx ends.
func (s *Store) Run(ctx context.Context) {
	defer s.client.CloseIdleConnections()
	var tasks sync.WaitGroup
	tasks.Go(func() { s.repeatTask(ctx, s.deleteRemoved) })
	var waiting []string // Each blob waits one interval, because its push is usually still in flight.
	var scanTime time.Time
	s.repeatTask(ctx, func() error {
		s.mu.Lock()
		due, needsScan := waiting, s.needsScan
		waiting, s.unchecked, s.needsScan = s.unchecked, nil, false
		s.mu.Unlock()
		var group errgroup.Group
		group.SetLimit(fetchConcurrency)
		for _, id := range due {
			group.Go(func() error { return s.repairBlob(ctx, id) })
		}
		err := group.Wait()
		if needsScan || time.Since(scanTime) > scanInterval {
			err, scanTime = errors.Join(s.FetchMissing(ctx), s.deleteOrphans()), time.Now()
		}
		if err != nil {
			s.NoteSnapshot()
		}
		return err
	})
	tasks.Wait()
}

func (s *Store) repeatTask(ctx context.Context, task func() error) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(repairInterval):
		}
		if err := task(); err != nil && ctx.Err() == nil {
			s.logger.Warn("blob maintenance failed", "error", err)
		}
	}
}

func (s *Store) repairBlob(ctx context.Context, id string) error {
	if isReferenced, err := s.references.IsReferenced(id); !isReferenced {
		return err
	}
	return s.ensurePresent(ctx, id)
}

func (s *Store) deleteRemoved() (err error) {
	s.mu.Lock()
	removed := s.removed
	s.removed = nil
	s.mu.Unlock()
	for _, id := range removed {
		err = errors.Join(err, s.deleteFile(id))
	}
	return err
}

// deleteOrphans deletes the blobs of abandoned uploads, and those whose deletion this node missed.
func (s *Store) deleteOrphans() error {
	expiryTime, err := s.references.GetExpiryTime() // Read before the references.
	if err != nil {
		return err
	}
	files, err := os.ReadDir(s.directory)
	for _, file := range files {
		if creationTime, isValid := parseID(file.Name()); !isValid || !creationTime.Before(expiryTime) {
			continue
		}
		isReferenced, checkErr := s.references.IsReferenced(file.Name())
		if err = errors.Join(err, checkErr); checkErr == nil && !isReferenced {
			err = errors.Join(err, s.deleteFile(file.Name()))
		}
	}
	return err
}

func (s *Store) deleteFile(id string) error {
	if err := os.Remove(s.getPath(id)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
