package wire

import "fmt"

// Status is an NTSTATUS code (MS-ERREF 2.3).
type Status uint32

// NTSTATUS codes that the server sends.
const (
	StatusSuccess                          Status = 0x00000000
	StatusPending                          Status = 0x00000103
	StatusNotifyCleanup                    Status = 0x0000010B
	StatusNotifyEnumDir                    Status = 0x0000010C
	StatusSomeNotMapped                    Status = 0x00000107
	StatusBufferOverflow                   Status = 0x80000005
	StatusNoMoreFiles                      Status = 0x80000006
	StatusNoMoreEAs                        Status = 0x80000012
	StatusInvalidEAName                    Status = 0x80000013
	StatusEAListInconsistent               Status = 0x80000014
	StatusInvalidEAFlag                    Status = 0x80000015
	StatusUnsuccessful                     Status = 0xC0000001
	StatusNotImplemented                   Status = 0xC0000002
	StatusInvalidInfoClass                 Status = 0xC0000003
	StatusInfoLengthMismatch               Status = 0xC0000004
	StatusInvalidHandle                    Status = 0xC0000008
	StatusInvalidParameter                 Status = 0xC000000D
	StatusNoSuchFile                       Status = 0xC000000F
	StatusInvalidDeviceRequest             Status = 0xC0000010
	StatusEndOfFile                        Status = 0xC0000011
	StatusMoreProcessingRequired           Status = 0xC0000016
	StatusNoMemory                         Status = 0xC0000017
	StatusInvalidViewSize                  Status = 0xC000001F
	StatusAccessDenied                     Status = 0xC0000022
	StatusBufferTooSmall                   Status = 0xC0000023
	StatusObjectTypeMismatch               Status = 0xC0000024
	StatusObjectNameInvalid                Status = 0xC0000033
	StatusObjectNameNotFound               Status = 0xC0000034
	StatusObjectNameCollision              Status = 0xC0000035
	StatusObjectPathInvalid                Status = 0xC0000039
	StatusObjectPathNotFound               Status = 0xC000003A
	StatusObjectPathSyntaxBad              Status = 0xC000003B
	StatusDataError                        Status = 0xC000003E
	StatusSharingViolation                 Status = 0xC0000043
	StatusEAsNotSupported                  Status = 0xC000004F
	StatusEATooLarge                       Status = 0xC0000050
	StatusNonexistentEAEntry               Status = 0xC0000051
	StatusNoEAsOnFile                      Status = 0xC0000052
	StatusFileLockConflict                 Status = 0xC0000054
	StatusLockNotGranted                   Status = 0xC0000055
	StatusDeletePending                    Status = 0xC0000056
	StatusInvalidOwner                     Status = 0xC000005A
	StatusInvalidPrimaryGroup              Status = 0xC000005B
	StatusNoLogonServers                   Status = 0xC000005E
	StatusPrivilegeNotHeld                 Status = 0xC0000061
	StatusLogonFailure                     Status = 0xC000006D
	StatusNoneMapped                       Status = 0xC0000073
	StatusInvalidACL                       Status = 0xC0000077
	StatusInvalidSID                       Status = 0xC0000078
	StatusInvalidSecurityDescr             Status = 0xC0000079
	StatusRangeNotLocked                   Status = 0xC000007E
	StatusDiskFull                         Status = 0xC000007F
	StatusIntegerOverflow                  Status = 0xC0000095
	StatusFileInvalid                      Status = 0xC0000098
	StatusInsufficientResources            Status = 0xC000009A
	StatusMediaWriteProtected              Status = 0xC00000A2
	StatusDeviceNotReady                   Status = 0xC00000A3
	StatusBadImpersonationLevel            Status = 0xC00000A5
	StatusPipeBusy                         Status = 0xC00000AE
	StatusPipeDisconnected                 Status = 0xC00000B0
	StatusIOTimeout                        Status = 0xC00000B5
	StatusFileIsADirectory                 Status = 0xC00000BA
	StatusNotSupported                     Status = 0xC00000BB
	StatusUnexpectedNetworkError           Status = 0xC00000C4
	StatusNetworkNameDeleted               Status = 0xC00000C9
	StatusNetworkAccessDenied              Status = 0xC00000CA
	StatusBadNetworkName                   Status = 0xC00000CC
	StatusRequestNotAccepted               Status = 0xC00000D0
	StatusNotSameDevice                    Status = 0xC00000D4
	StatusPipeEmpty                        Status = 0xC00000D9
	StatusOplockNotGranted                 Status = 0xC00000E2
	StatusInvalidOplockProtocol            Status = 0xC00000E3
	StatusInternalError                    Status = 0xC00000E5
	StatusUnexpectedIOError                Status = 0xC00000E9
	StatusDirectoryNotEmpty                Status = 0xC0000101
	StatusFileCorruptError                 Status = 0xC0000102
	StatusNotADirectory                    Status = 0xC0000103
	StatusNameTooLong                      Status = 0xC0000106
	StatusTooManyOpenedFiles               Status = 0xC000011F
	StatusCancelled                        Status = 0xC0000120
	StatusCannotDelete                     Status = 0xC0000121
	StatusFileDeleted                      Status = 0xC0000123
	StatusFileClosed                       Status = 0xC0000128
	StatusTimeDifferenceAtDC               Status = 0xC0000133
	StatusInvalidLevel                     Status = 0xC0000148
	StatusInvalidDeviceState               Status = 0xC0000184
	StatusIODeviceError                    Status = 0xC0000185
	StatusFSDriverRequired                 Status = 0xC000019C
	StatusInvalidLockRange                 Status = 0xC00001A1
	StatusUserSessionDeleted               Status = 0xC0000203
	StatusInsuffServerResources            Status = 0xC0000205
	StatusInvalidBufferSize                Status = 0xC0000206
	StatusNotFound                         Status = 0xC0000225
	StatusDuplicateObjectID                Status = 0xC000022A
	StatusRetry                            Status = 0xC000022D
	StatusAccountDisabled                  Status = 0xC0000072
	StatusAccountLockedOut                 Status = 0xC0000234
	StatusFileIsOffline                    Status = 0xC0000267
	StatusNotAReparsePoint                 Status = 0xC0000275
	StatusNetworkSessionExpired            Status = 0xC000035C
	StatusFileSystemLimitation             Status = 0xC0000427
	StatusFileNotAvailable                 Status = 0xC0000467
	StatusFileTooLarge                     Status = 0xC0000904
	StatusSMBNoPreauthIntegrityHashOverlap Status = 0xC05D0000
)

// IsError reports whether the severity is "error". Warnings such as StatusBufferOverflow are not errors.
func (s Status) IsError() bool { return s>>30 == 3 }

// String returns the specification's name without the STATUS_ prefix, or the code in hexadecimal.
func (s Status) String() string {
	if name, ok := statusNames[s]; ok {
		return name
	}
	return fmt.Sprintf("0x%08X", uint32(s))
}

var statusNames = map[Status]string{
	StatusSuccess:                          "SUCCESS",
	StatusPending:                          "PENDING",
	StatusNotifyCleanup:                    "NOTIFY_CLEANUP",
	StatusNotifyEnumDir:                    "NOTIFY_ENUM_DIR",
	StatusSomeNotMapped:                    "SOME_NOT_MAPPED",
	StatusBufferOverflow:                   "BUFFER_OVERFLOW",
	StatusNoMoreFiles:                      "NO_MORE_FILES",
	StatusNoMoreEAs:                        "NO_MORE_EAS",
	StatusInvalidEAName:                    "INVALID_EA_NAME",
	StatusEAListInconsistent:               "EA_LIST_INCONSISTENT",
	StatusInvalidEAFlag:                    "INVALID_EA_FLAG",
	StatusUnsuccessful:                     "UNSUCCESSFUL",
	StatusNotImplemented:                   "NOT_IMPLEMENTED",
	StatusInvalidInfoClass:                 "INVALID_INFO_CLASS",
	StatusInfoLengthMismatch:               "INFO_LENGTH_MISMATCH",
	StatusInvalidHandle:                    "INVALID_HANDLE",
	StatusInvalidParameter:                 "INVALID_PARAMETER",
	StatusNoSuchFile:                       "NO_SUCH_FILE",
	StatusInvalidDeviceRequest:             "INVALID_DEVICE_REQUEST",
	StatusEndOfFile:                        "END_OF_FILE",
	StatusMoreProcessingRequired:           "MORE_PROCESSING_REQUIRED",
	StatusNoMemory:                         "NO_MEMORY",
	StatusInvalidViewSize:                  "INVALID_VIEW_SIZE",
	StatusAccessDenied:                     "ACCESS_DENIED",
	StatusBufferTooSmall:                   "BUFFER_TOO_SMALL",
	StatusObjectTypeMismatch:               "OBJECT_TYPE_MISMATCH",
	StatusObjectNameInvalid:                "OBJECT_NAME_INVALID",
	StatusObjectNameNotFound:               "OBJECT_NAME_NOT_FOUND",
	StatusObjectNameCollision:              "OBJECT_NAME_COLLISION",
	StatusObjectPathInvalid:                "OBJECT_PATH_INVALID",
	StatusObjectPathNotFound:               "OBJECT_PATH_NOT_FOUND",
	StatusObjectPathSyntaxBad:              "OBJECT_PATH_SYNTAX_BAD",
	StatusDataError:                        "DATA_ERROR",
	StatusSharingViolation:                 "SHARING_VIOLATION",
	StatusEAsNotSupported:                  "EAS_NOT_SUPPORTED",
	StatusEATooLarge:                       "EA_TOO_LARGE",
	StatusNonexistentEAEntry:               "NONEXISTENT_EA_ENTRY",
	StatusNoEAsOnFile:                      "NO_EAS_ON_FILE",
	StatusFileLockConflict:                 "FILE_LOCK_CONFLICT",
	StatusLockNotGranted:                   "LOCK_NOT_GRANTED",
	StatusDeletePending:                    "DELETE_PENDING",
	StatusInvalidOwner:                     "INVALID_OWNER",
	StatusInvalidPrimaryGroup:              "INVALID_PRIMARY_GROUP",
	StatusNoLogonServers:                   "NO_LOGON_SERVERS",
	StatusPrivilegeNotHeld:                 "PRIVILEGE_NOT_HELD",
	StatusLogonFailure:                     "LOGON_FAILURE",
	StatusNoneMapped:                       "NONE_MAPPED",
	StatusInvalidACL:                       "INVALID_ACL",
	StatusInvalidSID:                       "INVALID_SID",
	StatusInvalidSecurityDescr:             "INVALID_SECURITY_DESCR",
	StatusRangeNotLocked:                   "RANGE_NOT_LOCKED",
	StatusDiskFull:                         "DISK_FULL",
	StatusIntegerOverflow:                  "INTEGER_OVERFLOW",
	StatusFileInvalid:                      "FILE_INVALID",
	StatusInsufficientResources:            "INSUFFICIENT_RESOURCES",
	StatusMediaWriteProtected:              "MEDIA_WRITE_PROTECTED",
	StatusDeviceNotReady:                   "DEVICE_NOT_READY",
	StatusBadImpersonationLevel:            "BAD_IMPERSONATION_LEVEL",
	StatusPipeBusy:                         "PIPE_BUSY",
	StatusPipeDisconnected:                 "PIPE_DISCONNECTED",
	StatusIOTimeout:                        "IO_TIMEOUT",
	StatusFileIsADirectory:                 "FILE_IS_A_DIRECTORY",
	StatusNotSupported:                     "NOT_SUPPORTED",
	StatusUnexpectedNetworkError:           "UNEXPECTED_NETWORK_ERROR",
	StatusNetworkNameDeleted:               "NETWORK_NAME_DELETED",
	StatusNetworkAccessDenied:              "NETWORK_ACCESS_DENIED",
	StatusBadNetworkName:                   "BAD_NETWORK_NAME",
	StatusRequestNotAccepted:               "REQUEST_NOT_ACCEPTED",
	StatusNotSameDevice:                    "NOT_SAME_DEVICE",
	StatusPipeEmpty:                        "PIPE_EMPTY",
	StatusOplockNotGranted:                 "OPLOCK_NOT_GRANTED",
	StatusInvalidOplockProtocol:            "INVALID_OPLOCK_PROTOCOL",
	StatusInternalError:                    "INTERNAL_ERROR",
	StatusUnexpectedIOError:                "UNEXPECTED_IO_ERROR",
	StatusDirectoryNotEmpty:                "DIRECTORY_NOT_EMPTY",
	StatusFileCorruptError:                 "FILE_CORRUPT_ERROR",
	StatusNotADirectory:                    "NOT_A_DIRECTORY",
	StatusNameTooLong:                      "NAME_TOO_LONG",
	StatusTooManyOpenedFiles:               "TOO_MANY_OPENED_FILES",
	StatusCancelled:                        "CANCELLED",
	StatusCannotDelete:                     "CANNOT_DELETE",
	StatusFileDeleted:                      "FILE_DELETED",
	StatusFileClosed:                       "FILE_CLOSED",
	StatusTimeDifferenceAtDC:               "TIME_DIFFERENCE_AT_DC",
	StatusInvalidLevel:                     "INVALID_LEVEL",
	StatusInvalidDeviceState:               "INVALID_DEVICE_STATE",
	StatusIODeviceError:                    "IO_DEVICE_ERROR",
	StatusFSDriverRequired:                 "FS_DRIVER_REQUIRED",
	StatusInvalidLockRange:                 "INVALID_LOCK_RANGE",
	StatusUserSessionDeleted:               "USER_SESSION_DELETED",
	StatusInsuffServerResources:            "INSUFF_SERVER_RESOURCES",
	StatusInvalidBufferSize:                "INVALID_BUFFER_SIZE",
	StatusNotFound:                         "NOT_FOUND",
	StatusDuplicateObjectID:                "DUPLICATE_OBJECTID",
	StatusRetry:                            "RETRY",
	StatusAccountDisabled:                  "ACCOUNT_DISABLED",
	StatusAccountLockedOut:                 "ACCOUNT_LOCKED_OUT",
	StatusFileIsOffline:                    "FILE_IS_OFFLINE",
	StatusNotAReparsePoint:                 "NOT_A_REPARSE_POINT",
	StatusNetworkSessionExpired:            "NETWORK_SESSION_EXPIRED",
	StatusFileSystemLimitation:             "FILE_SYSTEM_LIMITATION",
	StatusFileNotAvailable:                 "FILE_NOT_AVAILABLE",
	StatusFileTooLarge:                     "FILE_TOO_LARGE",
	StatusSMBNoPreauthIntegrityHashOverlap: "SMB_NO_PREAUTH_INTEGRITY_HASH_OVERLAP",
}
