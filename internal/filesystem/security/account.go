package security

// AccountKind is a SID_NAME_USE value (MS-LSAT 2.2.13).
type AccountKind uint16

// Kinds of Account.
const (
	AccountUser      AccountKind = 1
	AccountAlias     AccountKind = 4 // A local or built-in group.
	AccountWellKnown AccountKind = 5
	AccountUnknown   AccountKind = 8
)

// Account gives a SID its name.
type Account struct {
	Domain, Name string
	SID          SID
	Kind         AccountKind
}

// Domain identifies an Active Directory domain.
type Domain struct {
	// Name is the NetBIOS name.
	Name, DNSName, ForestName string
	SID                       SID
}

// ListWellKnownAccounts returns the names of this package's SID constants.
func ListWellKnownAccounts() []Account {
	const authority, builtin = "NT AUTHORITY", "BUILTIN"
	return []Account{
		{"", "Everyone", Everyone, AccountWellKnown},
		{"", "CREATOR OWNER", CreatorOwner, AccountWellKnown},
		{"", "CREATOR GROUP", CreatorGroup, AccountWellKnown},
		{"", "OWNER RIGHTS", OwnerRights, AccountWellKnown},
		{authority, "NETWORK", Network, AccountWellKnown},
		{authority, "ANONYMOUS LOGON", Anonymous, AccountWellKnown},
		{authority, "Authenticated Users", AuthenticatedUsers, AccountWellKnown},
		{authority, "SYSTEM", LocalSystem, AccountWellKnown},
		{builtin, "Administrators", Administrators, AccountAlias},
		{builtin, "Users", Users, AccountAlias},
		{builtin, "Backup Operators", BackupOperators, AccountAlias},
	}
}
