package pair

// variant is set by the linker to compare designs (journal/pairs.md): "serial", "memory", "one-queue" or "at-close".
var variant string
