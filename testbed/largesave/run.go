package largesave

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"github.com/cloudsoda/go-smb2"
	"golang.org/x/sync/errgroup"

	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

const (
	writerIndex  = 0
	siblingBytes = 11 * mebibyte / 10
	// unrelatedBaseBytes bounds the unmeasured first version of a file whose versions share nothing.
	unrelatedBaseBytes = 2 * mebibyte
	// Links are idle once they carry less than maxIdleBytes in a second.
	maxIdleBytes = 128 << 10
)

// run is one execution of a case.
type run struct {
	options     Options
	description cluster.Description
	readerIndex int
	root        string
	writer      *smbclient.Client
	files       []*measuredFile
}

// measuredFile is a file and its latest save.
type measuredFile struct {
	path                        string
	reader                      *smbclient.Client
	content                     *workload.EditedContent
	previous                    workload.Version
	startTime, acknowledgedTime time.Time
	read                        readResult
}

// Run measures one case in new directories, and calls onResult after each version. A wrong byte is an error.
func Run(ctx context.Context, description cluster.Description, options Options, onResult func(Result)) error {
	if err := options.Validate(); err != nil {
		return err
	}
	listCorruptionReports := workload.WatchCorruptionReports(ctx, description)
	r := &run{
		options: options, description: description, readerIndex: len(description.Sites) - 1,
		root: fmt.Sprintf("large-%08x", rand.Uint32()), writer: description.NewClient(writerIndex),
	}
	defer r.writer.Close()
	for index := range options.FileCount {
		file := &measuredFile{
			path:   fmt.Sprintf("%s-%d/model0.rvt", r.root, index),
			reader: description.NewClient(r.readerIndex),
		}
		defer file.reader.Close()
		r.files = append(r.files, file)
		if err := r.prepareFile(ctx, file); err != nil {
			return fmt.Errorf("prepare %s: %w", file.path, err)
		}
	}
	for number := 1; number <= options.VersionCount; number++ {
		result, err := r.measureVersion(ctx, number)
		if err != nil {
			return fmt.Errorf("version %d of %v MiB: %w", number, options.SizeMebibytes, err)
		}
		onResult(result)
	}
	reports, err := listCorruptionReports()
	if len(reports) > 0 {
		return fmt.Errorf("nodes have logged corrupt data: %q", reports)
	}
	return err
}

func (r *run) getSizeBytes() int64 { return int64(r.options.SizeMebibytes * mebibyte) }

// prepareFile creates the directory and the siblings. Unless the file is cold, the reader reads a first version.
func (r *run) prepareFile(ctx context.Context, file *measuredFile) error {
	err := errors.Join(workload.CreateDirectories(ctx, r.writer, path.Dir(file.path)), file.reader.Connect(ctx, workload.OperationTimeout))
	for index := 0; index < r.options.SiblingCount && err == nil; index++ {
		err = workload.WriteStream(ctx, r.writer, fmt.Sprintf("%s/sibling%d.rvt", path.Dir(file.path), index), workload.StyleInPlace, workload.NewVersion(siblingBytes))
	}
	if err != nil || r.options.IsCold {
		return err
	}
	sizeBytes := r.getSizeBytes()
	if r.options.EditPercent == 0 {
		sizeBytes = min(sizeBytes, unrelatedBaseBytes)
	}
	file.content = workload.NewEditedContent(sizeBytes)
	if err := r.saveFile(ctx, file, file.content); err != nil {
		return err
	}
	_, err = readVersion(ctx, file.reader, file.path, file.content.Version, workload.Version{}, 0, true)
	return err
}

func (r *run) saveFile(ctx context.Context, file *measuredFile, content io.WriterTo) error {
	return r.writer.Run(ctx, transferTimeout, func(share *smb2.Share) error {
		file.startTime = time.Now()
		err := workload.SaveStream(share, file.path, r.options.Style, content)
		file.acknowledgedTime = time.Now()
		return err
	})
}

// advanceContent gives file its next version, which has another size so that a stat detects it.
func (r *run) advanceContent(file *measuredFile, number int) {
	if r.options.IsCold {
		file.path = fmt.Sprintf("%s/model%d.rvt", path.Dir(file.path), number)
	} else {
		file.previous = file.content.Version
	}
	if r.options.EditPercent > 0 {
		file.content = file.content.ApplyEdit(r.options.EditPercent/100, r.options.RangeCount)
	} else {
		file.content = workload.NewEditedContent(r.getSizeBytes())
	}
	if file.content.Version.SizeBytes == file.previous.SizeBytes {
		file.content.AppendNewBytes(1)
	}
}

func (r *run) measureVersion(ctx context.Context, number int) (Result, error) {
	for _, file := range r.files {
		r.advanceContent(file, number)
	}
	r.waitForIdleLinks(ctx)
	meter := workload.StartUsageMeter(ctx, r.description)
	stopOtherClients := r.startOtherClients(ctx, number)
	transfers, transferContext := errgroup.WithContext(ctx)
	for _, file := range r.files {
		transfers.Go(func() error { return r.saveAndRead(transferContext, file) })
	}
	err := transfers.Wait()
	result := Result{SizeMebibytes: r.options.SizeMebibytes}
	if err := errors.Join(err, stopOtherClients(&result)); err != nil {
		return Result{}, err
	}
	r.waitForIdleLinks(ctx)
	usage := meter.Finish(ctx)
	if len(usage.Links) != len(r.description.Sites) {
		return Result{}, fmt.Errorf("link counters are missing: %v", usage.Gaps)
	}
	result.WriterLink, result.ReaderLink = usage.Links[writerIndex].Counters, usage.Links[r.readerIndex].Counters
	r.addFileResults(&result)
	return result, nil
}

func (r *run) saveAndRead(ctx context.Context, file *measuredFile) (err error) {
	var content io.WriterTo = workload.PacedContent{Context: ctx, Content: file.content, BytesPerSecond: int64(r.options.WriteMebibytesPerSecond * mebibyte)}
	if r.options.IsHeaderLast {
		content = headerLastContent{content}
	}
	if err := r.saveFile(ctx, file, content); err != nil {
		return err
	}
	workload.Sleep(ctx, r.options.OpenDelay)
	file.read, err = readVersion(ctx, file.reader, file.path, file.content.Version, file.previous, int64(r.options.ReadMebibytesPerSecond*mebibyte), r.options.OpenDelay == 0)
	return err
}

// addFileResults lists the files in the order in which they were read. Each floor lets only the earlier files go first.
func (r *run) addFileResults(result *Result) {
	for _, file := range slices.SortedFunc(slices.Values(r.files), func(a, b *measuredFile) int { return a.read.endTime.Compare(b.read.endTime) }) {
		result.ChangedBytes += file.content.ChangedBytes
		transfer := workload.Transfer{
			SourceIndex: writerIndex, DestinationIndex: r.readerIndex, ChangedBytes: result.ChangedBytes, IsCold: r.options.IsCold,
			WriteTime: file.acknowledgedTime.Sub(file.startTime),
			ReadTime:  workload.ComputeLANTime(file.content.Version.SizeBytes, int64(r.options.ReadMebibytesPerSecond*mebibyte)),
		}
		result.Files = append(result.Files, FileResult{
			WriteSeconds:      transfer.WriteTime.Seconds(),
			FirstByteSeconds:  (file.read.firstByteTime.Sub(file.acknowledgedTime) - r.options.OpenDelay).Seconds(),
			SaveToOpenSeconds: file.read.endTime.Sub(file.acknowledgedTime).Seconds(),
			FloorSeconds:      max(transfer.ComputeFloor(r.description), r.options.OpenDelay+transfer.ReadTime).Seconds(),
			OldOpenCount:      file.read.oldOpenCount,
		})
	}
}

func (r *run) waitForIdleLinks(ctx context.Context) {
	workload.WaitForIdleLinks(ctx, r.description, maxIdleBytes, transferTimeout)
}
