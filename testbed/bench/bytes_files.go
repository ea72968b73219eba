package bench

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"github.com/cloudsoda/go-smb2"

	"sitefs/testbed/workload"
)

// listFileCases returns a row for each pair of files NAME.before and NAME.after in directory, which may be empty.
func listFileCases(directory string) (rows []bytesRow, err error) {
	if directory == "" {
		return nil, nil
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		name, isFirst := strings.CutSuffix(entry.Name(), ".before")
		if !isFirst {
			continue
		}
		before, beforeErr := os.ReadFile(filepath.Join(directory, name+".before"))
		after, afterErr := os.ReadFile(filepath.Join(directory, name+".after"))
		err = errors.Join(err, beforeErr, afterErr)
		rows = append(rows, bytesRow{name, func(_ *rand.Rand, shareDirectory string) bytesCase {
			return newFileCase(shareDirectory+"/"+name, before, after)
		}})
	}
	return rows, err
}

// newFileCase saves after by rename. Of an SQLite database that has not shrunk, it writes the changed pages in place.
func newFileCase(filePath string, before, after []byte) bytesCase {
	const pageBytes = 4096
	c := newSaveCase(fileSet{filePath: before}, fileSet{filePath: after}, workload.StyleRename)
	if !bytes.HasPrefix(after, []byte("SQLite format 3\x00")) || len(after) < len(before) || len(after)%pageBytes != 0 {
		return c
	}
	var offsets []int
	for offset := 0; offset < len(after); offset += pageBytes {
		if !bytes.HasPrefix(before[min(offset, len(before)):], after[offset:][:pageBytes]) {
			offsets = append(offsets, offset)
		}
	}
	c.referenceBytes, c.referenceName = len(offsets)*pageBytes, "changed"
	c.change = func(_ context.Context, share *smb2.Share) error {
		file, err := share.OpenFile(filePath, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		for _, offset := range offsets {
			_, writeErr := file.WriteAt(after[offset:][:pageBytes], int64(offset))
			err = errors.Join(err, writeErr)
		}
		return errors.Join(err, file.Close())
	}
	return c
}
