package workload

import (
	"bytes"
	"context"
	"fmt"
	"path"
	"slices"
	"time"

	"sitefs/testbed/smbclient"
)

// WaitUntil calls check until it returns nil. After timeout it returns check's last error.
func WaitUntil(ctx context.Context, timeout time.Duration, check func() error) error {
	start := time.Now()
	for {
		err := check()
		if err == nil {
			return nil
		}
		if time.Since(start) > timeout || !Sleep(ctx, max(5*time.Millisecond, ComputePollInterval(time.Since(start)))) {
			return fmt.Errorf("after %s: %w", time.Since(start).Round(time.Millisecond), err)
		}
	}
}

// Sleep waits for duration and returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// WaitForSize waits until filePath has sizeBytes bytes, without loading the file.
func WaitForSize(ctx context.Context, client *smbclient.Client, filePath string, sizeBytes int64, timeout time.Duration) error {
	return WaitUntil(ctx, timeout, func() error { return checkFileSize(ctx, client, filePath, sizeBytes) })
}

// WaitForContent waits until filePath holds exactly expected. It reads the file only once its size matches.
func WaitForContent(ctx context.Context, client *smbclient.Client, filePath string, expected []byte, timeout time.Duration) error {
	return WaitUntil(ctx, timeout, func() error {
		if err := checkFileSize(ctx, client, filePath, int64(len(expected))); err != nil {
			return err
		}
		content, err := Read(ctx, client, filePath)
		if err == nil && !bytes.Equal(content, expected) {
			err = fmt.Errorf("%s has the expected size but other content", filePath)
		}
		return err
	})
}

func checkFileSize(ctx context.Context, client *smbclient.Client, filePath string, sizeBytes int64) error {
	hasSize, err := HasFileSize(ctx, client, filePath, sizeBytes)
	if err == nil && !hasSize {
		err = fmt.Errorf("%s does not have %d bytes", filePath, sizeBytes)
	}
	return err
}

// FindContents returns, for each of contents, the name of a file in directory
// that holds it. Temporary and backup files do not count. It fails if one is absent.
func FindContents(ctx context.Context, client *smbclient.Client, directory string, contents ...[]byte) ([]string, error) {
	entries, err := List(ctx, client, directory)
	if err != nil {
		return nil, err
	}
	names := make([]string, len(contents))
	var readNames []string
	for _, entry := range entries {
		if extension := path.Ext(entry.Name()); entry.IsDir() || extension == ".tmp" || extension == ".bak" {
			continue
		}
		actual, err := Read(ctx, client, path.Join(directory, entry.Name()))
		if err != nil {
			return nil, err
		}
		readNames = append(readNames, entry.Name())
		if index := slices.IndexFunc(contents, func(content []byte) bool { return bytes.Equal(content, actual) }); index >= 0 {
			names[index] = entry.Name()
		}
	}
	if index := slices.Index(names, ""); index >= 0 {
		return nil, fmt.Errorf("content %d of %d is in none of the files %q of %s", index+1, len(contents), readNames, directory)
	}
	return names, nil
}
