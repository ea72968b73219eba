package platform

import (
	"errors"
	"io"
	"math"
)

// ReadFile returns the content of a file.
func ReadFile(disk Disk, name string) ([]byte, error) {
	file, err := disk.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
}

// ReplaceFile atomically and durably writes a file in the root of disk, by way of the file name + ".new".
func ReplaceFile(disk Disk, name string, content []byte) error {
	temporaryName := name + ".new"
	file, err := disk.Create(temporaryName)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(disk.Rename(temporaryName, name), disk.SyncDirectory("."))
}
