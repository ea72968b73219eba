// Package blocklist keeps the list of users who may not log on at any site. Each gateway has a durable
// copy, which it changes at once and merges with one object in the bucket. So a block also works in an
// outage, and depends on neither the feed nor its format version.
package blocklist

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// fileName is the name of the list in the state directory and in the bucket.
const fileName = "blocked-users.json"

// ErrNotBlocked is the result of unblocking a name that has no block.
var ErrNotBlocked = errors.New("not blocked")

// List is safe for concurrent use.
type List struct {
	disk   platform.Disk
	site   string
	logger *slog.Logger
	// mu serializes changes of entries, which are ordered by key.
	mu      sync.Mutex
	entries atomic.Pointer[[]Entry]
	// knownNames maps each key of the tokens that AddKnownUser has seen to the name of its user.
	knownNames sync.Map
}

// Open reads the copy on disk. A damaged copy counts as empty until Synchronize replaces it.
func Open(disk platform.Disk, site string, logger *slog.Logger) (*List, error) {
	var entries []Entry
	encoded, err := readFile(disk)
	if err == nil {
		entries, err = decodeEntries(encoded)
	}
	if errors.Is(err, record.ErrCorrupt) {
		logger.Error("the list of blocked users is damaged, and will be read from the store", "path", fileName, "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w", fileName, err)
	}
	list := &List{disk: disk, site: site, logger: logger}
	list.entries.Store(&entries)
	return list, nil
}

// IsBlocked reports whether the user of token is blocked, and records that the user exists.
func (l *List) IsBlocked(token *security.Token) bool {
	l.AddKnownUser(token)
	entries := *l.entries.Load()
	return slices.ContainsFunc(listTokenKeys(token), func(key string) bool { return findEntry(entries, key).IsBlocked })
}

// AddKnownUser records that the user of token exists, for Entry.MatchedUser.
func (l *List) AddKnownUser(token *security.Token) {
	for _, key := range listTokenKeys(token) {
		l.knownNames.LoadOrStore(key, token.Name)
	}
}

// ListBlocked returns the current blocks, ordered by user.
func (l *List) ListBlocked() []Entry {
	return slices.DeleteFunc(slices.Clone(*l.entries.Load()), func(entry Entry) bool { return !entry.IsBlocked })
}

// GetDigest returns a value that is equal for equal copies. It is 0 if nobody was ever blocked.
func (l *List) GetDigest() uint64 {
	entries := *l.entries.Load()
	if len(entries) == 0 {
		return 0
	}
	hash := sha256.Sum256(encodeEntries(entries))
	return binary.LittleEndian.Uint64(hash[:])
}

// SetBlocked blocks or unblocks user in this gateway's copy. If the disk fails, the change still applies.
func (l *List) SetBlocked(user string, isBlocked bool) error {
	entry := Entry{User: strings.TrimSpace(user), IsBlocked: isBlocked, Time: time.Now().UTC(), Site: l.site}
	if err := validateUser(entry.User); err != nil {
		return err
	}
	previous := findEntry(*l.entries.Load(), entry.getKey())
	if !isBlocked && !previous.IsBlocked {
		return fmt.Errorf("user %q is %w", entry.User, ErrNotBlocked)
	}
	if !entry.Time.After(previous.Time) { // Another site's clock is ahead.
		entry.Time = previous.Time.Add(time.Nanosecond)
	}
	_, err := l.addEntries([]Entry{entry})
	return err
}

// addEntries merges added into the copy, and returns those that replaced an older entry or are new.
func (l *List) addEntries(added []Entry) ([]Entry, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	previous := *l.entries.Load()
	merged := mergeEntries(previous, added)
	for index, entry := range merged {
		if name, isKnown := l.knownNames.Load(entry.getKey()); isKnown && entry.MatchedUser == "" {
			merged[index].MatchedUser = name.(string)
		}
	}
	encoded := encodeEntries(merged)
	if bytes.Equal(encoded, encodeEntries(previous)) {
		return nil, nil
	}
	l.entries.Store(&merged)
	isKnown := func(entry Entry) bool { return findEntry(previous, entry.getKey()).Time.Equal(entry.Time) }
	return slices.DeleteFunc(slices.Clone(merged), isKnown), l.writeFile(encoded)
}

func readFile(disk platform.Disk) ([]byte, error) {
	file, err := disk.Open(fileName)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
}

func (l *List) writeFile(encoded []byte) error {
	const temporaryName = fileName + ".new"
	file, err := l.disk.Create(temporaryName)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(encoded, 0)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(l.disk.Rename(temporaryName, fileName), l.disk.SyncDirectory("."))
}

// Synchronize merges this copy with the bucket's, in both directions. It returns the entries that
// arrived, also together with an error.
func (l *List) Synchronize(ctx context.Context, store objectstore.Store) (arrived []Entry, err error) {
	var stored []Entry
	object, err := store.Get(ctx, fileName, objectstore.GetOptions{})
	if err == nil {
		stored, err = decodeEntries(object.Body)
	}
	isDamaged := errors.Is(err, record.ErrCorrupt)
	if isDamaged {
		l.logger.Error("replacing the damaged list of blocked users in the store", "key", fileName, "error", err)
	} else if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return nil, fmt.Errorf("read %s: %w", fileName, err)
	}
	arrived, err = l.addEntries(stored)
	if merged := encodeEntries(*l.entries.Load()); isDamaged || !bytes.Equal(merged, encodeEntries(stored)) {
		_, putErr := store.Put(ctx, fileName, merged, objectstore.ExpectETag(object.ETag))
		err = errors.Join(err, putErr)
	}
	return arrived, err
}
