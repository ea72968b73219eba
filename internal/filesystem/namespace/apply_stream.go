package namespace

import (
	"bytes"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/storage/record"
)

// FindInlineStream returns the stream with name, or nil.
func FindInlineStream(streams []*record.InlineStream, name string) *record.InlineStream {
	name = FoldName(name)
	if index := slices.IndexFunc(streams, func(stream *record.InlineStream) bool { return FoldName(stream.GetName()) == name }); index >= 0 {
		return streams[index]
	}
	return nil
}

// NewStreamReport returns the report that keeps replaced, a named stream of directory that a write by user lacks. A
// directory has neither versions nor conflict copies that could.
func NewStreamReport(directory *record.Directory, replaced *record.InlineStream, user string) *record.Report {
	return &record.Report{
		Id: DeriveFileID(uint64(replaced.WriteStamp), NewKey(directory.Id, replaced.Name)), Kind: record.Report_KIND_REPLACED_STREAM,
		User: user, DirectoryId: directory.ParentId, Name: directory.Name,
		Detail: fmt.Sprintf("a write has replaced the named stream %+q of this directory, which held %+q", replaced.Name, replaced.Data),
	}
}

// reportRacingStreams keeps the earlier of two writes to a stream of directory, if the site of operation had not seen the stored one.
func (a applier) reportRacingStreams(directory *record.Directory, operation *record.DirectoryOperation) {
	for _, name := range operation.ChangedStreams {
		stored, written := FindInlineStream(directory.Streams, name), FindInlineStream(operation.Streams, name)
		if stored == nil || written == nil || merge.IsSystemStream(name) || a.GetFormatVersion() < FormatVersion4 {
			continue
		}
		earlier := stored
		if written.WriteStamp < stored.WriteStamp {
			earlier = written
		}
		// The second holds if operation is repeated.
		isOrdered := written.BaseStamp == stored.WriteStamp || stored.BaseStamp == written.WriteStamp
		if !isOrdered && len(earlier.Data) > 0 && !bytes.Equal(stored.Data, written.Data) {
			report := NewStreamReport(directory, earlier, operation.User)
			report.Site, report.Time = a.site, operation.Time
			a.PutReport(report.Id, report)
		}
	}
}

// reportRemovedStreams keeps the writes to the streams of the removed directory that are not among seen.
func (a applier) reportRemovedStreams(directory *record.Directory, seen []*record.InlineStream, reportTime int64) {
	for _, stream := range directory.Streams {
		known := FindInlineStream(seen, stream.Name)
		isSeen := known != nil && known.WriteStamp == stream.WriteStamp
		if isSeen || len(stream.Data) == 0 || merge.IsSystemStream(FoldName(stream.Name)) || a.GetFormatVersion() < FormatVersion5 {
			continue
		}
		report := NewStreamReport(directory, stream, directory.RemovedBy)
		report.Site, report.Time = a.site, reportTime
		report.Detail = fmt.Sprintf("this directory was deleted while another site wrote its named stream %+q, which held %+q", stream.Name, stream.Data)
		a.PutReport(report.Id, report)
	}
}
