package feed

import (
	"context"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// An entry object can embed the puts of its predecessors. If their gateway is cut off, a resolver makes those
// puts instead of fencing them, so all of them appear together.

// EmbedPuts returns the entry object with puts, which are in its directory and follow those that they require.
func EmbedPuts(object []byte, puts []EmbeddedPut) ([]byte, error) {
	if len(puts) == 0 {
		return object, nil
	}
	header, payload, err := record.DecodeEntryObject(object)
	if err != nil {
		return nil, err
	}
	head := header.Head
	payload = slices.Clip(payload)
	for _, put := range puts {
		embedded, _, err := record.DecodeEntryHeader(put.Object)
		if err != nil {
			return nil, err
		}
		for _, manifest := range embedded.Manifests {
			if hasPackChunk(manifest) { // The collector must know of its packs once the outer object is stored.
				header.Manifests = append(header.Manifests, manifest)
			}
		}
		head.Predecessors = slices.DeleteFunc(head.Predecessors, func(reference *record.PutReference) bool { return reference.Name == put.Intent.Name })
		head.Predecessors = append(head.Predecessors, &record.PutReference{
			Name: put.Intent.Name, BaseGeneration: put.Intent.BaseGeneration, ExpectedEtag: put.Intent.ExpectedEtag,
			ObjectOffset: uint32(len(payload)), ObjectSize: uint32(len(put.Object)),
		})
		header.PutConditions = append(header.PutConditions, &record.PutCondition{Name: put.Intent.Name, RequiredNames: put.RequiredNames})
		payload = append(payload, put.Object...)
	}
	return record.EncodeEntryObject(header, payload), nil
}

// completeOrFence is fenceEntry, after making the put for intent if a deferred outcome embeds one.
func (c *Client) completeOrFence(ctx context.Context, intent *record.Intent) (*record.Entry, error) {
	open := c.config.Index.GetOpenIntent(getIntentKey(intent))
	if outcome := findEmbeddingOutcome(open, c.config.Index.GetDeferredOutcome); outcome != nil {
		if err := c.completeGroup(ctx, outcome); err != nil {
			return nil, err
		}
	}
	return c.fenceEntry(ctx, intent)
}

func (c *Client) commitEmbeddedPuts(ctx context.Context, outcome *record.Entry) error {
	_, header, payload, err := c.readEntryObject(ctx, namespace.GetEntryKey(outcome).ObjectKey(), outcome.VersionId)
	if err != nil {
		return err
	}
	var puts []EmbeddedPut
	for _, reference := range outcome.Version.Predecessors {
		end := int(reference.ObjectOffset) + int(reference.ObjectSize)
		if end > len(payload) {
			return fmt.Errorf("%w: the embedded object of %q ends at %d, beyond the payload's %d bytes", record.ErrCorrupt, reference.Name, end, len(payload))
		}
		if reference.ObjectSize == 0 {
			continue
		}
		put, err := c.newEmbeddedPut(outcome.DirectoryId, reference, payload[reference.ObjectOffset:end])
		if err != nil {
			return err
		}
		puts = append(puts, EmbeddedPut{put, listRequiredNames(header, reference.Name, puts)})
	}
	// This follows the reads of the entries. Once the group has applied, an empty entry is a later delete.
	if c.config.Index.GetDeferredOutcome(namespace.GetEntryKey(outcome)).GetGeneration() != outcome.Generation {
		return nil
	}
	return c.commitEmbeddedChains(ctx, puts)
}

// newEmbeddedPut returns the put of object. One that creates a file follows whatever empty entry its name has now.
func (c *Client) newEmbeddedPut(directoryID uint64, reference *record.PutReference, object []byte) (EntryPut, error) {
	intent := &record.Intent{DirectoryId: directoryID, Name: reference.Name, BaseGeneration: reference.BaseGeneration, ExpectedEtag: reference.ExpectedEtag}
	put := EntryPut{Intent: intent, Key: getIntentKey(intent).ObjectKey(), Object: object}
	entry, err := c.config.Index.GetEntry(getIntentKey(intent))
	if err != nil || !namespace.IsEmpty(entry) || entry.GetGeneration() == intent.BaseGeneration {
		return put, err
	}
	header, payload, err := record.DecodeEntryObject(object)
	if err != nil || header.Parent != nil {
		return put, err
	}
	intent.BaseGeneration = entry.GetGeneration()
	intent.ExpectedEtag = entry.GetEtag()
	header.Generation = max(entry.GetGeneration(), c.config.State.Position()) + 1
	header.ParentSaveId = entry.GetVersion().GetSaveId()
	put.Object = record.EncodeEntryObject(header, payload)
	return put, nil
}
