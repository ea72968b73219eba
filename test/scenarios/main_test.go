package scenarios

import (
	"bytes"
	"context"
	"crypto/sha256"
	"log"
	"log/slog"
	"testing"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/record"
)

// TestMain first uses the process-wide zstd codecs. They make channels on first use, and a channel
// made inside one synctest bubble cannot be used in another.
func TestMain(m *testing.M) {
	if err := initializeCodecs(); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

func initializeCodecs() error {
	data := bytes.Repeat([]byte("compressible"), 1000)
	hash := sha256.Sum256(data)
	chunk := &record.Chunk{Hash: hash[:], Size: int64(len(data))}
	if _, err := chunker.DecodeChunk(chunker.AppendChunk(nil, data, chunk), 0, chunk); err != nil {
		return err
	}
	config := index.Config{Runtime: platform.System{}, KV: kv.NewMemory(), Store: memstore.New(time.Now), Logger: slog.New(slog.DiscardHandler)}
	writer, err := index.Open(config)
	if err != nil {
		return err
	}
	status := &record.Record{Kind: &record.Record_SiteStatus{SiteStatus: &record.SiteStatus{Site: "A"}}}
	batch := &record.Batch{Sequence: 1, Submissions: []*record.Submission{{WriterId: 1, Number: 1, Site: "A", Records: []*record.Record{status}}}}
	update, err := writer.Prepare([]*record.Batch{batch}, nil)
	if err != nil {
		return err
	}
	update.Publish()
	if _, err := writer.WriteSnapshot(context.Background(), index.StoredSnapshot{}); err != nil {
		return err
	}
	config.KV = kv.NewMemory()
	reader, err := index.Open(config)
	if err == nil {
		_, err = reader.PrepareSnapshot(context.Background())
	}
	return err
}
