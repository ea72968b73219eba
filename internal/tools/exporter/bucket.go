package exporter

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/internal/tools/stored"
)

const (
	// writeTokenName is the user metadata that holds FileInfo.WriteToken.
	writeTokenName    = stored.ExportTokenName
	compareRangeBytes = 8 << 20
	// attemptsTimeout ends the retries of a request that the destination refuses for an unknown reason.
	attemptsTimeout = 2 * time.Minute
)

// Bucket is a Destination of plain objects. A directory is an empty object whose key ends in a slash.
type Bucket struct {
	Store *s3store.Store
	// Prefix is empty or ends in a slash.
	Prefix string
}

func retryRequest(ctx context.Context, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, attemptsTimeout)
	defer cancel()
	return objectstore.Retry(ctx, platform.System{}, request)
}

// ShortenName implements Destination.
func (Bucket) ShortenName(name string) string { return name }

// Stat implements Destination.
func (b Bucket) Stat(ctx context.Context, path string) (info FileInfo, err error) {
	const maxKeyBytes = 1024
	if length := len(b.Prefix + path); length > maxKeyBytes {
		return info, fmt.Errorf("the key has %d bytes, expected at most %d", length, maxKeyBytes)
	}
	err = retryRequest(ctx, func(ctx context.Context) error {
		object, err := b.Store.Head(ctx, b.Prefix+path)
		if err == nil {
			info = FileInfo{Fingerprint: object.ETag, WriteToken: object.Metadata[writeTokenName], Size: object.Size, IsPlain: true}
			if seconds, err := strconv.ParseFloat(object.Metadata["mtime"], 64); err == nil {
				info.ModTime = time.UnixMilli(int64(1000 * seconds))
			}
		} else if !errors.Is(err, objectstore.ErrNotFound) {
			return err
		}
		return nil
	})
	return info, err
}

// Open implements Destination.
func (b Bucket) Open(ctx context.Context, path string) (io.ReadCloser, error) {
	reader, writer := io.Pipe()
	go func() {
		var err error
		for offset := int64(0); err == nil; offset += compareRangeBytes {
			var object objectstore.Object
			object, err = objectstore.WithRetries(b.Store, platform.System{}).Get(ctx, b.Prefix+path, objectstore.GetOptions{Offset: offset, Length: compareRangeBytes})
			if err == nil {
				_, err = writer.Write(object.Body)
			}
		}
		if errors.Is(err, objectstore.ErrInvalidRange) {
			err = nil
		}
		writer.CloseWithError(err)
	}()
	return reader, nil
}

// WriteFile implements Destination. The time is stored as rclone and s3fs read it.
func (b Bucket) WriteFile(ctx context.Context, path, expectedFingerprint string, content io.Reader, size int64, modTime time.Time, announce func(string) error) (string, error) {
	writeToken := rand.Text()
	if err := announce(writeToken); err != nil {
		return "", err
	}
	metadata := map[string]string{"mtime": formatUnixTime(modTime), writeTokenName: writeToken}
	version, err := b.Store.Upload(ctx, b.Prefix+path, content, size, metadata, objectstore.ExpectETag(expectedFingerprint))
	if errors.Is(err, objectstore.ErrPreconditionFailed) {
		if info, err := b.Stat(ctx, path); err != nil || info.WriteToken == writeToken { // An earlier attempt has committed.
			return info.Fingerprint, err
		}
		err = errOccupied
	}
	return version.ETag, err
}

// formatUnixTime returns decimal seconds.
func formatUnixTime(instant time.Time) string {
	seconds, nanoseconds := instant.Unix(), instant.Nanosecond()
	if seconds < 0 && nanoseconds > 0 {
		return fmt.Sprintf("-%d.%09d", -seconds-1, int(time.Second)-nanoseconds)
	}
	return fmt.Sprintf("%d.%09d", seconds, nanoseconds)
}

// RemoveFile implements Destination.
func (b Bucket) RemoveFile(ctx context.Context, path string) error {
	return retryRequest(ctx, func(ctx context.Context) error { return b.Store.Delete(ctx, b.Prefix+path, "") })
}

// NeedsParents implements Destination.
func (Bucket) NeedsParents() bool { return false }

// MakeDirectory implements Destination.
func (b Bucket) MakeDirectory(ctx context.Context, path string) (isNew bool, err error) {
	if info, err := b.Stat(ctx, path+"/"); err != nil || info.Fingerprint != "" {
		return false, err
	}
	_, err = b.Store.Upload(ctx, b.Prefix+path+"/", http.NoBody, 0, nil, objectstore.Condition{IfAbsent: true})
	if errors.Is(err, objectstore.ErrPreconditionFailed) {
		return false, nil
	}
	return err == nil, err
}

// SetDirectoryTime implements Destination.
func (Bucket) SetDirectoryTime(string, time.Time) error { return nil }

// RemoveDirectory implements Destination.
func (b Bucket) RemoveDirectory(ctx context.Context, path string) (isRemoved bool, err error) {
	info, err := b.Stat(ctx, path+"/")
	if err == nil && info.Fingerprint != "" && info.Size == 0 {
		err = b.RemoveFile(ctx, path+"/")
	}
	return err == nil, err
}
