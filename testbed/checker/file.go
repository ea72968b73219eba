package checker

import (
	"slices"
	"time"
)

// version is a node of a file's version tree: one attempted save.
type version struct {
	save     *Operation
	parent   *version
	children []*version
	// isObserved is set if any read returned this version.
	isObserved bool
}

// countRelatives counts the version itself, its ancestors and its descendants.
func (v *version) countRelatives() int {
	count := v.countSubtree()
	for ancestor := v.parent; ancestor != nil; ancestor = ancestor.parent {
		count++
	}
	return count
}

func (v *version) countSubtree() int {
	count := 1
	for _, child := range v.children {
		count += child.countSubtree()
	}
	return count
}

// fileHistory is the part of a history that concerns one path.
type fileHistory struct {
	path string
	// operations and saves are ordered by start time, so a parent precedes its children.
	operations []*Operation
	saves      []*version
	versions   map[uint64]*version
	// deadlines is indexed by site, and empty without a fault log.
	deadlines map[string]visibilityDeadlines
}

// hasCollision reports whether some save of the file neither precedes nor follows v in the tree.
func (f *fileHistory) hasCollision(v *version) bool { return v.countRelatives() < len(f.saves) }

// mayHaveLost reports whether a save collides with v that was not yet due at the site of v. If it was, that save gets the copy.
func (f *fileHistory) mayHaveLost(v *version) bool {
	return slices.ContainsFunc(f.saves, func(other *version) bool {
		return other != v && !f.isDue(other, v.save) && !isAncestor(v, other) && !isAncestor(other, v)
	})
}

// getObservedVersion returns the version that a successful read returned or a successful save wrote.
func (f *fileHistory) getObservedVersion(operation *Operation) *version {
	if operation.Outcome != OutcomeOK {
		return nil
	}
	return f.versions[operation.Version]
}

// firstUses maps each site to the end of its first successful read or save of a file.
type firstUses map[string]time.Time

func (f *fileHistory) findFirstUses() firstUses {
	uses := firstUses{}
	for _, operation := range f.operations {
		if operation.Outcome == OutcomeOK {
			uses[operation.Site] = getEarlier(uses[operation.Site], operation.End)
		}
	}
	return uses
}

// isBefore reports whether the operation's site had used the file when the operation started.
func (u firstUses) isBefore(operation *Operation) bool {
	usedAt, isUsed := u[operation.Site]
	return isUsed && usedAt.Before(operation.Start)
}

func groupOperations(operations []Operation) map[string]*fileHistory {
	files := map[string]*fileHistory{}
	for index := range operations {
		operation := &operations[index]
		if files[operation.Path] == nil {
			files[operation.Path] = &fileHistory{path: operation.Path, versions: map[uint64]*version{}}
		}
		files[operation.Path].operations = append(files[operation.Path].operations, operation)
	}
	for _, file := range files {
		slices.SortStableFunc(file.operations, func(a, b *Operation) int { return a.Start.Compare(b.Start) })
		for _, operation := range file.operations {
			if operation.Kind == KindSave {
				v := &version{save: operation, parent: file.versions[operation.Parent]}
				if v.parent != nil {
					v.parent.children = append(v.parent.children, v)
				}
				file.versions[operation.Version] = v
				file.saves = append(file.saves, v)
			}
		}
		for _, operation := range file.operations {
			if v := file.getObservedVersion(operation); v != nil && operation.Kind == KindRead {
				v.isObserved = true
			}
		}
	}
	return files
}

// getEarlier returns the earlier time, where the zero time means never.
func getEarlier(a, b time.Time) time.Time {
	if a.IsZero() || (!b.IsZero() && b.Before(a)) {
		return b
	}
	return a
}
