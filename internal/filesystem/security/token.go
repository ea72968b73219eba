package security

// Privileges is a set of rights that do not come from a descriptor.
type Privileges uint8

// Privileges that affect file access.
const (
	PrivilegeBackup        Privileges = 1 << iota // Read anything, with backup intent.
	PrivilegeRestore                              // Write anything, with backup intent; assign any owner.
	PrivilegeSecurity                             // Read and write the SACL.
	PrivilegeTakeOwnership                        // WriteOwner on anything.
)

// Token is an authenticated user with its groups and privileges. It is immutable.
type Token struct {
	// Name is the account name for logs and authorship: "alice" or `CORP\alice`.
	Name         string
	User         SID
	PrimaryGroup SID
	Privileges   Privileges
	members      map[SID]struct{}
}

// NewToken returns the token of an authenticated network logon. It adds Everyone, Network,
// AuthenticatedUsers and Users to groups. Administrators hold every privilege, and BackupOperators
// hold backup, restore and security.
func NewToken(name string, user, primaryGroup SID, groups ...SID) *Token {
	token := &Token{Name: name, User: user, PrimaryGroup: primaryGroup, members: map[SID]struct{}{
		user: {}, primaryGroup: {}, Everyone: {}, Network: {}, AuthenticatedUsers: {}, Users: {},
	}}
	for _, group := range groups {
		token.members[group] = struct{}{}
	}
	delete(token.members, "")
	if token.Contains(BackupOperators) || token.Contains(Administrators) {
		token.Privileges = PrivilegeBackup | PrivilegeRestore | PrivilegeSecurity
	}
	if token.Contains(Administrators) {
		token.Privileges |= PrivilegeTakeOwnership
	}
	return token
}

// Contains reports whether sid is the token's user or one of its groups.
func (t *Token) Contains(sid SID) bool {
	_, ok := t.members[sid]
	return ok
}

// CountMembers returns the number of SIDs that the token contains.
func (t *Token) CountMembers() int { return len(t.members) }

// HasPrivilege reports whether the token holds privilege.
func (t *Token) HasPrivilege(privilege Privileges) bool { return t.Privileges&privilege != 0 }

// CanAssignOwner reports whether the token may make owner the owner of a file: itself, Administrators
// if it is a member, or anyone with the restore privilege.
func (t *Token) CanAssignOwner(owner SID) bool {
	return owner == t.User || owner == Administrators && t.Contains(owner) || t.HasPrivilege(PrivilegeRestore)
}
