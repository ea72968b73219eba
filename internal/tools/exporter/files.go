package exporter

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path"
	"syscall"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored"
)

// securitySuffix names the sidecar of a security descriptor. No name in a volume has a colon, and no
// escaped stream name has one.
const securitySuffix = "::security"

// errState marks a failure of Config.State, without which a file must not be written.
var errState = errors.New("export state")

func isFatal(err error) bool {
	return errors.Is(err, errState) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, record.ErrNewerFormat)
}

// plainFile is a file of the destination: a range of content or, if that is nil, data.
type plainFile struct {
	path         string
	content      *record.Content
	offset, size int64
	data         []byte
	modTime      time.Time
}

func (f plainFile) computeIdentity() []byte {
	hash := sha256.Sum256(fmt.Appendf(nil, "%x %d %d %x %s", f.content.GetHash(), f.offset, f.size, f.data, f.modTime.UTC()))
	return hash[:16]
}

func (e *Exporter) shortenPath(fullPath string) string {
	directory, name := path.Split(fullPath)
	return directory + e.config.Destination.ShortenName(name)
}

// listFiles returns the data of node, if it is a file, and its sidecars.
func (e *Exporter) listFiles(node stored.Node) (files []plainFile) {
	version, metadata := namespace.LocateVersion(node.Entry), node.Directory.GetMetadata()
	if version != nil {
		metadata = version.Metadata
	}
	modTime, offset := namespace.ConvertFromFileTime(metadata.GetWriteTime()), namespace.DataSize(version)
	if version != nil {
		files = append(files, plainFile{path: node.Path, content: version.Content, size: offset, modTime: modTime})
	}
	addSidecar := func(suffix string, file plainFile) {
		file.path, file.modTime = e.shortenPath(node.Path+suffix), modTime
		files = append(files, file)
	}
	if descriptor := metadata.GetSecurityDescriptor(); e.config.WritesDescriptors && len(descriptor) > 0 {
		addSidecar(securitySuffix, plainFile{data: descriptor, size: int64(len(descriptor))})
	}
	if e.config.OmitsStreams {
		return files
	}
	for _, stream := range version.GetStreams() {
		addSidecar(":"+url.QueryEscape(stream.Name), plainFile{content: version.Content, offset: offset, size: stream.Size})
		offset += stream.Size
	}
	for _, stream := range node.Directory.GetStreams() {
		addSidecar(":"+url.QueryEscape(stream.Name), plainFile{data: stream.Data, size: int64(len(stream.Data))})
	}
	return files
}

func (e *Exporter) exportFile(ctx context.Context, file plainFile) error {
	exported, err := e.getRecord(file.path)
	if err != nil {
		return err
	}
	if exported != nil && !exported.IsDirectory { // Whatever happens below, the path is not obsolete.
		exported.PassId = e.passID
		if err := e.setRecord(file.path, exported); err != nil {
			return err
		}
	}
	info, err := e.config.Destination.Stat(ctx, file.path)
	if err != nil {
		return err
	}
	resolvePendingWrite(exported, info)
	identity, isOwn := file.computeIdentity(), info.Fingerprint != "" && info.Fingerprint == exported.GetFingerprint()
	isUnchanged := isOwn && bytes.Equal(identity, exported.Identity)
	switch {
	case isUnchanged:
	case isOwn && !e.isOutdated || info.Fingerprint == "":
		announce := func(writeToken string) error { return e.announceWrite(file.path, exported, writeToken, identity) }
		err = e.readFile(ctx, file, func(content io.Reader) (err error) {
			info.Fingerprint, err = e.config.Destination.WriteFile(ctx, file.path, info.Fingerprint, content, file.size, file.modTime, announce)
			return err
		})
	default:
		if exported == nil { // An earlier state may be lost.
			if err := e.markUnrecordedFiles(ctx); err != nil {
				return err
			}
		}
		if err := e.setRecord(unrecordedPrefix+file.path, nil); err != nil { // It is adopted or reported now.
			return err
		}
		isUnchanged, err = true, e.checkEqual(ctx, file, info)
	}
	if err != nil {
		return err
	}
	e.updateProgress(func(progress *Progress) {
		if isUnchanged {
			progress.UnchangedCount++
		} else {
			progress.WrittenCount++
			progress.WrittenBytes += file.size
		}
	})
	if isOwn && isUnchanged && exported.PendingWriteToken == "" {
		return nil
	}
	return e.setRecord(file.path, &record.ExportedPath{Identity: identity, Fingerprint: info.Fingerprint, PassId: e.passID})
}

// readFile passes the verified bytes of file to use.
func (e *Exporter) readFile(ctx context.Context, file plainFile, use func(io.Reader) error) error {
	if file.content == nil {
		return use(bytes.NewReader(file.data))
	}
	source, err := e.config.Volume.LoadSource(ctx, file.content)
	if err != nil {
		return err
	}
	reader, err := e.config.Volume.OpenContent(ctx, source, file.offset, file.size)
	if err != nil {
		return err
	}
	defer reader.Close()
	return use(reader)
}

// checkEqual accepts a file that has no record only if it is exactly what export would write.
// Losing the state leaves such files.
func (e *Exporter) checkEqual(ctx context.Context, file plainFile, info FileInfo) error {
	// Some file systems round times to two seconds.
	if !info.IsPlain || info.Size != file.size || info.ModTime.Sub(file.modTime).Abs() > 2*time.Second {
		return errOccupied
	}
	existing, err := e.config.Destination.Open(ctx, file.path)
	if err != nil {
		return err
	}
	defer existing.Close()
	expected, actual := sha256.New(), sha256.New()
	if _, err := io.Copy(actual, existing); err != nil {
		return err
	}
	err = e.readFile(ctx, file, func(content io.Reader) error {
		_, err := io.Copy(expected, content)
		return err
	})
	if err == nil && !bytes.Equal(expected.Sum(nil), actual.Sum(nil)) {
		return errOccupied
	}
	return err
}
