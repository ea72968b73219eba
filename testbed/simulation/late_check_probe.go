package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const damagedBaseName = "damaged-base/model.dwg"

// runLateCheckProbe runs probeDamagedBase in a quarter of the seeds.
func (s *simulation) runLateCheckProbe() error {
	writer := s.gateways[1].newClient(readerNumber + 4)
	if s.options.Seed%4 != 3 || writer.hasSmallCache || writer.pair != nil {
		return nil
	}
	if err := probeDamagedBase(writer); err != nil {
		return fmt.Errorf("probe: %w", err)
	}
	return nil
}

// probeDamagedBase rewrites a file whose first stored chunk is damaged. Around the put of its entry, the gateway may
// be cut off, and then crash and lose its cache. The chunk must be intact once the gateway has nothing left to do.
func probeDamagedBase(writer *client) error {
	const name = damagedBaseName
	s, original := writer.simulation, writer.newContent(nil)
	original.data = s.drawBytes(original.number, 6)
	err := writer.write(func(s *session) error {
		return errors.Join(s.makeDirectory("damaged-base"), save{s, name, original, true}.writeInPlace())
	})
	if err = errors.Join(err, s.waitForConvergence()); err != nil {
		return err
	}
	if _, err := writer.load(name); err != nil {
		return err
	}
	chunk, pack, err := writer.readFirstChunk(name)
	if err != nil {
		return err
	}
	pack[chunk.Offset]++
	if _, err := s.bucket.Put(context.Background(), storePrefix+record.FormatPackKey(chunk.PackId), pack, objectstore.Condition{}); err != nil {
		return err
	}
	edited := writer.newContent(original)
	edited.data = s.drawBytes(edited.number, 6)
	copy(edited.data[:5*sizeModulus], original.data)
	hasPut := s.scheduler.NewEvent()
	s.afterPut = hasPut.Set
	defer func() { s.afterPut = nil }()
	if err := writer.write(func(s *session) error { return save{s, name, edited, false}.writeInPlace() }); err != nil {
		return err
	}
	if s.drawChance(0.8) {
		timeout := s.scheduler.After(freshnessBound, hasPut.Set)
		_ = hasPut.Wait(context.Background()) // That context has no error.
		s.scheduler.Cancel(timeout)
		s.scheduler.Sleep(s.drawDuration(0, 4*writer.linkDelay))
		writer.interruptLateCheck()
	}
	if err := s.waitForConvergence(); err != nil {
		return err
	}
	if chunk, pack, err = writer.readFirstChunk(name); err != nil {
		return err
	}
	if _, err := chunker.DecodeChunk(pack, 0, chunk); err != nil {
		return fmt.Errorf("P1: %v has left the journal and names a damaged chunk: %w", edited, err)
	}
	return nil
}

// interruptLateCheck cuts the gateway off for a while, and may restart it meanwhile.
func (c *client) interruptLateCheck() {
	c.isFaulted = true
	c.partition()
	defer c.reconnect()
	c.scheduler.Sleep(c.drawDuration(0, drawElement(c.simulation, time.Second, time.Minute)))
	if c.drawChance(0.6) {
		c.kill(c.drawChance(0.5))
		if c.drawChance(0.5) {
			c.disks.cacheIndex, c.isCached = kv.NewMemory(), map[string]bool{}
		}
		c.start()
	}
	c.scheduler.Sleep(c.drawDuration(0, 10*time.Second))
}

// readFirstChunk returns the first chunk of the stored version of name, and the current bytes of its pack.
func (c *client) readFirstChunk(name string) (chunk *record.Chunk, pack []byte, err error) {
	ctx, content := context.Background(), lookUpPath(c.site, name).Version.GetContent()
	entry, err := c.bucket.Get(ctx, storePrefix+content.GetLocation().GetKey(), objectstore.GetOptions{VersionID: content.GetLocation().GetVersionId()})
	if err != nil {
		return nil, nil, err
	}
	header, _, err := record.DecodeEntryObject(entry.Body)
	if err != nil {
		return nil, nil, err
	}
	chunk = header.Manifests[slices.IndexFunc(header.Manifests, func(manifest *record.Manifest) bool { return manifest.Size == content.Size })].Chunks[0]
	object, err := c.bucket.Get(ctx, storePrefix+record.FormatPackKey(chunk.PackId), objectstore.GetOptions{})
	return chunk, slices.Clone(object.Body), err
}
