// Package audit keeps a bounded, rotated log of who changed what at one site, as JSON lines. It copies that log to the
// bucket, and searches the records of all sites there. See journal/audit-trail.md.
package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"gopkg.in/natefinch/lumberjack.v2"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/admin/api"
)

const (
	fileName = "audit.log"
	// Storing new records reads the current file from its start.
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
	openTime  time.Time

	// writeMu orders flushes, and guards the next fields.
	writeMu           sync.Mutex
	file              *lumberjack.Logger
	reportedDropCount int
	lastSequence      uint64
	progress          progress

	mu           sync.Mutex
	queued       []api.AuditRecord
	droppedCount int
}

// New returns a log whose files in directory take at most maxBytes, which is at least 10 MiB.
func New(directory string, maxBytes int64, logger *slog.Logger) *Log {
	mebibytes := int(maxBytes >> 20)
	fileMebibytes := min(maxFileMebibytes, mebibytes/minFileCount)
	file := &lumberjack.Logger{Filename: filepath.Join(directory, fileName), MaxSize: fileMebibytes, MaxBackups: mebibytes/fileMebibytes - 1}
	return &Log{directory: directory, logger: logger, openTime: time.Now(), file: file}
}

// Add queues a record without blocking, and sets its time.
func (l *Log) Add(record api.AuditRecord) {
	l.mu.Lock()
	defer l.mu.Unlock()
	record.Time = time.Now() // Under the lock, so that the log is in the order of its times.
	if len(l.queued) == maxQueuedCount {
		l.droppedCount++
		return
	}
	l.queued = append(l.queued, record)
}

const (
	actionDelete, actionRename = "delete", "rename"
	directoryDetail            = "directory"
)

var actions = map[vfs.EventKind]string{
	vfs.EventAdded: "create", vfs.EventRemoved: actionDelete, vfs.EventModified: "write", vfs.EventMetadataChanged: "set_metadata", vfs.EventRenamed: actionRename,
}

// AddEvent is a vfs.Config.Audit.
func (l *Log) AddEvent(client vfs.Client, event vfs.Event) {
	record := api.AuditRecord{User: client.User, Address: client.Address, Action: actions[event.Kind], Path: event.Path, OldPath: event.OldPath}
	if event.IsDirectory {
		record.Detail = directoryDetail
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
	loadErr := l.loadLocked()
	l.mu.Lock()
	records, droppedCount := l.queued, l.droppedCount
	l.queued = nil
	l.mu.Unlock()
	queuedCount := len(records)
	if gap := droppedCount - l.reportedDropCount; gap > 0 && queuedCount > 0 {
		records = append(records, api.AuditRecord{Time: time.Now(), Action: api.ActionGap, Detail: fmt.Sprintf("%d records were dropped", gap)})
	}
	// Each write holds whole lines, because a file is rotated between writes.
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	for index, writtenCount := 0, 0; index < len(records); index++ {
		if _ = encoder.Encode(line{l.lastSequence + uint64(index+1-writtenCount), records[index]}); lines.Len() < writeBytes && index < len(records)-1 {
			continue
		}
		err := loadErr
		if err == nil {
			_, err = lines.WriteTo(l.file)
		}
		if err != nil {
			l.logger.Error("cannot write the audit log", "error", err)
			l.mu.Lock()
			defer l.mu.Unlock()
			l.droppedCount += queuedCount - writtenCount
			return
		}
		l.lastSequence, writtenCount = l.lastSequence+uint64(index+1-writtenCount), index+1
	}
	if queuedCount > 0 {
		l.reportedDropCount = droppedCount
	}
}
