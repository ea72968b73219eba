package pair

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform"
	"sitefs/internal/replication/pair/pairpb"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/kv"
)

// receiver is the standby's end of a link. One task calls its methods.
type receiver struct {
	member *Member
	link   *link

	// The remaining fields are set by KIND_BEGIN. copy describes what disk will hold.
	copy     *pairpb.Copy
	disk     slotDisk
	state    kv.Store
	storage  *site.Standby
	follower *feedFollower
	items    *itemReceiver
	// tasks has everything that uses the disk, and syncs those that KIND_COMPLETE waits for.
	tasks, syncs *platform.Group
	isComplete   bool
	// isLinked holds the files that disk shares with oldSlot, until the session is complete.
	oldSlot  slot
	isLinked map[string]bool
}

func (r *receiver) handleMessage(header *pairpb.Header, body []byte) (err error) {
	if header.Kind == pairpb.Header_KIND_MERGE {
		r.member.queueMerge(r.link, header, body)
		return nil
	}
	if header.Kind == pairpb.Header_KIND_READ_FILE {
		return r.answerFileRead(header)
	}
	if isBegin := header.Kind == pairpb.Header_KIND_BEGIN; isBegin != (r.copy == nil) {
		return newUnexpectedError(header)
	}
	switch header.Kind {
	case pairpb.Header_KIND_BEGIN:
		return r.beginSession(body)
	case pairpb.Header_KIND_COMPLETE:
		return r.completeSession(header)
	case pairpb.Header_KIND_SYNC_DIRECTORY:
		if !isReplicatedDirectory(header.Name) {
			return newUnexpectedError(header)
		}
		r.startSync(header, func() error { return r.disk.SyncDirectory(header.Name) })
	case pairpb.Header_KIND_WRITE_STATE:
		var batch kv.Batch
		if err = batch.Decode(body); err == nil {
			err = r.state.Write(&batch)
		}
	case pairpb.Header_KIND_SYNC_STATE:
		r.startSync(header, r.state.Sync)
	case pairpb.Header_KIND_BARRIER:
		r.link.sendResponse(header.RequestId, nil)
	case pairpb.Header_KIND_UPDATE_FEED:
		return r.follower.addUpdate(header.RequestId, body)
	case pairpb.Header_KIND_OFFER_ITEMS, pairpb.Header_KIND_OFFER_USED_ITEMS, pairpb.Header_KIND_PUT_ITEM, pairpb.Header_KIND_CLEAR_PINS, pairpb.Header_KIND_SET_PIN:
		r.items.addMessage(header, body)
	default:
		return r.changeFile(header, body)
	}
	return err
}

var modifyingKinds = []pairpb.Header_Kind{
	pairpb.Header_KIND_CREATE, pairpb.Header_KIND_RENAME, pairpb.Header_KIND_WRITE, pairpb.Header_KIND_TRUNCATE, pairpb.Header_KIND_ALLOCATE,
}

// changeFile opens the file for each message, which costs far less than the message's decryption.
func (r *receiver) changeFile(header *pairpb.Header, body []byte) error {
	open := r.disk.Open
	switch isRename := header.Kind == pairpb.Header_KIND_RENAME; {
	case !isReplicatedFile(header.Name), isRename && !isReplicatedFile(string(body)):
		return newUnexpectedError(header)
	case r.isLinked[header.Name] && slices.Contains(modifyingKinds, header.Kind):
		return fmt.Errorf("%s of %q would change the old copy", header.Kind, header.Name)
	case header.Kind == pairpb.Header_KIND_HASH_OLD_FILE && !r.isComplete:
		r.startOldFileHash(header)
		return nil
	case header.Kind == pairpb.Header_KIND_HASH_OLD_CHUNKS && !r.isComplete:
		r.startOldChunkHashes(header)
		return nil
	case header.Kind == pairpb.Header_KIND_LINK_OLD_FILE && !r.isComplete:
		return r.linkOldFile(header.Name)
	case isRename:
		return r.disk.Rename(header.Name, string(body))
	case header.Kind == pairpb.Header_KIND_REMOVE:
		return r.removeFile(header.Name)
	case header.Kind == pairpb.Header_KIND_CREATE:
		open = r.disk.Create
	}
	file, err := open(header.Name)
	if err != nil {
		return err
	}
	switch header.Kind {
	case pairpb.Header_KIND_SYNC_FILE:
		r.startSync(header, func() error { return errors.Join(file.Sync(), file.Close()) })
		return nil
	case pairpb.Header_KIND_START_WRITEBACK:
		r.link.startTask(r.tasks, func() error {
			file.StartWriteback(header.Offset, header.Size)
			r.storage.Cache.MakeSpace(0)
			return file.Close()
		})
		return nil
	case pairpb.Header_KIND_CREATE:
	case pairpb.Header_KIND_WRITE:
		_, err = file.WriteAt(body, header.Offset)
	case pairpb.Header_KIND_COPY_OLD_CHUNK:
		err = r.copyOldChunk(file, header, body)
	case pairpb.Header_KIND_TRUNCATE:
		err = file.Truncate(header.Size)
	case pairpb.Header_KIND_ALLOCATE:
		r.storage.Cache.MakeSpace(header.Size)
		err = file.Allocate(header.Size)
	default:
		err = newUnexpectedError(header)
	}
	return errors.Join(err, file.Close())
}

// removeFile leaves the freeing of the file's blocks, which happens at the last close, to another task.
func (r *receiver) removeFile(name string) error {
	file, err := r.disk.Open(name)
	if err != nil {
		return err
	}
	defer r.link.startTask(r.tasks, file.Close)
	return r.disk.Remove(name)
}

func (r *receiver) startSync(header *pairpb.Header, sync func() error) {
	r.link.startTask(r.syncs, func() error {
		err := sync()
		if err == nil {
			r.link.sendResponse(header.RequestId, nil)
		}
		return err
	})
}

func (r *receiver) beginSession(body []byte) (err error) {
	m, offered := r.member, &pairpb.Copy{}
	if err := proto.Unmarshal(body, offered); err != nil {
		return err
	}
	unused, err := m.becomeStandby(r.link, offered.History)
	if err != nil {
		return err
	}
	r.copy, r.isLinked = offered, map[string]bool{}
	r.oldSlot, _ = getSlots(m.getState())
	r.disk = slotDisk{m.config.Disk, unused}
	r.tasks = platform.NewGroup(m.runtime)
	r.syncs = platform.NewGroup(m.runtime)
	if r.state, err = m.clearSlot(unused); err != nil {
		return err
	}
	if r.storage, err = site.OpenStandby(m.config.Site); err != nil {
		return err
	}
	r.follower = &feedFollower{member: m, link: r.link, storage: r.storage, updated: platform.NewSignal(m.runtime), isBehind: true}
	r.follower.awaitsPrimary = offered.IsIndexBehind && !hasIndexOf(m.getState().Copy, offered.LastServedSession)
	r.items = &itemReceiver{link: r.link, cache: r.storage.Cache, added: platform.NewSignal(m.runtime)}
	r.link.startTask(r.tasks, r.items.run)
	r.link.startTask(r.tasks, func() error { return r.storage.Cache.Run(r.link.ctx) })
	return nil
}

// completeSession makes the new copy the member's, and deletes the old one.
func (r *receiver) completeSession(header *pairpb.Header) error {
	if r.isComplete {
		return newUnexpectedError(header)
	}
	if err := r.syncs.Wait(); err != nil {
		return err
	}
	var replaced slot
	err := r.member.changeState(func(state *pairpb.MemberState) {
		replaced, _ = getSlots(state)
		state.MayLackPeerState, state.AloneTime, state.AlonePosition = false, 0, 0
		state.RequiresPeerRecovery = false
		state.UsesAlternateSlot = !state.UsesAlternateSlot
		state.Copy = &pairpb.Copy{History: r.copy.History, SessionNumber: r.copy.SessionNumber, Standing: standingCurrent, IsIndexBehind: true, IsContinuous: true}
	})
	if err != nil {
		return err
	}
	r.isComplete, r.isLinked = true, nil
	r.member.logger.Info("this standby has every acknowledged save")
	r.link.sendResponse(header.RequestId, nil)
	// The index waits until now, because the old journal must not be opened over a later index.
	r.link.startTask(r.tasks, r.follower.run)
	r.link.startTask(r.tasks, func() error {
		_, err := r.member.clearSlot(replaced)
		return err
	})
	return nil
}

// finish follows the end of the link.
func (r *receiver) finish(cause error) {
	if r.copy == nil {
		return
	}
	_, _ = r.syncs.Wait(), r.tasks.Wait() // The first error is cause.
	if r.storage != nil {
		cause = errors.Join(cause, r.storage.Close())
	}
	r.member.logger.Warn("the replication from the primary has ended", "error", cause)
	r.member.becomeWaiting()
}
