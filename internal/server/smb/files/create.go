package files

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/files/names"
	"sitefs/internal/server/smb/quota"
	"sitefs/internal/server/smb/wire"
)

// Values of CreateAction.
const (
	createActionSuperseded = iota
	createActionOpened
	createActionCreated
	createActionOverwritten
)

// maxLookupCount ends a CREATE whose name other clients keep changing.
const maxLookupCount = 10000

// creation is a CREATE request in progress.
type creation struct {
	createRequest
	server  *Server
	request *Request
	client  vfs.Client
	// path is the vfs path, which includes the share's.
	path     string
	leaseKey leaseKey

	// These fields are set by each lookup.
	info          vfs.Info
	history       vfs.HistoryHandle // Nil unless the handle is that of a previous version.
	access        uint32
	maximalAccess uint32
	action        uint32
	isNewFile     bool // Unlike action, false for a new stream of an existing file.
	// isNonEmptyDirectory makes the delete-on-close option ineffective.
	isNonEmptyDirectory bool
	// hasWaited means that the request has already waited for a break.
	hasWaited bool
	// ownBreakDeadline ends the waits of mustAwaitOwnBreak.
	ownBreakDeadline time.Time
	// firstLookupTime precedes all waits for other opens.
	firstLookupTime time.Time
}

func (s *Server) executeCreate(request *Request) wire.Status {
	session := request.Tree.session
	c := creation{server: s, request: request, client: session.identity.Client}
	if status := c.parse(request, &s.unknown); status != wire.StatusSuccess {
		return status
	}
	if !session.beginCreate() {
		return wire.StatusTooManyOpenedFiles
	}
	defer session.endCreate()
	if c.apple != nil {
		session.isApple.Store(true)
	}
	if c.reconnect != nil || c.reconnectV2 != nil {
		return c.reconnectDurable()
	}
	if status := c.validate(); status != wire.StatusSuccess {
		return status
	}
	c.path = names.Join(request.Tree.share.Path, c.name.Path)
	if c.lease.version != 0 {
		c.leaseKey = leaseKey{c.client.GUID, c.lease.key, true}
	}
	if c.durableV2 != nil {
		key := c.getCreateKey()
		if !s.pendingCreates.add(key, request) {
			return wire.StatusFileNotAvailable // The client repeats it.
		}
		defer s.pendingCreates.remove(key, request)
	}
	if status, isReplay := c.replayCreate(); isReplay {
		return status
	}
	for range maxLookupCount {
		o, status := c.openName()
		if status == wire.StatusRetry {
			continue
		}
		if status == wire.StatusAccessDenied && c.isLinuxRename() {
			return statusRenameDenied
		}
		if status == wire.StatusDeletePending && c.mayCreate() && c.name.Stream == "" {
			c.reportRefusedRecreate()
		}
		if status != wire.StatusSuccess {
			return status
		}
		if status = c.prepareOpen(o); status == wire.StatusSuccess {
			status = c.connectOpen(o)
		}
		if status != wire.StatusSuccess {
			request.Exchange.PrepareToBlock()
			s.closeOpen(o, true)
		} else if c.durable != nil || c.durableV2 != nil {
			request.Exchange.PrepareToBlock()
			_ = s.storeRecord(o) // It has no earlier record that could remain.
		}
		// Another site's delete, or the abort of its creator, can remove a file after its admission.
		if status != wire.StatusObjectNameNotFound {
			return status
		}
	}
	return wire.StatusSharingViolation
}

// openName looks up or creates the name, checks access and registers the open with its node. StatusRetry
// means that the name must be looked up again.
func (c *creation) openName() (*open, wire.Status) {
	s := c.server
	removalCount := s.nodes.removalCount.Load()
	memory := &quota.Reservation{Account: c.request.getIdentity().Memory}
	handle, status := c.openHandleWithin(memory)
	if status != wire.StatusSuccess {
		memory.Release()
		return nil, status
	}
	id := s.lastOpenID.Add(1)
	o := &open{
		id: wire.FileID{Persistent: id, Volatile: id}, handle: handle, tree: c.request.Tree, share: &c.request.Tree.share,
		client: c.client, token: c.request.Token, access: c.access, shareAccess: c.shareAccess, leaseKey: c.leaseKey,
		isDirectory: c.info.IsDirectory && c.name.Stream == "", isNamedStream: c.name.Stream != "",
		hasBackupIntent: c.hasBackupIntent(), isHistory: c.history != nil, openedAt: s.runtime.Now(), wasCreated: c.action == createActionCreated,
		mayOverwrite: c.maximalAccess&security.FileWriteData != 0, requestedPath: c.getLeasePath(), memory: memory,
		wasOverwritten: c.isOverwrite() && c.action != createActionCreated, isLinux: c.isLinuxKernel(),
	}
	if o.isLinux {
		c.request.Tree.session.hasLinuxOpens.Store(true)
	}
	c.firstLookupTime = cmp.Or(c.firstLookupTime, o.openedAt)
	o.mustSendClose = c.announcesSave(o)
	o.mode.Store(c.options & modeOptions)
	nodeID := handle.Node()
	if o.isPreviousVersion() {
		nodeID = c.selectHistoryNode(id)
	}
	n := s.nodes.acquire(nodeID)
	if status = c.waitForAdmission(n, o, removalCount); status != wire.StatusSuccess {
		s.nodes.release(n)
		memory.Release()
		s.discardHandle(handle)
		return nil, status
	}
	return o, status
}

// waitForAdmission calls admitOpen. After a wait the name is looked up again, except by the request that
// created it, which would then find it taken.
func (c *creation) waitForAdmission(n *node, o *open, removalCount uint64) wire.Status {
	for {
		var signal platform.Event
		n.mu.Lock()
		status := c.admitOpen(n, o, removalCount)
		if status == wire.StatusPending {
			signal = n.getChangeSignal()
		}
		n.mu.Unlock()
		if signal != nil {
			status = cmp.Or(c.request.wait(signal), wire.StatusRetry)
		}
		if status != wire.StatusRetry || !o.wasCreated {
			return status
		}
		if removalCount = c.server.nodes.removalCount.Load(); !c.isStillNamed(n.id) {
			return status
		}
	}
}

// openHandle opens or creates the name and sets info, access and action.
func (c *creation) openHandle() (vfs.Handle, wire.Status) {
	s := c.server
	isVersionsPath := c.isVersionsPath()
	if !c.asOf.IsZero() || isVersionsPath {
		c.request.Exchange.PrepareToBlock()
	}
	options := vfs.OpenOptions{
		Stream: c.name.Stream, AsOf: c.asOf, IsVersionsPath: isVersionsPath,
		FollowsOwnTemporaryFile: c.disposition != dispositionCreate,
		IsForSave:               c.disposition != dispositionOpen || c.desiredAccess&(writeDataAccess|security.Delete) != 0,
		IsForCreate:             c.mayCreate(), Directory: c.mayCreate() && c.options&optionDirectory != 0,
		IsForRemoval: c.disposition == dispositionOpen && c.desiredAccess&(writeDataAccess|security.Delete) == security.Delete,
	}
	handle, err := s.fileSystem.Open(c.request.Context, c.client, c.path, options)
	c.history, _ = handle.(vfs.HistoryHandle)
	if errors.Is(err, vfs.ErrNotFound) && c.mayCreate() {
		return c.createName()
	}
	if errors.Is(err, vfs.ErrNotDirectory) {
		return nil, wire.StatusObjectPathNotFound
	}
	if err != nil {
		return nil, s.convertError(err)
	}
	c.info, err = handle.Info()
	status := s.convertError(err)
	switch status {
	case wire.StatusSuccess:
		status = c.checkExisting(handle)
	case wire.StatusObjectNameNotFound:
		status = wire.StatusRetry // Removed since the lookup.
	}
	if status != wire.StatusSuccess {
		s.discardHandle(handle)
		return nil, status
	}
	return handle, status
}

// checkExisting checks the request against an existing file or stream.
func (c *creation) checkExisting(handle vfs.Handle) wire.Status {
	isDirectory := c.info.IsDirectory && c.name.Stream == ""
	path := handle.Path()
	switch {
	case !c.request.Tree.contains(path):
		return wire.StatusObjectPathNotFound
	case isDirectory && c.name.HasStreamSyntax:
		return wire.StatusFileIsADirectory
	case c.disposition == dispositionCreate:
		if c.server.isDeletePending(handle.Node(), c.name.Stream) {
			return wire.StatusDeletePending
		}
		return wire.StatusObjectNameCollision
	case isDirectory && c.options&optionNonDirectory != 0:
		return wire.StatusFileIsADirectory
	case isDirectory && c.isOverwrite():
		return wire.StatusInvalidParameter
	case !isDirectory && c.options&optionDirectory != 0:
		return wire.StatusNotADirectory
	case !isDirectory && c.name.HasDirectorySyntax:
		return wire.StatusObjectNameInvalid
	}
	c.isNewFile, c.action = false, createActionOpened
	if c.disposition == dispositionSupersede {
		c.action = createActionSuperseded
	} else if c.isOverwrite() {
		c.action = createActionOverwritten
	}
	if isDirectory && c.options&optionDeleteOnClose != 0 {
		c.isNonEmptyDirectory = c.server.checkEmpty(handle) != wire.StatusSuccess
	}
	if c.isOverwrite() || c.options&optionDeleteOnClose != 0 {
		if err := c.server.fileSystem.WaitForBacklog(c.request.Context, c.client, c.isOverwrite()); err != nil {
			return c.server.convertError(err)
		}
	}
	status := c.checkAccess(path, c.isOverwrite())
	if status == wire.StatusSuccess && c.isRefusedByOtherSite(handle) {
		return wire.StatusSharingViolation
	}
	return status
}

func (s *Server) isDeletePending(id vfs.NodeID, streamName string) bool {
	n := s.nodes.find(id)
	if n == nil {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	target := n.findStream(streamName)
	return n.unnamed.isDeletePending || target != nil && target.isDeletePending
}

// admitOpen registers o unless a pending delete, a share mode or a lease prevents it. StatusPending
// means that the caller must wait for a change of n. The caller holds n.mu.
func (c *creation) admitOpen(n *node, o *open, removalCount uint64) wire.Status {
	s := c.server
	if n.isBusy {
		return wire.StatusPending
	}
	if s.nodes.mayBeRemoved(n, removalCount) {
		return wire.StatusRetry
	}
	if !o.isDirectory && !n.hasCapacityFor(o.token.User) {
		return wire.StatusTooManyOpenedFiles
	}
	if o.stream = n.findStream(c.name.Stream); o.stream == nil {
		o.stream = &stream{name: c.name.Stream}
	}
	if n.unnamed.isDeletePending || o.stream.isDeletePending {
		return wire.StatusDeletePending
	}
	if status := c.checkLeaseKey(n, o.stream); status != wire.StatusSuccess {
		return status
	}
	if c.abortEarlierInstance(n) {
		return wire.StatusPending
	}
	access := o.access
	isOverwrite := c.isOverwrite() && !o.wasCreated
	if isOverwrite {
		access |= security.FileWriteData
	}
	conflicting := n.findSharingConflict(o.stream, access, o.shareAccess)
	if s.evictDisconnected(n, func(other *open) bool { return other.stream == conflicting || o.competesWith(other) }) {
		return wire.StatusPending
	}
	mustWait := s.breakForOpen(n, o, conflicting, isOverwrite, c.hasWaited)
	if !mustWait && conflicting == nil && c.options&optionDeleteOnClose != 0 && !o.isNamedStream {
		// A cached handle would keep the file, and its name, in existence.
		mustWait = s.breakHandleCaching(n, o)
	}
	if mustWait || conflicting != nil && s.awaitsLateClose(n, o) {
		c.hasWaited = true
		return wire.StatusPending
	}
	if conflicting != nil {
		return wire.StatusSharingViolation
	}
	if c.mustAwaitOwnBreak(n, o) || s.mustAwaitCachePurge(o) {
		return wire.StatusPending
	}
	if access&writeDataAccess != 0 && !o.isDirectory {
		c.guardAgainstLostWrites(n, o)
	}
	c.trackUnleasedOpen(o)
	isAloneInCache := true
	for _, other := range n.opens {
		if o.sharesCacheWith(other) {
			isAloneInCache = false
			s.endCachingBeforeSave(other)
		}
	}
	s.registerOpen(n, o)
	if !o.isDirectory && access&writeDataAccess == 0 && access&readDataAccess != 0 {
		o.isPinned = !o.hasWriterInCache()
		o.isSuperseded = o.isPinned && o.stream.modifiedCount > 0
		o.precedesSave = o.isSuperseded && o.hasLinuxCache() && isAloneInCache
	}
	return wire.StatusSuccess
}

// isStillNamed reports whether the requested name still leads to the node id.
func (c *creation) isStillNamed(id vfs.NodeID) bool {
	handle, err := c.server.fileSystem.Open(c.request.Context, c.client, c.path, vfs.OpenOptions{Stream: c.name.Stream, IsForSave: true})
	if err != nil {
		return false
	}
	defer c.server.discardHandle(handle)
	return handle.Node() == id
}

// prepareOpen opens the data of an admitted open and applies what the request sets.
func (c *creation) prepareOpen(o *open) wire.Status {
	s, ctx := c.server, c.request.Context
	isOverwrite := c.isOverwrite() && !o.wasCreated
	change, status := c.buildMetadataChange(isOverwrite)
	if status != wire.StatusSuccess {
		return status
	}
	if !o.isDirectory && (isOverwrite || o.access&(readDataAccess|writeDataAccess) != 0) {
		o.node.mu.Lock()
		options := vfs.DataOptions{
			Write: isOverwrite || o.access&writeDataAccess != 0, ShareWorkingCopy: !o.isPinned,
			Truncate: isOverwrite, DeniesReaders: o.shareAccess&shareRead == 0, CacheKey: o.getCacheKey(),
			RepeatsTruncation: o.isLinux && c.isOverwrite(),
			MayRead:           func(descriptor []byte) bool { return s.mayReadVersion(c.request, o, o.handle.Path(), descriptor) },
		}
		if o.isPinned && slices.ContainsFunc(o.node.opens, o.hasIdleOutdatedOpen) {
			options.CacheKey = [16]byte{}
		} else if replaced := o.findReplacedOpen(); replaced != nil && !isOverwrite {
			options.Replaces, o.isSuperseded = getFileHandle(replaced.handle), o.isSuperseded || replaced.isSuperseded
		} else if options.Write && !o.leaseKey.isSet {
			options.CacheKey = o.findKernelCacheKey()
		} else if options.Write {
			o.detachOutdatedOpens()
		}
		o.node.mu.Unlock()
		o.joinUnleasedCache(&options)
		c.request.Exchange.PrepareToBlock()
		if err := o.handle.OpenData(ctx, options); err != nil {
			return s.convertError(err)
		}
		if options.Write && o.leaseKey.isSet {
			s.unpinCache(ctx, o)
		}
	} else if err := c.waitForServedSize(o); err != nil {
		return s.convertError(err)
	}
	if change != nil {
		if err := o.handle.SetMetadata(ctx, *change); err != nil {
			return s.convertError(err)
		}
	}
	if isOverwrite {
		s.recordModification(o, false)
		o.hasUnreportedWrite.Store(c.info.Size > 0)
		s.publishModification(o, filterAttributes|filterSize|filterLastWrite)
	}
	return wire.StatusSuccess
}

// waitForServedSize makes an open that only queries a file describe the version that a read gets next. Copy programs read as
// many bytes as it gave.
func (c *creation) waitForServedSize(o *open) (err error) {
	file := o.getQueriedFile()
	if file == nil {
		o.recordUnawaitedSize(&c.info)
		return nil
	}
	if file.WaitForArrival(c.request.Context, c.request.Exchange.PrepareToBlock) {
		if c.info, err = file.Info(); err != nil {
			return err
		}
	}
	return file.RecordQuery(c.request.Context, &c.info, c.request.Exchange.PrepareToBlock)
}

// getQueriedFile returns the handle of o's live file, or nil if o is of a named stream, or may delete or set attributes.
func (o *open) getQueriedFile() vfs.FileHandle {
	if o.isNamedStream || o.access&(security.FileWriteAttributes|security.Delete) != 0 {
		return nil
	}
	return getFileHandle(o.handle)
}

// recordUnawaitedSize replaces RecordQuery if getQueriedFile returns nil.
func (o *open) recordUnawaitedSize(info *vfs.Info) {
	if file, isFile := o.handle.(vfs.SizeRecorder); isFile && o.access&(readDataAccess|writeDataAccess) == 0 {
		file.RecordSize(info)
	}
}

// buildMetadataChange returns the metadata that creating or overwriting sets after the open, or nil.
func (c *creation) buildMetadataChange(isOverwrite bool) (*vfs.MetadataChange, wire.Status) {
	if !c.isNewFile && (!isOverwrite || c.name.Stream != "") {
		return nil, wire.StatusSuccess
	}
	var change vfs.MetadataChange
	if isOverwrite {
		attributes := c.attributes&fscc.SettableAttributes | fscc.AttributeArchive
		change.Attributes = &attributes
	} else if creationTime, ok := c.server.tunnel.take(c.client.User, c.path); ok && !c.info.IsDirectory {
		change.CreationTime = &creationTime
	}
	if len(c.extendedAttributes) > 0 || len(c.info.ExtendedAttributes) > 0 {
		encoded, status := fscc.MergeExtendedAttributes(nil, c.extendedAttributes)
		if status != wire.StatusSuccess {
			return nil, status
		}
		change.ExtendedAttributes = &encoded
	}
	if change.Attributes == nil && change.CreationTime == nil && change.ExtendedAttributes == nil {
		return nil, wire.StatusSuccess
	}
	return &change, wire.StatusSuccess
}

// connectOpen grants caching and durability, hands o to the session and writes the response.
func (c *creation) connectOpen(o *open) wire.Status {
	s := c.server
	mayCache := !o.isDirectory && c.oplockLevel != oplockNone
	// The lookup's description serves unless the request has changed the file, has selected a version, or
	// lets the client cache the answer.
	if c.action != createActionOpened || mayCache || !o.isDirectory && o.access&(readDataAccess|writeDataAccess) != 0 {
		info, err := o.handle.Info()
		if err != nil {
			return s.convertError(err)
		}
		// In an outage the handle may read an older version than the name shows, and no event follows when
		// the newer content becomes available.
		o.node.mu.Lock()
		sharesWrites := !o.isPinned && o.stream.modifiedCount > 0
		o.node.mu.Unlock()
		c.info.RemoveFallback()
		isOlder := c.action == createActionOpened && !sharesWrites && (info.WriteTime != c.info.WriteTime || info.Size != c.info.Size)
		c.info, mayCache = info, mayCache && !isOlder
	}
	s.hideDeniedFallback(c.request, o, &c.info)
	o.describeHoles(c.request, &c.info)
	if mayCache {
		c.recordPossibleLoad(o)
	}
	tag, isOwn := computeDataTag(o.handle, c.info.FileID)
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	if tag != 0 && !isOwn && !o.wasCreated && !o.isNamedStream && o.access&writeDataAccess != 0 {
		s.foreignBases.add(computeWriterKey(c.client, c.path), foreignBase{o.id.Persistent, tag})
	}
	if o.access&(readDataAccess|writeDataAccess) != 0 && !o.isNamedStream {
		o.id.Volatile += uint64(tag)
	}
	o.openedSequence = o.node.writeSequence.Load()
	if !o.tree.session.addOpen(o) {
		return wire.StatusNetworkNameDeleted
	}
	o.state, o.deleteOnClose = openConnected, c.options&optionDeleteOnClose != 0 && !c.isNonEmptyDirectory
	if c.action != createActionOpened && !o.isDirectory {
		o.stream.allocationSize = c.allocationSize
	}
	if !o.isDirectory && c.oplockLevel != oplockNone {
		c.grantCaching(o, mayCache)
	}
	c.grantDurability(o)
	if o.isModified {
		s.recordUnflushedWrite(o)
	}
	o.node.broadcast()
	c.appendResponse(o, &c.info)
	c.sendMissedBreak(o.lease)
	if c.sharesCacheWithOtherUser(o) || o.lease != nil && o.isSuperseded && !o.precedesSave {
		s.breakLease(o.lease, cachingNone)
	}
	return wire.StatusSuccess
}

// recordPossibleLoad tells the file system that the client may take the data of o from its cache, with no READ.
func (c *creation) recordPossibleLoad(o *open) {
	mayLoad := c.action == createActionOpened && o.access&readDataAccess != 0 && !o.isNamedStream
	if file := getFileHandle(o.handle); file != nil && mayLoad {
		file.RecordPossibleLoad()
	}
}
