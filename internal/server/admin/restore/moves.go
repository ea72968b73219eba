package restore

import (
	"path"
	"slices"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/record"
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
		if candidate != j.findPast(parent, lineage) || candidate.ArrivedAfter(j.Request.At) || candidate.WasCreatedAfter(j.Request.At) {
			continue
		}
		ancestors, err := j.History.ListAncestors(candidate.Id)
		if err != nil {
			return nil, err
		}
		isWithinRoot := root != nil && !candidate.IsRemoved && containsDirectory(ancestors, root.Id)
		if !isWithinRoot && j.Request.User == "" {
			selected = append(selected, candidate)
			continue
		}
		detail := candidate.Move.MovedBy + " moved this directory, and its path is now " + joinNames(ancestors)
		visit(task{item: api.RestoreItem{Action: api.ActionKeep, Path: path.Join(parent.path, candidate.Name), Detail: detail}})
	}
	return selected, nil
}

func containsDirectory(directories []*record.Directory, id uint64) bool {
	return slices.ContainsFunc(directories, func(directory *record.Directory) bool { return directory.Id == id })
}

func joinNames(directories []*record.Directory) (joined string) {
	for _, directory := range directories {
		joined = path.Join(joined, directory.Name)
	}
	return joined
}
