package restore

import (
	"path"
	"slices"

	"sitefs/internal/admin/api"
	"sitefs/internal/history"
	"sitefs/internal/record"
)

// selectDirectories returns the directories of lineage, in parent, whose files are restored at that path.
// A directory that was moved out of root is copied back. One that was moved within root is restored where it
// is now, so that no file is restored twice. A restore never moves a directory.
func (j *Job) selectDirectories(parent *directory, lineage history.Lineage, root *history.Directory, visit func(task)) (selected history.Lineage, err error) {
	for _, candidate := range lineage {
		if candidate.Move == nil {
			if candidate.IsLive() || j.Request.User != "" || !candidate.ArrivedAfter(j.Request.At) {
				selected = append(selected, candidate)
			}
			continue
		}
		if candidate != lineage.GetAt(j.Request.At) || candidate.ArrivedAfter(j.Request.At) || candidate.WasCreatedAfter(j.Request.At) {
			continue
		}
		ancestors, err := j.History.ListAncestors(candidate.Id)
		if err != nil {
			return nil, err
		}
		isWithinRoot := root != nil && !candidate.IsRemoved && slices.ContainsFunc(ancestors, func(ancestor *record.Directory) bool { return ancestor.Id == root.Id })
		if !isWithinRoot && j.Request.User == "" {
			selected = append(selected, candidate)
			continue
		}
		currentPath := ""
		for _, ancestor := range ancestors {
			currentPath = path.Join(currentPath, ancestor.Name)
		}
		detail := candidate.Move.MovedBy + " moved this directory, and its path is now " + currentPath
		visit(task{item: api.RestoreItem{Action: api.ActionKeep, Path: path.Join(parent.path, candidate.Name), Detail: detail}})
	}
	return selected, nil
}
