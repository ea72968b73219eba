package merge

import (
	"math"
	"slices"

	"sitefs/internal/filesystem/security"
)

// maxEntryCount is more grants than an encoded list can hold, since each takes at least 16 of its 65,535 bytes.
const maxEntryCount = 4096

// inheritanceRule reports whether the rights that a and b have in common become an inherited entry.
type inheritanceRule func(a, b grant) bool

func areBothInherited(a, b grant) bool { return a.isInherited() && b.isInherited() }

// intersectDACLs returns a list that grants no token more than either a or b does. Of the entries that
// encodeDescriptor would drop, it may omit some.
func intersectDACLs(a, b *security.ACL, isInherited inheritanceRule) *security.ACL {
	if isSameACL(a, b) {
		return a
	}
	result := intersection{trustees: map[security.SID]*trustee{}, isInherited: isInherited}
	firstEntries, secondEntries := listEntries(a), listEntries(b)
	for _, entry := range slices.Concat(firstEntries, secondEntries) {
		if isDenial(entry) {
			entry.Flags &^= security.ACEInherited // It has to precede every grant.
			result.addEntry(entry)
		} else if entry.SID == security.OwnerRights {
			result.addEntry(withMask(entry, 0))
		}
	}
	secondGrants := result.listGrants(secondEntries)
	for _, first := range result.listGrants(firstEntries) {
		for _, second := range secondGrants {
			if first.isUniversal {
				result.addCommonGrant(second.trustee, first, second)
			} else if second.isUniversal || first.trustee == second.trustee {
				result.addCommonGrant(first.trustee, first, second)
			}
		}
	}
	slices.SortStableFunc(result.entries, compareCanonically)
	return &security.ACL{Entries: result.entries}
}

// intersection takes constant time, and no hashing, for each pair of grants.
type intersection struct {
	entryList
	trustees    map[security.SID]*trustee
	isInherited inheritanceRule
	// grantCounts holds the numbers of explicit and of inherited grants.
	grantCounts [2]int
}

type trustee struct {
	sid security.SID
	// entryNumbers holds, by flags, 1 plus the index of the trustee's grant in the intersection, or 0.
	entryNumbers [math.MaxUint8 + 1]int32
}

type grant struct {
	trustee     *trustee
	mask        uint32
	flags       uint8
	isUniversal bool
}

func (g grant) isInherited() bool { return g.flags&security.ACEInherited != 0 }

// listGrants returns those of entries that allow a right that no earlier one with their SID and flags allows.
func (x *intersection) listGrants(entries []security.ACE) (grants []grant) {
	masks := map[security.ACE]uint32{}
	for _, entry := range entries {
		key := withMask(entry, 0)
		if entry.Type != security.ACEAllow || entry.Mask&^masks[key] == 0 {
			continue
		}
		masks[key] |= entry.Mask
		if x.trustees[entry.SID] == nil {
			x.trustees[entry.SID] = &trustee{sid: entry.SID}
		}
		grants = append(grants, grant{x.trustees[entry.SID], entry.Mask, entry.Flags, isUniversal(entry.SID)})
	}
	return grants
}

// addCommonGrant gives grantee the rights that both a and b allow, if any.
func (x *intersection) addCommonGrant(grantee *trustee, a, b grant) {
	const restrictingFlags = security.ACEInheritOnly | security.ACENoPropagate
	flags, mask := a.flags&b.flags|(a.flags|b.flags)&restrictingFlags, a.mask&b.mask
	appliesToNothing := flags&(security.ACEInheritOnly|inheritFlags) == security.ACEInheritOnly
	if mask == 0 || appliesToNothing {
		return
	}
	if x.isInherited(a, b) {
		flags |= security.ACEInherited
	}
	if number := grantee.entryNumbers[flags]; number > 0 {
		x.entries[number-1].Mask |= mask
		return
	}
	// An entry for OwnerRights may exist already, without rights.
	grantCount := &x.grantCounts[flags&security.ACEInherited/security.ACEInherited]
	if *grantCount < maxEntryCount || grantee.sid == security.OwnerRights {
		*grantCount++
		grantee.entryNumbers[flags] = 1 + int32(x.addEntry(security.ACE{Flags: flags, Mask: mask, SID: grantee.sid}))
	}
}
