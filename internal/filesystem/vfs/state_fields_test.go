package vfs

import (
	"reflect"
	"testing"

	"sitefs/testbed/statefields"
)

// stateFields says what recovery does to each field. A recorded one is visited in state_codec.go or in package openfile's
// codec.go, or is in a record.OpenFile, record.OpenHandle or record.SessionDescription.
var stateFields = map[string]statefields.Fields{
	"vfs.node": {
		Recorded: "key name isDetached movedAside knownVersion formerPaths handles branches exclusions overwriteStart hasZeroHeader hasJournalMagic " +
			"pendingDeleteID pendingRemovalIDs deleter hasRemoteStreamWrite hasRefusedRecreate",
		Derived: "id isReopened referenceCount operationLock directoryID mu closingHandles record unconfirmed",
		// Only a directory has these, and the handles of its streams get no record.
		Refusing: "streamCopies streamSavers",
		// lastVersion serves an open in progress. The others choose a spelling, make a partial read count as a load, or spare
		// a file that returns the earlier revocations of its directory.
		Reset: "lastVersion writerSpelling partialReaders deleteRequestTime",
	},
	"vfs.movedAsideState": {Recorded: "client directoryID name unchanged"},
	"vfs.overwriteStart":  {Recorded: "handle isRepeated isFlushSkipped isFlushOwed", Derived: "deleted deadline ended"},
	"localstate.Client":   {Recorded: "GUID User Address"},
	"vfs.fileHandle": {
		Recorded: "client openedKey stream session pinned joinedSaveID cacheKey canWrite hasWritten keepWriteTime followsAllWrites " +
			"repeatsTruncation hasLocked hasOwnChanges cacheWriter recoveryID reads",
		Derived:  "volume node reader openTime mayRead pattern opened branch isClosed hasAdvancedCache record appended",
		Refusing: "isInvalidated lostWriteErr pass", // pass refuses while a session has a superseded read.
		// The file server records wasCreated. The others serve the open or its first reads.
		Reset: "wasCreated isExchangedRemoteFile spelling beforeRename partialRead",
	},
	// Only a handle with a session has these in the state. copyTarget is the ID of a node of the process.
	"vfs.readProgress":    {Recorded: "hasStarted saveID ranges delivered nextCheckBytes followsNotification readerID", Reset: "copyTarget"},
	"byterange.Range":     {Recorded: "Start End"},
	"localstate.Snapshot": {Recorded: "Version LocalSaveTime Sequence IsRecent IsRecentArrival IsConflictCopy Tombstone Withheld"},
	"vfs.branch": {
		Recorded: "streams base isNew metadata deferredMetadata header isOvertaken flushed deleted recoveryID plannedSaveID plannedSessionID " +
			"flushedBy flushedChange flushedOverwriter hasDelayedAppend firstFlushTime useTime",
		Derived: "volume node referenceCount hasTimer",
		// These only delay a version or spare a sync. A new draftSeries can only add a conflict copy, and without unreadEmptying
		// a close stands.
		Reset: "publications isSynced draftSeries unreadEmptying",
	},
	"vfs.dataChange":       {Recorded: "written isAppend isClosed"},
	"vfs.exclusion":        {Recorded: "holder offset length isShareMode useTime guarded isFlushed", Derived: "isUnclaimed"},
	"vfs.formerPath":       {Recorded: "directoryID key"},
	"vfs.headerRead":       {Recorded: "dataID offset data"},
	"vfs.deferredMetadata": {Recorded: "change client base interimDescriptor draftDescriptor"},
	"vfs.MetadataChange": {
		Recorded: "Attributes SecurityDescriptor ExtendedAttributes",
		Derived:  "CreationTime AccessTime WriteTime ChangeTime KeepWriteTime KeepChangeTime", // They are never deferred.
	},
	"vfs.openStream": {
		Recorded: "name state sessions startedSessionCount writeID contents loadedRevisions unloadedBases copyLineIDs",
		Derived:  "branch pendingEffects isWriting isSealing committedBufferID",
	},
	"vfs.streamContent":      {Recorded: "buffer sealed segment", Derived: "held logID log", Refusing: "err"},
	"vfs.segment":            {Recorded: "index offset size"},
	"staleness.UnloadedBase": {Recorded: "Replacement PrecedesReads IsLocked MayBeLoaded Written Unread"},
	"staleness.Replacement":  {Recorded: "Client Version", Derived: "DirectoryID Kind"},
	"vfs.session": {
		Recorded: "state client writers times hasEmptied removedStreams isRollbackJournal isUpdateFinished evidence unfinished recoveryID refusalErr",
		Derived:  "stream handleCount hasPendingLock log",
		Refusing: "isLogOutdated",
	},
	"vfs.unfinishedSave": {Recorded: "writer base isOverwrite"},
	"vfs.sessionEvidence": {
		Recorded: "base isNew firstBase hasLoadedFirstBase excusedWrites isFirstBaseExcused skipped wasTruncated hasLocked usesJournal " +
			"followsUpdates written own unread read",
	},

	"openfile.Stream": {Recorded: "head headAuthor drafts sessions copies replaced abandoned lastID compactedLength", Derived: "planned"},
	"openfile.Session": {
		Recorded: "Owner stream number written view overlay overlaid beforeOverlay unread counter flushedCounter isLost isCounterPrivate readVector hasRead " +
			"accepted hasReadFirst hasReadView hasReadSinceMerge hasReadBeforeMerge hasLocked queriedSize hasQueriedSize blindTruncation lacksHeader emptiedBy refusal isolated",
	},
	"openfile.version":         {Recorded: "state content"},
	"openfile.state":           {Recorded: "vector writes end"},
	"openfile.writeMap":        {Recorded: "byOffset", Derived: "byWrite chunks"},
	"openfile.writeID":         {Recorded: "session counter"},
	"openfile.endOfFile":       {Recorded: "size setBy truncatedBy"},
	"openfile.Revision":        {Recorded: "content"},
	"openfile.draft":           {Recorded: "version author"},
	"openfile.conflictCopy":    {Recorded: "state id author displacedBy isFinal"},
	"openfile.replacedVersion": {Recorded: "version replacedBy author cause"},
	"openfile.sequentialSave":  {Recorded: "unread merged readVector hasRead"},
	"openfile.refusal":         {Recorded: "refusedSize flushedSize missing unresized isAwaitingWrite"},
	"openfile.isolatedSave":    {Recorded: "written displaced merged lastTurn hasMerged hasEmptied content size isContinued overwritten"},
}

func TestEveryFieldHasRecoveryRule(t *testing.T) {
	statefields.Check(t, stateFields, []string{"vfs", "openfile", "staleness", "localstate", "byterange"}, reflect.TypeFor[node]())
}
