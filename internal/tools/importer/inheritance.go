package importer

import (
	"bytes"
	"context"

	"sitefs/internal/storage/record"
)

// inheritance maps the IDs of existing directories to the security descriptors that new children have inherited from.
type inheritance map[uint64]inheritanceSource

type inheritanceSource struct {
	name       string
	descriptor []byte
}

// syncIndex returns once the index has every record that was sequenced before the call.
func (a *adopter) syncIndex(ctx context.Context) error {
	return a.client.Publish(ctx, newImportRecord(&record.ImportedObject{})) // The apply function ignores an empty key.
}

// inheritCurrentDescriptors gives the new files and directories in records the descriptors that they inherit now.
// The walk may have read their parents hours earlier.
func (a *adopter) inheritCurrentDescriptors(records ...*record.Record) (inheritance, error) {
	sources, parents := inheritance{}, map[uint64]targetDirectory{}
	getParent := func(id uint64) (targetDirectory, error) {
		if parent, isKnown := parents[id]; isKnown {
			return parent, nil
		}
		directory, err := a.index.GetDirectory(id)
		if directory == nil {
			return targetDirectory{}, err
		}
		sources[id] = inheritanceSource{directory.Name, directory.Metadata.GetSecurityDescriptor()}
		parents[id], err = newTargetDirectory(id, false, sources[id].descriptor)
		return parents[id], err
	}
	for _, change := range records {
		var parent targetDirectory
		var err error
		if adoption := change.GetAdoption(); adoption != nil {
			if parent, err = getParent(adoption.DirectoryId); parent.id != 0 {
				adoption.Version.Metadata.SecurityDescriptor = parent.fileDescriptor
			}
		} else if operation := change.GetDirectoryOperation(); operation != nil {
			if parent, err = getParent(operation.ParentId); err == nil && parent.id != 0 {
				operation.Metadata.SecurityDescriptor, err = inheritDescriptor(parent.descriptor, true)
			}
			if err == nil {
				parents[operation.DirectoryId], err = newTargetDirectory(operation.DirectoryId, true, operation.Metadata.SecurityDescriptor)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return sources, nil
}

// reportChangedSources follows the publication of the children that have inherited from sources.
func (a *adopter) reportChangedSources(sources inheritance) error {
	for id, source := range sources {
		directory, err := a.index.GetDirectory(id)
		if err != nil {
			return err
		}
		if directory != nil && !bytes.Equal(directory.Metadata.GetSecurityDescriptor(), source.descriptor) {
			a.reportProblem(FindingChangedACL, source.name+"/", "the directory's ACL changed while files were added, which have the earlier one: apply it to the contents again")
		}
	}
	return nil
}
