package namespace

import "sitefs/internal/storage/record"

// DescribeAdoption returns what an entry of generation 0 says about its plain key.
func DescribeAdoption(entry *record.Entry) *record.ImportedObject {
	location := entry.Version.Content.GetLocation()
	return &record.ImportedObject{
		Key: location.GetKey(), VersionId: location.GetVersionId(), LastModified: entry.Version.SaveTime,
		DirectoryId: entry.DirectoryId, Name: entry.Version.Name, EtagHash: location.GetEtagHash(),
	}
}

func (a applier) applyAdoption(adoption *record.Entry) {
	version := adoption.GetVersion()
	location := version.GetContent().GetLocation()
	if !isValidName(adoption.GetDirectoryId(), version.GetName()) || version.IsTombstone || adoption.Generation != 0 || !location.GetIsAdopted() {
		return
	}
	if imported := a.GetImportedObject(location.Key); imported == nil || imported.VersionId != location.VersionId {
		a.linkAdoption(adoption, imported != nil)
	}
}

// linkAdoption shows a plain object under its name or, if that has an entry or a directory, under a
// conflict name. hasRecord means that its key has an ImportedObject, which must be kept current.
func (a applier) linkAdoption(adoption *record.Entry, hasRecord bool) {
	original := adoption.Version
	for number, version := 1, original; ; number++ {
		key := NewKey(adoption.DirectoryId, version.Name)
		old := a.GetEntry(key)
		if old == nil && a.GetSubdirectoryID(key) == 0 {
			a.reviveDirectory(key.DirectoryID, "")
			entry := replaceVersion(adoption, version, a.sequence)
			a.PutEntry(key, entry)
			for _, id := range version.Metadata.GetRestoredDocumentIds() { // They are absent below format version 5.
				a.SetLineageMember(id, key, true)
			}
			if hasRecord || version != original {
				a.PutImportedObject(DescribeAdoption(entry))
			}
			return
		}
		if old != nil && old.Generation == 0 && old.Version.SaveId == version.SaveId {
			return
		}
		version = CopyVersion(original)
		version.Name, version.ConflictOf = ConflictName(original.Name, original.Site, number), original.Name
	}
}

// supersedeAdoption follows the first entry object at the name of an adoption. An adoption has no
// object, so a put that expects an absent key succeeds whether or not its writer has seen it.
func (a applier) supersedeAdoption(adoption *record.Entry, wasSeen bool) {
	if !wasSeen {
		a.linkAdoption(adoption, true)
	} else if imported := DescribeAdoption(adoption); a.GetImportedObject(imported.Key) == nil {
		a.PutImportedObject(imported)
	}
}
