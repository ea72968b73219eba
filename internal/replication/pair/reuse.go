package pair

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/pair/pairpb"
)

// A returning standby still has most blobs in its old copy. Those with the primary's hash are hard-linked into the new
// slot, which costs it no transfer, write or space. Journal segments are written in place, so their matching chunks are
// copied from the old slot, which saves only the transfer.
//
// Invariant: a session does not change the old copy. So only a blob without a writer is linked, and the standby ends
// a session that changes one all the same.

const (
	// concurrentHashCount blobs are hashed at once by each member.
	concurrentHashCount = 8
	// minHashBytesPerSecond extends the timeout of those hashes.
	minHashBytesPerSecond = 10 << 20
)

// linkBlobs returns those of files that the standby's old copy does not provide.
func (m *mirror) linkBlobs(s *session, files []*sharedFile) (missing []*sharedFile, err error) {
	var blobs []*sharedFile
	for _, file := range files {
		if s.reusesOldCopy && file.priority == priorityBlob {
			blobs = append(blobs, file)
		} else {
			missing = append(missing, file)
		}
	}
	isLinked, isAbsent := make([]bool, len(blobs)), make([]bool, len(blobs))
	err = platform.ForEach(s.link.ctx, s.link.runtime, len(blobs), concurrentHashCount, func(_ context.Context, index int) error {
		return m.visitFile(blobs[index], func(file *sharedFile, opened platform.File) (err error) {
			isLinked[index], isAbsent[index], err = s.linkBlob(file, opened)
			return err
		})
	})
	isBeyondRepair := map[string]bool{}
	for index, file := range blobs {
		if !isLinked[index] {
			missing = append(missing, file)
		}
		_ = file.visitName(func(name string) error {
			isBeyondRepair[name] = isLinked[index] || isAbsent[index]
			return nil
		})
	}
	if err == nil && s.repairBlobs != nil { // The old copy may be the only intact one.
		err = s.repairBlobs(s.link.ctx, isBeyondRepair)
	}
	return missing, err
}

// linkBlob reports whether the standby has the bytes of file, and has been told to link them. isAbsent says that it lacks the file.
func (s *session) linkBlob(file *sharedFile, opened platform.File) (isLinked, isAbsent bool, err error) {
	var remote *request
	var changeCount uint64
	_ = file.visitName(func(name string) error {
		if changeCount = file.changeCount; !file.hasWriter.Load() {
			remote = s.link.sendRequest(file.priority, &pairpb.Header{Kind: pairpb.Header_KIND_HASH_OLD_FILE, Name: name})
		}
		return nil
	})
	size, err := opened.Size()
	if remote == nil || err != nil {
		return false, false, err
	}
	timeout := bulkTimeout + time.Duration(concurrentHashCount*size/minHashBytesPerSecond)*time.Second
	if err := remote.wait(timeout); err != nil || len(remote.response) == 0 {
		return false, err == nil, err
	}
	hash, err := computeFileHash(s.link.ctx, opened)
	if err != nil || !bytes.Equal(hash, remote.response) {
		return false, false, err
	}
	_ = file.visitName(func(name string) error {
		if isLinked = file.changeCount == changeCount && !file.hasWriter.Load(); isLinked {
			s.link.send(file.priority, &pairpb.Header{Kind: pairpb.Header_KIND_LINK_OLD_FILE, Name: name})
			s.uncopiedBytes.Add(-size)
		}
		return nil
	})
	return isLinked, false, nil
}

func computeFileHash(ctx context.Context, file platform.File) ([]byte, error) {
	hash, buffer := sha256.New(), make([]byte, chunkBytes)
	for offset := int64(0); ctx.Err() == nil; offset += chunkBytes {
		count, err := file.ReadAt(buffer, offset)
		hash.Write(buffer[:count])
		if errors.Is(err, io.EOF) {
			return hash.Sum(nil), nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

// computeDurableHash returns the hash of the bytes that the device holds for name, or nil after any error. The page
// cache keeps serving the bytes of a sync that has failed, also to a later process.
func computeDurableHash(ctx context.Context, disk platform.Disk, name string) []byte {
	file, err := disk.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	if file.Sync() != nil || platform.DropPageCache(file) != nil {
		return nil
	}
	hash, _ := computeFileHash(ctx, file) // The primary then sends the file.
	return hash
}

func (r *receiver) startOldFileHash(header *pairpb.Header) {
	r.link.startTask(r.syncs, func() error {
		r.link.sendResponse(header.RequestId, computeDurableHash(r.link.ctx, r.member.config.Disk, r.oldSlot.getPath(header.Name)))
		return nil
	})
}

// linkOldFile replaces the empty file that the session began with.
func (r *receiver) linkOldFile(name string) error {
	r.isLinked[name] = true
	if err := r.disk.Remove(name); err != nil {
		return err
	}
	return r.member.config.Disk.Link(r.oldSlot.getPath(name), r.disk.resolve(name))
}

// fetchChunkHashes returns the response to KIND_HASH_OLD_CHUNKS, or nil unless file is a part of the journal with size above chunkBytes.
func (s *session) fetchChunkHashes(file *sharedFile, size int64) ([]byte, error) {
	var remote *request
	_ = file.visitName(func(name string) error {
		if s.reusesOldCopy && file.priority == priorityJournal && size > chunkBytes {
			remote = s.link.sendRequest(file.priority, &pairpb.Header{Kind: pairpb.Header_KIND_HASH_OLD_CHUNKS, Name: name})
		}
		return nil
	})
	if remote == nil {
		return nil, nil
	}
	if err := remote.wait(bulkTimeout); err != nil {
		return nil, err
	}
	return remote.response, nil
}

// sendChunk sends chunk, or only its hash if oldHashes has that at offset.
func (s *session) sendChunk(name string, offset int64, chunk, oldHashes []byte) {
	header := &pairpb.Header{Kind: pairpb.Header_KIND_WRITE, Name: name, Offset: offset}
	if start := offset / chunkBytes * sha256.Size; start < int64(len(oldHashes)) {
		if hash := sha256.Sum256(chunk); bytes.HasPrefix(oldHashes[start:], hash[:]) {
			header.Kind, chunk = pairpb.Header_KIND_COPY_OLD_CHUNK, hash[:]
		}
	}
	s.link.send(getPriority(name), header, chunk)
}

// readOldChunk fills chunk from a file of the old copy, and returns its hash.
func (r *receiver) readOldChunk(name string, offset int64, chunk []byte) ([]byte, error) {
	file, err := r.member.config.Disk.Open(r.oldSlot.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if count, err := file.ReadAt(chunk, offset); count < len(chunk) {
		return nil, err
	}
	hash := sha256.Sum256(chunk)
	return hash[:], nil
}

func (r *receiver) startOldChunkHashes(header *pairpb.Header) {
	r.link.startTask(r.syncs, func() error {
		var hashes []byte
		for chunk, offset := make([]byte, chunkBytes), int64(0); r.link.ctx.Err() == nil; offset += chunkBytes {
			hash, err := r.readOldChunk(header.Name, offset, chunk)
			if err != nil { // The primary sends the rest.
				break
			}
			hashes = append(hashes, hash...)
		}
		r.link.sendResponse(header.RequestId, hashes)
		return nil
	})
}

func (r *receiver) copyOldChunk(file platform.File, header *pairpb.Header, expectedHash []byte) error {
	chunk := make([]byte, chunkBytes)
	hash, err := r.readOldChunk(header.Name, header.Offset, chunk)
	if err != nil {
		return err
	}
	if !bytes.Equal(hash, expectedHash) {
		return fmt.Errorf("the old copy of %q has hash %x at offset %d, expected %x", header.Name, hash, header.Offset, expectedHash)
	}
	_, err = file.WriteAt(chunk, header.Offset)
	return err
}
