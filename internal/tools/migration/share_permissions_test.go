package migration

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/filesystem/security"
)

func TestSharePermissionsMustAdmitAllUsersEqually(t *testing.T) {
	staff := security.DeriveGroupSID("staff")
	allRead := security.ACE{SID: security.Everyone, Mask: security.FileGenericRead | security.FileExecute}
	allChange, staffChange := security.ACE{SID: security.Everyone, Mask: security.FileModify}, security.ACE{SID: staff, Mask: security.FileModify}
	for name, test := range map[string]struct {
		entries  []security.ACE
		expected bool
	}{
		"writable":              {[]security.ACE{allChange, {SID: staff, Mask: security.FileAllAccess}}, true},
		"read-only":             {[]security.ACE{allRead, {SID: security.Administrators, Mask: security.FileAllAccess}}, true},
		"writable for a group":  {[]security.ACE{allRead, staffChange}, false},
		"accessible to a group": {[]security.ACE{staffChange}, false},
		"denied to a group":     {[]security.ACE{{Type: security.ACEDeny, SID: staff, Mask: security.FileModify}, allChange}, false},
		"empty":                 {nil, false},
	} {
		assert.Equal(t, test.expected, admitsAllUsersEqually(&security.ACL{Entries: test.entries}), name)
	}
}
