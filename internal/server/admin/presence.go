package admin

import (
	"cmp"
	"context"

	"sitefs/internal/server/admin/api"
)

// ListEditors returns who has the file at request.Path, or a file beneath it, open for editing at any site. It applies no ACL.
func (s *Service) ListEditors(_ context.Context, request api.PathRequest) ([]api.Editor, error) {
	path, err := s.resolveStoredPath(cmp.Or(request.Path, "/"))
	if err != nil {
		return nil, err
	}
	return s.listEditors(path), nil
}

func (s *Service) listEditors(path string) []api.Editor {
	editors := []api.Editor{}
	for _, editor := range s.config.Presence.ListEditors(path) {
		editors = append(editors, api.Editor{
			Path: editor.Path, Site: editor.Site, User: editor.User, Address: editor.Address, OpenTime: editor.OpenTime, IsLocal: editor.Site == s.config.SiteName,
			IsWriter: editor.IsWriter, DeniesWriters: editor.DeniesWriters, HasLockFile: editor.HasLockFile,
		})
	}
	return editors
}
