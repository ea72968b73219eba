package namespace

import "sitefs/internal/storage/record"

func IsSameName(a, b string) bool { return a == b || FoldName(a) == FoldName(b) }

// LocateStream returns the named stream of version, or nil, and its offset in the content.
func LocateStream(version *record.Version, name string) (stream *record.Stream, offset int64) {
	offset = DataSize(version)
	for _, stream := range version.GetStreams() {
		if IsSameName(stream.Name, name) {
			return stream, offset
		}
		offset += stream.Size
	}
	return nil, 0
}
