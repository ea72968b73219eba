// Package ransomware finds accounts that replace existing files with ciphertext, and keeps the resulting alerts.
// The rate of changes plays no part. docs/ransomware.md has the rules.
package ransomware

import (
	"path"
	"slices"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/storage/cache/lru"
	"sitefs/internal/storage/record"
)

const (
	// Threshold is the number of one account's encrypted files within window that make a Detection.
	Threshold = 50
	window    = time.Hour

	maxFileCount, maxUserCount = 8192, 1024
	// maxUnpairedCount bounds the files in a directory that wait for their ciphertext, or for the delete of their original.
	maxUnpairedCount, maxDirectoryCount = 256, 128
	// maxOverheadBytes, and a hundredth of the size, is what padding and an appended key may add to a file.
	maxOverheadBytes = 4096
)

// Change is a client's change of a file.
type Change struct {
	Time          time.Time
	User, Address string
	Kind          vfs.EventKind
	Path, OldPath string
	// Version and Replaced are those of vfs.Event.
	Version, Replaced *record.Version
}

// Detection is Threshold encrypted files of one account.
type Detection struct {
	User, Address string
	// FirstTime is that of Paths[0].
	FirstTime time.Time
	Paths     []string
}

// data is the unnamed stream of a version, which is read only when it is needed.
type data struct {
	content   *record.Content
	sizeBytes int64
}

func getData(version *record.Version) data {
	if !namespace.IsLive(version) {
		return data{}
	}
	return data{version.Content, namespace.DataSize(version)}
}

// file is what one account has recently done to the file at one path.
type file struct {
	time time.Time
	// original is the last content before ciphertext that the account has replaced or renamed, if any.
	original data
	// isRewritten says that ciphertext has replaced other content, which may have been random too.
	isRewritten, hasNewExtension, isCounted bool
}

// unpaired is a new file of ciphertext, or a deleted file.
type unpaired struct {
	data
	time      time.Time
	name      string
	isDeleted bool
}

type userPath struct{ user, foldedPath string }

type countedFile struct {
	time time.Time
	path string
}

// Detector has bounded memory. It is not safe for concurrent use.
type Detector struct {
	readCached  func(content *record.Content, buffer []byte, offset int64) bool
	files       *lru.Map[userPath, *file]
	directories *lru.Map[userPath, []unpaired]
	counted     *lru.Map[string, []countedFile]
}

// NewDetector takes cache.Cache.ReadCachedAt. Whatever encrypts a file has just read it, so the store is never needed.
func NewDetector(readCached func(content *record.Content, buffer []byte, offset int64) bool) *Detector {
	return &Detector{
		readCached: readCached, files: lru.New[userPath, *file](maxFileCount, nil),
		directories: lru.New[userPath, []unpaired](maxDirectoryCount, nil), counted: lru.New[string, []countedFile](maxUserCount, nil),
	}
}

// readHead returns nil if the bytes are not on this gateway.
func (d *Detector) readHead(source data) []byte {
	head := make([]byte, min(source.sizeBytes, headBytes))
	if len(head) < minHeadBytes || !d.readCached(source.content, head, 0) {
		return nil
	}
	return head
}

// Observe takes the changes of one volume in order, and returns nil unless change completes a Detection.
func (d *Detector) Observe(change Change) *Detection {
	if !d.isEncryption(change) {
		return nil
	}
	counted := slices.DeleteFunc(d.counted.Get(change.User), func(earlier countedFile) bool {
		return change.Time.Sub(earlier.time) > window || earlier.path == change.Path
	})
	if counted = append(counted, countedFile{change.Time, change.Path}); len(counted) < Threshold {
		d.counted.Put(change.User, counted, 1)
		return nil
	}
	d.counted.Remove(change.User)
	detection := &Detection{User: change.User, Address: change.Address, FirstTime: counted[0].time}
	for _, encrypted := range counted {
		detection.Paths = append(detection.Paths, encrypted.path)
	}
	return detection
}

// takeFile removes and returns the state of filePath.
func (d *Detector) takeFile(change Change, filePath string) *file {
	key := userPath{change.User, namespace.FoldName(filePath)}
	state := d.files.Get(key)
	if d.files.Remove(key); state == nil || change.Time.Sub(state.time) > window {
		state = &file{}
	}
	state.time = change.Time
	return state
}

// isEncryption reports whether change completes the encryption of a file that has not been counted.
func (d *Detector) isEncryption(change Change) bool {
	state, replaced := d.takeFile(change, change.Path), getData(change.Replaced)
	switch change.Kind {
	case vfs.EventRemoved:
		return replaced.sizeBytes >= minHeadBytes && d.pairFile(change, replaced, true)
	case vfs.EventRenamed:
		state = d.takeFile(change, change.OldPath)
		state.hasNewExtension = state.hasNewExtension || hasNewExtension(change.OldPath, change.Path)
	}
	defer d.files.Put(userPath{change.User, namespace.FoldName(change.Path)}, state, 1)
	if replaced.sizeBytes >= minHeadBytes {
		state.original = replaced // It outlasts a truncation that is saved by itself.
	}
	hasNewData := change.Kind == vfs.EventModified || replaced.sizeBytes > 0
	if state.isCounted || !hasNewData && !state.isRewritten {
		return false
	}
	written := getData(change.Version)
	head := d.readHead(written)
	switch {
	case !isCiphertext(head):
		state.isRewritten = false
	case !hasNewData:
		state.isCounted = state.hasNewExtension
	case state.original.sizeBytes == 0:
		state.isCounted = d.pairFile(change, written, false)
	default:
		originalHead := d.readHead(state.original)
		isRewrite := !isBlank(originalHead) && !haveSameSignature(originalHead, head)
		state.isRewritten = state.isRewritten || isRewrite
		state.isCounted = isRewrite && (isPlaintext(originalHead) || state.hasNewExtension)
	}
	return state.isCounted
}

// hasNewExtension excludes the steps of an application's save.
func hasNewExtension(oldPath, newPath string) bool {
	oldName, newName := namespace.FoldName(path.Base(oldPath)), namespace.FoldName(path.Base(newPath))
	return path.Ext(oldName) != path.Ext(newName) && !namespace.IsTemporary(oldName) && !namespace.IsTemporary(newName) && !namespace.IsBackupName(newName, oldName)
}

// pairFile reports whether a new file of ciphertext and a deleted one, of which change is the later, are the same file.
func (d *Detector) pairFile(change Change, source data, isDeleted bool) bool {
	directory, name := path.Split(namespace.FoldName(change.Path))
	key, later := userPath{change.User, directory}, unpaired{source, change.Time, name, isDeleted}
	// A temporary file that is deleted is no replacement.
	waiting := slices.DeleteFunc(d.directories.Get(key), func(earlier unpaired) bool { return earlier.name == name && isDeleted })
	index := slices.IndexFunc(waiting, func(earlier unpaired) bool {
		ciphertext, deleted := earlier, later
		if earlier.isDeleted {
			ciphertext, deleted = later, earlier
		}
		overheadBytes := ciphertext.sizeBytes - deleted.sizeBytes
		if earlier.isDeleted == isDeleted || later.time.Sub(earlier.time) > window || overheadBytes < 0 || overheadBytes > maxOverheadBytes+deleted.sizeBytes/100 {
			return false
		}
		return strings.HasPrefix(ciphertext.name, deleted.name+".") && hasNewExtension(deleted.name, ciphertext.name) || isPlaintext(d.readHead(deleted.data))
	})
	if index >= 0 {
		waiting = slices.Delete(waiting, index, index+1)
	} else {
		waiting = append(waiting[max(0, len(waiting)+1-maxUnpairedCount):], later)
	}
	d.directories.Put(key, waiting, 1)
	return index >= 0
}
