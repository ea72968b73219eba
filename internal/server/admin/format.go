package admin

import (
	"fmt"
	"strings"
)

// listFormatWarnings says which gateways keep the volume at an old format version.
func (s *Service) listFormatWarnings() []string {
	outdated := s.site.ListOutdatedGateways()
	if len(outdated) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("The volume stays at format version %d until these are upgraded or retired: %s.",
		s.site.Index.FormatVersion(), strings.Join(outdated, "; "))}
}

// listKeyWarnings says why the gateway works through the bucket alone.
func (s *Service) listKeyWarnings() []string {
	if s.config.CheckKey != nil {
		if err := s.config.CheckKey(); err != nil {
			return []string{fmt.Sprintf("The gateway uses no sequencer or relay, because %v.", err)}
		}
	}
	return nil
}
