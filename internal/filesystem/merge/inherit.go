package merge

import (
	"sitefs/internal/filesystem/security"
	"sitefs/internal/storage/record"
)

// InheritAlongPath returns the descriptor of the last of directories, which start at the root.
func InheritAlongPath(directories []*record.Directory) (descriptor []byte, err error) {
	descriptor = security.NewDefaultDescriptor(true).Encode()
	for index, directory := range directories {
		if index == 0 && len(directory.Metadata.GetSecurityDescriptor()) == 0 {
			continue
		}
		if descriptor, err = InheritDescriptor(descriptor, directory.Metadata, true); err != nil {
			return nil, err
		}
	}
	return descriptor, nil
}

// InheritDescriptor returns the descriptor in metadata or, if it stores none, the one that it inherits. The
// file server would use the path's current ancestors, which need not include a removed or moved directory.
func InheritDescriptor(encodedParent []byte, metadata *record.Metadata, isDirectory bool) ([]byte, error) {
	if stored := metadata.GetSecurityDescriptor(); len(stored) > 0 {
		return stored, nil
	}
	descriptor, err := security.ParseDescriptor(encodedParent)
	if err == nil {
		descriptor, err = security.Inherit(descriptor, nil, isDirectory, security.NewToken("", security.Administrators, security.Users))
	}
	if err != nil {
		return nil, err
	}
	return descriptor.Encode(), nil
}

// IsDefaultDescriptor reports whether encoded has the DACL that a path without any stored descriptor inherits. It limits nobody,
// but Restrict would make the inherited entries of its other argument explicit, so that no revocation replaces them.
func IsDefaultDescriptor(encoded []byte, isDirectory bool) bool {
	return HaveSameDACL(&record.Metadata{SecurityDescriptor: encoded}, &record.Metadata{SecurityDescriptor: security.NewDefaultDescriptor(isDirectory).Encode()})
}
