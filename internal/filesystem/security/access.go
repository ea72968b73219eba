package security

import "errors"

// Access mask bits of files and directories (MS-SMB2 2.2.13.1).
const (
	FileReadData         = 0x00000001 // List, on a directory.
	FileWriteData        = 0x00000002 // Add a file, on a directory.
	FileAppendData       = 0x00000004 // Add a subdirectory, on a directory.
	FileReadEA           = 0x00000008
	FileWriteEA          = 0x00000010
	FileExecute          = 0x00000020
	FileDeleteChild      = 0x00000040
	FileReadAttributes   = 0x00000080
	FileWriteAttributes  = 0x00000100
	Delete               = 0x00010000
	ReadControl          = 0x00020000
	WriteDAC             = 0x00040000
	WriteOwner           = 0x00080000
	Synchronize          = 0x00100000
	AccessSystemSecurity = 0x01000000
	MaximumAllowed       = 0x02000000
	GenericAll           = 0x10000000
	GenericExecute       = 0x20000000
	GenericWrite         = 0x40000000
	GenericRead          = 0x80000000

	FileGenericRead    = ReadControl | Synchronize | FileReadData | FileReadAttributes | FileReadEA
	FileGenericWrite   = ReadControl | Synchronize | FileWriteData | FileAppendData | FileWriteAttributes | FileWriteEA
	FileGenericExecute = ReadControl | Synchronize | FileExecute | FileReadAttributes
	FileModify         = FileGenericRead | FileGenericWrite | FileGenericExecute | Delete
	FileAllAccess      = FileModify | FileDeleteChild | WriteDAC | WriteOwner

	genericMask = GenericAll | GenericExecute | GenericWrite | GenericRead
)

// Errors of descriptor changes.
var (
	ErrPrivilegeNotHeld = errors.New("privilege not held")
	ErrInvalidOwner     = errors.New("owner may not be assigned by this user")
)

// MapGenericRights replaces the generic bits of mask with the file rights they stand for.
func MapGenericRights(mask uint32) uint32 {
	if mask&GenericAll != 0 {
		mask |= FileAllAccess
	}
	if mask&GenericExecute != 0 {
		mask |= FileGenericExecute
	}
	if mask&GenericWrite != 0 {
		mask |= FileGenericWrite
	}
	if mask&GenericRead != 0 {
		mask |= FileGenericRead
	}
	return mask &^ genericMask
}

// ComputeMaximalAccess returns every right that the descriptor and the token's privileges grant,
// except AccessSystemSecurity. Backup and restore privileges count only with hasBackupIntent. Rights
// that come from the parent directory (Delete, FileReadAttributes) are the caller's concern.
func ComputeMaximalAccess(descriptor *Descriptor, token *Token, hasBackupIntent bool) uint32 {
	granted := evaluateDACL(descriptor, token)
	if token.HasPrivilege(PrivilegeTakeOwnership) {
		granted |= WriteOwner
	}
	if hasBackupIntent && token.HasPrivilege(PrivilegeBackup) {
		granted |= FileGenericRead | FileExecute
	}
	if hasBackupIntent && token.HasPrivilege(PrivilegeRestore) {
		granted |= FileGenericWrite | WriteDAC | WriteOwner | Delete | FileDeleteChild
	}
	return granted
}

func evaluateDACL(descriptor *Descriptor, token *Token) uint32 {
	if descriptor.DACL == nil {
		return FileAllAccess
	}
	isOwner, hasOwnerRights := token.Contains(descriptor.Owner), false
	var granted, denied uint32
	for index := range descriptor.DACL.Entries {
		entry := &descriptor.DACL.Entries[index]
		if entry.Flags&ACEInheritOnly != 0 {
			continue
		}
		hasOwnerRights = hasOwnerRights || entry.SID == OwnerRights
		if !token.Contains(entry.SID) && (entry.SID != OwnerRights || !isOwner) {
			continue
		}
		switch entry.Type {
		case ACEAllow:
			granted |= MapGenericRights(entry.Mask) &^ denied
		case ACEDeny, ACEDenyCallback: // Conditions are not evaluated: a conditional entry never grants, and always denies.
			denied |= MapGenericRights(entry.Mask)
		}
	}
	if isOwner && !hasOwnerRights {
		granted |= ReadControl | WriteDAC
	}
	return granted & FileAllAccess
}
