package admin

import (
	"strings"

	"sitefs/internal/filesystem/security"
)

// describeRevocation names those who lose access to a file whose content is replaced, or returns "" if revoked is empty.
func (s *Service) describeRevocation(revoked []security.SID) string {
	if len(revoked) == 0 {
		return ""
	}
	names := make([]string, len(revoked))
	for index, trustee := range revoked {
		names[index] = s.getTrusteeName(trustee)
	}
	return "its ACL differs from that of the content, so it grants only what both ACLs grant; losing access: " + strings.Join(names, ", ")
}

// getTrusteeName returns the name of a local or well-known account, or else the SID.
func (s *Service) getTrusteeName(trustee security.SID) string {
	for _, account := range security.ListWellKnownAccounts() {
		if account.SID == trustee {
			return account.Name
		}
	}
	for _, user := range s.config.LocalUsers {
		if security.DeriveUserSID(user.Name) == trustee {
			return user.Name
		}
		for _, group := range user.Groups {
			if security.DeriveGroupSID(group) == trustee {
				return group
			}
		}
	}
	return trustee.String()
}

// formatNote returns detail as a further sentence of a message, or "" if detail is empty.
func formatNote(detail string) string {
	if detail == "" {
		return ""
	}
	return " Note: " + detail + "."
}
