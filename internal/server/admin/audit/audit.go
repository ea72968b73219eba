// Package audit keeps a bounded, rotated log of who changed what at one site, as JSON lines.
package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"gopkg.in/natefinch/lumberjack.v2"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/admin/api"
)

const (
	fileName = "audit.log"
	// Search reads one file at a time into memory.
	minFileCount, maxFileMebibytes = 10, 16
	// maxQueuedCount bounds the records that wait for the disk. More are dropped and counted.
	maxQueuedCount = 1 << 16
	flushInterval  = 250 * time.Millisecond
	writeBytes     = 64 << 10
)

// Log is safe for concurrent use.
type Log struct {
	directory string
	logger    *slog.Logger

	// writeMu orders flushes, and guards file and reportedDropCount.
	writeMu           sync.Mutex
	file              *lumberjack.Logger
	reportedDropCount int

	mu           sync.Mutex
	queued       []api.AuditRecord
	droppedCount int
}

// New returns a log whose files in directory take at most maxBytes, which is at least 10 MiB.
func New(directory string, maxBytes int64, logger *slog.Logger) *Log {
	mebibytes := int(maxBytes >> 20)
	fileMebibytes := min(maxFileMebibytes, mebibytes/minFileCount)
	file := &lumberjack.Logger{Filename: filepath.Join(directory, fileName), MaxSize: fileMebibytes, MaxBackups: mebibytes/fileMebibytes - 1}
	return &Log{directory: directory, logger: logger, file: file}
}

// Add queues a record without blocking, and sets its time.
func (l *Log) Add(record api.AuditRecord) {
	record.Time = time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queued) == maxQueuedCount {
		l.droppedCount++
		return
	}
	l.queued = append(l.queued, record)
}

var actions = map[vfs.EventKind]string{
	vfs.EventAdded: "create", vfs.EventRemoved: "delete", vfs.EventModified: "write", vfs.EventMetadataChanged: "set_metadata", vfs.EventRenamed: "rename",
}

// AddEvent is a vfs.Config.Audit.
func (l *Log) AddEvent(client vfs.Client, event vfs.Event) {
	record := api.AuditRecord{User: client.User, Address: client.Address, Action: actions[event.Kind], Path: event.Path, OldPath: event.OldPath}
	if event.IsDirectory {
		record.Detail = "directory"
	}
	l.Add(record)
}

// GetDroppedCount returns the number of records that the disk did not take.
func (l *Log) GetDroppedCount() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.droppedCount
}

// Run writes queued records until ctx ends.
func (l *Log) Run(ctx context.Context) error {
	for ticks := time.Tick(flushInterval); ; l.flush() {
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
	}
}

// Close writes the remaining records.
func (l *Log) Close() error {
	l.flush()
	return l.file.Close()
}

func (l *Log) flush() {
	l.writeMu.Lock()
	defer l.writeMu.Unlock()
	l.mu.Lock()
	records, droppedCount := l.queued, l.droppedCount
	l.queued = nil
	l.mu.Unlock()
	queuedCount := len(records)
	if gap := droppedCount - l.reportedDropCount; gap > 0 && queuedCount > 0 {
		records = append(records, api.AuditRecord{Time: time.Now(), Action: "gap", Detail: fmt.Sprintf("%d records were dropped", gap)})
	}
	// Each write holds whole lines, because a file is rotated between writes.
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	for index, writtenCount := 0, 0; index < len(records); index++ {
		if _ = encoder.Encode(records[index]); lines.Len() < writeBytes && index < len(records)-1 {
			continue
		}
		if _, err := lines.WriteTo(l.file); err != nil {
			l.logger.Error("cannot write the audit log", "error", err)
			l.mu.Lock()
			defer l.mu.Unlock()
			l.droppedCount += queuedCount - writtenCount
			return
		}
		writtenCount = index + 1
	}
	if queuedCount > 0 {
		l.reportedDropCount = droppedCount
	}
}

// Search returns the last limit records at or beneath path by user, oldest first. An empty user is any.
func (l *Log) Search(ctx context.Context, path, user string, limit int) ([]api.AuditRecord, error) {
	l.flush()
	// The names of rotated files hold their time, and sort before that of the current file.
	files, err := os.ReadDir(l.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	records := []api.AuditRecord{}
	for index := len(files) - 1; index >= 0 && len(records) < limit && ctx.Err() == nil; index-- {
		data, err := os.ReadFile(filepath.Join(l.directory, files[index].Name()))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		lines := bytes.Split(data, []byte("\n"))
		for number := len(lines) - 1; number >= 0 && len(records) < limit; number-- {
			var record api.AuditRecord
			// A crash can leave a partial line.
			if json.Unmarshal(lines[number], &record) == nil && (user == "" || api.IsSameUser(user, record.User)) &&
				(api.IsWithin(record.Path, path) || api.IsWithin(record.OldPath, path)) {
				records = append(records, record)
			}
		}
	}
	slices.Reverse(records)
	return records, ctx.Err()
}
