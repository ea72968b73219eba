package workload

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"strings"

	"github.com/cloudsoda/go-smb2"

	"sitefs/testbed/smbclient"
)

// SaveStyle is the sequence of operations with which an application saves.
type SaveStyle string

// Each style except StyleInPlace first writes, flushes and closes a temporary file.
const (
	// StyleRename renames the temporary file over the original.
	StyleRename SaveStyle = "rename"
	// StyleBackup deletes X.bak, renames the original to X.bak and renames the temporary file (AutoCAD).
	StyleBackup SaveStyle = "backup"
	// StyleSwap renames the original aside, renames the temporary file and deletes the original (Word, Excel).
	StyleSwap SaveStyle = "swap"
	// StyleDelete deletes the original and renames the temporary file (Photoshop).
	StyleDelete SaveStyle = "delete"
	// StyleDirectory is StyleSwap by way of a temporary directory (Office for Mac).
	StyleDirectory SaveStyle = "directory"
	// StyleInPlace truncates and rewrites the original (InDesign, LibreOffice).
	StyleInPlace SaveStyle = "in-place"
)

// ListSaveStyles returns every style.
func ListSaveStyles() []SaveStyle {
	return []SaveStyle{StyleRename, StyleBackup, StyleSwap, StyleDelete, StyleDirectory, StyleInPlace}
}

// Extension returns the file name extension of an application that saves in this style.
func (s SaveStyle) Extension() string {
	return map[SaveStyle]string{
		StyleRename: ".pln", StyleBackup: ".dwg", StyleSwap: ".docx",
		StyleDelete: ".psd", StyleDirectory: ".xlsx", StyleInPlace: ".indd",
	}[s]
}

// RemovesName reports whether the file's name is absent in the middle of a save.
func (s SaveStyle) RemovesName() bool { return s != StyleRename && s != StyleInPlace }

// ReplaceExtension returns filePath with another extension.
func ReplaceExtension(filePath, extension string) string {
	return strings.TrimSuffix(filePath, path.Ext(filePath)) + extension
}

// SaveFile saves content under filePath, which need not exist. When it returns
// nil, the server has acknowledged every step.
func SaveFile(share *smb2.Share, filePath string, style SaveStyle, content []byte) error {
	return SaveStream(share, filePath, style, bytes.NewReader(content))
}

// SaveStream is SaveFile for what content writes. Its output is the open *smb2.File.
func SaveStream(share *smb2.Share, filePath string, style SaveStyle, content io.WriterTo) error {
	if style == StyleInPlace {
		return writeFile(share, filePath, content)
	}
	directory := path.Dir(filePath)
	if style == StyleDirectory {
		directory = fmt.Sprintf("%s.sb-%08x-%06x", filePath, rand.Uint32(), rand.Uint32N(1<<24))
		if err := share.Mkdir(directory, 0o777); err != nil {
			return err
		}
	}
	temporaryPath, asidePath := newTemporaryPath(directory), newTemporaryPath(directory)
	if err := writeFile(share, temporaryPath, content); err != nil {
		return err
	}
	if err := vacateName(share, filePath, asidePath, style); err != nil && !smbclient.IsNotFound(err) {
		return err
	}
	if err := share.Rename(temporaryPath, filePath); err != nil {
		return err
	}
	if style == StyleSwap || style == StyleDirectory {
		if err := share.Remove(asidePath); err != nil && !smbclient.IsNotFound(err) {
			return err
		}
	}
	if style == StyleDirectory {
		return share.Remove(directory)
	}
	return nil
}

func vacateName(share *smb2.Share, filePath, asidePath string, style SaveStyle) error {
	switch style {
	case StyleBackup:
		backupPath := ReplaceExtension(filePath, ".bak")
		if err := share.Remove(backupPath); err != nil && !smbclient.IsNotFound(err) {
			return err
		}
		return share.Rename(filePath, backupPath)
	case StyleSwap, StyleDirectory:
		return share.Rename(filePath, asidePath)
	case StyleDelete:
		return share.Remove(filePath)
	default:
		return nil
	}
}

func newTemporaryPath(directory string) string {
	return path.Join(directory, fmt.Sprintf("%016X.tmp", rand.Uint64()))
}

func writeFile(share *smb2.Share, filePath string, content io.WriterTo) error {
	file, err := share.OpenFile(filePath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o666)
	if err != nil {
		return err
	}
	if _, err = content.WriteTo(file); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// EnsureDirectory creates directory unless it exists.
func EnsureDirectory(share *smb2.Share, directory string) error {
	if err := share.Mkdir(directory, 0o777); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}
