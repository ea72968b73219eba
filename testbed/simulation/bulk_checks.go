package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// bulkContent is the bytes of one save. Its size identifies it.
type bulkContent struct {
	data           []byte
	origin         *gatewayMachine
	isAcknowledged bool
	// isPromised is set once a put of it, or any put of a batch that has it as a head, has succeeded.
	isPromised bool
	// dropCount is how often a client has deleted or replaced it, or made it a backup.
	dropCount int
	// earlierSaves are the writer's saves before it deleted this content.
	earlierSaves []*bulkContent
	// deletedName is where it did so, and shownName where the observer last showed it.
	deletedName, shownName string
	// mayBeLate is set if its put hangs.
	mayBeLate bool
	// fileID is the one with which the observer first showed it, or 0.
	fileID uint64
}

func (c *bulkContent) String() string { return fmt.Sprintf("#%d", len(c.data)) }

// bulkState holds contents by path.
type bulkState map[string]*bulkContent

// selectDirectory returns the files of directory, without temporary ones.
func (s bulkState) selectDirectory(directory string) bulkState {
	selected := maps.Clone(s)
	maps.DeleteFunc(selected, func(name string, _ *bulkContent) bool {
		return path.Dir(name) != directory || namespace.IsTemporary(name)
	})
	return selected
}

type recordedState struct {
	bulkState
	// mayBeShown is false in the middle of a save.
	mayBeShown bool
}

type storedBatch struct {
	batch *record.PutBatch
	// hasProgress is set once the feed has a result of its puts.
	hasProgress bool
	// heads holds the content of each live head, by object key.
	heads map[string]*bulkContent
}

// bulkModel is the state of a run with Options.HasBulkWork.
type bulkModel struct {
	*simulation
	writer, colleague, observer *gatewayMachine
	maxBatchNames               int
	hasColleague, hasFences     bool

	fault                       bulkFault
	putsUntilFault              int
	isFaultActive, isWriterLost bool
	hangingKey                  string

	// sheetLimit is above the number of every sheet.
	sheetLimit, nameCount int
	contents              map[int64]*bulkContent
	writerSaves           []*bulkContent
	batches               map[uint64]*storedBatch
	// states holds every state that the writer's changes have led through, the last of which is state.
	states []recordedState
	state  bulkState
	// shownIndexes holds, by directory, the lowest index in states that the observer can have reached.
	shownIndexes map[string]int
	// isOrderChecked is cleared by a colleague's change, and by a batch that is overdue.
	isOrderChecked, isFreshnessChecked, hasUnfinishedSave bool
}

func (b *bulkModel) newContent(origin *gatewayMachine) *bulkContent {
	sizeBytes := minContentBytes + 2*len(b.contents)
	if b.drawChance(0.1) { // It has packs.
		sizeBytes += 2*sizeModulus + 1
	}
	created := &bulkContent{data: make([]byte, sizeBytes), origin: origin}
	for index := range created.data {
		created.data[index] = byte(b.random.Uint32())
	}
	b.contents[int64(sizeBytes)] = created
	b.result.SaveCount++
	return created
}

func (b *bulkModel) getContent(version *record.Version) *bulkContent {
	return b.contents[namespace.DataSize(version)]
}

func (b *bulkModel) listContents() (contents []*bulkContent) {
	for _, size := range slices.Sorted(maps.Keys(b.contents)) {
		contents = append(contents, b.contents[size])
	}
	return contents
}

// findMemberContent returns a content that a stored batch puts at the object key, or nil. It is meant for keys that only one has.
func (b *bulkModel) findMemberContent(key string) *bulkContent {
	for _, id := range slices.Sorted(maps.Keys(b.batches)) {
		if content := b.batches[id].heads[key]; content != nil {
			return content
		}
	}
	return nil
}

// observePut runs after each put that has reached the store, with its error.
func (b *bulkModel) observePut(sender *machine, key string, body []byte, putErr error) {
	var id uint64
	object := &record.BatchObject{}
	if _, err := fmt.Sscanf(key+"\n", storePrefix+record.PutBatchPrefix+"%x\n", &id); err == nil && putErr == nil && record.Decode(body, object) == nil {
		sender.trace("stored batch %x with %d puts", id, len(object.Puts))
		b.addBatch(id, object)
	}
	header, _, err := record.DecodeEntryHeader(body)
	if !strings.HasPrefix(key, storePrefix+record.EntryPrefix) || err != nil {
		return
	}
	if putErr != nil {
		if errors.Is(putErr, objectstore.ErrPreconditionFailed) && header.Head.BatchId != 0 {
			b.result.LostMemberCount++
		}
		return
	}
	sender.trace("stored %v at %q generation %d, batch %x", b.getContent(header.Head), header.Path, header.Generation, header.Head.BatchId)
	b.promise(b.getContent(header.Head))
	if batch := b.batches[header.Head.BatchId]; batch != nil {
		for _, key := range slices.Sorted(maps.Keys(batch.heads)) {
			b.promise(batch.heads[key])
		}
	}
}

func (b *bulkModel) addBatch(id uint64, object *record.BatchObject) {
	if object.Batch == nil {
		b.result.CanceledBatchCount++
		return
	}
	b.result.BatchCount++
	b.batches[id] = &storedBatch{batch: object.Batch, heads: map[string]*bulkContent{}}
	for index, put := range object.Puts {
		header, _, _ := record.DecodeEntryHeader(put.Object)
		if content := b.getContent(header.GetHead()); content != nil {
			b.batches[id].heads[storePrefix+namespace.GetMemberKey(object.Batch.Members[index]).ObjectKey()] = content
		}
	}
}

// promise requires the observer to show content, which may be nil, within freshnessBound.
func (b *bulkModel) promise(content *bulkContent) {
	if content == nil || content.isPromised {
		return
	}
	content.isPromised = true
	b.scheduler.After(freshnessBound, func() {
		if b.isFreshnessChecked && !b.isStopped && content.fileID == 0 && content.dropCount == 0 && !content.mayBeLate {
			b.fail("P3: the observer has not shown %v, %v after a put of it or of its batch", content, freshnessBound)
		}
	})
}

func (b *bulkModel) observeFeed(g *gatewayMachine, batches []*record.Batch) {
	if g != b.observer || g.site == nil {
		return
	}
	for _, batch := range batches {
		for _, submission := range batch.Submissions {
			for _, change := range submission.Records {
				progress := change.GetBatchProgress()
				if stored := b.batches[progress.GetBatchId()]; stored != nil {
					stored.hasProgress = true
				}
				if progress.GetIsOverdue() && (b.hangingKey != "" || g.site.Feed.GetOpenBatch(progress.BatchId) != nil) {
					b.isOrderChecked = false
				}
			}
		}
	}
	b.checkObserver()
}

// readObserver returns the files that the observer shows, and records their file IDs.
func (b *bulkModel) readObserver() bulkState {
	shown := bulkState{}
	for _, directory := range []string{bulkDirectory, archiveDirectory} {
		directoryID := lookUpPath(b.observer.site, directory).Directory.GetId()
		err := b.observer.site.Replica.Read(func(view *replica.View) error {
			nodes, err := view.List(directoryID, "", len(b.contents)*4)
			for _, node := range nodes {
				content, id := b.getContent(node.Version), node.Version.Metadata.GetFileId()
				if shown[path.Join(directory, node.Version.Name)] = content; content != nil && content.fileID == 0 {
					content.fileID = id
				}
			}
			return err
		})
		if err != nil && directoryID != 0 {
			b.fail("list %q at the observer: %w", directory, err)
		}
	}
	return shown
}

// checkObserver checks that the observer has lost no content that it has shown, and shows a growing prefix of the writer's changes.
func (b *bulkModel) checkObserver() {
	shown := b.readObserver()
	isShown := map[*bulkContent]bool{}
	for _, name := range slices.Sorted(maps.Keys(shown)) {
		if content := shown[name]; content != nil {
			isShown[content], content.shownName = true, name
		}
	}
	for _, content := range b.listContents() {
		if content.fileID == 0 || isShown[content] {
			continue
		}
		if content.dropCount == 0 {
			b.fail("P2: the observer has %v under no name in %v", content, shown)
		}
		for _, saved := range content.earlierSaves {
			if content.dropCount == 1 && content.shownName == content.deletedName && saved.fileID == 0 && saved.dropCount == 0 {
				b.fail("the delete of %v has overtaken the save of %v in %v", content, saved, shown)
			}
		}
	}
	for _, directory := range []string{bulkDirectory, archiveDirectory} {
		files := shown.selectDirectory(directory)
		index := slices.IndexFunc(b.states[b.shownIndexes[directory]:], func(state recordedState) bool {
			return (state.mayBeShown || b.hasUnfinishedSave) && maps.Equal(state.selectDirectory(directory), files)
		})
		if index >= 0 {
			b.shownIndexes[directory] += index
		} else if b.isOrderChecked {
			b.fail("the observer shows %v, which is no prefix of the writer's changes", files)
		}
	}
}

func (b *bulkModel) checkEnd() error {
	if err := b.waitForConvergence(); err != nil {
		return err
	}
	if err := b.observer.call(b.observer.newClient(4), b.checkTree); err != nil {
		return err
	}
	return b.checkRepeatedIntents()
}

// checkTree checks the final files.
func (b *bulkModel) checkTree(reader *session) error {
	tree, names, copyNames := map[string]vfs.Info{}, map[*bulkContent]string{}, map[uint64]string{}
	if err := reader.listTree("", tree); err != nil {
		return err
	}
	b.observer.checkFileIDs(tree)
	for _, name := range slices.Sorted(maps.Keys(tree)) {
		content := b.contents[tree[name].Size]
		if tree[name].IsDirectory || content == nil && b.hasUnfinishedSave {
			continue
		}
		if data, err := reader.readBytes(name); err != nil || content == nil || !bytes.Equal(data, content.data) {
			return errors.Join(fmt.Errorf("P1: %q does not hold a save", name), err)
		}
		if names[content] = name; b.isOrderChecked && !b.hasUnfinishedSave && content.dropCount == 0 && !namespace.IsTemporary(name) && tree[name].FileID != content.fileID {
			return fmt.Errorf("%v at %q has file ID %x, expected %x", content, name, tree[name].FileID, content.fileID)
		}
		if !isConflictCopy(name) {
			continue
		}
		b.result.ConflictCopyCount++
		if !b.hasColleague {
			return fmt.Errorf("needless conflict copy %q", name)
		}
		saveID := reader.lookUp(name).Version.GetSaveId()
		if other := copyNames[saveID]; other != "" {
			return fmt.Errorf("conflict copies %q and %q hold the same save", other, name)
		}
		copyNames[saveID] = name
	}
	for _, content := range b.listContents() {
		isRequired := content.isPromised || content.isAcknowledged && (content.origin != b.writer || !b.isWriterLost)
		if isRequired && content.dropCount == 0 && names[content] == "" {
			return fmt.Errorf("P1, P2: %v from %s is lost", content, content.origin.name)
		}
	}
	if shown := b.readObserver(); b.isOrderChecked && !b.hasUnfinishedSave && !b.isWriterLost && !maps.Equal(shown, b.state) {
		return fmt.Errorf("P1: the observer ends with %v, expected %v", shown, b.state)
	}
	return nil
}

// checkRepeatedIntents deletes every file and repeats the intent of every batch, as a paused sequencer can. No file may return.
func (b *bulkModel) checkRepeatedIntents() error {
	b.isOrderChecked = false
	for _, content := range b.contents {
		content.dropCount += 2
	}
	user, names := b.observer.newClient(4), slices.Sorted(maps.Keys(b.readObserver()))
	err := b.work(user, func(c *bulkClient) (err error) {
		for _, name := range names {
			c.load(name)
			err = errors.Join(err, c.delete(name, true))
		}
		return err
	})
	if err := errors.Join(err, b.waitForConvergence()); err != nil {
		return err
	}
	remaining := b.readObserver()
	err = user.write(func(s *session) (err error) {
		for _, id := range slices.Sorted(maps.Keys(b.batches)) {
			if intent := namespace.NewBatchIntent(id, b.batches[id].batch); b.batches[id].hasProgress {
				err = errors.Join(err, s.site.Feed.Publish(s.ctx, &record.Record{Kind: &record.Record_Intent{Intent: intent}}))
			}
		}
		return err
	})
	b.scheduler.Sleep(time.Second)
	if err := errors.Join(err, b.waitForConvergence()); err != nil {
		return err
	}
	if shown := b.readObserver(); !maps.Equal(shown, remaining) {
		return fmt.Errorf("repeated intents have changed the files from %v to %v", remaining, shown)
	}
	return nil
}
