package config

// GetSharePaths maps the name of each share to its directory.
func (s *SMB) GetSharePaths() map[string]string {
	paths := map[string]string{}
	for _, share := range s.Shares {
		paths[share.Name] = share.Path
	}
	return paths
}
