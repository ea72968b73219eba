package namespace

import (
	"cmp"
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/storage/record"
)

// Races turn one document into several files: both names of a rename, a backup, conflict copies. They are the members of
// its lineage. From format version 4 on, this file implements one rule:
//
// A revocation reaches every member that its author did not see as a separate file.
//
// Whichever of the two the feed has second carries it out: shareRevocations for the revocation, and restrictByLineages for
// the member. A document that has only ever had one name needs no row, so setting the ACLs of a whole tree adds none.

// unknownSite stands for a gateway that may have seen no site's versions.
const unknownSite = ""

func getLineageRule(state FileReader) merge.RevocationRule {
	rule := merge.LineageRule
	rule.KeepsInheritance = state.GetFormatVersion() >= FormatVersion5
	return rule
}

// restrictByLineages returns metadata, that of version at one of names, without what has been revoked in its lineages by
// anyone who did not see version.
func restrictByLineages(state FileReader, names []Key, version *record.Version, metadata *record.Metadata) *record.Metadata {
	for _, id := range merge.ListRevokingDocumentIDs(metadata) {
		lineage := state.GetLineageRevocations(id)
		if !merge.LineageRule.IsLacking(metadata, lineage.GetRevocations()) {
			continue
		}
		if racesRevocation(version, lineage) || !continuesMember(state, names, version) {
			metadata = getLineageRule(state).Apply(metadata, lineage.Revocations)
		}
	}
	return metadata
}

// racesRevocation reports whether another site has added a revocation to lineage since version was accepted.
func racesRevocation(version *record.Version, lineage *record.Lineage) bool {
	if version.SeenSequence == 0 {
		return false
	}
	for site, sequence := range lineage.RevocationSequences {
		if site != version.Site && sequence > version.SeenSequence {
			return true
		}
	}
	return false
}

// continuesMember reports whether version succeeds a file that is live at one of names, or that its own site has removed,
// as in a step of a save. Otherwise it is a new member.
func continuesMember(state FileReader, names []Key, version *record.Version) bool {
	holdsMember := func(name Key) bool {
		head := state.GetEntry(name).GetVersion()
		return merge.IsSameDocument(GetLastLive(head).GetMetadata(), version.Metadata) && (IsLive(head) || head.Site == version.Site)
	}
	return slices.ContainsFunc(names, holdsMember) ||
		slices.ContainsFunc(version.DocumentNames, func(name *record.FileName) bool { return holdsMember(GetNameKey(name)) })
}

// updateLineages runs once the state has head, the version of an outcome, in place of old at key.
func (a applier) updateLineages(key Key, old, head *record.Version) {
	stored := a.GetEntry(key).Version
	ids := merge.ListRevokingDocumentIDs(stored.Metadata)
	for _, id := range merge.ListRevokingDocumentIDs(old.GetMetadata()) {
		if !slices.Contains(ids, id) {
			a.SetLineageMember(id, key, false)
		}
	}
	hasNewName := !merge.IsSameDocument(old.GetMetadata(), stored.Metadata)
	for _, id := range ids {
		hasMoved := hasNewName && (len(head.PreviousNames) > 0 || head.HasStoredFileId)
		if hasMoved || id != stored.Metadata.FileId {
			a.SetLineageMember(id, key, true)
		}
	}
	if hasNewName && stored.ConflictOf != "" { // The row may be newer than the revocations of the original.
		original := NewKey(key.DirectoryID, stored.ConflictOf)
		a.shareRevocations(original, getStoredMetadata(a, original), unknownSite, false)
	}
	if metadata := getStoredMetadata(a, key); len(metadata.GetAccessChanges()) > 0 {
		metadata = merge.CopyMetadata(metadata)
		metadata.Ancestors = GetLastLive(head).GetMetadata().GetAncestors()
		a.shareRevocations(key, metadata, head.Site, false)
	}
}

// shareRevocations adds the access rights of metadata, which site has given to the file at key, to the lineage of its
// document, and restricts the members that a new revocation has not seen. isLeaving means that no entry keeps metadata.
func (a applier) shareRevocations(key Key, metadata *record.Metadata, site string, isLeaving bool) {
	if !merge.LineageRule.IsLacking(nil, metadata) || a.isSaveStep(key, metadata) {
		return
	}
	id := merge.GetDocumentID(metadata)
	// The row lacks a name that the document got before format version 4, or at which it has been deleted.
	lineage, renamed := a.GetLineage(id), FindRenamedDocument(a, metadata)
	if hasOneName := lineage == nil && renamed == (Key{}); hasOneName && !isLeaving {
		return
	}
	lineage = cmp.Or(lineage, &record.Lineage{})
	revocations := merge.LineageRule.ListLacking(lineage.Revocations, metadata)
	lineage.Revocations = merge.AccessRights(metadata, lineage.Revocations)
	if len(revocations) == 0 { // A later grant must still reach the row, or an import would undo it.
		a.PutLineage(id, lineage)
		return
	}
	if lineage.RevocationSequences == nil {
		lineage.RevocationSequences = map[string]uint64{}
	}
	lineage.RevocationSequences[site] = a.sequence
	a.PutLineage(id, lineage)
	for _, member := range ListNames(renamed, lineage.Members) {
		stored := getStoredMetadata(a, member)
		if !slices.Contains(merge.ListRevokingDocumentIDs(stored), id) || !merge.LineageRule.IsLacking(stored, metadata) {
			continue
		}
		entry := a.GetEntry(member)
		missesMember := func(revocation *record.AccessChange) bool {
			isLacking := a.GetFormatVersion() < FormatVersion5 || slices.Contains(merge.LineageRule.ListLacking(stored, metadata), revocation)
			return isLacking && !hasSeenEntry(revocation, metadata, site, entry)
		}
		if slices.ContainsFunc(revocations, missesMember) {
			restricted := merge.CopyForIndex(getLineageRule(a).Apply(stored, metadata))
			a.PutEntry(member, replaceVersion(entry, WithMetadata(entry.Version, restricted), entry.Sequence))
			a.shareRevocations(member, restricted, site, false) // A conflict copy has a lineage of its own.
		}
	}
}

// hasSeenEntry reports whether site showed entry when it made revocation, a change that metadata lists.
func hasSeenEntry(revocation *record.AccessChange, metadata *record.Metadata, site string, entry *record.Entry) bool {
	if revocation.SeenSequence == 0 && !merge.HasPendingRevocation(metadata) { // An earlier format version has applied it.
		return true
	}
	// A conflict copy has the site of its content, whichever site made it.
	isOwnVersion := entry.Version.Site == site && entry.Version.ConflictOf == ""
	return entry.Sequence <= revocation.SeenSequence || isOwnVersion && entry.Version.SaveTime <= revocation.Stamp
}

// isSaveStep reports whether the file of metadata is a temporary file or a backup at key. Its revocations are not the document's.
func (a applier) isSaveStep(key Key, metadata *record.Metadata) bool {
	stored := GetLastLive(a.GetEntry(key).GetVersion())
	return IsTemporary(key.Name) || stored.GetRenamedFrom() != "" && merge.IsSameDocument(stored.Metadata, metadata)
}
