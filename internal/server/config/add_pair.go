package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"
)

// AddPair appends the table first to a single gateway's file at path, and creates secondPath as a
// copy of that file with the table second. It changes nothing unless both results are valid.
func AddPair(path string, first Pair, secondPath string, second Pair) error {
	original, err := readFile(path)
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	var contents [2][]byte
	for index, pair := range []Pair{first, second} {
		table, _ := toml.Marshal(map[string]Pair{"pair": pair}) // Every field is a string.
		contents[index] = slices.Concat(original, []byte("\n"), table)
		config, err := parse(contents[index], filepath.Dir(path))
		if err != nil {
			return fmt.Errorf("%w: %s with a [pair] table added: %w", ErrInvalid, path, err)
		}
		if err := config.ValidateGateway(); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(secondPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(contents[1])
	if err = errors.Join(err, file.Close()); err == nil {
		err = replaceFile(path, contents[0])
	}
	if err != nil {
		return errors.Join(err, os.Remove(secondPath))
	}
	return nil
}

// replaceFile keeps the owner and mode, which let the service read the file.
func replaceFile(path string, content []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	var status syscall.Stat_t
	if err := syscall.Stat(path, &status); err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Chown(int(status.Uid), int(status.Gid))); err == nil {
		err = file.CloseAtomicallyReplace()
	}
	return errors.Join(err, file.Cleanup())
}
