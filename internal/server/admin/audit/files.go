package audit

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"sitefs/internal/server/admin/api"
)

// line is one record of a log file or a segment.
type line struct {
	// Sequence counts the records of one log from 1. It is 0 in those of earlier releases.
	Sequence uint64 `json:"sequence"`
	api.AuditRecord
}

// parseSequence returns line.Sequence without decoding the rest.
func parseSequence(data []byte) uint64 {
	rest, _ := bytes.CutPrefix(data, []byte(`{"sequence":`))
	digits, _, _ := bytes.Cut(rest, []byte(","))
	sequence, _ := strconv.ParseUint(string(digits), 10, 64)
	return sequence
}

// listFiles returns the paths of the log's files, oldest first. The names of rotated files hold their time, and sort
// before that of the current file.
func (l *Log) listFiles() (paths []string, _ error) {
	files, err := os.ReadDir(l.directory)
	for _, file := range files {
		if filepath.Ext(file.Name()) == filepath.Ext(fileName) {
			paths = append(paths, filepath.Join(l.directory, file.Name()))
		}
	}
	return paths, ignoreNotExist(err)
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) { // Nothing has been written yet, or rotation has deleted the file.
		return nil
	}
	return err
}

// scanFile calls visit for the lines of a file until that returns false.
func scanFile(path string, visit func(data []byte) bool) error {
	file, err := os.Open(path)
	if err != nil {
		return ignoreNotExist(err)
	}
	defer file.Close()
	scanner := bufio.NewScanner(file)
	for scanner.Buffer(make([]byte, writeBytes), 2*maxFileMebibytes<<20); scanner.Scan() && visit(scanner.Bytes()); {
	}
	return scanner.Err()
}

func readFirstSequence(path string) (sequence uint64, _ error) {
	err := scanFile(path, func(data []byte) bool {
		sequence = parseSequence(data)
		return false
	})
	return sequence, err
}

// findLastSequence returns the highest sequence in the log, and whether it has any line.
func (l *Log) findLastSequence() (sequence uint64, hasLines bool, _ error) {
	paths, err := l.listFiles()
	for index := len(paths) - 1; index >= 0 && !hasLines && err == nil; index-- {
		err = scanFile(paths[index], func(data []byte) bool {
			sequence, hasLines = max(sequence, parseSequence(data)), true
			return true
		})
	}
	return sequence, hasLines, err
}

// visitLinesAfter calls visit for the intact lines that follow sequence, in order, until that returns false.
func (l *Log) visitLinesAfter(sequence uint64, visit func(line) bool) error {
	l.writeMu.Lock() // A rotation would rename the current file.
	defer l.writeMu.Unlock()
	if l.lastSequence <= sequence {
		return nil
	}
	paths, err := l.listFiles()
	start := len(paths) - 1
	for ; start > 0 && err == nil; start-- {
		var first uint64
		if first, err = readFirstSequence(paths[start]); first != 0 && first <= sequence+1 {
			break
		}
	}
	for index, hasMore := max(start, 0), true; index < len(paths) && hasMore && err == nil; index++ {
		err = scanFile(paths[index], func(data []byte) bool {
			var decoded line
			if parseSequence(data) > sequence && json.Unmarshal(data, &decoded) == nil { // A crash can leave a partial line.
				hasMore = visit(decoded)
			}
			return hasMore
		})
	}
	return err
}

// search returns the last matches of query, oldest first. It leaves out the records with a sequence from 1 to skippedCount.
func (l *Log) search(ctx context.Context, query Query, skippedCount uint64) (matches []line, _ error) {
	l.flush()
	paths, err := l.listFiles()
	if len(paths) == 0 || err != nil {
		return nil, err
	}
	oldestSequence, err := readFirstSequence(paths[0])
	for index := len(paths) - 1; index >= 0 && countChanges(matches) < query.Limit && err == nil && ctx.Err() == nil; index-- {
		var found []line
		hasSkipped := false
		err = scanFile(paths[index], func(data []byte) bool {
			var decoded line
			if sequence := parseSequence(data); sequence != 0 && sequence <= skippedCount {
				hasSkipped = true
			} else if json.Unmarshal(data, &decoded) == nil && query.matches(&decoded.AuditRecord) {
				found = append(found, decoded)
			}
			return true
		})
		if matches = slices.Concat(selectLast(found, query.Limit), matches); hasSkipped && oldestSequence != 0 {
			break // Only the records of earlier releases could follow.
		}
	}
	return selectLast(matches, query.Limit), errors.Join(err, ctx.Err())
}
