package record

import "regexp"

// AuditPrefix holds the segments of every site's audit log.
const AuditPrefix = "audit/"

// AuditKeyPattern matches the key of a segment. It captures the site and the rest.
var AuditKeyPattern = regexp.MustCompile(`^` + AuditPrefix + `([^/]+)/([0-9a-f]{16}(?:-[0-9a-f]{16}){2})$`)
