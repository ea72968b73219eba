package settings

import (
	"slices"
	"strings"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/config"
	"sitefs/internal/server/smb/auth"
)

// ListFileEntries returns the entries of a configuration file. Their Volume is as the file spells it.
func ListFileEntries(file *config.Config) (entries []Entry) {
	for _, share := range file.SMB.Shares {
		entries = append(entries, Entry{
			Kind: KindShare, Name: share.Name, Volume: share.Volume, Path: share.Path, ReadOnly: share.ReadOnly, RequireEncryption: share.RequireEncryption,
			HideUnreadable: share.HideUnreadable,
		})
	}
	for _, user := range file.SMB.Users {
		entries = append(entries, Entry{Kind: KindUser, Name: user.Name, NTHash: user.NTHash, Groups: user.Groups})
	}
	for _, name := range file.SMB.Administrators {
		entries = append(entries, Entry{Kind: KindAdministrator, Name: name})
	}
	for _, name := range file.SMB.BackupOperators {
		entries = append(entries, Entry{Kind: KindBackupOperator, Name: name})
	}
	for _, volume := range append([]config.Volume{{Directories: file.Directories}}, file.Volumes...) {
		for _, directory := range volume.Directories {
			entries = append(entries, Entry{
				Kind: KindDirectory, Name: directory.Path, Volume: volume.Name,
				ShareModesBetweenOffices: directory.ShareModesBetweenOffices, CopyAmbiguousSaves: directory.CopyAmbiguousSaves, BlockRansomware: directory.BlockRansomware,
			})
		}
	}
	return entries
}

// Combine returns the valid configuration that results from a valid file and the entries of a version.
func Combine(file *config.Config, firm []Entry) *config.Config {
	o := newOffice(file)
	return o.buildConfig(selectApplied(o.listRows(firm)))
}

// office is the configuration file of one gateway, with which a version combines.
type office struct {
	file *config.Config
	// volumeNames starts with the volume that holds the settings.
	volumeNames []string
	entries     []Entry
}

func newOffice(file *config.Config) *office {
	o := &office{file: file}
	for _, view := range file.ListVolumes() {
		o.volumeNames = append(o.volumeNames, view.VolumeName)
	}
	for _, entry := range ListFileEntries(file) {
		o.entries = append(o.entries, o.normalizeEntry(entry))
	}
	return o
}

// normalizeEntry gives paths, hashes and the volume one spelling, and clears the fields that the entry's kind lacks.
func (o *office) normalizeEntry(entry Entry) Entry {
	if index := o.file.FindVolume(entry.Volume); index == 0 {
		entry.Volume = ""
	} else if index > 0 {
		entry.Volume = o.volumeNames[index]
	}
	result := Entry{Kind: entry.Kind, Name: entry.Name, IsRemoved: entry.IsRemoved}
	if entry.Kind == KindDirectory {
		result.Name, result.Volume = "/"+trimPath(entry.Name), entry.Volume
	}
	switch {
	case entry.IsRemoved:
	case entry.Kind == KindShare:
		result.Volume, result.Path, result.ReadOnly, result.RequireEncryption = entry.Volume, trimPath(entry.Path), entry.ReadOnly, entry.RequireEncryption
		result.HideUnreadable = entry.HideUnreadable
	case entry.Kind == KindUser:
		result.NTHash, result.Groups = strings.ToLower(entry.NTHash), entry.Groups
	case entry.Kind == KindDirectory:
		result.ShareModesBetweenOffices, result.CopyAmbiguousSaves = entry.ShareModesBetweenOffices, entry.CopyAmbiguousSaves
		result.BlockRansomware = entry.BlockRansomware
	}
	return result
}

// Row is an entry as it applies in one office.
type Row struct {
	Entry
	// OmissionReason is empty unless the office cannot apply the entry.
	OmissionReason string
}

// listRows combines the firm's entries with the file's. The rows that are neither removed nor omitted are valid
// together, provided that the file is and that some office has accepted firm.
func (o *office) listRows(firm []Entry) (rows []Row) {
	firmKinds := listAccountKinds(firm)
	for _, entry := range overlayEntries(o.entries, firm) {
		row := Row{Entry: entry}
		if entry.Kind == KindUser && entry.Version == 0 {
			row.Groups = slices.DeleteFunc(slices.Clone(entry.Groups), func(group string) bool {
				return firmKinds[auth.FoldAccountName(group)] == security.AccountUser
			})
			if firmKinds[auth.FoldAccountName(entry.Name)] == security.AccountAlias {
				row.OmissionReason = "a group of the firm has this name"
			}
		} else if o.file.FindVolume(entry.Volume) < 0 {
			row.OmissionReason = "this office has not joined the volume"
		}
		rows = append(rows, row)
	}
	accountKinds := listAccountKinds(selectApplied(rows))
	for index, row := range rows {
		_, isAccount := accountKinds[auth.FoldAccountName(row.Name)]
		if _, err := security.ParseSID(row.Name); row.IsPrivilege() && !row.IsRemoved && !isAccount && err != nil {
			rows[index].OmissionReason = "this office has no such user or group"
		}
	}
	return rows
}

// listAccountKinds returns the users and groups of entries, by the result of auth.FoldAccountName.
func listAccountKinds(entries []Entry) map[string]security.AccountKind {
	accountKinds := map[string]security.AccountKind{}
	for _, entry := range entries {
		if entry.Kind == KindUser && !entry.IsRemoved {
			accountKinds[auth.FoldAccountName(entry.Name)] = security.AccountUser
			for _, group := range entry.Groups {
				accountKinds[auth.FoldAccountName(group)] = security.AccountAlias
			}
		}
	}
	return accountKinds
}

func selectApplied(rows []Row) (entries []Entry) {
	for _, row := range rows {
		if !row.IsRemoved && row.OmissionReason == "" {
			entries = append(entries, row.Entry)
		}
	}
	return entries
}

// buildConfig returns the file with entries in place of its own. The office must have the volume of each.
func (o *office) buildConfig(entries []Entry) *config.Config {
	result := *o.file
	smb := &result.SMB
	smb.Shares, smb.Users, smb.Administrators, smb.BackupOperators = nil, nil, nil, nil
	directories := map[string]config.Directories{}
	for _, entry := range entries {
		switch volume := o.volumeNames[o.file.FindVolume(entry.Volume)]; entry.Kind {
		case KindShare:
			smb.Shares = append(smb.Shares, config.Share{
				Name: entry.Name, Volume: volume, Path: entry.Path, ReadOnly: entry.ReadOnly, RequireEncryption: entry.RequireEncryption, HideUnreadable: entry.HideUnreadable,
			})
		case KindUser:
			smb.Users = append(smb.Users, config.User{Name: entry.Name, NTHash: entry.NTHash, Groups: entry.Groups})
		case KindAdministrator:
			smb.Administrators = append(smb.Administrators, entry.Name)
		case KindBackupOperator:
			smb.BackupOperators = append(smb.BackupOperators, entry.Name)
		case KindDirectory:
			directories[volume] = append(directories[volume], config.Directory{
				Path: entry.Name, ShareModesBetweenOffices: entry.ShareModesBetweenOffices, CopyAmbiguousSaves: entry.CopyAmbiguousSaves, BlockRansomware: entry.BlockRansomware,
			})
		}
	}
	result.Directories, result.Volumes = directories[config.MainVolumeName], slices.Clone(result.Volumes)
	for index, volume := range result.Volumes {
		result.Volumes[index].Directories = directories[volume.Name]
	}
	return &result
}
